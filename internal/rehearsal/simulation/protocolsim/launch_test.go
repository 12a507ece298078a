package protocolsim

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// The emulator follows an activation at once, and an agent only when the feed delivers it.
func TestPreparationHasTheTimeoutOfTheAgentPlan(t *testing.T) {
	s := newSimulation(1, nil)
	for id := range s.manifest.Services {
		s.manifest.Services[id].Prepare = manifest.Preparation{IsDeclared: true, Estimate: s.manifest.Services[id].StartEstimate / 2, Timeout: 2 * time.Second}
		for index := range s.scenario.Starts[id] {
			s.scenario.Starts[id][index].PrepareDuration = scenario.Never
		}
	}
	s.buildRegion()
	withoutPrepare := plan.Compile(s.manifest)
	for id := range withoutPrepare.Services {
		withoutPrepare.Services[id].Prepare = manifest.Preparation{}
	}
	s.emulator.SetPlan(s.now, withoutPrepare)
	s.runUntil(s.now.Add(30 * time.Second))
	hasTimedOut := slices.ContainsFunc(s.listEmulatedInstances(), func(id region.InstanceID) bool {
		return s.emulator.GetState(id.PreparationID()).Phase == region.PhaseExited
	})
	if !hasTimedOut || s.result.Failure != nil {
		t.Errorf("after %d preparations: hasTimedOut = %v and Failure = %v, expected true and nil", s.result.Counts["preparation"], hasTimedOut, s.result.Failure)
	}
}
