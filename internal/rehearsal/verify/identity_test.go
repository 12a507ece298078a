package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// P3. db/0 runs on m1. A plan version adds the ordinal 1, which then starts.
func TestCheckerFollowsUIDs(t *testing.T) {
	inherited, fresh := history.Identity{}, history.Identity{UID: region.InstanceUID{Series: 1, Ordinal: 1}}
	for name, test := range map[string]struct {
		added    history.Identity
		machine  region.MachineID
		ordinals []region.InstanceIndex
		moves    []history.Move
		hasExit  bool
		expected string
	}{
		"other UID beside a live process": {fresh, 1, []region.InstanceIndex{1}, nil, false, ""},
		"same UID after the exit":         {inherited, 1, []region.InstanceIndex{1}, nil, true, ""},
		"same UID beside a live process":  {inherited, 1, []region.InstanceIndex{1}, nil, false, "which also has UID u0-0, is live"},
		"one UID is declared twice":       {inherited, 1, []region.InstanceIndex{0, 1}, nil, true, "both declared with UID u0-0"},
		"move with another UID":           {fresh, 1, []region.InstanceIndex{1}, []history.Move{{Destination: 1}}, true, "has UID u1-1, expected u0-0"},
		"other UID at the same placement": {fresh, 0, []region.InstanceIndex{1}, nil, true, "replaces an instance with the same machine and port"},
		"other id at the same placement":  {history.Identity{UID: fresh.UID, HasID: true}, 0, []region.InstanceIndex{1}, nil, true, ""},
	} {
		declared, _ := historytest.LoadRegion(t, `{name: db, machines: [m1]}`, "")
		services := slices.Clone(declared.Services)
		services[0].Instances = append(slices.Clone(services[0].Instances), manifest.Instance{Machine: test.machine})
		detail, err := (&history.Declaration{
			Domains: declared.Domains, Machines: declared.Machines, Services: services,
			Ordinals: [][]region.InstanceIndex{test.ordinals}, Moves: test.moves, Identities: [][]history.Identity{{inherited, test.added}},
		}).Encode()
		if err != nil {
			t.Fatal(err)
		}
		events := historytest.ParseEvents(t, declared, "0 boot m1; 0 boot m2; 1 start+ready+exit db/0")
		if !test.hasExit {
			events = events[:len(events)-1]
		}
		events = append(events,
			history.Event{Kind: history.PlanActivated, Time: clock.Instant(2 * time.Second), LedgerIndex: 1, Generation: 2, Detail: detail},
			history.Event{Kind: history.ProcessStart, Time: clock.Instant(3 * time.Second), Machine: test.machine, Index: 1, Generation: 2})
		checker := NewChecker(topology.New(declared), protocolHeader)
		for _, event := range events {
			if err := checker.Observe(&event); err != nil {
				t.Fatal(err)
			}
		}
		report := checker.Finish()
		if actual := report.FormatViolations(); (report.ViolationsByRule[ruleDuplicate.name] == 0) != (test.expected == "") || !strings.Contains(actual, test.expected) {
			t.Errorf("%s: the violations are %s, expected %q", name, actual, test.expected)
		}
	}
}

// P3. db/0 runs at port 5. Each version adds an ordinal at port 6, and the second one removes the first such ordinal.
func TestCheckerAcceptsOnlyAReturnToTheFormerPortWithoutUIDs(t *testing.T) {
	for name, test := range map[string]struct {
		versions    [][]region.InstanceIndex
		hasRun      bool // at port 6, between the versions
		isViolation bool
	}{
		"it has left its former port":                     {[][]region.InstanceIndex{{1}, {0, 2}}, true, true},
		"db/0 stays at the port that it has yet to leave": {[][]region.InstanceIndex{{1}, {0, 2}}, false, false},
		"the former port is not declared again":           {[][]region.InstanceIndex{{1}, {2}}, false, true},
		"both ports were declared together":               {[][]region.InstanceIndex{{0, 1}, {0, 2}}, false, true},
	} {
		declared, _ := historytest.LoadRegion(t, `{name: db, machines: [m1], port: 5}`, "")
		events, services := historytest.ParseEvents(t, declared, "0 boot m1; 0 boot m2; 1 start+ready db/0"), slices.Clone(declared.Services)
		for index, ordinals := range test.versions {
			services[0].Instances = append(slices.Clone(services[0].Instances), manifest.Instance{Port: 6})
			detail, err := (&history.Declaration{Domains: declared.Domains, Machines: declared.Machines, Services: services, Ordinals: [][]region.InstanceIndex{ordinals}}).Encode()
			if err != nil {
				t.Fatal(err)
			}
			events = append(events, history.Event{
				Kind: history.PlanActivated, Time: historytest.ToInstant(float64(2 + index)), LedgerIndex: region.LedgerIndex(1 + index), Generation: region.Generation(2 + index), Detail: detail,
			})
			if index == 0 && test.hasRun {
				run := historytest.ParseEvents(t, declared, "2.2 exit db/0; 2.4 start+exit db/0")
				for i := 1; i < len(run); i++ {
					run[i].Index, run[i].Generation = 1, 2
				}
				events = append(events, run...)
			}
		}
		checker := NewChecker(topology.New(declared), protocolHeader)
		for _, event := range events {
			if err := checker.Observe(&event); err != nil {
				t.Fatal(err)
			}
		}
		report := checker.Finish()
		if actual := report.FormatViolations(); strings.Contains(actual, "db/2 replaces an instance with the same machine and port") != test.isViolation {
			t.Errorf("%s: the violations are %q, expected one for db/2: %t", name, actual, test.isViolation)
		}
	}
}
