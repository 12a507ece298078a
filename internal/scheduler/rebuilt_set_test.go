package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// runWithEachRebuild passes test a function that keeps the admitted set, or builds it anew.
func runWithEachRebuild(t *testing.T, manifestBody string, test func(l *testLeader, rebuildSet func())) {
	for name, rebuildSet := range map[string]func(*testLeader){
		"same set": func(*testLeader) {},
		"restart":  (*testLeader).restartLeader,
		"plan change": func(l *testLeader) {
			l.changePlan(manifestBody + "\n  - {name: added, machines: []}")
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLeader(t, PolicyDefault, manifestBody)
			test(l, func() { rebuildSet(l) })
		})
	}
}

func (l *testLeader) setSiteBudget(watts region.Milliwatts) {
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(0, watts*region.Watt)}})
}

func TestStopKeepsNoPowerForAGrantOfAnEarlierBoot(t *testing.T) {
	runWithEachRebuild(t, hundredWatts+`services:
  - {name: base, priority: 0, start_watts: 0, machines: [m3]}
  - {name: auth, priority: 0, start_watts: 50, run_watts: 50, depends_on: [base], machines: [m1]}
  - {name: batch, priority: 4, start_watts: 50, run_watts: 50, machines: [m2]}`, func(l *testLeader, rebuildSet func()) {
		for _, name := range []string{"base", "auth", "batch"} {
			l.advanceTime(time.Minute)
			l.reportStarts(name, region.PhaseRunning)
		}
		l.bootRegion()
		l.controlService(ledger.ActionStop, "batch")
		l.setSiteBudget(60)
		l.expectStarting(startCounts{"base": 1})
		rebuildSet()
		l.reportStarts("base", region.PhaseRunning)
		l.expectStarting(startCounts{"auth": 1})
	})
}

func TestExitedInstanceRestartsWithoutRoomForTheRestartOfAnother(t *testing.T) {
	runWithEachRebuild(t, hundredWatts+`services:
  - {name: db, start_watts: 70, run_watts: 10, machines: [m1]}
  - {name: cache, start_watts: 20, run_watts: 20, depends_on: [db], machines: [m2]}
  - {name: large, start_watts: 90, run_watts: 90, depends_on: [cache], machines: [m3]}`, func(l *testLeader, rebuildSet func()) {
		l.finishSoleStarts("db", "cache")
		l.setSiteBudget(80)
		l.expectStarting(startCounts{})
		l.applyControl(ledger.ActionPause, target.Region, 0)
		l.exitInstances("cache/0")
		rebuildSet()
		l.applyControl(ledger.ActionResume, target.Region, 0)
		l.expectStarting(startCounts{"cache": 1})
	})
}

func TestStoppedInstanceKeepsItsPowerBesideAWarmup(t *testing.T) {
	runWithEachRebuild(t, hundredWatts+`services:
  - {name: db, start_watts: 40, run_watts: 40, machines: [m1]}
  - {name: web, start_watts: 60, run_watts: 10, warmup: 1m, machines: [m2]}
  - {name: rival, priority: 4, start_watts: 55, run_watts: 55, machines: [m3]}`, func(l *testLeader, rebuildSet func()) {
		l.expectStarting(startCounts{"db": 1, "web": 1})
		l.reportStarts("db", region.PhaseRunning)
		l.reportStarts("web", region.PhaseWarming)
		l.stopRunningService("db")
		l.setSiteBudget(70)
		rebuildSet()
		l.expectStarting(startCounts{})
		l.reportInstance(1, region.PhaseRunning)
		l.expectStarting(startCounts{})
		l.controlService(ledger.ActionStart, "db")
		l.expectStarting(startCounts{"db": 1})
	})
}

// A scheduler is built from a copy of the state, while the ledger applies further entries.
func TestNewSchedulerFollowsTheControlsThatItHasMissed(t *testing.T) {
	const services = `services:
  - {name: batch, start_watts: 60, run_watts: 60, machines: [m1]}
  - {name: auth, priority: 0, start_watts: 60, run_watts: 60, machines: [m2]}`
	adoptAfter := func(l *testLeader, applyControl func()) {
		copied := l.state.Clone(nil)
		successor := New(l.now, copied, l.config)
		applyControl()
		successor.AdoptState(l.now, l.state, l.state.ListChangesSince(copied))
		l.Scheduler = successor
	}
	t.Run("release", func(t *testing.T) {
		l := newTestLeader(t, PolicyDefault, hundredWatts+"services: [{name: batch, start_watts: 60, run_watts: 60, machines: [m1]}]")
		l.finishSoleStarts("batch")
		l.changePlan(hundredWatts + services)
		l.stopRunningService("batch")
		adoptAfter(l, func() { l.releaseService("batch") })
		l.expectStarting(startCounts{"auth": 1})
	})
	t.Run("min_ready", func(t *testing.T) {
		l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, min_ready: 2, start_watts: 60, run_watts: 60, machines: [m1, m2]}
  - {name: api, start_watts: 10, run_watts: 10, depends_on: [db], machines: [m3]}`)
		l.finishSoleStarts("db")
		l.expectStarting(startCounts{})
		adoptAfter(l, func() {
			l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionSetMinReady, Target: target.Target{Kind: target.Service}, MinReady: 1}}})
		})
		l.expectStarting(startCounts{"api": 1})
	})
}
