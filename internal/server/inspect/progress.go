package inspect

import (
	"math"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/forecast"
	"lumen.example/lumen.git/internal/server/planchange"
)

const (
	// maxListedRows bounds Progress.Unserved, Blockers and Alarms.
	maxListedRows = 100
	// rateSeconds is the window of Progress.ReadyPerSecond.
	rateSeconds = 60
)

// GetProgress returns the summary for lumen status.
func (d *Diagnosis) GetProgress() *client.Progress { return d.getProgress() }

func (d *Diagnosis) summarizeProgress() *client.Progress {
	ranked := d.rankBlockers()
	progress := &client.Progress{
		LedgerIndex:    uint64(d.state.Index()),
		Generation:     uint32(d.state.Generation()),
		ElapsedSeconds: d.capture.elapsed.Seconds(),
		IdleSeconds:    d.capture.now.getSecondsSince(d.capture.readyTime),
		ReadyPerSecond: d.computeReadyRate(),
		Machines:       d.region.machines,
		Instances:      d.region.InstanceCounts,
		BlockerCount:   len(ranked),
		Alarms:         d.listFenceAlarms(),
		Replacements:   d.countReplacements(),
		Plan:           planchange.DescribePlan(d.state, d.capture.ledgerTime),
	}
	for _, found := range ranked {
		if found.isStall {
			progress.StallCount++
		}
	}
	d.countServices(progress)
	progress.ServicesUnserved = progress.Services.Total - progress.Services.Ready
	d.judgeState(progress)
	parallel.Run(func() {
		progress.Blockers = append([]client.Blocker{}, column.Map(ranked[:min(len(ranked), maxListedRows)], d.describeBlocker)...)
	}, func() {
		progress.Unserved, progress.Holds = d.listUnserved(), d.listHolds()
		progress.Inferences, progress.InferenceCounts = d.listInferences(maxListedRows, func(region.ServiceID) bool { return true }), d.countInferences()
		d.describeDomains(progress)
	}, func() {
		d.describeDecisions(progress)
	}, func() {
		if progress.State == client.StateRecovering || progress.State == client.StateStalled {
			d.describeOutlook(progress)
		}
	})
	return progress
}

func (d *Diagnosis) computeReadyRate() float64 {
	windowSeconds := min(rateSeconds, d.capture.now.getSecondsSince(0))
	return float64(d.capture.countRecentStarts(d.capture.now)) / max(windowSeconds, 1)
}

func (d *Diagnosis) countServices(progress *client.Progress) {
	var sums []tally
	for id := range region.ServiceID(len(d.plan.Services)) {
		service := &d.plan.Services[id]
		if service.Admission == plan.Removed {
			continue
		}
		for len(sums) <= service.EffectivePriority {
			progress.Priorities = append(progress.Priorities, client.PriorityProgress{Priority: len(sums)})
			sums = append(sums, tally{})
		}
		row := &progress.Priorities[service.EffectivePriority]
		sums[row.Priority].add(&d.byService[id])
		row.Instances = sums[row.Priority].InstanceCounts
		for _, counts := range []*client.ServiceCounts{&progress.Services, &row.Services} {
			counts.Total++
			switch {
			case service.Admission == plan.Refused:
				counts.Refused++
			case service.Admission == plan.Blocked:
				counts.Blocked++
			case d.state.ReadySet().IsServiceReady(id):
				counts.Ready++
			}
		}
	}
	progress.Priorities = slices.DeleteFunc(progress.Priorities, func(row client.PriorityProgress) bool { return row.Services.Total == 0 })
}

func (d *Diagnosis) describeDomains(progress *client.Progress) {
	for index, domain := range d.plan.Domains {
		if domain.IsRemoved {
			continue
		}
		id, sum := region.DomainID(index), &d.byDomain[index]
		power := client.DomainPower{
			Name: domain.Name, DrawWatts: d.state.GetDraw(id).Watts(), BudgetWatts: d.state.GetBudget(id).Watts(),
			IdleWatts: d.state.GetIdleDraw(id).Watts(), StartingWatts: sum.startingWatts.Watts(), StrandedWatts: sum.strandedWatts.Watts(),
			Machines: sum.machines, Instances: sum.InstanceCounts,
		}
		if domain.Parent != region.NoDomain {
			power.Parent = d.plan.Domains[domain.Parent].Name
		}
		progress.Domains = append(progress.Domains, power)
		if power.DrawWatts > power.BudgetWatts && len(progress.Alarms) < maxListedRows {
			progress.Alarms = append(progress.Alarms, formatText(
				"domain %s draws %v W, above its budget of %v W: shed load; lumen explain domain/%s lists the holders",
				power.Name, power.DrawWatts, power.BudgetWatts, power.Name))
		}
	}
}

// listUnserved is in dependency order, so that root causes come first.
func (d *Diagnosis) listUnserved() []client.UnservedService {
	unserved := []client.UnservedService{}
	for _, id := range d.plan.Order {
		service, result := &d.plan.Services[id], &d.services[id]
		if result.blocker == 0 {
			continue
		}
		unserved = append(unserved, client.UnservedService{
			Name: service.Name, Ready: d.state.ReadySet().CountReady(id), MinReady: d.state.GetMinReady(id),
			Reason: d.describeBlocker(&d.blockers[result.blocker]).Summary,
		})
		if len(unserved) == maxListedRows {
			break
		}
	}
	return unserved
}

// CountServingInstances returns the number of ready instances that serving needs: 99% of the startable ones.
func (d *Diagnosis) CountServingInstances() int {
	return int(math.Ceil(forecast.ServingRatio * float64(d.CountStartableInstances())))
}

// CountStartableInstances returns the number of declared instances for which serving waits.
func (d *Diagnosis) CountStartableInstances() int {
	startableCount := d.region.Total
	for _, found := range d.blockers {
		if found.isOverdue && (found.isBreakage() && found.kind != slowStart && found.kind != slowPreparation || found.kind == cycle) || d.isSuperseded(&found) {
			startableCount -= found.instanceCount
		}
	}
	return startableCount
}

// isSuperseded reports whether Lumen has stopped waiting for the instances of a blocker, although that is not overdue.
func (d *Diagnosis) isSuperseded(found *blocker) bool {
	return found.kind == replaced || found.isOutage() && d.capture.losses.IsLost(d.plan.Instances[found.instance].Machine)
}

func (d *Diagnosis) judgeState(progress *client.Progress) {
	isMoving := slices.ContainsFunc(d.blockers, func(found blocker) bool {
		return found.instanceCount > 0 && !found.isAbnormal() || found.serviceCount > 0 && found.isAboutReplacement() && !found.isOverdue
	})
	switch {
	case d.state.IsStandby():
		progress.State = client.StateStandby
	case d.state.IsPaused():
		progress.State = client.StatePaused
	case progress.ServicesUnserved == 0 && progress.Services.Total > 0 && d.region.Ready >= d.CountServingInstances():
		progress.State = client.StateServing
	case progress.StallCount > 0 && !isMoving:
		progress.State = client.StateStalled
	case d.region.Held > 0 && !isMoving:
		progress.State = client.StateStopped
	default:
		progress.State = client.StateRecovering
	}
}
