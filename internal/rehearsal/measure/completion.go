package measure

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// stallTimeout is how long work waits beyond every estimate before it is a stall.
const stallTimeout = 2 * time.Minute

// overdueReactionDelay lets the scheduler act on a start that becomes overdue just as stallTimeout passes.
const overdueReactionDelay = 10 * time.Second

type blockerKind uint8

const (
	blockerNone      blockerKind = iota
	blockerAbandoned             // its machine is lost, its attempts are used up or it runs elsewhere, so it does not wait
	blockerLedger
	blockerDependency
	blockerBudget
	blockerMachineLimit
	blockerServiceLimit
	blockerDependentLimit
	blockerGroup
	// These come from explainBlocker only.
	blockerDarkMachines
	blockerShortage
	blockerQuorum
	blockerPreparation
	blockerPrematureStart
)

// blocker is what keeps an instance from becoming ready until something else does or a fault occurs.
type blocker struct {
	kind    blockerKind
	subject int // the ID of the service, domain or machine
}

// IsComplete reports whether every startable instance is ready or can no longer become so, and no replacement is due,
// unless a fault that has not been played changes that. If any instance can become ready, then one of them has
// no blocker now, so the search needs no fixed point. It resumes at the last such instance.
func (t *Tracker) IsComplete() bool {
	return t.collapsedCount == 0 && t.areDeclaredInstancesComplete() && !t.hasDueReplacement() && !t.awaitsEvidence() && !t.awaitsExcuse()
}

func (t *Tracker) areDeclaredInstancesComplete() bool {
	if t.pendingInstances == 0 {
		return true
	}
	resumed := t.layout.ServiceOf[t.candidate]
	if t.instances[t.candidate].starting && t.isPending(t.candidate) && t.layout.Services[resumed].StartTogether == manifest.TogetherNone {
		return false
	}
	for offset := range t.services {
		for id, found := range t.listBlockers(region.ServiceID((int(resumed) + offset) % len(t.services))) {
			if found.kind == blockerNone || t.mayYield(found) {
				t.candidate = id
				return false
			}
		}
	}
	return true
}

// PermanentHolds lists instances whose capacity only an operator can release, which their events do not show.
type PermanentHolds struct {
	Charged    []region.InstanceID // they hold run_watts without a process, and may get one without a grant
	IsReserved HostFilter
}

func (t *Tracker) addHolds(holds PermanentHolds, change int) {
	for _, id := range holds.Charged {
		steady := getPowerDemand(&t.layout.Services[t.layout.ServiceOf[id]]).steady
		t.addSteadyDraw(t.layout.MachineOf[id], region.Milliwatts(change)*region.Milliwatts(steady))
	}
}

// ListUnobstructed returns the startable instances that are not ready, and can become so beside holds.
func (t *Tracker) ListUnobstructed(holds PermanentHolds) (instances []region.InstanceID) {
	t.addHolds(holds, +1)
	defer t.addHolds(holds, -1)
	for service := range region.ServiceID(len(t.services)) {
		for id, found := range t.listBlockers(service) {
			if found.kind == blockerNone {
				instances = append(instances, id)
			}
		}
	}
	return instances
}

