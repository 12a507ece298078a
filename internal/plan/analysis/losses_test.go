package analysis

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/plantest"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// countServedServices is the oracle: it decides each instance separately.
func countServedServices(compiled *plan.Plan, isLost func(plan.Machine) bool) (servedCount int) {
	started, served := make([]bool, len(compiled.Instances)), make([]bool, len(compiled.Services))
	for _, serviceID := range compiled.Order {
		service, startedCount := &compiled.Services[serviceID], 0
		for _, id := range service.Instances {
			machine := compiled.Instances[id].Machine
			started[id] = !isLost(compiled.Machines[machine])
			for _, edgeID := range service.Dependencies {
				switch edge := compiled.Edges[edgeID]; {
				case edge.Soft:
				case edge.MachineScope:
					for _, local := range compiled.ListLocalInstances(machine, edge.To) {
						started[id] = started[id] && started[local]
					}
				default:
					started[id] = started[id] && served[edge.To]
				}
			}
			if started[id] {
				startedCount++
			}
		}
		served[serviceID] = startedCount >= service.MinReady
		if served[serviceID] {
			servedCount++
		}
	}
	return servedCount
}

// computeExpectedLosses returns the nonzero counts of unserved services by machine or domain name.
func computeExpectedLosses(compiled *plan.Plan) (machines, domains map[string]int) {
	machines, domains = map[string]int{}, map[string]int{}
	baseline := countServedServices(compiled, func(plan.Machine) bool { return false })
	for _, lost := range compiled.Machines {
		machines[lost.Name] = baseline - countServedServices(compiled, func(machine plan.Machine) bool { return machine.Name == lost.Name })
	}
	for id, lost := range compiled.Domains {
		isInside := func(machine plan.Machine) bool {
			return slices.Contains(compiled.Domains[machine.Domain].Path, region.DomainID(id))
		}
		if slices.ContainsFunc(compiled.Machines, func(machine plan.Machine) bool { return !isInside(machine) }) {
			domains[lost.Name] = baseline - countServedServices(compiled, isInside)
		}
	}
	isZero := func(_ string, count int) bool { return count == 0 }
	maps.DeleteFunc(machines, isZero)
	maps.DeleteFunc(domains, isZero)
	return machines, domains
}

func TestFindSinglePointsMatchesOracle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		compiled := plan.Compile(plantest.DrawManifest(t, rapid.Bool().Draw(t, "allow cycles")))
		expected, expectedDomains := computeExpectedLosses(compiled)
		maps.Copy(expected, expectedDomains)
		points, actual := newLossModel(compiled).findSinglePoints(), map[string]int{}
		for _, loss := range slices.Concat(points.Machines, points.LeafDomains, points.ParentDomains) {
			actual[loss.Name] = loss.ServicesUnserved
			if loss.BelowMinReady.Count+loss.Blocked.Count != loss.ServicesUnserved {
				t.Fatalf("the lists of %+v do not sum to ServicesUnserved", loss)
			}
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("unserved services = %v, expected %v", actual, expected)
		}
	})
}

func TestFindSinglePointsRanksMachinesAcrossBatches(t *testing.T) {
	_, compiled := generateRegion(t, workload.Options{Machines: 3*lossBatchSize + 1, Instances: 1000, Services: 150})
	expected, _ := computeExpectedLosses(compiled)
	expectedCounts := slices.Sorted(maps.Values(expected))
	slices.Reverse(expectedCounts)
	actual := newLossModel(compiled).findSinglePoints().Machines
	if len(actual) != maxRankedLosses {
		t.Fatalf("%d machines are ranked, expected %d", len(actual), maxRankedLosses)
	}
	for rank, loss := range actual {
		if loss.ServicesUnserved != expected[loss.Name] || loss.ServicesUnserved != expectedCounts[rank] {
			t.Errorf("rank %d is %v; expected %d for the machine and %d for the rank", rank, loss, expected[loss.Name], expectedCounts[rank])
		}
	}
}

// Without machine 0, cache stays served, but its instance beside app cannot start.
func TestEvaluateLossesPropagatesThroughServedService(t *testing.T) {
	declared := &manifest.Manifest{Domains: []manifest.Domain{{Parent: region.NoDomain}}, Machines: make([]manifest.Machine, 3)}
	addService := func(name string, dependencies []manifest.Dependency, instances ...manifest.Instance) {
		declared.Services = append(declared.Services,
			manifest.Service{Name: name, Policy: manifest.NewPolicy(), DependsOn: dependencies, Instances: instances})
	}
	addService("keys", nil, manifest.Instance{Machine: 0})
	addService("disk", []manifest.Dependency{{Service: 0}}, manifest.Instance{Machine: 1})
	addService("cache", []manifest.Dependency{{Service: 1, MachineScope: true}}, manifest.Instance{Machine: 1}, manifest.Instance{Machine: 2})
	addService("app", []manifest.Dependency{{Service: 2, MachineScope: true}}, manifest.Instance{Machine: 1})
	model := newLossModel(plan.Compile(declared))
	model.evaluateLosses(nil)
	model.evaluateLosses([]Loss{{machines: []region.MachineID{0}}})
	if expected := []lossMask{1, 1, 0, 1}; !slices.Equal(model.unserved, expected) {
		t.Errorf("unserved = %v, expected %v", model.unserved, expected)
	}
}

// BenchmarkSinglePointsWorstCase makes every instance of every service indispensable.
func BenchmarkSinglePointsWorstCase(b *testing.B) {
	_, compiled := generateRegion(b, workload.Options{})
	for id := range compiled.Services {
		compiled.Services[id].MinReady = len(compiled.Services[id].Instances)
	}
	inputtest.MeasureCPUTime(b, func() {
		newLossModel(compiled).findSinglePoints()
	})
}
