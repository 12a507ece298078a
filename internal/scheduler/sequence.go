package scheduler

import (
	"cmp"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// priorityCount is the number of priorities, which count from 0.
const priorityCount = 5

// sequence is an order of steps in which each included instance, or group, fits its budgets
// beside the steady draw of all before it.
type sequence struct {
	ranks           [][roundCount]uint // by service
	rounds          []round            // by included instance
	included        *bitset.BitSet     // by instance
	lacksDependency bitset.BitSet      // by service: the budgets leave a direct or indirect hard dependency below min_ready
	splitGroups     *bitset.BitSet     // by service
	domains         []*tightDomain     // nil where every order fits
	losses          [priorityCount]loss
	steps           []step
	isShort         bool     // a budget has left an instance out
	outlook         *outlook // nil if it assumes that nothing runs
	cold            coldOrder
}

// coldOrder describes the best sequence for a region in which nothing runs. Other sequences keep its steps
// unless they lose by it, since what runs may have to start again.
type coldOrder struct {
	steps   []step
	isShort bool
}

// knownOrders spares a rebuild the searches whose results still hold. Each field may be zero.
type knownOrders struct {
	cold      coldOrder
	keptSteps []step // no other order is tried
}

func (s *sequence) getRank(id region.InstanceID, service region.ServiceID) uint {
	return s.ranks[service][s.rounds[id]]
}

// loss is what a sequence leaves out of one priority. lateCount has the late services for which it reserves nothing.
type loss struct{ unservedCount, lateCount, instanceCount int }

// compareLosses prefers higher priorities, and within one, services at min_ready to instances.
func compareLosses(a, b *sequence) int {
	return slices.CompareFunc(a.losses[:], b.losses[:], func(x, y loss) int {
		return cmp.Or(x.unservedCount-y.unservedCount, x.lateCount-y.lateCount, x.instanceCount-y.instanceCount)
	})
}

// countSplitGroups returns 0 unless s is for a region in which nothing runs, and leaves nothing out.
func (s *sequence) countSplitGroups() int {
	if s.outlook != nil || s.losses != [priorityCount]loss{} {
		return 0
	}
	return int(s.splitGroups.Count())
}

// getSurgeWatts returns the part of start_watts that an instance gives back.
func getSurgeWatts(service *plan.Service) region.Milliwatts {
	return service.StartWatts - service.GetSteadyWatts()
}

// getCapacity returns what the present budget of a domain leaves for instances.
func getCapacity(state *ledger.State, id region.DomainID) region.Milliwatts {
	return state.GetBudget(id) - state.GetIdleDraw(id)
}

// chooseSequence prefers a sequence that also fits beside formerDraws. It leaves out nothing for them, since an operator may be
// about to stop those grants, and later steps would meanwhile take the room of what is left out.
func (r *reservations) chooseSequence(yielded yield, known knownOrders) *sequence {
	declared := findSequence(r.state, r.demands, nil, yielded, known)
	if r.formerDraws == nil {
		return declared
	}
	if found := findSequence(r.state, r.demands, r.formerDraws, yielded, known); found != nil && (!found.isShort || declared != nil && compareLosses(found, declared) <= 0) {
		return found
	}
	return declared
}

// findSequence returns nil if every order fits.
func findSequence(state *ledger.State, demands, formerDraws []region.Milliwatts, yielded yield, known knownOrders) *sequence {
	capacities := map[region.DomainID]region.Milliwatts{}
	reserves, replacementSurges := computeReplacementReserves(state)
	for id, watts := range formerDraws {
		reserves[id] += watts
	}
	for id, demand := range demands {
		if capacity := getCapacity(state, region.DomainID(id)) - reserves[id]; capacity-yielded.strandedSurges[id]-replacementSurges[id][priorityCount-1] < demand {
			capacities[region.DomainID(id)] = capacity
		}
	}
	if len(capacities) == 0 {
		return nil
	}
	present := newOutlook(state, yielded, capacities)
	if isOrdinary := !yielded.hasOccurred && !present.hasUnexpected; isOrdinary || known.cold.steps == nil {
		found := searchSequence(state, nil, capacities, nil)
		found.cold = coldOrder{found.steps, found.isShort}
		if isOrdinary && (!found.isShort || present.isRunning.None()) {
			return found
		}
		known.cold = found.cold
	}
	for id := range capacities {
		capacities[id] -= present.held[id]
	}
	var found *sequence
	if known.keptSteps != nil {
		found = buildSequence(state, present, capacities, known.keptSteps)
	} else {
		found = searchSequence(state, present, capacities, known.cold.steps)
	}
	found.cold = known.cold
	return found
}

// searchSequence returns the sequence with the smallest losses. Among equals it prefers the lowest countSplitGroups
// that soft edges permit, then preferredSteps, which may be nil, and then large surges first, which fits the most.
func searchSequence(state *ledger.State, present *outlook, capacities map[region.DomainID]region.Milliwatts, preferredSteps []step) *sequence {
	compiled := state.Plan()
	services := sortByPriority(compiled, sortByRemainingPath(compiled))
	getGroupSurge := func(id region.ServiceID) region.Milliwatts {
		return getSurgeWatts(&compiled.Services[id]) * region.Milliwatts(compiled.Services[id].GetGroupSize())
	}
	slices.SortStableFunc(services, func(a, b region.ServiceID) int { return cmp.Compare(getGroupSurge(b), getGroupSurge(a)) })
	bySurge := insertDependencies(compiled, services, true)
	if preferredSteps == nil {
		preferredSteps = listWholeSteps(bySurge)
	}
	best := buildSequence(state, present, capacities, preferredSteps)
	triedSteps := [][]step{preferredSteps}
	tryOrders := func(alternatives ...[]step) {
		sequences := slices.Repeat([]*sequence{best}, 1+len(alternatives))
		var builders sync.WaitGroup // grants pause for a rebuild
		for index, steps := range alternatives {
			if !slices.ContainsFunc(triedSteps, func(tried []step) bool { return slices.Equal(tried, steps) }) {
				triedSteps = append(triedSteps, steps)
				builders.Go(func() { sequences[1+index] = buildSequence(state, present, capacities, steps) })
			}
		}
		builders.Wait()
		best = slices.MinFunc(sequences, compareLosses)
		for _, other := range sequences { // a gate would keep a group waiting for a soft dependency that follows it
			if compareLosses(other, best) == 0 && other.countSplitGroups() < best.countSplitGroups() && followsSoftEdges(compiled, other.steps) {
				best = other
			}
		}
	}
	if best.losses == [priorityCount]loss{} && best.countSplitGroups() == 0 {
		return best
	}

	prioritize := func(unsorted []region.ServiceID) []region.ServiceID {
		return insertDependencies(compiled, sortByPriority(compiled, slices.Clone(unsorted)), false)
	}
	tryOrders(
		listWholeSteps(bySurge),
		listWholeSteps(insertDependencies(compiled, services, false)),
		listWholeSteps(prioritize(services)),
		listRoundSteps(compiled, prioritize(services)),
		listRoundSteps(compiled, prioritize(sortByMinReadyWatts(compiled, services))),
	)
	if best.losses != [priorityCount]loss{} || best.countSplitGroups() > 0 {
		shares := listDomainShares(compiled, present, capacities)
		tryOrders(
			listWholeSteps(findCompleteOrder(compiled, capacities, shares, bySurge)),
			listWholeSteps(findCompleteOrder(compiled, capacities, shares, prioritize(services))),
		)
	}
	return best
}

// FindFeasibleInstances returns the instances that run at the end of a recovery in which nothing fails.
func FindFeasibleInstances(state *ledger.State) *bitset.BitSet {
	found := newReservations(state, newYield(state)).sequence
	if found == nil {
		found = buildSequence(state, nil, nil, listWholeSteps(state.Plan().Order))
	}
	return found.included
}

// insertDependencies returns services with each one's dependencies moved ahead of it.
func insertDependencies(compiled *plan.Plan, services []region.ServiceID, includeSoft bool) []region.ServiceID {
	result := make([]region.ServiceID, 0, len(services))
	isVisited := make([]bool, len(compiled.Services))
	var visit func(region.ServiceID)
	visit = func(id region.ServiceID) {
		if isVisited[id] {
			return
		}
		isVisited[id] = true
		for _, edgeID := range compiled.Services[id].Dependencies {
			if edge := compiled.Edges[edgeID]; includeSoft || !edge.Soft {
				visit(edge.To)
			}
		}
		result = append(result, id)
	}
	for _, id := range services {
		visit(id)
	}
	return result
}
