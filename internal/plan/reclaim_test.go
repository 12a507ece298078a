package plan_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// nameDirectories names the data directory of each row as an agent does.
func nameDirectories(p *plan.Plan) []string {
	own, counts := make([]string, len(p.Instances)), map[string]int{}
	for id := range own {
		placement := formatPlacement(p, region.InstanceID(id))
		own[id] = fmt.Sprint(placement, " ", counts[placement])
		counts[placement]++
	}
	names := make([]string, len(own))
	for id := range names {
		names[id] = own[p.GetDirectoryOwner(region.InstanceID(id))]
	}
	return names
}

func checkReclaimedRows(t *rapid.T, active, next *plan.Plan, isUnused []bool) {
	reused, former, present := plan.ListReusedRows(active, next).Instances, nameDirectories(active), nameDirectories(next)
	for i, row := range active.Instances {
		id := region.InstanceID(i)
		isFree := row.IsRemoved && isUnused[id]
		switch isSame := next.HasSameInstance(active, id); {
		case isSame == slices.Contains(reused, id) || !isSame && !isFree:
			t.Fatalf("row %d (free: %t) passes from %s to %s; the reused rows are %v", id, isFree, former[id], present[id], reused)
		case isSame && next.GetOrdinal(id) != active.GetOrdinal(id):
			t.Fatalf("row %d has the ordinal %d, expected %d", id, next.GetOrdinal(id), active.GetOrdinal(id))
		case !isFree && row.IsRemoved == next.Instances[id].IsRemoved && former[id] != present[id]:
			t.Fatalf("row %d has the directory %s, expected %s", id, present[id], former[id])
		}
	}
	isTaken := map[string]bool{}
	for i, row := range next.Instances {
		id := region.InstanceID(i)
		ordinal := int(next.GetOrdinal(id))
		isOld := int(row.Service) < len(active.Services) && ordinal < active.CountOrdinals(row.Service)
		name := fmt.Sprint(row.Service, "/", ordinal)
		if isOld != next.HasSameInstance(active, id) || ordinal >= next.CountOrdinals(row.Service) || isTaken[name] || !row.IsRemoved && isTaken[present[id]] {
			t.Fatalf("row %d repeats the ordinal %d or the directory %s", id, ordinal, present[id])
		}
		isTaken[name], isTaken[present[id]] = true, isTaken[present[id]] || !row.IsRemoved
	}
	for machine := range region.MachineID(len(active.Machines)) {
		if err := next.CheckDescent(active, machine); err != nil {
			t.Fatal(err)
		}
	}
}

func isAnyMachine(region.MachineID) bool { return true }

func isNoMachine(region.MachineID) bool { return false }

func describeMoves(p *plan.Plan) (lines []string) {
	for _, move := range p.Moves {
		lines = append(lines, formatPlacement(p, move.Origin)+" to "+formatPlacement(p, move.Destination))
	}
	return slices.Sorted(slices.Values(lines))
}

func TestReclaimingKeepsDeclarationsDirectoriesAndOrdinals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions, legacyCount := []*plan.Plan{drawPlan(t)}, rapid.IntRange(0, 4).Draw(t, "versions without UIDs")
		if legacyCount > 0 {
			versions[0] = versions[0].WithoutUIDs()
		}
		for range 10 {
			active, expected := versions[len(versions)-1], drawPlan(t)
			isUnused := rapid.SliceOfN(rapid.SampledFrom([]bool{true, true, false}), len(active.Instances), len(active.Instances)).Draw(t, "unused")
			encodedActive := active.Encode()
			next := buildSuccessor(t, active, func(successor *plan.Successor) {
				successor.ReclaimRows(1, func(id region.InstanceID) bool { return isUnused[id] })
				successor.ReclaimMachines(isAnyMachine)
				defer successor.RevokeMachines(isAnyMachine, isNoMachine)
				machine := rapid.IntRange(0, len(active.Machines)-1).Draw(t, "machine")
				switch hosted, kind := active.Machines[machine].Instances, rapid.IntRange(0, 3).Draw(t, "kind"); {
				case len(versions) < legacyCount: // so that rows are named after others
					if expected = nil; len(hosted) > 0 {
						successor.Move(hosted[0], region.MachineID(machine), 1-active.Instances[hosted[0]].Port)
					}
					successor.KeepLegacyFormat()
				case kind == 3:
					expected = rapid.SampledFrom(versions).Draw(t, "version")
					successor.Restore(expected)
				case kind == 2 && len(hosted) > 0:
					expected = nil
					successor.Move(hosted[0], region.MachineID(machine), 1-active.Instances[hosted[0]].Port)
				default:
					successor.Declare(expected, false)
				}
			})
			if expected != nil {
				describe := func(p *plan.Plan) []string { return append(describeDeclarations(p), describeMoves(p)...) }
				if difference := cmp.Diff(describe(expected), describe(next)); difference != "" {
					t.Fatalf("declarations (-expected +actual):\n%s", difference)
				}
			}
			if !slices.Equal(encodedActive, active.Encode()) {
				t.Fatal("the successor modified the active plan")
			}
			plan.ListRelocations(active, next) // must accept the rows that a rollback adds
			checkReclaimedRows(t, active, next, isUnused)
			checkCompactForm(t, next)
			versions = append(versions, next)
		}
	})
}