// GetStallDeadline returns the time at which an incomplete run is stalled if no event precedes it:
// 2 minutes after every start, warmup, boot, fault, soft_timeout and replace_after should have ended.
func (t *Tracker) GetStallDeadline() clock.Instant {
	var latestBoot, softTimeout time.Duration
	for id, boot := range t.actual.Boot {
		if boot != never && !t.machines[id].powered && !t.isLost(region.MachineID(id)) {
			latestBoot = max(latestBoot, boot)
		}
	}
	deadline := max(t.expectedProgress, addTimes(t.resetTime, latestBoot))
	for _, fault := range t.actual.Faults {
		deadline = max(deadline, fault.At)
		if fault.Action == scenario.HangInstance {
			deadline = max(deadline, addTimes(fault.At, t.layout.Services[fault.Service].UnreadyTimeout))
		}
		if fault.For != scenario.Never {
			deadline = max(deadline, addTimes(addTimes(fault.At, fault.For), latestBoot))
		}
	}
	for id := range t.services {
		service := &t.layout.Services[id]
		if t.services[id].pendingCount > 0 && service.SoftTimeout > softTimeout &&
			slices.ContainsFunc(service.DependsOn, func(edge manifest.Dependency) bool { return edge.Soft }) {
			softTimeout = service.SoftTimeout
		}
	}
	deadline = addTimes(deadline, max(t.getRecoveryDelay(), t.getPrematureStartDelay(), t.getHungStartDelay(), t.getTrialDelay()))
	if t.expectedStartCount > 0 {
		deadline = addTimes(deadline, overdueReactionDelay)
	}
	deadline = addTimes(deadline, addTimes(addTimes(softTimeout, max(t.getLossDelay(), t.getReleaseDelay())), stallTimeout))
	if float64(deadline)/float64(t.speed) >= float64(never/2) {
		return clock.Never
	}
	return t.origin.Add(t.speed.ToClock(deadline))
}

func (t *Tracker) isPending(id region.InstanceID) bool {
	return t.analysis.Startable[id] && !t.instances[id].ready
}

// isLost reports whether a permanent fault has removed the machine, or will before its first boot.
func (t *Tracker) isLost(id region.MachineID) bool {
	lossTime := t.machines[id].lossTime
	return t.hasPassed(lossTime) || lossTime <= t.actual.Boot[id]
}

// listBlockers yields each pending instance of a service with its blocker.
func (t *Tracker) listBlockers(service region.ServiceID) iter.Seq2[region.InstanceID, blocker] {
	return func(yield func(region.InstanceID, blocker) bool) {
		if t.services[service].pendingCount == 0 {
			return
		}
		shared := t.findServiceBlocker(service)
		groupFits := t.canFormGroup(service, shared)
		first, end := t.layout.GetInstanceRange(service)
		id := first
		if t.layout.ServiceOf[t.candidate] == service {
			id = t.candidate
		}
		for range end - first {
			if t.isPending(id) {
				var found blocker
				if !t.instances[id].live {
					found = t.findLaunchBlocker(id, shared)
				}
				if found.kind == blockerNone && !groupFits {
					found = blocker{blockerGroup, int(service)}
				}
				if !yield(id, found) {
					return
				}
			}
			id++
			if id == end {
				id = first
			}
		}
	}
}

// findServiceBlocker returns what prevents every new grant of a service.
func (t *Tracker) findServiceBlocker(id region.ServiceID) blocker {
	if 2*len(t.lostNodes) > len(t.layout.Orchestrator.Nodes) {
		return blocker{kind: blockerLedger}
	}
	for _, edge := range t.layout.Hard[id] {
		if !edge.MachineScope && !t.isGateOpen(edge.Service) {
			return blocker{blockerDependency, int(edge.Service)}
		}
	}
	return t.findLimitBlocker(id, 0)
}

// findLimitBlocker returns a service-level start limit that hung starts and addedCount others fill.
func (t *Tracker) findLimitBlocker(id region.ServiceID, addedCount int) blocker {
	if isLimitFull(t.layout.Services[id].MaxStarts, t.services[id].hungCount+addedCount) {
		return blocker{blockerServiceLimit, int(id)}
	}
	for _, limiter := range t.layout.Limiters[id] {
		if isLimitFull(t.layout.GetDependentLimit(limiter), *t.getHungHolderCount(limiter)+addedCount) {
			return blocker{blockerDependentLimit, int(limiter)}
		}
	}
	return blocker{}
}

func isLimitFull(limit, count int) bool { return limit > 0 && count >= limit }

