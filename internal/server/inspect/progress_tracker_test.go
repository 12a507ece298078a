package inspect

import (
	"testing"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestProgressTrackerDoesNotTimeReplayedStarts(t *testing.T) {
	declared, err := manifest.Load(inputtest.WriteFile(t, t.TempDir(), "region.yaml", regiontest.Header+fourMachines+"services: [{name: db, machines: [m1]}]"))
	if err != nil {
		t.Fatal(err)
	}
	var live, replayed *ProgressTracker
	config := simulation.NewConfig(declared, scenario.NewDefault(declared))
	config.ObserveEntry = func(now clock.Instant, leader *coordinator.Coordinator, changes *ledger.Changes) {
		if live == nil {
			live, replayed = NewProgressTracker(0, leader.State(), 1), NewProgressTracker(0, leader.State(), 1)
		}
		live.Observe(now, leader.State(), changes)
		replayed.Observe(0, leader.State(), changes)
	}
	if _, err := simulation.Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	if actual := live.services[0]; actual.Count != 1 || actual.TotalSeconds < 30 || replayed.services[0].Count != 0 {
		t.Errorf("live starts %+v and replayed starts %+v, expected one of 30 s and none", actual, replayed.services[0])
	}
}
