package rehearsal

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/plan"
)

// P1 to P5: version 2 is active from index 104 and generation 2. Events name instances by ordinal.
func TestCheckerJudgesEventsByTheirPlanVersion(t *testing.T) {
	const database, app = "{name: db, machines: [m1], start_watts: 60, run_watts: 60, min_ready: 1}", "{name: app, machines: [m2]}"
	const prefix = `1 apply node=1 index=100; 1 register+accept m1 index=101; 1 register+accept m2 index=101; 1 apply+confirm node=1 m1 index=101
		2 apply node=1 index=102; 2 grant+start db/0 index=102; 3 ready+report db/0 running sequence=1; 4 apply node=1 index=103
		4 acknowledge m1 sequence=1 index=103; 5 apply node=1 index=104`
	declare := func(replacements ...string) func(*plan.Successor) {
		changed, _ := historytest.LoadRegion(t, strings.NewReplacer(replacements...).Replace(database+", "+app), "")
		return func(successor *plan.Successor) { successor.Declare(plan.Compile(changed), true) }
	}
	addEdge := declare("[m2]}", "[m2], depends_on: [cache]}, {name: cache, machines: [m1]}")
	lowerWatts := declare("60", "1", "[m2]}", "[m2]}, {name: big, machines: [m1], start_watts: 40}")
	renumber, remove := declare("[m1]", "[m2, m1]"), declare("[m1]", "[m2]", "[m2]", "[]")
	for _, test := range []struct {
		name             string
		change           func(*plan.Successor)
		events, expected string
	}{
		{"new edge ignored", addEdge, "6 grant+start app/0 generation=2 index=105", "hard_dependency"},
		{"grant from before the new edge", addEdge, "6 grant+start app/0 index=103", ""},
		{"running process keeps its watts", lowerWatts, "6 grant+start big/0 generation=2 index=105", "breaker_trip budget"},
		{"its exit returns them", lowerWatts, "6 exit db/0; 7 grant+start big/0 generation=2 index=105", ""},
		{"removed instance started", remove, "6 grant+start app/0 generation=2 index=105", "grant"},
		{"removed instance listed", remove, "6 lookup m2 db index=104 lists=0", "unready_answer"},
		{"listed before its removal", remove, "6 lookup m2 db index=103 lists=0", ""},
		{"listed under its new index", renumber, "6 lookup m2 db index=104 lists=1", ""},
		{"listed under its old index", renumber, "6 lookup m2 db index=104 lists=0", "unready_answer"},
		{"record lost by the change", renumber, "6 lookup m2 db index=104", "empty_answer"},
		{"live instance moved", func(s *plan.Successor) { s.Move(0, 1, 0) }, "", "duplicate"},
		{"old grant launched after a move", func(s *plan.Successor) { s.Move(1, 0, 0) }, "6 grant+start app/0 index=103", "duplicate"},
	} {
		expectRulesAcrossChange(t, test.name, database+", "+app, prefix, test.change, test.events, test.expected)
	}
}

// P2
func TestOpenGateCountsAfterAPlanChange(t *testing.T) {
	expectRulesAcrossChange(t, "second gate", "{name: web, machines: [m2, m3], start_watts: 60, run_watts: 10}, {name: idle, machines: [m1]}",
		"1 boot+register+accept m2 index=1; 1 boot+register+accept m3 index=1; 2 control open_gate m2 index=2",
		func(successor *plan.Successor) { successor.Move(2, 1, 0) }, "6 control open_gate m3 index=105", "gate_budget")
}

// expectRulesAcrossChange activates the changed plan at 5 s, between prefix and events, and compares the violated rules.
func expectRulesAcrossChange(t *testing.T, name, services, prefix string, change func(*plan.Successor), events, expected string) {
	t.Helper()
	declared, _ := historytest.LoadRegion(t, services, "")
	observer := NewObserver(Config{Manifest: declared, Detail: history.DetailProtocol})
	observeAll := func(text string) {
		for _, event := range historytest.ParseEvents(t, observer.checker.Layout().Manifest, text) {
			observer.Observe(event)
		}
	}
	successor := plan.NewSuccessor(plan.Compile(declared), 1)
	change(successor)
	next, _ := successor.Build()
	detail, _ := DescribePlan(next)
	observeAll(prefix)
	observer.Observe(history.Event{Time: historytest.ToInstant(5), Kind: history.PlanActivated, LedgerIndex: 104, Generation: 2, Detail: detail})
	observeAll(events)
	result, err := observer.Finish(historytest.ToInstant(10))
	if actual := strings.Join(slices.Sorted(maps.Keys(result.ViolationsByRule)), " "); err != nil || actual != expected {
		t.Errorf("%s: error %v and %s, expected the rules %q", name, err, result.FormatViolations(), expected)
	}
}
