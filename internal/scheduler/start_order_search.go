package scheduler

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// maxSearchSteps bounds the backtracking of one attempt, which is exponential in the worst case.
const maxSearchSteps = 200_000

// orderSearch builds an order from its end. It removes a start that would fit as the last one and that no remaining start
// waits for, until the rest fit in every order.
//
// A removal only adds free power. It can be a wrong choice only if the service has a remaining dependent or a quorum to form, since
// other instances must then make up for it. So the search backtracks over those alone, and needs none if the services fit one after another.
type orderSearch struct {
	orderClaims
	keepsSilent, hasSilentInstance bool
	blockages                      *ledger.BlockageCache
	relaxations                    relaxation

	domains   []*orderDomain // nil unless it is tight
	tight     []*orderDomain
	remaining []orderService
	// isPending and pendingReplacements have the starts that remain. isAbsent has the local dependencies that will not run.
	isPending, isAbsent bitset.BitSet
	pendingReplacements map[region.InstanceID]bool
	omitted, lockedOut  []region.InstanceID // members outside the search; those of them that cannot fit even first

	moves     []move
	stateHash uint64
	isDeadEnd map[uint64]bool // by stateHash
	stepLimit int
}

// relaxation is a set of preferences that an attempt gives up. A greater value is worse.
type relaxation uint8

const (
	splitsGroups relaxation = 1 << iota
	ignoresSoftEdges
	preemptsBlocked // without it, a blocked start keeps its steady draw from the beginning
	allRelaxations  = 1<<iota - 1
)

type orderDomain struct {
	headroom, free region.Milliwatts // beside what runs; also beside the steady draw of the remaining starts
	surges         surgeIndex        // of those, and of the starts in progress
	pendingCount   int
	hasPostponed   bool
}

type orderService struct {
	pending                                    []pendingStart
	finishedCount, startingCount, pendingCount int
	hardDependentCount, softDependentCount     int // with region scope and a remaining start
	isWhole                                    bool
}

func (s *orderService) countPresent() int { return s.finishedCount + s.startingCount + s.pendingCount }

type pendingStart struct {
	instance             region.InstanceID
	machine              region.MachineID
	isBlocked, isRemoved bool
}

// move removes an element of orderService.pending, or splits a group.
type move struct {
	service                   region.ServiceID
	index                     int
	isPostponed, isInfeasible bool
}

const splitIndex = -1

func (o *orderSearch) listDomainsAbove(machine region.MachineID) iter.Seq[*orderDomain] {
	return func(yield func(*orderDomain) bool) {
		for _, id := range o.plan.GetDomainPath(machine) {
			if o.domains[id] != nil && !yield(o.domains[id]) {
				return
			}
		}
	}
}

// countMissingMembers returns how many of the pending members of a group must start at once.
func (o *orderSearch) countMissingMembers(id region.ServiceID) int {
	if o.plan.Services[id].StartTogether == manifest.TogetherNone {
		return 0
	}
	return o.plan.Services[id].MinReady - o.remaining[id].finishedCount - o.remaining[id].startingCount
}

// getSurge is a surgeFunc. It includes the members that are starting, since one of them may fail.
func (o *orderSearch) getSurge(id region.ServiceID, count int32) region.Milliwatts {
	service := &o.remaining[id]
	if service.isWhole {
		return getGroupSurge(&o.plan.Services[id], count, int(count))
	}
	if o.plan.Services[id].StartTogether == manifest.TogetherNone {
		return getGroupSurge(&o.plan.Services[id], count, 1)
	}
	return getGroupSurge(&o.plan.Services[id], count, max(1, o.countMissingMembers(id)+service.startingCount))
}

func (o *orderSearch) isOverloaded(domain *orderDomain) bool {
	return domain.pendingCount > 0 && domain.free < domain.surges.getLargest(o.getSurge)
}

func (o *orderSearch) fitsEveryOrder() bool { return !slices.ContainsFunc(o.tight, o.isOverloaded) }

func (o *orderSearch) isInOverloadedDomain(start pendingStart) bool {
	for domain := range o.listDomainsAbove(start.machine) {
		if !start.isRemoved && o.isOverloaded(domain) {
			return true
		}
	}
	return false
}

