package scheduler

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// It would take the slot of another instance, which no pass could then remove from the candidates.
func TestRemovedInstanceNeverBecomesACandidate(t *testing.T) {
	const kept = regiontest.TwoMachines + "services:\n- {name: kept, machines: [m1]}\n"
	active := regiontest.CompilePlan(t, kept+"- {name: removed, machines: [m2]}\n")
	successor, id := plan.NewSuccessor(active, 1), regiontest.FindInstance(active, "removed/0")
	successor.Declare(regiontest.CompilePlan(t, kept), false)
	next, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	state := ledger.NewState(next)
	state.Apply(1, 1, &ledger.Batch{TermStart: 1})
	state.Apply(2, 1, &ledger.Batch{Generation: 1})
	s := New(0, state, Config{Speed: 1})
	s.Observe(0, &ledger.Changes{Instances: []region.InstanceID{id}})
	if actual := []bool{s.instances[0].isAvailable, s.instances[id].isAvailable}; !slices.Equal(actual, []bool{true, false}) {
		t.Errorf("isAvailable of kept/0 and removed/0 = %v, expected [true false]", actual)
	}
}

// P4: the scheduler of a successor is built before its plan is active.
func TestSoftTimeoutOfAPreparedSchedulerCountsFromAdoption(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, regiontest.TwoMachines+`services:
- {name: base, machines: [m1]}
- {name: client, depends_on: [{service: base, kind: soft}], soft_timeout: 10s, machines: [m2]}`)
	l.Scheduler = New(l.now, l.state, Config{Speed: 1})
	l.now = l.now.Add(9 * time.Second)
	l.AdoptState(l.now, l.state, &ledger.Changes{})
	l.expectStarting(startCounts{"base": 1})
	l.advanceTime(6 * time.Second)
	l.expectStarting(startCounts{"base": 1, "client": 1})
}

// The record of disk is idle before and after, so only the start of app shows that its machine needs a search.
func TestPreparedSchedulerFindsABlockedStartThatItMissed(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, regiontest.TwoMachines+`services:
- {name: disk, machines: [m1]}
- {name: app, depends_on: [{service: disk, scope: machine}], machines: [m1]}`)
	prepared, expected := New(l.now, l.state, Config{Speed: 1}), []region.InstanceID{1}
	l.expectStarting(startCounts{"disk": 1})
	l.reportStarts("disk", region.PhaseRunning)
	l.expectStarting(startCounts{"app": 1})
	l.reportInstance(0, region.PhaseExitedAfterReady)
	prepared.AdoptState(l.now, l.state, &ledger.Changes{Instances: expected})
	if actual, _ := prepared.listBlockedStarts(l.state.NewBlockageCache()); !slices.Equal(actual, expected) {
		t.Errorf("blocked starts = %v, expected %v", actual, expected)
	}
}

func TestPreparedSchedulerFreesThePowerOfARemovedInstanceWhoseExitItMissed(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, regiontest.TwoMachines+"services: [{name: former, start_watts: 500, run_watts: 500, machines: [m1]}]")
	l.expectStarting(startCounts{"former": 1})
	l.reportStarts("former", region.PhaseRunning)
	l.changePlan(regiontest.TwoMachines + "services: [{name: app, start_watts: 600, run_watts: 600, machines: [m2]}]")
	prepared := New(l.now, l.state, l.config)
	l.reportInstance(0, region.PhaseExitedAfterReady)
	prepared.AdoptState(l.now, l.state, &ledger.Changes{Instances: []region.InstanceID{0}})
	l.Scheduler = prepared
	l.advanceTime(time.Minute)
	l.expectStarting(startCounts{"app": 1})
}
