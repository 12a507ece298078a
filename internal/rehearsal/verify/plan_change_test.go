package verify

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// P3. Only a rollback may exchange an instance for a new one with the same machine and port.
func TestOnlyAnEarlierSetOfDirectoriesIsRestored(t *testing.T) {
	declared := &manifest.Manifest{
		Domains:  []manifest.Domain{{Name: "site", Parent: region.NoDomain}},
		Machines: []manifest.Machine{{Name: "m1"}},
		Services: []manifest.Service{{Name: "db", Instances: []manifest.Instance{{}}}},
	}
	kept, reclaimed := declared.Services[0].Instances[0], history.ReclaimedInstance
	version := topology.New(declared).Fork()
	for index, step := range []struct {
		instances []manifest.Instance
		ordinal   region.InstanceIndex
		expected  bool
	}{
		{[]manifest.Instance{reclaimed, kept}, 1, false},       // the previous version had the same directory
		{[]manifest.Instance{reclaimed, kept, kept}, 2, false}, // a reclaimed row alone excuses nothing
		{[]manifest.Instance{reclaimed, kept, kept}, 1, true},
		{[]manifest.Instance{reclaimed, kept, reclaimed}, 1, false},
		{[]manifest.Instance{reclaimed, kept, reclaimed, kept}, 3, true},
		{[]manifest.Instance{reclaimed, kept, reclaimed, kept, kept}, 4, false},
		{[]manifest.Instance{reclaimed, kept, reclaimed, reclaimed, reclaimed, kept}, 5, false}, // the reclaimed row 4 was declared
	} {
		service := declared.Services[0]
		service.Instances = step.instances
		declaration := history.Declaration{
			Domains: declared.Domains, Machines: declared.Machines, Services: []manifest.Service{service}, Ordinals: [][]region.InstanceIndex{{step.ordinal}},
		}
		detail, err := declaration.Encode()
		if err != nil {
			t.Fatal(err)
		}
		version, err = version.Succeed(&history.Event{LedgerIndex: region.LedgerIndex(index + 1), Detail: detail})
		if err != nil {
			t.Fatal(err)
		}
		if actual := restoresDirectories(version, 0, kept); actual != step.expected {
			t.Errorf("step %d: restoresDirectories = %t, expected %t", index, actual, step.expected)
		}
	}
}
