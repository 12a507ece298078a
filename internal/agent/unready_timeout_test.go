package agent

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

func TestUnreadyTimeoutCountsOnlyWithReadyDependenciesAndAFreshViewOutsideStandby(t *testing.T) {
	const timeout = 20 * time.Second
	for name, suspendTimer := range map[string]func(*testAgent){
		"stale view": func(*testAgent) {},
		"unready dependency": func(a *testAgent) {
			update := a.buildUpdate(1)
			update.Delta.Words = []uint64{0}
			a.expectLaunches(update)
		},
		"standby": func(a *testAgent) {
			update := a.buildUpdate(1)
			update.Assignments[0].Owner = ledger.OwnerUndecided
			a.expectLaunches(update)
		},
	} {
		a := newTestAgent(t)
		a.config.Plan.GetService(app).UnreadyTimeout = timeout
		a.expectLaunches(a.buildUpdate(1), 1)
		a.ReportState(a.now, buildState(1, region.PhaseRunning))
		a.ReportState(a.now, buildState(1, region.PhaseUnready))
		expectRequest := func(duration time.Duration, step func(*testAgent), expected bool) {
			for range duration / time.Second {
				step(a)
				a.Flush(a.now)
				a.now = a.now.Add(time.Second)
			}
			request := a.Flush(a.now).Request
			if actual := slices.Contains(request.Heartbeats[0].Instances, buildState(1, region.PhaseUnreadyTimedOut)); actual != expected {
				t.Errorf("%s: restart requested at %v = %t, expected %t", name, a.now.Sub(0), actual, expected)
			}
		}
		runTimer := func(a *testAgent) { a.expectLaunches(a.buildUpdate(1)) }
		expectRequest(timeout/2, runTimer, false)
		expectRequest(time.Minute, suspendTimer, false)
		expectRequest(time.Second, runTimer, false)
		expectRequest(timeout/2, runTimer, true)
	}
}

func TestNewUnreadyTimeoutAppliesFromTheNextStart(t *testing.T) {
	a := newTestAgent(t)
	a.expectLaunches(a.buildUpdate(1), 1)
	a.retainUnreadyTimeouts()
	a.config.Plan.GetService(app).UnreadyTimeout = time.Second
	for generation, expected := range map[region.Generation]time.Duration{1: 0, 2: time.Second} {
		if actual := a.getUnreadyTimeout(buildState(generation, region.PhaseUnready).Grant); actual != expected {
			t.Errorf("unready_timeout of generation %d = %v, expected %v", generation, actual, expected)
		}
	}
}
