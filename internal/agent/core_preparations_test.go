package agent

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
)

func (a *testAgent) buildPreparationUpdate(generation region.Generation) *protocol.Update {
	update := a.buildUpdate(generation)
	update.Assignments[0].Grants[0].Instance = app.PreparationID()
	return update
}

// P1, P3: these hold even if a ledger has lost its records.
func TestPreparationIgnoresRegionalDependenciesAndExcludesTheStart(t *testing.T) {
	a := newTestAgent(t)
	unreadyDependency := a.buildPreparationUpdate(1)
	unreadyDependency.Delta.Words[0] = 0
	launched := a.expectLaunches(unreadyDependency, 1).Launches[0]
	a.expectLaunches(a.buildUpdate(1))
	a.ReportState(a.now, region.InstanceState{Grant: launched, Phase: region.PhaseCompleted})
	a.expectLaunches(a.buildPreparationUpdate(2))
	a.expectLaunches(a.buildUpdate(2), 2)

	a = newTestAgent(t, buildState(1, region.PhaseExited))
	a.expectLaunches(a.buildPreparationUpdate(2))
}
