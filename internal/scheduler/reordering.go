package scheduler

import (
	"maps"
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// These bound the search for another order, which is exponential in the worst case.
const (
	maxReorderedCount = 64
	maxReorderSteps   = 20_000
)

// startSet has one bit for each element of reordering.instances.
type startSet uint64

func (s startSet) count() int { return bits.OnesCount64(uint64(s)) }

// reordering replaces the sequence of the reservations when a lost instance no longer fits at its rank,
// because later ones already run. It permits each start after which some order still fits all the rest.
type reordering struct {
	plan      *plan.Plan
	instances []region.InstanceID // the unfinished ones
	services  []region.ServiceID  // of those
	members   map[region.ServiceID]startSet
	// headrooms is what each tight domain leaves beside the steady draw of all other instances.
	headrooms map[region.DomainID]region.Milliwatts
	// requirements has, by element of instances, what its hard dependencies need of the unfinished instances.
	requirements [][]requirement
	quorumCounts map[region.ServiceID]int // of a group: what its finished members lack of min_ready
	retriable    startSet                 // the starts that are expected to end, and may then need another attempt
	blocked      startSet
	obstructing  startSet            // blocked starts beside whose steady draw no order fits; they count as not started
	lockedOut    startSet            // they fit in no order, or depend on such instances
	silentStarts []region.InstanceID // blocked, not yet preemptible, and counted as not started
	isFinishable map[startSet]bool
	groupStarts  []groupStart // of the orders that the search has found
	stepCount    int
}

// groupStart is a step of an order that fits: members start at once after started.
type groupStart struct{ started, members startSet }

type requirement struct {
	instances startSet
	count     int
}

// fitsInSequence reports whether each unfinished unit fits at its rank, if countSurvivors of its pending instances still run.
func (r *reservations) fitsInSequence(countSurvivors func(*unit) int32) bool {
	for _, domain := range r.domains {
		if domain == nil {
			continue
		}
		available := domain.spare
		for _, index := range slices.Backward(slices.Collect(domain.isUnfinished.EachSet())) {
			next := &domain.units[index]
			if next.unfinishedCount > countSurvivors(next) && next.getRemainingSurge() > available {
				return false
			}
			available += next.steady * region.Milliwatts(next.pendingCount-countSurvivors(next))
		}
	}
	return true
}

// newReordering takes the instances for which isSurvivor holds to run indefinitely.
func (s *reservationState) newReordering(isSurvivor func(region.InstanceID) bool) *reordering {
	r, blockages, reserved := s.reservations, s.state.NewBlockageCache(), sumWaitingReplacements(s.state)
	o := &reordering{
		plan: s.plan, members: map[region.ServiceID]startSet{}, headrooms: map[region.DomainID]region.Milliwatts{},
		quorumCounts: map[region.ServiceID]int{}, isFinishable: map[startSet]bool{},
	}
	for index := range r.isUnfinished.EachSet() {
		id, bit := region.InstanceID(index), startSet(1)<<len(o.instances)
		if isSurvivor(id) || s.isAbandoned(id) {
			continue
		}
		service := s.plan.Instances[id].Service
		if o.members[service] == 0 {
			o.services = append(o.services, service)
		}
		o.instances, o.members[service] = append(o.instances, id), o.members[service]|bit
		for _, domain := range s.plan.GetDomainPath(s.plan.Instances[id].Machine) {
			if _, isKnown := o.headrooms[domain]; !isKnown && r.domains[domain] != nil {
				o.headrooms[domain] = s.shares.getHeadroom(domain) - reserved[domain]
			}
		}
		if s.instances[id].phase.IsOpen() {
			o.addDraw(o.headrooms, id, s.plan.GetService(id).GetSteadyWatts())
		}
		if blockages.IsBlocked(id) {
			o.blocked |= bit
		} else if s.instances[id].getStage() == stageStarting && !s.instances[id].isOverdue {
			o.retriable |= bit
		}
	}
	for _, id := range o.instances {
		o.requirements = append(o.requirements, s.listRequirements(o, id))
	}
	for _, id := range o.services {
		if service := &s.plan.Services[id]; service.StartTogether != manifest.TogetherNone {
			o.quorumCounts[id] = s.findRequirement(o, service.Instances, service.MinReady).count
		}
	}
	return o
}

func (s *reservationState) listRequirements(o *reordering, id region.InstanceID) (requirements []requirement) {
	// A dependency that counts on a waiting replacement passes that replacement's requirements on.
	services := []region.ServiceID{s.plan.Instances[id].Service}
	for index := 0; index < len(services); index++ {
		for _, edgeID := range s.plan.Services[services[index]].Dependencies {
			switch edge := s.plan.Edges[edgeID]; {
			case edge.Soft, edge.MachineScope && index > 0:
			case edge.MachineScope:
				local := s.plan.ListLocalInstances(s.plan.Instances[id].Machine, edge.To)
				requirements = append(requirements, s.findRequirement(o, local, len(local)))
			case !s.state.ReadySet().IsServiceReady(edge.To):
				count := s.state.GetMinReady(edge.To) - s.state.CountWorkingReplacements(edge.To)
				requirements = append(requirements, s.findRequirement(o, s.plan.Services[edge.To].Instances, count))
				if countWaitingReplacements(s.state, edge.To) > 0 && !slices.Contains(services, edge.To) {
					services = append(services, edge.To)
				}
			}
		}
	}
	return requirements
}

// findRequirement returns what the finished ones of instances lack of count.
func (s *reservationState) findRequirement(o *reordering, instances []region.InstanceID, count int) requirement {
	found := requirement{count: count}
	for _, id := range instances {
		if index, isUnfinished := slices.BinarySearch(o.instances, id); isUnfinished {
			found.instances |= 1 << index
		} else if s.instances[id].phase != region.PhaseIdle && !s.isAbandoned(id) {
			found.count--
		}
	}
	return found
}

// getStarted includes the instances that the present pass has chosen.
func (s *reservationState) getStarted(o *reordering) (started startSet) {
	for index, id := range o.instances {
		if !s.instances[id].getStage().isPending() || slices.Contains(s.reservations.trialMembers, id) {
			started |= 1 << index
		}
	}
	return started &^ o.obstructing
}

// permitsReordered is respectsReservations under a reordering.
func (s *reservationState) permitsReordered(o *reordering, id region.InstanceID) bool {
	index, isUnfinished := slices.BinarySearch(o.instances, id)
	if !isUnfinished {
		return true
	}
	if o.unblocksSilentStart(s.plan.Instances[id].Service) {
		return false
	}
	started, added := s.getStarted(o), startSet(1)<<index
	for other, otherID := range o.instances {
		bit, isPeer := startSet(1)<<other, s.plan.Instances[otherID].Service == s.plan.Instances[id].Service && o.quorumCounts[s.plan.Instances[id].Service] > 0
		mayFail := o.retriable&bit != 0 || s.instances[otherID].isProposed && !isPeer
		if mayFail && o.canFinish(started&^bit) && !o.canFinish(started&^bit|added) {
			return false
		}
	}
	return o.canFinish(started | added)
}

func (o *reordering) addDraw(headrooms map[region.DomainID]region.Milliwatts, id region.InstanceID, watts region.Milliwatts) (fits bool) {
	fits = true
	for _, domain := range o.plan.GetDomainPath(o.plan.Instances[id].Machine) {
		if headroom, isTight := headrooms[domain]; isTight {
			headrooms[domain], fits = headroom+watts, fits && headroom+watts >= 0
		}
	}
	return fits
}

// canFinish reports whether some order fits all instances that started lacks. Beyond maxReorderSteps, only the orders
// that have been found count. A pass asks for one member of a group at a time, so those include the partial steps.
func (o *reordering) canFinish(started startSet) bool {
	if _, isKnown := o.isFinishable[started]; !isKnown && o.stepCount <= maxReorderSteps {
		o.stepCount++
		o.isFinishable[started] = o.searchOrders(started)
	}
	isPartOf := func(step groupStart) bool { return started&^step.members == step.started }
	return o.isFinishable[started] || o.stepCount > maxReorderSteps && slices.ContainsFunc(o.groupStarts, isPartOf)
}

// canStartWhole reports whether some order fits that starts the remaining members of a group at once.
func (o *reordering) canStartWhole(group region.ServiceID, started startSet) bool {
	whole := *o
	whole.quorumCounts, whole.isFinishable, whole.groupStarts, whole.stepCount = maps.Clone(o.quorumCounts), map[startSet]bool{}, nil, 0
	whole.quorumCounts[group] = o.members[group].count()
	return whole.quorumCounts[group] <= o.quorumCounts[group] || o.members[group]&^started == 0 || whole.canFinish(started&^o.members[group])
}

func (o *reordering) searchOrders(started startSet) bool {
	headrooms := maps.Clone(o.headrooms)
	for index, id := range o.instances {
		if started>>index&1 != 0 {
			o.addDraw(headrooms, id, -o.plan.GetService(id).GetSteadyWatts())
		}
	}
	var eligible startSet
	for index := range o.instances {
		switch bit := startSet(1) << index; {
		case (started|o.lockedOut)&bit != 0:
		case !o.fitsTogether(headrooms, bit): // headrooms only shrink
			return false
		case o.hasRequirements(index, started):
			eligible |= bit
		}
	}
	for _, service := range o.services {
		present, room := o.members[service]&started, headrooms
		missingCount := o.quorumCounts[service] - present.count()
		if missingCount > 0 && present != 0 {
			room = o.subtractSurges(headrooms, present) // they wait for their quorum
		}
		if o.searchStarts(room, started, 0, o.members[service]&eligible, max(1, missingCount)) {
			return true
		}
	}
	return (started | o.lockedOut).count() == len(o.instances)
}

func (o *reordering) subtractSurges(headrooms map[region.DomainID]region.Milliwatts, starts startSet) map[region.DomainID]region.Milliwatts {
	remaining := maps.Clone(headrooms)
	for ; starts != 0; starts &= starts - 1 {
		id := o.instances[bits.TrailingZeros64(uint64(starts))]
		o.addDraw(remaining, id, -getSurgeWatts(o.plan.GetService(id)))
	}
	return remaining
}

func (o *reordering) hasRequirements(index int, started startSet) bool {
	return !slices.ContainsFunc(o.requirements[index], func(needed requirement) bool { return (needed.instances & started).count() < needed.count })
}

// searchStarts tries each way of adding startCount of candidates to chosen.
func (o *reordering) searchStarts(headrooms map[region.DomainID]region.Milliwatts, started, chosen, candidates startSet, startCount int) bool {
	if startCount == 0 {
		isFinishable := o.canFinish(started | chosen)
		if isFinishable && chosen.count() > 1 {
			o.groupStarts = append(o.groupStarts, groupStart{started, chosen})
		}
		return isFinishable
	}
	for ; candidates.count() >= startCount && o.stepCount <= maxReorderSteps; candidates &= candidates - 1 {
		o.stepCount++
		if next := chosen | candidates&-candidates; o.fitsTogether(headrooms, next) && o.searchStarts(headrooms, started, next, candidates&(candidates-1), startCount-1) {
			return true
		}
	}
	return false
}

// fitsTogether checks concurrent starts against headrooms and the machines' max_starts.
func (o *reordering) fitsTogether(headrooms map[region.DomainID]region.Milliwatts, starts startSet) bool {
	remaining, startCounts := maps.Clone(headrooms), map[region.MachineID]int{}
	for ; starts != 0; starts &= starts - 1 {
		id := o.instances[bits.TrailingZeros64(uint64(starts))]
		machine := o.plan.Instances[id].Machine
		startCounts[machine]++
		fitsHeadrooms := o.addDraw(remaining, id, -o.plan.GetService(id).StartWatts)
		if limit := o.plan.Machines[machine].MaxStarts; !fitsHeadrooms || limit > 0 && startCounts[machine] > limit {
			return false
		}
	}
	return true
}
