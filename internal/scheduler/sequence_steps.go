package scheduler

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// A quota is min_ready with a margin for stragglers and dead machines.
const (
	quotaFactor     = 1.1
	quotaExtraCount = 2
)

// isIndivisible reports whether others may need any instance of a service, whatever its min_ready.
func isIndivisible(compiled *plan.Plan, id region.ServiceID) bool {
	return compiled.Services[id].StartTogether != manifest.TogetherNone || compiled.IsNeededLocally(id)
}

func computeQuota(compiled *plan.Plan, id region.ServiceID) int {
	return step{id, quotaRound}.computeInstanceLimit(compiled)
}

// round says up to which count a step includes the instances of its service.
type round uint8

const (
	minReadyRound round = iota
	quotaRound
	wholeRound
	// retryRound follows the steps of its own priority and of the higher ones. It has the instances with startUnlikely.
	retryRound
	// finalRound follows all other steps. It has the instances that a ready replacement supersedes, and those that borrow.
	finalRound
	// unreservedRound has the instances with startUnlikely that fit only until earlier steps have started. No surge is reserved for them.
	unreservedRound
	roundCount
)

// step is one element of a sequence: more instances of one service.
type step struct {
	service region.ServiceID
	round   round
}

// computeInstanceLimit includes the instances of earlier rounds.
func (s step) computeInstanceLimit(compiled *plan.Plan) int {
	switch service := &compiled.Services[s.service]; {
	case s.round >= wholeRound || isIndivisible(compiled, s.service):
		return len(service.Instances)
	case s.round == quotaRound:
		return min(len(service.Instances), int(quotaFactor*float64(service.MinReady))+quotaExtraCount)
	default:
		return service.MinReady
	}
}

func listWholeSteps(services []region.ServiceID) []step {
	return column.Map(services, func(id region.ServiceID) step { return step{id, wholeRound} })
}

// listRoundSteps finishes each round for all services of a priority before it begins the next round.
func listRoundSteps(compiled *plan.Plan, services []region.ServiceID) []step {
	steps := make([]step, 0, int(retryRound)*len(services))
	for priority := range priorityCount {
		for current := range retryRound {
			for _, id := range services {
				if compiled.Services[id].EffectivePriority == priority {
					steps = append(steps, step{id, current})
				}
			}
		}
	}
	return steps
}

// sortByMinReadyWatts returns a copy of services in the order that brings the most of them to min_ready.
func sortByMinReadyWatts(compiled *plan.Plan, services []region.ServiceID) []region.ServiceID {
	getWatts := func(id region.ServiceID) region.Milliwatts {
		return compiled.Services[id].GetSteadyWatts() * region.Milliwatts(compiled.Services[id].MinReady)
	}
	return slices.SortedStableFunc(slices.Values(services), func(a, b region.ServiceID) int { return cmp.Compare(getWatts(a), getWatts(b)) })
}

// followsSoftEdges reports whether the first step of each service follows that of every dependency.
func followsSoftEdges(compiled *plan.Plan, steps []step) bool {
	hasBegun := make([]bool, len(compiled.Services))
	for _, next := range steps {
		hasBegun[next.service] = true
		for _, id := range compiled.Services[next.service].Dependencies {
			if dependency := compiled.Edges[id].To; !hasBegun[dependency] && compiled.Services[dependency].Admission == plan.Admitted {
				return false
			}
		}
	}
	return true
}
