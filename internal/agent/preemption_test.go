package agent

import (
	"testing"

	"lumen.example/lumen.git/internal/ledger"
)

// The supervisor may decline the advice, and must then still get the preemption of the same start.
func TestEachKindOfPreemptionIsOutputOnce(t *testing.T) {
	a := newTestAgent(t)
	grants := a.expectLaunches(a.buildUpdate(1), 1).Launches
	for step, expected := range []struct{ advisoryCount, preemptionCount int }{{1, 0}, {0, 0}, {0, 1}, {0, 0}} {
		update := a.buildUpdate(1)
		if update.Assignments[0].Advisories = grants; step >= 2 {
			update.Assignments[0].Preemptions = grants
		}
		if output := a.expectLaunches(update); len(output.Advisories) != expected.advisoryCount || len(output.Preemptions) != expected.preemptionCount {
			t.Errorf("update %d gave the advisories %v and the preemptions %v, expected %+v", step, output.Advisories, output.Preemptions, expected)
		}
	}
}

// The agent was absent between the order and the handover, after which Lumen would not start the daemon again.
func TestAdvisoryPreemptionDoesNotOutlastAHandover(t *testing.T) {
	a := newTestAgent(t)
	grants := a.expectLaunches(a.buildUpdate(1), 1).Launches
	update := a.buildUpdate(1)
	update.Assignments[0].Advisories, update.Assignments[0].Owner = grants, ledger.OwnerScheduler
	if output := a.expectLaunches(update); len(output.Advisories) > 0 {
		t.Errorf("the advisories after a handover are %v, expected none", output.Advisories)
	}
}
