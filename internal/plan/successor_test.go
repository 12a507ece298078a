package plan_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/plantest"
)

// drawPlan shuffles the names and uses few ports, so that two draws share rows under different IDs.
func drawPlan(t *rapid.T) *plan.Plan {
	declared := plantest.DrawManifest(t, true)
	names := rapid.Permutation([]string{"a", "B", "c", "d", "e", "f", "g", "h"}).Draw(t, "names")
	for id := range declared.Domains {
		declared.Domains[id].Name = names[id]
	}
	for id := range declared.Machines {
		declared.Machines[id].Name = names[id]
	}
	for id := range declared.Services {
		service := &declared.Services[id]
		service.Name = names[id]
		for index := range service.Instances {
			service.Instances[index].Port %= 2
		}
	}
	return plan.Compile(declared)
}

func formatPlacement(p *plan.Plan, id region.InstanceID) string {
	instance := p.GetInstance(id)
	return fmt.Sprint(p.Services[instance.Service].Name, " ", p.Machines[instance.Machine].Name, " ", instance.Port)
}

// describeDeclarations lists all that is declared, without IDs.
func describeDeclarations(p *plan.Plan) (lines []string) {
	for _, domain := range p.Domains {
		if !domain.IsRemoved {
			lines = append(lines, fmt.Sprint("domain ", domain.Name, domain.Budget, domain.IdleWatts, p.Domains[domain.Path[min(1, len(domain.Path)-1)]].Name))
		}
	}
	for _, machine := range p.Machines {
		if !machine.IsRemoved {
			lines = append(lines, fmt.Sprint("machine ", machine.Name, machine.Address, p.Domains[machine.Domain].Name, len(machine.Instances)))
		}
	}
	for _, service := range p.Services {
		if _, isDeclared := p.FindService(service.Name); isDeclared {
			lines = append(lines, fmt.Sprint("service ", service.Name, service.Policy, service.Admission, service.EffectivePriority))
		}
		for _, id := range service.Instances {
			lines = append(lines, p.FormatInstance(id)+" "+formatPlacement(p, id))
		}
	}
	for _, edge := range slices.Concat(p.ListDeclaredEdges(), p.Edges) {
		lines = append(lines, fmt.Sprint("edge ", p.GetServiceName(edge.From), p.GetServiceName(edge.To), edge.Soft, edge.MachineScope))
	}
	return slices.Sorted(slices.Values(lines))
}

func buildSuccessor(t rapid.TB, active *plan.Plan, change func(*plan.Successor)) *plan.Plan {
	successor := plan.NewSuccessor(active, 1)
	change(successor)
	built, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := plan.Decode(built.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(built, decoded, cmpopts.IgnoreUnexported(plan.Plan{}), cmpopts.EquateEmpty(), cmpopts.EquateComparable(manifest.Machine{})); difference != "" {
		t.Fatalf("decoding changes the plan (-built +decoded):\n%s", difference)
	}
	return decoded
}

// checkStableIDs lets only a rollback exchange the instances of one placement.
func checkStableIDs(t *rapid.T, active, next *plan.Plan, isRollback bool) {
	isRemoved, isAdded := map[string]bool{}, map[string]bool{}
	for i, instance := range next.Instances {
		id := region.InstanceID(i)
		placement, wasDeclared := formatPlacement(next, id), i < len(active.Instances) && !active.Instances[id].IsRemoved
		if i < len(active.Instances) && (placement != formatPlacement(active, id) || next.GetOrdinal(id) != active.GetOrdinal(id)) {
			t.Fatalf("instance %d is %s, expected %s with an unchanged ordinal", id, placement, formatPlacement(active, id))
		}
		isRemoved[placement] = isRemoved[placement] || wasDeclared && instance.IsRemoved
		isAdded[placement] = isAdded[placement] || !wasDeclared && !instance.IsRemoved
		if isRemoved[placement] && isAdded[placement] && !isRollback {
			t.Fatalf("placement %s is both removed and added", placement)
		}
	}
}

// listUIDs returns the UID of each declared instance by its name.
func listUIDs(p *plan.Plan) map[string]region.InstanceUID {
	uids := map[string]region.InstanceUID{}
	for id := range region.InstanceID(len(p.Instances)) {
		if p.IsDeclared(id) {
			uids[p.FormatInstance(id)] = p.GetUID(id)
		}
	}
	return uids
}

func checkCompactForm(t *rapid.T, full *plan.Plan) {
	machine := region.MachineID(rapid.IntRange(0, len(full.Machines)-1).Draw(t, "machine"))
	compact, err := plan.DecodeForMachine(full.Encode(), machine)
	if err != nil {
		t.Fatal(err)
	}
	for i, expected := range full.Instances {
		id := region.InstanceID(i)
		if actual := compact.GetInstance(id); actual != expected || compact.GetInstanceID(actual.Service, actual.Index) != id ||
			full.GetInstanceID(actual.Service, actual.Index) != id || compact.GetUID(id) != full.GetUID(id) ||
			compact.GetInstanceIndex(actual.Service, id) != actual.Index || compact.CountServiceInstances(actual.Service) != full.CountServiceInstances(actual.Service) {
			t.Fatalf("compact instance %d is %+v, expected %+v from every accessor", id, actual, expected)
		}
	}
	expected, actual := full.ListHostedInstances(machine), compact.ListHostedInstances(machine)
	if !slices.Equal(full.Machines[machine].Instances, compact.Machines[machine].Instances) || len(actual) != len(expected) {
		t.Fatalf("machine %d hosts %v, expected %v", machine, actual, expected)
	}
}

func TestSuccessorDeclaresTheManifestUnderStableIDs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := []*plan.Plan{drawPlan(t)}
		for range 4 {
			active, expected := versions[len(versions)-1], drawPlan(t)
			change := func(successor *plan.Successor) { successor.Declare(expected, true) }
			isRollback := rapid.IntRange(0, 3).Draw(t, "rollback") == 3
			if isRollback {
				expected = rapid.SampledFrom(versions).Draw(t, "version")
				change = func(successor *plan.Successor) { successor.Restore(expected) }
			}
			encodedActive := active.Encode()
			next := buildSuccessor(t, active, func(successor *plan.Successor) {
				change(successor)
				successor.RevokeMachines(isAnyMachine, isNoMachine) // the others keep their idle_watts
			})
			if difference := cmp.Diff(describeDeclarations(expected), describeDeclarations(next)); difference != "" {
				t.Fatalf("declarations (-expected +actual):\n%s", difference)
			}
			if !slices.Equal(encodedActive, active.Encode()) {
				t.Fatal("the successor modified the active plan")
			}
			checkStableIDs(t, active, next, isRollback)
			if isRollback && !maps.Equal(listUIDs(expected), listUIDs(next)) {
				t.Fatalf("the rollback gives the UIDs %v, expected %v", listUIDs(next), listUIDs(expected))
			}
			checkCompactForm(t, next)
			versions = append(versions, next)
		}
	})
}

