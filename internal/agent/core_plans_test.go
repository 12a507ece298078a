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

// P3. An earlier agent has lifted the fence.
func TestGrantOfAReusedRowIsStoppedAndNeedsNoLaterPlan(t *testing.T) {
	former := region.InstanceState{Grant: region.Grant{Instance: 0, Generation: 2}, Phase: region.PhaseRunning}
	a := newTestAgent(t, former)
	a.config.Plan.BaseGeneration = 3
	if isOfLaterPlan(a.config.Plan, 1, former.Grant) || !isOfLaterPlan(a.config.Plan, 1, region.Grant{Instance: 0, Generation: 4}) {
		t.Error("isOfLaterPlan does not separate the generations 2 and 4 at BaseGeneration 3")
	}
	earlierAgent := a.buildUpdate(3)
	earlierAgent.Assignments[0].Nonce++
	if stops := a.expectLaunches(earlierAgent).Stops; !slices.Equal(stops, []region.Grant{former.Grant}) {
		t.Errorf("stops = %v, expected %v", stops, former.Grant)
	}
}
