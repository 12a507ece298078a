package agent

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
)

// P3, P5
func TestAgentMovesToLaterEpochWithItsInventory(t *testing.T) {
	a := newTestAgent(t)
	a.expectLaunches(a.buildUpdate(5), 5)
	a.SetUpstreams(a.now, testTopology, 1)
	a.now = a.now.Add(time.Minute)
	a.expectLaunches(a.buildUpdate(6))
	if _, isFresh := a.view.GetAge(a.now); isFresh {
		t.Error("the view is fresh after an update of epoch 0, expected the agent to ignore it")
	}

	recovered := a.buildUpdate(0)
	recovered.Delta.Index, recovered.Assignments[0] = region.Epoch(1).GetBaseIndex(), protocol.Assignment{Machine: 1}
	actual, expected := a.expectLaunches(recovered).Request.Registrations, []region.InstanceState{buildState(5, region.PhaseStarting)}
	if len(actual) != 1 || actual[0].Previous != 0 || !slices.Equal(actual[0].Inventory, expected) {
		t.Errorf("registrations = %+v, expected a first one with the inventory %v", actual, expected)
	}
}

func TestCompletionFromTheLedgerSurvivesItsRecovery(t *testing.T) {
	a, expected := newTestAgent(t), []region.InstanceState{buildState(5, region.PhaseCompleted)}
	update := a.buildUpdate(0)
	update.Assignments[0].Completions = expected
	a.expectLaunches(update)
	a.SetUpstreams(a.now, testTopology, 1)

	recovered := a.buildUpdate(0)
	recovered.Delta.Index, recovered.Assignments[0] = region.Epoch(1).GetBaseIndex(), protocol.Assignment{Machine: 1}
	if actual := a.expectLaunches(recovered).Request.Registrations[0].Inventory; !slices.Equal(actual, expected) {
		t.Errorf("inventory = %v, expected %v", actual, expected)
	}
}
