package verify

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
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

// P1
func TestCompletionOutlastsAPortChange(t *testing.T) {
	declared, _ := historytest.LoadRegion(t, `{name: tune, type: oneshot, port: 1, machines: [m1]}, {name: app, machines: [m1], depends_on: [tune]}`, "")
	services := slices.Clone(declared.Services)
	services[0].Instances = append(slices.Clone(services[0].Instances), manifest.Instance{Port: 2})
	declaration := history.Declaration{Domains: declared.Domains, Machines: declared.Machines, Services: services, Ordinals: [][]region.InstanceIndex{{1}, {0}}}
	detail, err := declaration.Encode()
	if err != nil {
		t.Fatal(err)
	}
	for events, isValid := range map[string]bool{
		"1 start+ready+exit tune/0; 900 start app/0":                      true,
		"1 start tune/0; 3 ready+exit tune/0; 900 start app/0":            true,
		"1 start tune/0; 3 exit tune/0; 900 start app/0":                  false,
		"1 start+ready+exit tune/0; 3 power_off+boot m1; 900 start app/0": false,
	} {
		observed := historytest.ParseEvents(t, declared, "0 boot m1; 0 boot m2;"+events)
		activation := history.Event{Kind: history.PlanActivated, Time: clock.Instant(2 * time.Second), LedgerIndex: 1, Generation: 2, Detail: detail}
		observed[len(observed)-1].Generation = activation.Generation
		observed = slices.Insert(observed, slices.IndexFunc(observed, func(event history.Event) bool { return event.Time > activation.Time }), activation)
		checker := NewChecker(topology.New(declared), protocolHeader)
		for _, event := range observed {
			if err := checker.Observe(&event); err != nil {
				t.Fatal(err)
			}
		}
		if report := checker.Finish(); (report.ViolationsByRule["hard_dependency"] == 0) != isValid {
			t.Errorf("%s: valid = %t, expected %t\n%s", events, !isValid, isValid, report.FormatViolations())
		}
	}
}

// P1. The plan removes db/0, whose added instance is ready on m2 at port 1, and declares another instance instead.
func TestAddedInstanceCountsOnlyAtADeclaredGatedPlacement(t *testing.T) {
	for name, test := range map[string]struct {
		fields    string
		placement manifest.Instance
		isValid   bool
	}{
		"same placement": {"type: gated", manifest.Instance{Machine: 1, Port: 1}, true},
		"other machine":  {"type: gated", manifest.Instance{Machine: 2, Port: 1}, false},
		"other port":     {"type: gated", manifest.Instance{Machine: 1, Port: 2}, false},
		"not gated":      {"type: daemon", manifest.Instance{Machine: 1, Port: 1}, false},
	} {
		declared, _ := historytest.LoadRegion(t, `{name: db, `+test.fields+`, replace: always, port: 1, machines: [m1]}, {name: app, machines: [m1], depends_on: [db]}`, "")
		services := slices.Clone(declared.Services)
		services[0].Instances = append(slices.Clone(services[0].Instances), test.placement)
		declaration := history.Declaration{Domains: declared.Domains, Machines: declared.Machines, Services: services, Ordinals: [][]region.InstanceIndex{{1}, {0}}}
		detail, err := declaration.Encode()
		if err != nil {
			t.Fatal(err)
		}
		events := historytest.ParseEvents(t, declared, "0 boot m1; 0 boot m2; 1 start+ready db/0; 900 start app/0")
		for index := 2; index <= 3; index++ {
			events[index].Machine, events[index].Index = 1, region.NewReplacementOrdinal(0, 1)
		}
		events[4].Generation = 2
		activation := history.Event{Kind: history.PlanActivated, Time: clock.Instant(2 * time.Second), LedgerIndex: 1, Generation: 2, Detail: detail}
		checker := NewChecker(topology.New(declared), protocolHeader)
		for _, event := range slices.Insert(events, 4, activation) {
			if err := checker.Observe(&event); err != nil {
				t.Fatal(err)
			}
		}
		if report := checker.Finish(); (report.ViolationsByRule["hard_dependency"] == 0) != test.isValid {
			t.Errorf("%s: valid = %t, expected %t\n%s", name, !test.isValid, test.isValid, report.FormatViolations())
		}
	}
}