func (o *orderSearch) setRemoved(id region.ServiceID, index int, isRemoved bool) {
	service, change := &o.remaining[id], int(countChange(isRemoved, !isRemoved))
	start, watts := &service.pending[index], o.plan.Services[id].GetSteadyWatts()
	if start.isBlocked && o.relaxations&preemptsBlocked == 0 {
		watts = 0
	}
	start.isRemoved = isRemoved
	if start.instance.IsReplacement() {
		o.pendingReplacements[start.instance] = !isRemoved
	} else {
		o.isPending.SetTo(uint(start.instance), !isRemoved)
	}
	for domain := range o.listDomainsAbove(start.machine) {
		domain.free -= watts * region.Milliwatts(change)
		domain.pendingCount += change
		domain.surges.addInstances(id, int32(change), o.getSurge)
	}
	service.pendingCount += change
	if service.pendingCount != max(0, change) {
		return
	}
	for _, edgeID := range o.plan.Services[id].Dependencies {
		switch edge := &o.plan.Edges[edgeID]; {
		case edge.MachineScope:
		case edge.Soft:
			o.remaining[edge.To].softDependentCount += change
		default:
			o.remaining[edge.To].hardDependentCount += change
		}
	}
}

// applyMove makes a move (sign +1) or undoes it (sign -1).
func (o *orderSearch) applyMove(made move, sign int) {
	key := uint64(made.service) << 32
	if made.index == splitIndex {
		o.remaining[made.service].isWhole = sign < 0
		for _, domain := range o.tight {
			domain.surges.isCurrent = false
		}
	} else {
		o.setRemoved(made.service, made.index, sign > 0)
		start := o.remaining[made.service].pending[made.index]
		key += 2*uint64(start.machine+1) + uint64(countChange(false, start.isBlocked)) // siblings on one machine are interchangeable
	}
	o.stateHash += uint64(sign) * rand.NewPCG(key, key).Uint64()
}

func (o *orderSearch) makeMove(made move) {
	o.applyMove(made, +1)
	o.moves = append(o.moves, made)
}

func (o *orderSearch) undoMoves(keptCount int) {
	for _, made := range slices.Backward(o.moves[keptCount:]) {
		o.applyMove(made, -1)
	}
	o.moves = o.moves[:keptCount]
}

func (o *orderSearch) removeStart(id region.ServiceID, index int, isInfeasible bool) {
	isPostponed := o.isInOverloadedDomain(o.remaining[id].pending[index])
	o.makeMove(move{id, index, isPostponed, isInfeasible && isPostponed})
}

func (o *orderSearch) removeGroup(id region.ServiceID, isInfeasible bool) {
	isPostponed := slices.ContainsFunc(o.remaining[id].pending, o.isInOverloadedDomain)
	for index, start := range o.remaining[id].pending {
		if !start.isRemoved {
			o.makeMove(move{id, index, isPostponed, isInfeasible && isPostponed})
		}
	}
}

// listRemainingServices yields those with a remaining start, lowest priority and dependents first.
func (o *orderSearch) listRemainingServices() iter.Seq[region.ServiceID] {
	return func(yield func(region.ServiceID) bool) {
		o.stepCount += len(o.plan.Order)
		for _, services := range slices.Backward(o.fillOrder[:]) {
			for _, id := range slices.Backward(services) {
				if o.remaining[id].pendingCount > 0 && !yield(id) {
					return
				}
			}
		}
	}
}

// isAwaited reports whether a remaining start waits for the min_ready of a service.
func (o *orderSearch) isAwaited(id region.ServiceID) bool {
	service, minReady := &o.remaining[id], o.state.GetMinReady(id)
	return (service.hardDependentCount > 0 || service.softDependentCount > 0 && o.relaxations&ignoresSoftEdges == 0) &&
		service.finishedCount+service.startingCount < minReady && service.countPresent() >= minReady
}

// isAwaitedLocally reports whether a remaining start on its machine waits for a start of a service.
func (o *orderSearch) isAwaitedLocally(id region.ServiceID, start pendingStart) bool {
	return o.byService[id].isNeededLocally && !start.isRemoved && slices.ContainsFunc(o.listHosted(start.machine), func(other region.InstanceID) bool {
		isPending := other.IsReplacement() && o.pendingReplacements[other] || !other.IsReplacement() && o.isPending.Test(uint(other))
		return isPending && dependsLocally(o.state, o.plan.GetServiceID(other), id, o.relaxations&ignoresSoftEdges == 0)
	})
}

// canBeLast reports whether a start fits beside all remaining ones, alone or with its group, and none on its machine waits for it.
func (o *orderSearch) canBeLast(id region.ServiceID, start pendingStart, withGroup bool) bool {
	o.stepCount++
	for domain := range o.listDomainsAbove(start.machine) {
		count := int32(1)
		if withGroup {
			count = domain.surges.counts[id]
		}
		if o.getSurge(id, count) > domain.free && o.plan.Services[id].StartWatts > 0 {
			return false
		}
	}
	return !o.isAwaitedLocally(id, start)
}

func (o *orderSearch) startsAsGroup(id region.ServiceID) bool {
	return o.remaining[id].isWhole || o.countMissingMembers(id) > 1
}

