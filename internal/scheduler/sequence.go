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
	exhausted       bitset.BitSet      // by instance: it is left out because it has used its max_attempts, and has a replacement
	lacksDependency bitset.BitSet      // by service: the budgets leave a direct or indirect hard dependency below min_ready
	splitGroups     *bitset.BitSet     // by service
	domains         []*tightDomain     // nil where every order fits
	losses          [priorityCount]loss
	steps           []step
	isShort         bool     // a budget has left an instance out
	outlook         *outlook // nil unless machines have yielded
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

// getSurgeWatts returns the part of start_watts that an instance gives back.
func getSurgeWatts(service *plan.Service) region.Milliwatts {
	return service.StartWatts - service.GetSteadyWatts()
}

// getCapacity returns what the present budget of a domain leaves for instances.
func getCapacity(state *ledger.State, id region.DomainID) region.Milliwatts {
	return state.GetBudget(id) - state.GetIdleDraw(id)
}

// findSequence returns nil if every order fits. Otherwise it puts large surges first, which fits
// the most, unless another order has smaller losses. With keptSteps it tries no other order.
func findSequence(state *ledger.State, demands []region.Milliwatts, yielded yield, keptSteps []step) *sequence {
	compiled := state.Plan()
	capacities := map[region.DomainID]region.Milliwatts{}
	reserves, replacementSurges := computeReplacementReserves(state)
	for id, demand := range demands {
		if capacity := getCapacity(state, region.DomainID(id)) - reserves[id]; capacity-yielded.strandedSurges[id]-replacementSurges[id][priorityCount-1] < demand {
			capacities[region.DomainID(id)] = capacity
		}
	}
	if len(capacities) == 0 {
		return nil
	}
	var present *outlook
	if yielded.hasOccurred {
		present = newOutlook(state, yielded.machines)
		for id := range capacities {
			capacities[id] -= present.held[id]
		}
	}
	if keptSteps != nil {
		return buildSequence(state, present, capacities, keptSteps)
	}

	services := sortByPriority(compiled, sortByRemainingPath(compiled))
	getGroupSurge := func(id region.ServiceID) region.Milliwatts {
		return getSurgeWatts(&compiled.Services[id]) * region.Milliwatts(compiled.Services[id].GetGroupSize())
	}
	slices.SortStableFunc(services, func(a, b region.ServiceID) int { return cmp.Compare(getGroupSurge(b), getGroupSurge(a)) })
	first := buildSequence(state, present, capacities, listWholeSteps(insertDependencies(compiled, services, true)))
	if first.losses == [priorityCount]loss{} {
		return first
	}

	prioritize := func(unsorted []region.ServiceID) []region.ServiceID {
		return insertDependencies(compiled, sortByPriority(compiled, slices.Clone(unsorted)), false)
	}
	alternatives := [][]step{
		listWholeSteps(insertDependencies(compiled, services, false)),
		listWholeSteps(prioritize(services)),
		listRoundSteps(compiled, prioritize(services)),
		listRoundSteps(compiled, prioritize(sortByMinReadyWatts(compiled, services))),
	}
	sequences := make([]*sequence, len(alternatives))
	var builders sync.WaitGroup // grants pause for a rebuild
	for index, steps := range alternatives {
		builders.Go(func() { sequences[index] = buildSequence(state, present, capacities, steps) })
	}
	builders.Wait()
	best := slices.MinFunc(slices.Insert(sequences, 0, first), compareLosses)
	if best.losses == [priorityCount]loss{} {
		return best
	}
	if order := findCompleteOrder(compiled, capacities, insertDependencies(compiled, services, true)); order != nil {
		return slices.MinFunc([]*sequence{best, buildSequence(state, present, capacities, listWholeSteps(order))}, compareLosses)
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
