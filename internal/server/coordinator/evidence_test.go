package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

var liveMachines = []region.MachineID{0, 1, 2}

// newFencingLeader returns a leader that has never heard m4 and m5, the machines of the domain dark.
func newFencingLeader(t *testing.T, services string) *testLeader {
	text := "  replace_after: 20s\n  fence_command: agent\ndomains: [{name: site, budget_watts: 100, fence_options: {plug: 1}}," +
		" {name: dark, parent: site, budget_watts: 100, fence_options: {plug: 2}}]\nmachines:\n"
	for index, domain := range []string{"site", "site", "site", "dark", "dark"} {
		text += fmt.Sprintf("- {name: m%d, address: 127.1.0.%[1]d, domain: %s, fence_options: {plug: %[1]d}}\n", index+1, domain)
	}
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(regiontest.CompilePlan(t, text+"services: "+services)), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	for _, machine := range liveMachines {
		l.bootMachine(machine, "first")
	}
	return l
}

func (l *testLeader) expectQueries(delay time.Duration, expected ...string) []FenceQuery {
	l.t.Helper()
	l.advanceTime(delay, liveMachines...)
	queries := l.TakeFenceQueries()
	if actual := column.Map(queries, func(query FenceQuery) string { return query.Target.Format(l.state.Plan()) }); !slices.Equal(actual, expected) {
		l.t.Fatalf("queries at %v = %v, expected %v", l.now.Sub(0), actual, expected)
	}
	return queries
}

func TestFenceAgentIsAskedOnlyAboutWhatHoldsSomethingUp(t *testing.T) {
	l := newFencingLeader(t, "[{name: lock, replace: after_fence, machines: [m4]}, {name: pair, replace: after_fence, start_estimate: 1h, machines: [m1, m5]}]")
	l.expectQueries(19 * time.Second)
	queries := l.expectQueries(3*time.Second, "domain/dark", "machine/m4")

	// P6: the query of the machine never ends.
	l.ReceiveFenceAnswer(l.now, queries[0], false)
	l.expectQueries(58 * time.Second)
	queries = l.expectQueries(4*time.Second, "domain/dark")
	l.ReceiveFenceAnswer(l.now, queries[0], true)
	l.expectQueries(2 * time.Minute)
	if !l.state.GetMachine(3).IsFenced || !l.state.GetMachine(4).IsFenced || len(l.state.ListReplacements()) != 1 {
		t.Errorf("events = %+v, expected the fence of both machines and one replacement", l.state.Events())
	}
}

// P2
func TestLostRemovedMachineKeepsItsIdleWatts(t *testing.T) {
	const declared = "  replace_after: 20s\ndomains: [{name: site, budget_watts: 100}]\nservices: []\nmachines:\n- {name: m1, address: 127.1.0.1, domain: site}\n"
	state := ledger.NewState(regiontest.CompilePlan(t, declared+"- {name: m2, address: 127.1.0.2, domain: site, idle_watts: 50}"))
	successor := plan.NewSuccessor(state.Plan(), 1)
	successor.Declare(regiontest.CompilePlan(t, declared), true)
	next, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	l := &testLeader{t: t, Coordinator: New(0, ledger.NewState(next), NewConfig())}
	l.startTerm(ledger.TermStartCold)
	l.bootMachine(m1, "first")
	l.bootMachine(m2, "first")
	expectDraw := func(expectedWatts float64, delay time.Duration, machines ...region.MachineID) {
		t.Helper()
		if l.advanceTime(delay, machines...); l.state.GetDraw(0).Watts() != expectedWatts {
			t.Fatalf("draw at %v = %v W, expected %v W", l.now.Sub(0), l.state.GetDraw(0), expectedWatts)
		}
	}
	expectDraw(50, time.Minute, m1, m2)
	expectDraw(50, time.Minute, m1)
}