// Each step replaces a domain, a machine and a service, and changes a port, which passes on a data directory.
func TestRowCountsStopGrowing(t *testing.T) {
	compile := func(step int) *plan.Plan {
		return regiontest.CompilePlan(t, fmt.Sprintf(`
domains: [{name: site, budget_watts: 1}, {name: d%d, parent: site, budget_watts: 1}]
machines: [{name: a%[1]d, address: 127.1.0.1, domain: d%[1]d}, {name: b%d, address: 127.1.0.2, domain: site}]
services: [{name: kept, machines: [a%[1]d, a%[1]d]}, {name: s%[1]d, machines: [b%[2]d]}, {name: db, port: %d, machines: [b%[2]d]}]`, step, step/3, 1000+step))
	}
	first := compile(0)
	active := first
	changePlan := func(change func(*plan.Successor)) {
		active = buildSuccessor(t, active, func(successor *plan.Successor) {
			successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
			successor.ReclaimMachines(isAnyMachine)
			successor.ReclaimDomains(func(region.DomainID) bool { return true })
			change(successor)
			successor.RevokeMachines(isAnyMachine, isNoMachine)
		})
	}
	for step := 1; step < 200; step++ {
		changePlan(func(successor *plan.Successor) { successor.Declare(compile(step), true) })
	}
	if len(active.Instances) > 14 || len(active.Machines) > 10 || len(active.Services) > 10 {
		t.Errorf("the plan has %d instances, %d machines and %d services, expected at most 14, 10 and 10", len(active.Instances), len(active.Machines), len(active.Services))
	}
	if len(active.Domains) > len(active.Machines)+2 {
		t.Errorf("the plan has %d domains, expected at most %d", len(active.Domains), len(active.Machines)+2)
	}
	for id, machine := range active.Machines {
		if id := region.MachineID(id); active.RefusesAgent(id, machine.Name, 0) != machine.IsRemoved || !active.RefusesAgent(id, "a0", 0) {
			t.Errorf("ID %d admits the wrong agents; its row is %+v", id, machine)
		}
	}
	changePlan(func(successor *plan.Successor) { successor.Restore(first) })
	if difference := cmp.Diff(describeDeclarations(first), describeDeclarations(active)); difference != "" {
		t.Errorf("declarations after a rollback (-expected +actual):\n%s", difference)
	}
}

func TestOriginOfAMoveKeepsItsRow(t *testing.T) {
	active := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: a, machines: [m1, {machine: m1, port: 5}]}]")
	for _, change := range []func(*plan.Successor){
		func(successor *plan.Successor) { successor.Move(0, 1, 0) },
		func(successor *plan.Successor) { successor.Move(2, 1, 80) },
		func(successor *plan.Successor) { successor.Move(1, 1, 81) },
	} {
		active = buildSuccessor(t, active, func(successor *plan.Successor) {
			successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
			change(successor)
		})
	}
	if actual, expected := describeMoves(active), []string{"a m1 0 to a m2 80", "a m1 5 to a m2 81"}; !slices.Equal(actual, expected) {
		t.Errorf("moves = %q, expected %q", actual, expected)
	}
}

func TestRemovedMachineLosesItsRowsBeforeALargeRemovedService(t *testing.T) {
	const oneMachine = "domains: [{name: site, budget_watts: 1000}]\nmachines: [{name: m3, address: 127.1.0.3, domain: site}]\n"
	active := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: large, machines: [m1, m1, m1, m1, m2]}]")
	for _, services := range []string{"services: []", "services: [{name: added, machines: [m3]}]"} {
		active = buildSuccessor(t, active, func(successor *plan.Successor) {
			successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
			successor.Declare(regiontest.CompilePlan(t, oneMachine+services), true)
		})
	}
	if actual := active.ListHostedInstances(1); len(actual) > 0 {
		t.Errorf("m2 has the rows %v, expected none", actual)
	}
}

func TestRowsThatExchangedTheirDirectoriesLeaveWithTheirMachine(t *testing.T) {
	compile := func(machine string, ports ...uint16) *plan.Plan {
		service := manifest.Service{Name: "db", Policy: manifest.NewPolicy()}
		service.Instances = column.Map(ports, func(port uint16) manifest.Instance { return manifest.Instance{Port: port} })
		return plan.Compile(&manifest.Manifest{
			Domains: []manifest.Domain{{Parent: region.NoDomain}}, Machines: []manifest.Machine{{Name: machine}}, Services: []manifest.Service{service},
		})
	}
	active := buildSuccessor(t, compile("old", 1, 2).WithoutUIDs(), (*plan.Successor).KeepLegacyFormat)
	plan.SetDirectoryOwner(active, 0, 1)
	plan.SetDirectoryOwner(active, 1, 0)
	for _, declared := range []*plan.Plan{compile("new"), compile("new", 1), compile("new", 1, 2, 3)} {
		active = buildSuccessor(t, active, func(successor *plan.Successor) {
			successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
			successor.Declare(declared, true)
			successor.RevokeMachines(isAnyMachine, isNoMachine)
		})
		for id, row := range active.Instances {
			if owner := active.GetDirectoryOwner(region.InstanceID(id)); active.Instances[owner].Machine != row.Machine {
				t.Fatalf("row %d has the directory of row %d, which is on another machine", id, owner)
			}
		}
	}
	if actual := active.ListHostedInstances(0); len(actual) > 0 {
		t.Errorf("the removed machine has the rows %v, expected none", actual)
	}
}
