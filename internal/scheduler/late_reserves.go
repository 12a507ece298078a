package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// lateReserve is the power that a tight domain keeps for the min_ready of late services, because a lost machine may return.
// It has no unit: it only leaves out later steps, so no included instance ever waits for a lost machine. Their surges may borrow it.
type lateReserve struct {
	steady, surge     region.Milliwatts
	byPriority        [priorityCount]region.Milliwatts // of steady
	surgeByPriority   [priorityCount]region.Milliwatts
	replacementSurges [priorityCount]region.Milliwatts // like a late instance, a replacement has no unit
}

// getSurge returns the surge that the steady draw of priority must leave free.
func (l *lateReserve) getSurge(priority int) region.Milliwatts {
	return max(l.surge, l.replacementSurges[priority])
}

// reserveLateNeed gives a late service min_ready, or nothing. It appends the instances that can start now, and
// reserves for the others.
func (b *sequenceBuilder) reserveLateNeed(id region.ServiceID) {
	service := &b.plan.Services[id]
	mayNeedLive := service.StartTogether != manifest.TogetherNone
	for _, edgeID := range service.Dependencies {
		if edge := b.plan.Edges[edgeID]; !edge.Soft && !edge.MachineScope && !b.canBeReady(edge.To) {
			mayNeedLive = true
			if !b.isAwaited[edge.To] {
				return
			}
		}
	}
	next := step{id, minReadyRound}
	if b.includedCounts[id] > 0 {
		b.clearSelection()
	} else {
		b.selectInstances(next)
	}
	missingCount := b.state.GetMinReady(id) - b.countServing(id) - len(b.selected)
	var reserved []region.InstanceID
	for _, isLost := range []bool{false, true} {
		for _, instance := range service.Instances {
			machine := b.plan.Instances[instance].Machine
			// Without mayNeedLive the selection has all that is live and fits, and otherwise only what runs.
			isCandidate := b.outlook.hasYielded(machine) == isLost && (isLost || mayNeedLive) && !b.outlook.hasPower(instance) && !b.included.Test(uint(instance)) &&
				b.outlook.getProspect(instance) != startImpossible
			record := b.state.GetMachine(machine)
			isReserved := missingCount > 0 && isCandidate && (!record.IsFenced || record.MayBeLate) && b.tryReserve(id, instance, &reserved)
			if isReserved {
				missingCount--
			}
		}
	}
	if missingCount > 0 {
		for _, instance := range reserved {
			b.addReserve(id, instance, -1)
		}
		return
	}
	for _, instance := range reserved {
		for _, domain := range b.plan.GetDomainPath(b.plan.Instances[instance].Machine) {
			if tight := b.domains[domain]; tight != nil {
				surge := &tight.late.surgeByPriority[service.EffectivePriority]
				*surge = max(*surge, min(b.getLateSurge(instance, domain), b.getLateRoom(id, domain)))
				tight.late.surge = max(tight.late.surge, *surge)
			}
		}
	}
	b.isAwaited[id] = true
	if len(b.selected) > 0 {
		b.appendSelection(next)
	}
}

// tryReserve reserves for an instance, and for what it needs on its machine, if that fits beside the selection of owner.
func (b *sequenceBuilder) tryReserve(owner region.ServiceID, id region.InstanceID, reserved *[]region.InstanceID) bool {
	if b.included.Test(uint(id)) || b.isReserved.Test(uint(id)) {
		return true
	}
	machine := b.plan.Instances[id].Machine
	isRefused := func(dependency region.InstanceID) bool { return !b.tryReserve(owner, dependency, reserved) }
	for _, edgeID := range b.plan.GetService(id).Dependencies {
		if edge := b.plan.Edges[edgeID]; edge.MachineScope && !edge.Soft && slices.ContainsFunc(b.plan.ListLocalInstances(machine, edge.To), isRefused) {
			return false
		}
	}
	released := b.sumReleasedWatts(id)
	for _, domain := range b.plan.GetDomainPath(machine) {
		if tight := b.domains[domain]; tight != nil &&
			b.getLateSteady(id)+max(tight.late.getSurge(b.plan.Services[owner].EffectivePriority), b.getLateSurge(id, domain)-released) > b.getLateRoom(owner, domain) {
			return false
		}
	}
	b.addReserve(owner, id, +1)
	*reserved = append(*reserved, id)
	return true
}

// getLateRoom returns what a tight domain has left beside the selection of owner and the steady draw of the reserves.
func (b *sequenceBuilder) getLateRoom(owner region.ServiceID, domain region.DomainID) region.Milliwatts {
	return b.domains[domain].spare - b.domains[domain].late.steady - b.counts[domain].getAddedCount()*b.plan.Services[owner].GetSteadyWatts()
}

// sumReleasedWatts returns what the reboot of an instance's lost machine frees for its surge, beyond the steady draw of the reserves.
func (b *sequenceBuilder) sumReleasedWatts(id region.InstanceID) (watts region.Milliwatts) {
	machine := b.plan.Instances[id].Machine
	if !b.outlook.hasYielded(machine) {
		return 0
	}
	for _, other := range b.plan.Machines[machine].Instances {
		draw := b.state.GetInstanceDraw(other) + b.state.GetPreparationDraw(other)
		if other == id || b.isReserved.Test(uint(other)) {
			draw = max(0, draw-b.plan.GetService(other).GetSteadyWatts())
		}
		watts += draw
	}
	return watts
}

func (b *sequenceBuilder) addReserve(owner region.ServiceID, id region.InstanceID, sign region.Milliwatts) {
	b.isReserved.SetTo(uint(id), sign > 0)
	watts := sign * b.getLateSteady(id)
	for _, domain := range b.plan.GetDomainPath(b.plan.Instances[id].Machine) {
		if tight := b.domains[domain]; tight != nil {
			tight.late.steady += watts
			tight.late.byPriority[b.plan.Services[owner].EffectivePriority] += watts
		}
	}
}

// getLateSteady omits what a lost machine is still charged, which its reboot gives back.
func (b *sequenceBuilder) getLateSteady(id region.InstanceID) region.Milliwatts {
	steady := b.plan.GetService(id).GetSteadyWatts()
	if b.outlook.hasYielded(b.plan.Instances[id].Machine) {
		return max(0, steady-b.state.GetInstanceDraw(id))
	}
	return steady
}

// getLateSurge returns the surge in a domain of an instance, or of the quorum that it starts with.
func (b *sequenceBuilder) getLateSurge(id region.InstanceID, domain region.DomainID) region.Milliwatts {
	service, memberCount := b.plan.GetService(id), 0
	if service.StartTogether == manifest.TogetherNone {
		return getSurgeWatts(service)
	}
	for _, member := range service.Instances {
		if slices.Contains(b.plan.GetDomainPath(b.plan.Instances[member].Machine), domain) {
			memberCount++
		}
	}
	return getSurgeWatts(service) * region.Milliwatts(min(memberCount, service.MinReady))
}