func compileDatabase(machines ...region.MachineID) *plan.Plan {
	declared := &manifest.Manifest{
		Domains:  []manifest.Domain{{Name: "site", Parent: region.NoDomain}},
		Machines: []manifest.Machine{{Name: "m0"}, {Name: "m1"}, {Name: "m2"}},
		Services: []manifest.Service{{Name: "db", Policy: manifest.NewPolicy()}},
	}
	for _, machine := range machines {
		declared.Services[0].Instances = append(declared.Services[0].Instances, manifest.Instance{Machine: machine})
	}
	return plan.Compile(declared)
}

func TestMoveLastsUntilTheManifestOvertakesIt(t *testing.T) {
	initial := compileDatabase(0, 0)
	moved := buildSuccessor(t, initial, func(successor *plan.Successor) { successor.Move(0, 1, 0) })
	if actual := plan.ListRelocations(initial, moved); !slices.Equal(actual, newMoves(0, 2)) {
		t.Fatalf("the move relocates %v, expected instance 0 to 2", actual)
	}
	for name, test := range map[string]struct {
		change             func(*plan.Successor)
		ids                []region.InstanceID
		moves, relocations []plan.Move
	}{
		"old manifest":  {func(s *plan.Successor) { s.Declare(initial, true) }, []region.InstanceID{2, 1}, newMoves(0, 2), nil},
		"reverted":      {func(s *plan.Successor) { s.Declare(initial, false) }, []region.InstanceID{0, 1}, nil, newMoves(2, 0)},
		"rolled back":   {func(s *plan.Successor) { s.Restore(initial) }, []region.InstanceID{0, 1}, nil, newMoves(2, 0)},
		"moved back":    {func(s *plan.Successor) { s.Move(2, 0, 0) }, []region.InstanceID{0, 1}, nil, newMoves(2, 0)},
		"moved on":      {func(s *plan.Successor) { s.Move(2, 2, 0) }, []region.InstanceID{3, 1}, newMoves(0, 3), newMoves(2, 3)},
		"adopted":       {func(s *plan.Successor) { s.Declare(compileDatabase(1, 0), true) }, []region.InstanceID{2, 1}, nil, nil},
		"both declared": {func(s *plan.Successor) { s.Declare(compileDatabase(0, 0, 1), true) }, []region.InstanceID{3, 1, 2}, nil, nil},
		"dropped":       {func(s *plan.Successor) { s.Declare(compileDatabase(0), true) }, []region.InstanceID{1}, nil, nil},
	} {
		next := buildSuccessor(t, moved, test.change)
		ids, relocations := next.Services[0].Instances, plan.ListRelocations(moved, next)
		if !slices.Equal(ids, test.ids) || !slices.Equal(next.Moves, test.moves) || !slices.Equal(relocations, test.relocations) {
			t.Errorf("%s: IDs %v, moves %v and relocations %v, expected %v, %v and %v", name, ids, next.Moves, relocations, test.ids, test.moves, test.relocations)
		}
	}
}

func newMoves(origin, destination region.InstanceID) []plan.Move {
	return []plan.Move{{Origin: origin, Destination: destination}}
}
