package server

import (
	"errors"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/metrics"
)

// appliedCounts counts the commands that this process has applied, those replayed from its log included.
type appliedCounts struct{ grants, rejectedGrants, reportedStates, registrations, suspensions uint64 }

func (c *appliedCounts) addEntry(batch *ledger.Batch, changes *ledger.Changes) {
	c.grants += uint64(len(batch.Wave.Instances) - len(changes.Rejected) + changes.ReplacementGrantCount)
	c.rejectedGrants += uint64(len(changes.Rejected) + len(batch.Replacements.Grants) - changes.ReplacementGrantCount)
	c.registrations += uint64(len(batch.Registrations))
	c.suspensions += uint64(len(batch.Suspensions))
	for i := range batch.Reports {
		c.reportedStates += uint64(len(batch.Reports[i].Instances))
	}
}

// checkReadiness returns nil while this node has a log and a leader.
func (s *statusService) checkReadiness() error {
	if reason := s.node.GetStatus().WaitReason; reason != "" {
		return errors.New(reason)
	}
	return nil
}

func (s *statusService) collectMetrics(scrape *metrics.Scrape) {
	status := s.getStatus()
	self := status.Nodes[0]
	scrape.AddCondition("lumen_ledger_ready", "Whether this node has a log and a leader.", s.checkReadiness() == nil)
	scrape.AddCondition("lumen_ledger_leader", "Whether this node leads.", self.Role == client.RoleLeader)
	scrape.AddGauge("lumen_ledger_term", "The Raft term.", float64(self.Term))
	scrape.AddGauge("lumen_ledger_commit_index", "The highest committed ledger index.", float64(self.CommitIndex))

	var counts appliedCounts
	s.withReplica(func(_ clock.Instant, replica *Replica) { counts = replica.counts })
	scrape.AddCounter("lumen_ledger_grants_total", "Grants applied.", counts.grants)
	scrape.AddCounter("lumen_ledger_rejected_grants_total", "Proposed grants that failed the ledger's checks.", counts.rejectedGrants)
	scrape.AddCounter("lumen_ledger_reported_states_total", "Instance states in applied reports.", counts.reportedStates)
	scrape.AddCounter("lumen_ledger_registrations_total", "Registrations of agents in applied entries.", counts.registrations)
	scrape.AddCounter("lumen_ledger_suspensions_total", "Suspensions of silent machines in applied entries.", counts.suspensions)
	if status.Progress != nil {
		collectProgress(scrape, status.Progress)
		collectPlanStatus(scrape, status.Progress.Plan)
	}
}

func collectPlanStatus(scrape *metrics.Scrape, status client.PlanStatus) {
	scrape.AddGauge("lumen_plan_version", "The version of the active plan.", float64(status.Version))
	scrape.AddGauge("lumen_plan_age_seconds", "The time since the active plan became active.", status.AgeSeconds)
	sync := status.Sync
	if sync == nil {
		return
	}
	scrape.AddGauge("lumen_sync_state", "The state of lumen sync.", 1, "state", string(sync.State))
	if age := sync.ConfirmationAgeSeconds; age != nil {
		scrape.AddGauge("lumen_sync_confirmation_age_seconds", "The time since the plan last matched the scheduler.", *age)
	}
	scrape.AddCounts("lumen_sync_drift_items", "Differences between the scheduler and the plan.", "kind", map[string]int{
		"pending": int(sync.PendingCount), "set_aside": int(sync.SetAsideCount), "unplaced": int(sync.UnplacedCount),
	})
}

// collectProgress runs only on a leader with current data, so a sum over the nodes counts the region once.
func collectProgress(scrape *metrics.Scrape, progress *client.Progress) {
	machines, instances, services := progress.Machines, progress.Instances, progress.Services
	scrape.AddGauge("lumen_region_state", "The state that lumen status shows.", 1, "state", string(progress.State))
	pauseCount := 0.0
	if slices.ContainsFunc(progress.Holds, func(hold client.Cause) bool { return hold.Kind == client.CausePause }) {
		pauseCount = 1
	}
	scrape.AddGauge("lumen_region_paused", "1 while grants are paused, also in standby.", pauseCount)
	scrape.AddCounts("lumen_region_machines", "Machines by state.", "state", map[string]int{
		"confirmed": machines.Confirmed, "suspended": machines.Suspended, "unregistered": machines.Unregistered,
	})
	scrape.AddCounts("lumen_region_instances", "Instances by state.", "state", map[string]int{
		"ready": instances.Ready, "starting": instances.Starting, "unready": instances.Unready, "waiting": instances.Waiting,
		"left_out": instances.LeftOut, "on_silent_machines": instances.OnSilentMachines,
	})
	scrape.AddCounts("lumen_region_services", "Services by state.", "state", map[string]int{
		"ready": services.Ready, "refused": services.Refused, "blocked": services.Blocked,
		"below_min_ready": services.Total - services.Ready - services.Refused - services.Blocked,
	})
	replacements := progress.Replacements
	scrape.AddCounts("lumen_region_replacements", "Replacements by state. lumen_region_instances omits them.", "state", map[string]int{
		"ready": replacements.Ready, "starting": replacements.Starting, "waiting": replacements.Waiting, "failing": replacements.Failing,
		"held": replacements.Held, "on_silent_machines": replacements.OnSilentMachines,
	})
	inferred := progress.InferenceCounts
	scrape.AddCounts("lumen_region_inferences", "What Lumen has inferred beyond the manifest. A draining window is ending a collapse.", "kind", map[string]int{
		"observed_edge": inferred.ObservedEdges, "suspected_cycle": inferred.SuspectedCycles,
		"window": inferred.Windows - inferred.DrainingWindows, "draining_window": inferred.DrainingWindows,
	})
	scrape.AddGauge("lumen_region_decisions", "Decisions about lost machines that wait for an operator.", float64(progress.DecisionCount))
	scrape.AddGauge("lumen_region_stalls", "Root causes that need an operator.", float64(progress.StallCount))
	scrape.AddGauge("lumen_region_alarms", "Alarms that lumen status shows.", float64(len(progress.Alarms)))
	if progress.Forecast != nil && progress.WaitsFor == "" {
		scrape.AddGauge("lumen_region_forecast_seconds", "The predicted time until the region serves.", progress.Forecast.ServingSeconds)
	}
	for _, domain := range progress.Domains {
		scrape.AddGauge("lumen_domain_draw_watts", "The power that the ledger has charged to a domain.", domain.DrawWatts, "domain", domain.Name)
		scrape.AddGauge("lumen_domain_budget_watts", "The budget of a domain.", domain.BudgetWatts, "domain", domain.Name)
	}
}
