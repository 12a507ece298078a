package plan_test

import (
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// After any changes of ports, no two declared instances share a directory, and a machine's service
// loses none of its directories unless it loses instances.
func TestD3DirectoriesFollowPortChanges(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		drawPlan := func() *plan.Plan {
			declared := &manifest.Manifest{
				Domains:  []manifest.Domain{{Name: "site", Parent: region.NoDomain}},
				Machines: []manifest.Machine{{Name: "m1", Address: netip.MustParseAddr("127.1.0.1")}, {Name: "m2", Address: netip.MustParseAddr("127.1.0.2")}},
				Services: []manifest.Service{{Name: "db", Policy: manifest.NewPolicy()}},
			}
			for range rapid.IntRange(1, 5).Draw(check, "count") {
				declared.Services[0].Instances = append(declared.Services[0].Instances, manifest.Instance{
					Machine: region.MachineID(rapid.IntRange(0, 1).Draw(check, "machine")), Port: rapid.Uint16Range(1, 4).Draw(check, "port"),
				})
			}
			return plan.Compile(declared)
		}
		active := drawPlan()
		for range 6 {
			successor := plan.NewSuccessor(active, 1)
			successor.Declare(drawPlan(), true)
			next, err := successor.Build()
			if err == nil {
				next, err = plan.Decode(next.Encode())
			}
			if err != nil {
				check.Fatal(err)
			}
			for machine := range region.MachineID(2) {
				before, after := listDirectories(active, machine), listDirectories(next, machine)
				keptCount := len(slices.DeleteFunc(slices.Clone(after), func(id region.InstanceID) bool { return !slices.Contains(before, id) }))
				if len(after) != len(next.Machines[machine].Instances) || keptCount != min(len(before), len(after)) {
					check.Fatalf("machine %d had the directories %v, and has %v for %d instances", machine, before, after, len(next.Machines[machine].Instances))
				}
			}
			active = next
		}
	})
}

func listDirectories(compiled *plan.Plan, machine region.MachineID) (owners []region.InstanceID) {
	for _, id := range compiled.Machines[machine].Instances {
		owners = append(owners, compiled.GetDirectoryOwner(id))
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}