// isGateOpen reports whether a service has min_ready ready instances on machines that can report.
func (t *Tracker) isGateOpen(service region.ServiceID) bool {
	surplus := t.services[service].readyCount - t.layout.Services[service].MinReady
	for _, machine := range t.silencedMachines {
		if surplus >= 0 && t.isLost(machine) {
			for _, id := range t.layout.Hosted[machine] {
				if t.layout.ServiceOf[id] == service && t.instances[id].ready {
					surplus--
				}
			}
		}
	}
	return surplus >= 0
}

// findLaunchBlocker returns the blocker of an instance with no process, given that of its service.
func (t *Tracker) findLaunchBlocker(id region.InstanceID, shared blocker) blocker {
	serviceID, machine := t.layout.ServiceOf[id], t.layout.MachineOf[id]
	service := &t.layout.Services[serviceID]
	failureCount := int(t.instances[id].failureCount)
	if !t.isUnserved(serviceID) && !t.services[serviceID].hasExcusedSuccess { // Lumen need not excuse an attempt for a service that has min_ready
		failureCount += int(t.instances[id].excusableCount)
	}
	if t.isLost(machine) || exceedsAttempts(service, failureCount) || t.runsElsewhere(id) {
		return blocker{kind: blockerAbandoned}
	}
	if shared.kind != blockerNone {
		return shared
	}
	return t.findMachineBlocker(serviceID, machine)
}

// findMachineBlocker returns what prevents a start of a service on one machine.
func (t *Tracker) findMachineBlocker(serviceID region.ServiceID, machine region.MachineID) blocker {
	service := &t.layout.Services[serviceID]
	for _, edge := range t.layout.Hard[serviceID] {
		if edge.MachineScope && !t.isLocallyReady(edge.Service, machine) {
			return blocker{blockerDependency, int(edge.Service)}
		}
	}
	if isLimitFull(t.layout.Machines[machine].MaxStarts, t.machines[machine].hungCount) {
		return blocker{blockerMachineLimit, int(machine)}
	}
	for _, domain := range t.layout.Ancestors[machine] {
		if t.steadyDraw[domain]+service.StartWatts > t.budgets[domain] {
			return blocker{blockerBudget, int(domain)}
		}
	}
	return blocker{}
}

func (t *Tracker) describeBlocker(found blocker) string {
	switch found.kind {
	case blockerLedger:
		return "a majority of the ledger nodes is permanently lost"
	case blockerDependency:
		return fmt.Sprintf("hard dependency %s is not ready", t.layout.Services[found.subject].Name)
	case blockerBudget:
		return fmt.Sprintf("start_watts does not fit domain %s, whose steady draw is %s of budget_watts %s",
			t.layout.Domains[found.subject].Name, t.steadyDraw[found.subject], t.budgets[found.subject])
	case blockerMachineLimit:
		hosted := t.layout.Hosted[found.subject]
		holder := hosted[slices.IndexFunc(hosted, func(id region.InstanceID) bool { return t.instances[id].starting })]
		return fmt.Sprintf("%s hangs and holds max_starts of machine %s", t.layout.FormatInstance(holder), t.layout.Machines[found.subject].Name)
	case blockerServiceLimit:
		return "hung starts hold max_starts of " + t.layout.Services[found.subject].Name
	case blockerDependentLimit:
		limit := manifest.DependentLimitID(found.subject)
		return "hung starts hold " + limit.Key() + " of " + t.layout.Services[limit.Service()].Name
	case blockerGroup:
		return t.describeGroup(region.ServiceID(found.subject))
	case blockerDarkMachines, blockerShortage:
		return t.describeClaims(found)
	case blockerPreparation:
		return "its prepare command has not exited, and has no timeout"
	case blockerPrematureStart:
		return "it was launched before an undeclared dependency was ready, and has not become ready"
	case blockerQuorum:
		return "start_together: its process runs, and its quorum has not formed"
	default:
		if !t.hasEnded {
			return "it has not been started yet"
		}
		return "no progress, although its hard dependencies are ready and start_watts fits the budgets"
	}
}
