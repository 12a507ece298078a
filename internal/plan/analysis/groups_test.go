package analysis

import (
	"math/bits"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/plantest"
)

// canStartSubset is the oracle. Bit i of subset selects instance index i.
func canStartSubset(compiled *plan.Plan, service *plan.Service, subset uint) bool {
	starts, watts := make([]int, len(compiled.Machines)), make([]region.Milliwatts, len(compiled.Domains))
	for index, id := range service.Instances {
		if subset&(1<<index) == 0 {
			continue
		}
		machineID := compiled.Instances[id].Machine
		machine := compiled.Machines[machineID]
		starts[machineID]++
		if machine.MaxStarts > 0 && starts[machineID] > machine.MaxStarts {
			return false
		}
		for domain := machine.Domain; domain != region.NoDomain; domain = compiled.Domains[domain].Parent {
			watts[domain] += service.StartWatts
			if compiled.Domains[domain].IdleWatts+watts[domain] > compiled.Domains[domain].Budget {
				return false
			}
		}
	}
	return true
}

func TestCountConcurrentStartsMatchesExhaustiveSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		compiled := plan.Compile(plantest.DrawManifest(t, false))
		for _, service := range compiled.Services {
			expected := 0
			for subset := range uint(1) << len(service.Instances) {
				if canStartSubset(compiled, &service, subset) {
					expected = max(expected, bits.OnesCount(subset))
				}
			}
			if actual, _ := countConcurrentStarts(compiled, &service); actual != expected {
				t.Fatalf("countConcurrentStarts(%s) = %d, expected %d", service.Name, actual, expected)
			}
		}
	})
}
