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

// P3. A completed oneshot changes from port 1 to port 2, and is removed. The next plan declares port 1 again, which is then granted.
func TestOneshotAtItsFormerPortIsGrantedOnlyWithoutItsCompletion(t *testing.T) {
	heir := manifest.Instance{Port: 2}
	for name, test := range map[string]struct {
		heir     manifest.Instance
		ordinals []region.InstanceIndex
		isValid  bool
	}{
		"heir is removed":   {heir, []region.InstanceIndex{0}, false},
		"heir is declared":  {heir, []region.InstanceIndex{0, 1}, true},
		"heir is reclaimed": {history.ReclaimedInstance, []region.InstanceIndex{0}, true},
	} {
		declared, _ := historytest.LoadRegion(t, `{name: tune, type: oneshot, port: 1, machines: [m1]}`, "")
		buildActivation := func(number int, second manifest.Instance, ordinals ...region.InstanceIndex) history.Event {
			services := slices.Clone(declared.Services)
			services[0].Instances = []manifest.Instance{services[0].Instances[0], second}
			declaration := history.Declaration{Domains: declared.Domains, Machines: declared.Machines, Services: services, Ordinals: [][]region.InstanceIndex{ordinals}}
			detail, err := declaration.Encode()
			if err != nil {
				t.Fatal(err)
			}
			return history.Event{Kind: history.PlanActivated, Time: clock.Instant(5 * time.Second), LedgerIndex: region.LedgerIndex(number), Generation: region.Generation(number), Detail: detail}
		}
		events := historytest.ParseEvents(t, declared, `1 boot+register+accept m1 index=1; 2 grant+start+ready+exit tune/0 index=1;
			3 report tune/0 completed sequence=1; 9 grant tune/0 generation=4 index=5`)
		checker := NewChecker(topology.New(declared), protocolHeader)
		for _, event := range slices.Insert(events, len(events)-1, buildActivation(2, heir, 1), buildActivation(3, heir), buildActivation(4, test.heir, test.ordinals...)) {
			if err := checker.Observe(&event); err != nil {
				t.Fatal(err)
			}
		}
		if report := checker.Finish(); (report.ViolationsByRule["lost_record"] == 0) != test.isValid {
			t.Errorf("%s: valid = %t, expected %t\n%s", name, !test.isValid, test.isValid, report.FormatViolations())
		}
	}
}
