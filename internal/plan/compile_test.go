package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/plantest"
)

const orchestrator = manifest.OrchestratorID

// hasPath is the oracle's search for a nonempty path that does not pass through the orchestrator.
func hasPath(edges []Edge, from, to region.ServiceID) bool {
	reached := map[region.ServiceID]bool{}
	for range edges {
		for _, edge := range edges {
			if edge.From == from || reached[edge.From] && edge.From != orchestrator {
				reached[edge.To] = true
			}
		}
	}
	return reached[to]
}

func listDeclaredEdges(declared *manifest.Manifest) (hard, soft []Edge) {
	addEdges := func(from region.ServiceID, dependencies []manifest.Dependency) {
		for _, dependency := range dependencies {
			if edge := (Edge{from, dependency.Service, dependency.Soft, dependency.MachineScope}); edge.Soft {
				soft = append(soft, edge)
			} else {
				hard = append(hard, edge)
			}
		}
	}
	addEdges(orchestrator, declared.Orchestrator.DependsOn)
	for id, service := range declared.Services {
		addEdges(region.ServiceID(id), service.DependsOn)
	}
	return hard, soft
}

// drawCyclicManifest leaves no hard cycle in half of its results, so that soft cycles remain.
func drawCyclicManifest(t *rapid.T) *manifest.Manifest {
	declared := plantest.DrawManifest(t, true)
	if rapid.Bool().Draw(t, "only soft cycles") {
		declared.Orchestrator.DependsOn = nil
		for id, service := range declared.Services {
			for index, dependency := range service.DependsOn {
				service.DependsOn[index].Soft = dependency.Soft || int(dependency.Service) >= id
			}
		}
	}
	return declared
}

// P4: exactly the services on hard cycles are refused, and exactly their dependents are blocked.
func TestCompileMatchesAdmissionAndPriorityOracle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := drawCyclicManifest(t)
		compiled := Compile(declared)
		hard, _ := listDeclaredEdges(declared)
		isRefused := func(id region.ServiceID) bool {
			return hasPath(hard, id, id) || hasPath(hard, orchestrator, id) && hasPath(hard, id, orchestrator) ||
				slices.ContainsFunc(hard, func(edge Edge) bool { return edge.From == orchestrator && edge.To == id })
		}
		serviceCount := region.ServiceID(len(declared.Services))
		for id := range serviceCount {
			service := compiled.Services[id]
			expectedAdmission, expectedPriority := Admitted, service.Priority
			for other := range serviceCount {
				if hasPath(hard, id, other) && isRefused(other) {
					expectedAdmission = Blocked
				}
				if compiled.Services[other].Admission == Admitted && hasPath(hard, other, id) {
					expectedPriority = min(expectedPriority, compiled.Services[other].Priority)
				}
			}
			if isRefused(id) {
				expectedAdmission = Refused
			}
			if service.Admission != expectedAdmission || service.EffectivePriority != expectedPriority {
				t.Fatalf("service %s: admission %d and priority %d, expected %d and %d",
					service.Name, service.Admission, service.EffectivePriority, expectedAdmission, expectedPriority)
			}
			if slices.Contains(compiled.Order, id) != (expectedAdmission == Admitted) {
				t.Fatalf("Order = %v, but service %d has admission %d", compiled.Order, id, expectedAdmission)
			}
		}
	})
}

// P4: only soft edges are broken, each would close a cycle, and the kept edges form none.
func TestCompileBreaksMinimalSoftSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := drawCyclicManifest(t)
		compiled := Compile(declared)
		hard, soft := listDeclaredEdges(declared)
		expected := map[Edge]string{}
		for _, edge := range slices.Concat(hard, soft) {
			switch {
			case edge.Soft && slices.Contains(hard, Edge{edge.From, edge.To, false, edge.MachineScope}):
			case edge.From == orchestrator && edge.Soft:
				expected[edge] = "broken"
			case edge.From == orchestrator || edge.To == orchestrator || compiled.Services[edge.From].Admission != Admitted:
			case compiled.Services[edge.To].Admission != Admitted:
				expected[edge] = "waived"
			case edge.Soft && (edge.From == edge.To || hasPath(compiled.Edges, edge.To, edge.From)):
				expected[edge] = "broken"
			default:
				expected[edge] = "kept"
			}
		}
		actual := map[Edge]string{}
		for class, edges := range map[string][]Edge{"kept": compiled.Edges, "broken": compiled.BrokenEdges, "waived": compiled.WaivedEdges} {
			for _, edge := range edges {
				actual[edge] += class
			}
		}
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Fatalf("edge classes (-expected +actual):\n%s", difference)
		}
		for _, edge := range compiled.Edges {
			if slices.Index(compiled.Order, edge.To) >= slices.Index(compiled.Order, edge.From) {
				t.Fatalf("Order %v violates edge %+v", compiled.Order, edge)
			}
		}
	})
}