// removeSafeStarts makes the removals that cannot be wrong.
func (o *orderSearch) removeSafeStarts() {
	for moveCount := -1; moveCount < len(o.moves) && !o.fitsEveryOrder(); {
		moveCount = len(o.moves)
		for id := range o.listRemainingServices() {
			previousCount, pending := len(o.moves), o.remaining[id].pending
			switch {
			case o.isAwaited(id), o.remaining[id].isWhole && o.remaining[id].startingCount > 0: // those starts may wait for the other members
			case !o.startsAsGroup(id):
				for index, start := range slices.Backward(pending) {
					if !start.isRemoved && o.canBeLast(id, start, false) {
						o.removeStart(id, index, false)
					}
				}
			case !slices.ContainsFunc(pending, func(start pendingStart) bool { return !start.isRemoved && !o.canBeLast(id, start, true) }):
				o.removeGroup(id, false)
			}
			if len(o.moves) > previousCount && o.fitsEveryOrder() {
				return
			}
		}
	}
}

// hasSurplus reports whether the other starts of a service give it min_ready and its quorum without one of them.
func (o *orderSearch) hasSurplus(id region.ServiceID, index int) bool {
	service := &o.remaining[id]
	if service.isWhole || o.isAwaited(id) && service.countPresent() <= o.state.GetMinReady(id) {
		return false
	}
	if o.countMissingMembers(id) <= 1 {
		return true
	}
	var others []region.InstanceID
	for other, start := range service.pending {
		if other != index && !start.isRemoved {
			others = append(others, start.instance)
		}
	}
	o.stepCount += len(service.pending)
	return len(listConcurrentStarts(o.plan, others, nil)) >= o.countMissingMembers(id)
}

// searchMoves reports whether some moves make the remaining starts fit in every order. Otherwise it leaves no move made.
func (o *orderSearch) searchMoves() (isFound bool) {
	firstCount := len(o.moves)
	if o.removeSafeStarts(); o.fitsEveryOrder() {
		return true
	}
	if branchCount := len(o.moves); !o.isDeadEnd[o.stateHash] {
		o.isDeadEnd[o.stateHash] = true
		for next := range o.listChoices() {
			if o.makeMove(next); o.searchMoves() {
				return true
			}
			o.undoMoves(branchCount)
		}
	}
	o.undoMoves(firstCount)
	return false
}

// listChoices yields the moves that may be wrong, until the step limit.
func (o *orderSearch) listChoices() iter.Seq[move] {
	return func(yield func(move) bool) {
		for id := range o.listRemainingServices() {
			for index, start := range slices.Backward(o.remaining[id].pending) {
				if o.stepCount > o.stepLimit ||
					!start.isRemoved && o.canBeLast(id, start, false) && o.hasSurplus(id, index) && !yield(move{id, index, o.isInOverloadedDomain(start), false}) {
					return
				}
			}
		}
		for id := range o.listRemainingServices() {
			if o.stepCount > o.stepLimit || o.remaining[id].isWhole && o.relaxations&splitsGroups != 0 && !yield(move{service: id, index: splitIndex}) {
				return
			}
		}
	}
}

func (o *orderSearch) tryRelaxations(relaxations relaxation) (isFound bool) {
	o.undoMoves(0)
	o.relaxations, o.isDeadEnd, o.stepLimit = relaxations, map[uint64]bool{}, o.stepCount+maxSearchSteps+len(o.records)
	return o.searchMoves()
}

// removeStartsUntilFitting finds an order with the least relaxations. If there is none, it gives up the lowest priorities.
func (o *orderSearch) removeStartsUntilFitting() {
	if o.tryRelaxations(0) {
		return
	}
	if o.tryRelaxations(allRelaxations) {
		for relaxations := relaxation(1); !o.tryRelaxations(relaxations); {
			relaxations++
		}
		return
	}
	for isFound := false; !isFound; isFound = o.searchMoves() {
		o.removeSafeStarts()
		o.removeInfeasibleStarts()
	}
}

// removeInfeasibleStarts makes a move that does not fit, for the lowest priority that nothing waits for.
func (o *orderSearch) removeInfeasibleStarts() {
	moveCount := len(o.moves)
	for id := range o.listRemainingServices() {
		service := &o.remaining[id]
		switch {
		case o.isAwaited(id):
		case service.isWhole:
			o.makeMove(move{service: id, index: splitIndex})
		default:
			for index, start := range slices.Backward(service.pending) {
				if o.isInOverloadedDomain(start) && !o.isAwaitedLocally(id, start) && o.hasSurplus(id, index) {
					o.removeStart(id, index, true)
				}
			}
			if len(o.moves) == moveCount && !slices.ContainsFunc(service.pending, func(start pendingStart) bool { return o.isAwaitedLocally(id, start) }) {
				o.removeGroup(id, true)
			}
		}
		if len(o.moves) > moveCount {
			return
		}
	}
}
