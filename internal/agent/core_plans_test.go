package agent

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func TestGrantOfAnEarlierPlanIsReturned(t *testing.T) {
	a := newTestAgent(t)
	update := a.buildUpdate(1)
	update.Plans.FirstGeneration = 2
	expected := []region.InstanceState{buildState(1, region.PhaseReturned)}
	if actual := a.expectLaunches(update).Request.Heartbeats[0].Instances; !slices.Equal(actual, expected) {
		t.Errorf("reported states = %v, expected %v", actual, expected)
	}
}
