package measure

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// groupTrial is the largest set of members of a start_together service that can run at once.
type groupTrial struct {
	liveCount, addedCount int
	addedDraw             map[region.DomainID]region.Milliwatts
	addedStarts           map[region.MachineID]int
	// excluded is the first member that cannot join, and cause is why.
	excluded region.InstanceID
	cause    blocker
}

// canFormGroup reports whether min_ready members of a start_together service can run at once.
func (t *Tracker) canFormGroup(id region.ServiceID, shared blocker) bool {
	if t.layout.Services[id].StartTogether == manifest.TogetherNone {
		return true
	}
	trial := t.tryGroup(id, shared)
	return trial.liveCount+trial.addedCount >= t.layout.Services[id].MinReady
}

// tryGroup chooses greedily, which is optimal because members draw the same power and the limits nest.
func (t *Tracker) tryGroup(service region.ServiceID, shared blocker) groupTrial {
	trial := groupTrial{addedDraw: map[region.DomainID]region.Milliwatts{}, addedStarts: map[region.MachineID]int{}}
	for id, end := t.layout.GetInstanceRange(service); id < end; id++ {
		// A member that waits for the quorum keeps its machine's slot. One that hangs is in hungCount.
		if t.instances[id].starting && t.getStart(id).Duration != never {
			trial.addedStarts[t.layout.MachineOf[id]]++
		}
	}
	for id, end := t.layout.GetInstanceRange(service); id < end; id++ {
		if t.instances[id].live {
			trial.liveCount++
		} else if found := t.findMemberBlocker(id, shared, &trial); found.kind == blockerNone {
			trial.addedCount++
			trial.addedStarts[t.layout.MachineOf[id]]++
			for _, domain := range t.layout.Ancestors[t.layout.MachineOf[id]] {
				trial.addedDraw[domain] += t.layout.Services[service].StartWatts
			}
		} else if trial.cause.kind == blockerNone {
			trial.excluded, trial.cause = id, found
		}
	}
	return trial
}

// findMemberBlocker returns what keeps a member from starting beside those that trial has added.
func (t *Tracker) findMemberBlocker(id region.InstanceID, shared blocker, trial *groupTrial) blocker {
	if found := t.findLaunchBlocker(id, shared); found.kind != blockerNone {
		return found
	}
	serviceID, machine := t.layout.ServiceOf[id], t.layout.MachineOf[id]
	service := &t.layout.Services[serviceID]
	if isLimitFull(t.layout.Machines[machine].MaxStarts, t.machines[machine].hungCount+trial.addedStarts[machine]) {
		return blocker{blockerMachineLimit, int(machine)}
	}
	for _, domain := range t.layout.Ancestors[machine] {
		if t.steadyDraw[domain]+trial.addedDraw[domain]+service.StartWatts > t.budgets[domain] {
			return blocker{blockerBudget, int(domain)}
		}
	}
	return t.findLimitBlocker(serviceID, trial.addedCount)
}

// describeGroup names the member and the capacity that a group which cannot form lacks.
func (t *Tracker) describeGroup(id region.ServiceID) string {
	service, trial := &t.layout.Services[id], t.tryGroup(id, t.findServiceBlocker(id))
	describeLimit := func(key string, limit int, owner string, hungCount int) string {
		if hungCount > 0 {
			owner += fmt.Sprintf(", of which hung starts hold %d", hungCount)
		}
		return fmt.Sprintf("it would exceed %s %d of %s", key, limit, owner)
	}
	var cause string
	switch subject := trial.cause.subject; trial.cause.kind {
	case blockerAbandoned:
		cause = "its machine has a permanent fault, or it has used max_attempts"
	case blockerMachineLimit:
		cause = describeLimit("max_starts", t.layout.Machines[subject].MaxStarts, "machine "+t.layout.Machines[subject].Name, t.machines[subject].hungCount)
	case blockerServiceLimit:
		cause = describeLimit("max_starts", service.MaxStarts, service.Name, t.services[id].hungCount)
	case blockerDependentLimit:
		limit := manifest.DependentLimitID(subject)
		cause = describeLimit(limit.Key(), t.layout.GetDependentLimit(limit), t.layout.Services[limit.Service()].Name, *t.getHungHolderCount(limit))
	case blockerBudget:
		cause = fmt.Sprintf("the members need start_watts %s in domain %s, whose steady draw is %s of budget_watts %s",
			trial.addedDraw[region.DomainID(subject)]+service.StartWatts, t.layout.Domains[subject].Name, t.steadyDraw[subject], t.budgets[subject])
	default:
		cause = t.describeBlocker(trial.cause)
	}
	return fmt.Sprintf("start_together needs %d members at once, and only %d can run; %s cannot: %s",
		service.MinReady, trial.liveCount+trial.addedCount, t.layout.FormatInstance(trial.excluded), cause)
}

// findWaitingMembers returns, by domain, a member that holds start_watts there while its quorum is incomplete.
func (t *Tracker) findWaitingMembers() map[region.DomainID]region.InstanceID {
	members := map[region.DomainID]region.InstanceID{}
	for _, service := range slices.Backward(t.layout.Order) {
		if t.layout.Services[service].StartTogether == manifest.TogetherNone || !t.isUnserved(service) {
			continue
		}
		for id, end := t.layout.GetInstanceRange(service); id < end; id++ {
			for _, domain := range t.layout.Ancestors[t.layout.MachineOf[id]] {
				if t.instances[id].starting {
					members[domain] = id
				}
			}
		}
	}
	return members
}