// permuteServices moves service i to newIDs[i] and reverses each dependency list.
func permuteServices(declared *manifest.Manifest, newIDs []region.ServiceID) *manifest.Manifest {
	renumberTargets := func(dependencies []manifest.Dependency) (renumbered []manifest.Dependency) {
		for _, dependency := range slices.Backward(dependencies) {
			if dependency.Service != orchestrator {
				dependency.Service = newIDs[dependency.Service]
			}
			renumbered = append(renumbered, dependency)
		}
		return renumbered
	}
	permuted := *declared
	permuted.Orchestrator.DependsOn = renumberTargets(declared.Orchestrator.DependsOn)
	permuted.Services = make([]manifest.Service, len(newIDs))
	for id, service := range declared.Services {
		service.DependsOn = renumberTargets(service.DependsOn)
		permuted.Services[newIDs[id]] = service
	}
	return &permuted
}

func formatEdges(p *Plan, edges []Edge) (lines []string) {
	for _, edge := range edges {
		lines = append(lines, fmt.Sprintf("%s->%s", p.GetServiceName(edge.From), p.GetServiceName(edge.To)))
	}
	return lines
}

func TestCompileIgnoresDeclarationOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := drawCyclicManifest(t)
		newIDs := rapid.Permutation(NewDeclaredGraph(declared).Services[1:]).Draw(t, "new IDs")
		original, permuted := Compile(declared), Compile(permuteServices(declared, newIDs))
		expected, actual := formatEdges(original, original.BrokenEdges), formatEdges(permuted, permuted.BrokenEdges)
		if !slices.Equal(expected, actual) {
			t.Fatalf("broken edges = %v, expected %v", actual, expected)
		}
	})
}

func TestCompileBreaksSameEdgeOfSoftTriangleInAllOrders(t *testing.T) {
	declared := &manifest.Manifest{}
	for id, name := range []string{"a", "B", "c"} {
		declared.Services = append(declared.Services, manifest.Service{
			Name: name, DependsOn: []manifest.Dependency{{Service: region.ServiceID(id+1) % 3, Soft: true}},
		})
	}
	for _, newIDs := range [][]region.ServiceID{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		reference, compiled := Compile(declared), Compile(permuteServices(declared, newIDs))
		expected, actual := formatEdges(reference, reference.BrokenEdges), formatEdges(compiled, compiled.BrokenEdges)
		if len(actual) != 1 || !slices.Equal(actual, expected) || len(compiled.Edges) != 2 {
			t.Errorf("order %v: broke %v and kept %d edges, expected the one edge %v and 2", newIDs, actual, len(compiled.Edges), expected)
		}
	}
}

func TestCompileIndexesInstancesAndEdges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		declared := drawCyclicManifest(t)
		compiled := Compile(declared)
		var id region.InstanceID
		for serviceID, service := range declared.Services {
			for index, instance := range service.Instances {
				expected := Instance{region.ServiceID(serviceID), instance.Machine, region.InstanceIndex(index), instance.Port, false}
				if compiled.Instances[id] != expected || compiled.Services[serviceID].Instances[index] != id ||
					!slices.Contains(compiled.ListLocalInstances(expected.Machine, expected.Service), id) {
					t.Fatalf("instance %d = %+v, expected %+v, listed by its service and machine", id, compiled.Instances[id], expected)
				}
				id++
			}
		}
		for edgeID, edge := range compiled.Edges {
			if !slices.Contains(compiled.Services[edge.From].Dependencies, EdgeID(edgeID)) ||
				!slices.Contains(compiled.Services[edge.To].Dependents, EdgeID(edgeID)) {
				t.Fatalf("edge %+v is not listed by both services", edge)
			}
		}
	})
}
