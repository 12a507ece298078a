package simulation

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/measure"
)

// singleStartMachine has room for one start at a time.
const singleStartMachine = `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 1}]
`

func (r tracedRun) expectObserved(expected ...string) {
	r.t.Helper()
	var actual []string
	for _, edge := range r.Observed {
		actual = append(actual, edge.Service+" "+edge.Dependency)
	}
	if !slices.Equal(actual, expected) {
		r.t.Errorf("observed = %q, expected %q", actual, expected)
	}
}

func (r tracedRun) expectRecovery(preemptionCount int) {
	r.t.Helper()
	if r.HasFindings() || r.InstancesReady != r.InstancesDeclared || r.PreemptionCount != preemptionCount {
		r.t.Errorf("expected a full recovery with %d preemptions:\n%s", preemptionCount, formatResult(r.Result))
	}
}

func formatPair(dbFields, appFields string) string {
	return twoMachines + fmt.Sprintf("services:\n- {name: db, machines: [m1], %s}\n- {name: app, machines: [m2], start_estimate: 20s, %s}\n", dbFields, appFields)
}

func TestObservedEdgeRecoversEachBehavior(t *testing.T) {
	for name, test := range map[string]struct {
		app, row        string
		starts          []float64
		preemptionCount int
	}{
		"wait":               {row: "app,db,wait,", starts: []float64{0}},
		"exit":               {row: "app,db,exit,", starts: []float64{0, 100}},
		"last attempt":       {app: "max_attempts: 2", row: "app,db,exit,", starts: []float64{0, 100}},
		"oneshot":            {app: "type: oneshot", row: "app,db,exit,", starts: []float64{0, 100}},
		"hang":               {row: "app,db,hang,", starts: []float64{0, 100 + 30}, preemptionCount: 1},
		"hang of priority 0": {app: "priority: 0", row: "app,db,hang,", starts: []float64{0, 100}, preemptionCount: 1},
		"hang of a oneshot":  {app: "type: oneshot, start_timeout: 200s", row: "app,db,hang,", starts: []float64{0, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			run := runTraced(t, loadTables(t, formatPair("start_estimate: 100s", test.app), tables{"dependencies": test.row}))
			run.expectTimes("start app/0", test.starts...)
			run.expectObserved("app db")
			run.expectRecovery(test.preemptionCount)
		})
	}
}

// The slow start is overdue while db is missing, so the pair is an observed edge for a while.
func TestNeedlessLookupLeavesNoEdge(t *testing.T) {
	for _, seconds := range []float64{20, 300} {
		run := runTraced(t, loadTables(t, formatPair("start_estimate: 10m", ""), tables{"dependencies": "app,db,none,", "durations": fmt.Sprint("app,0,", seconds)}))
		run.expectTimes("ready app/0", seconds)
		run.expectObserved()
		run.expectRecovery(0)
	}
}

// db becomes ready during the slow start, and web waits for its machine meanwhile.
func TestSlowStartWithANeedlessLookupIsNotPreempted(t *testing.T) {
	run := runTraced(t, loadTables(t, `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 2}, {name: m2, address: 127.1.0.2, domain: site}]
services:
- {name: db, machines: [m2], start_estimate: 200s}
- {name: app, machines: [m1, m1], start_estimate: 30s, priority: 0}
- {name: web, machines: [m1], priority: 4}`, tables{"dependencies": "app,db,none,", "durations": "app,0,280;app,1,280"}))
	run.expectObserved()
	run.expectRecovery(0)
}

func TestLookupHoldsTheOtherInstancesUntilItIsDecided(t *testing.T) {
	body := twoMachines + "services:\n- {name: db, machines: [m2], start_estimate: 100s}\n- {name: app, machines: [m2, m2, m1], start_estimate: 80s}"
	for behavior, expected := range map[string]float64{"wait": 100, "none": 80 / 4} {
		run := runTraced(t, loadTables(t, body, tables{"dependencies": "app,db," + behavior + ",", "boot": "m1,10"}))
		run.expectTimes("start app/2", run.times["start app/0"][0]+expected)
	}
}

// Invariant: wrong evidence costs bounded time. app/0 hangs for another cause, and db never starts.
func TestTrialEndsAWaitOnWrongEvidence(t *testing.T) {
	run := runTraced(t, loadTables(t, `
domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
  - {name: m3, address: 127.1.0.3, domain: site}
services:
- {name: db, machines: [m3]}
- {name: app, machines: [m1, m2, m2], min_ready: 2, start_estimate: 20s}`,
		tables{"dependencies": "app,db,none,", "durations": "app,0,never", "boot": "m2,200;m3,never"}))
	if starts := slices.Concat(run.times["start app/1"], run.times["start app/2"]); len(starts) != 2 || slices.Max(starts) > 200+140+20+5 || slices.Min(starts) < 200+140 {
		t.Errorf("app/1 and app/2 start at %v, expected one trial after 140 s, and the other when that is ready", starts)
	}
	run.expectObserved()
}

func TestObservedDependencyInheritsThePriority(t *testing.T) {
	run := runTraced(t, loadTables(t, singleStartMachine+`services:
- {name: auth, machines: [m1], priority: 0, start_estimate: 20s}
- {name: web, machines: [m1, m1, m1], priority: 2, start_estimate: 100s}
- {name: keys, machines: [m1], priority: 4, start_estimate: 15s}`, tables{"dependencies": "auth,keys,exit,"}))
	expectSeconds(t, "priority0_seconds", run.Priority0Seconds, 10+15+20)
}

// The budget holds two of the three services. Without the edge, the admitted set leaves out keys.
func TestAdmittedSetTakesAnObservedDependency(t *testing.T) {
	run := runTraced(t, loadTables(t, `
domains: [{name: site, budget_watts: 25}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
- {name: auth, machines: [m1], priority: 0, start_watts: 10, run_watts: 10}
- {name: web, machines: [m2], priority: 2, start_watts: 10, run_watts: 10}
- {name: keys, machines: [m1], priority: 4, start_watts: 10, run_watts: 10}`, tables{"dependencies": "auth,keys,wait,", "boot": "m2,100"}))
	if len(run.times["ready auth/0"]) != 1 || len(run.times["start web/0"]) != 0 {
		t.Errorf("times = %v, expected that keys replaces web", run.times)
	}
}

func TestWaitingStartYieldsToItsDependency(t *testing.T) {
	// Without evidence it yields at twice its overdue delay.
	for evidence, expected := range map[string]float64{"lookup": 140, "none": 280} {
		run := runTraced(t, loadTables(t, singleStartMachine+`services:
- {name: app, machines: [m1], priority: 0, start_estimate: 20s}
- {name: db, machines: [m1], priority: 4}`, tables{"dependencies": "app,db,wait," + evidence}))
		run.expectTimes("start db/0", expected)
		run.expectRecovery(1)
	}
}

// The start also fills its own max_starts, which is the first limit that the ledger names.
func TestWaitingStartYieldsALimitOnDependents(t *testing.T) {
	runTraced(t, loadTables(t, twoMachines+`services:
- {name: dns, machines: [m1], max_dependent_starts: 1}
- {name: app, machines: [m1], priority: 0, max_starts: 1, depends_on: [dns]}
- {name: db, machines: [m2], priority: 4, depends_on: [dns]}`, tables{"dependencies": "app,db,wait,"})).expectRecovery(1)
}

func TestHungStartHoldsUpNoOther(t *testing.T) {
	run := runTraced(t, loadTables(t, singleStartMachine+`services:
- {name: hung, machines: [m1], priority: 0, start_estimate: 20s}
- {name: web, machines: [m1], priority: 4}`, tables{"durations": "hung,0,never"}))
	run.expectTimes("ready web/0", 280+30)
}

func TestSlowStartIsNotPreemptedWhileNobodyWaits(t *testing.T) {
	runTraced(t, loadTables(t, formatPair("start_estimate: 10s", ""), tables{"durations": "app,0,3000"})).expectRecovery(0)
}

// Each round doubles the age at which a start yields: 280 s, 560 s, and then 1,120 s, which it does not reach.
func TestSlowStartsFinishDespiteYielding(t *testing.T) {
	run := runTraced(t, loadTables(t, singleStartMachine+"services:\n- {name: slow, machines: [m1], start_estimate: 20s}\n- {name: slower, machines: [m1], start_estimate: 20s}",
		tables{"durations": "slow,0,1000;slower,0,1000"}))
	if run.HasFindings() || run.PreemptionCount > 4 {
		t.Errorf("expected a recovery with at most 4 preemptions:\n%s", formatResult(run.Result))
	}
}

// P4
func TestSoftEdgeOnAnObservedCycleIsWaived(t *testing.T) {
	config := loadTables(t, twoMachines+`services:
- {name: auth, machines: [m1], start_estimate: 20s}
- {name: api, machines: [m1], start_estimate: 10s, depends_on: [{service: auth, kind: soft}]}
- {name: config, machines: [m2], start_estimate: 10s, depends_on: [api]}
- {name: report, machines: [m2], depends_on: [{service: auth, kind: soft}]}`, tables{"dependencies": "auth,config,wait,"})
	run := runTraced(t, config)
	run.expectTimes("start api/0", 20)
	run.expectTimes("start report/0", 20+10+10+20)
	run.expectRecovery(0)
	if len(run.SuspectedCycles) > 0 {
		t.Errorf("suspected_cycles = %v, expected none", run.SuspectedCycles)
	}
}

func TestRunLastsUntilAHardCycleIsNamed(t *testing.T) {
	for _, behavior := range []string{"wait", "exit", "hang"} {
		run := runTraced(t, loadTables(t, formatPair("depends_on: [app]", ""), tables{"dependencies": "app,db," + behavior + ","}))
		if expected := [][]string{{"app", "db"}}; !reflect.DeepEqual(run.SuspectedCycles, expected) {
			t.Errorf("%s: suspected_cycles = %v, expected %v", behavior, run.SuspectedCycles, expected)
		}
	}
}

func TestExhaustedServiceIsRetriedWithoutEvidence(t *testing.T) {
	for attempts, recovers := range map[int]bool{1: false, 2: true} {
		run := runTraced(t, loadTables(t, twoMachines+fmt.Sprintf(`services:
- {name: db, machines: [m1], start_estimate: 100s}
- {name: app, machines: [m2, m2, m2], max_attempts: %d}`, attempts), tables{"dependencies": "app,db,exit,none"}))
		if (run.InstancesReady == 4) != recovers {
			t.Errorf("max_attempts %d: expected recovery %t:\n%s", attempts, recovers, formatResult(run.Result))
		}
	}
}

// A retry after 3 failed attempts would otherwise follow every start of web.
func TestFailingServiceKeepsItsRankWithoutEvidence(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 100s}
- {name: app, machines: [m2, m2], priority: 0, start_estimate: 10s, start_watts: 400, type: oneshot}
- {name: web, machines: `+repeatMachines("m2", 100)+`, priority: 4, start_estimate: 20s, start_watts: 400}`, tables{"dependencies": "app,db,exit,none"}))
	if seconds := run.Priority0Seconds; seconds == nil || *seconds > 250 {
		t.Errorf("expected priority 0 within 250 s:\n%s", formatResult(run.Result))
	}
}

// The power cut includes the ledger nodes.
func TestNextRecoveryFollowsTheStoredEdge(t *testing.T) {
	run := runTraced(t, loadTables(t, formatPair("start_estimate: 100s", ""), tables{"dependencies": "app,db,hang,", "faults": "{at: 300s, action: power_cut, for: 100s}"}))
	run.expectTimes("start app/0", 0, 130, 500)
	if index := slices.IndexFunc(run.RecordedDurations, func(record ledger.StartDuration) bool { return record.Service == 1 }); index < 0 || run.RecordedDurations[index].Mean.Seconds() > 21 {
		t.Errorf("recorded durations = %v, expected 20 s for app", run.RecordedDurations)
	}
}

func TestFailoverKeepsTheEvidence(t *testing.T) {
	for _, action := range []string{"kill_leader", "kill_majority"} {
		for _, seconds := range []int{3, 50, 110} {
			faults := fmt.Sprintf("{at: %ds, action: %s, for: 10s}", seconds, action)
			run := runTraced(t, loadTables(t, formatPair("start_estimate: 100s", ""), tables{"dependencies": "app,db,hang,", "faults": faults}))
			run.expectObserved("app db")
			run.expectRecovery(1)
		}
	}
}

func TestStartOfASilentMachineIsNoEvidence(t *testing.T) {
	run := runTraced(t, loadTables(t, formatPair("start_estimate: 10m", ""), tables{"dependencies": "app,db,none,", "faults": "{at: 5s, action: power_cut, machine: m2, for: 20m}"}))
	run.expectObserved()
}

// bystander is slow, and shares one of the two machines on which app asks for db.
func TestLookupsWithoutASenderAreIntersected(t *testing.T) {
	config := loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 100s}
- {name: app, machines: [m1, m2], start_estimate: 20s}
- {name: bystander, machines: [m2], start_estimate: 10s}`, tables{"dependencies": "app,db,hang,", "durations": "bystander,0,200"})
	config.HidesLookupSenders = true
	run := runTraced(t, config)
	run.expectObserved("app db")
	run.expectRecovery(2)
}

// bystander becomes ready after app, whose lookups are then gone.
func TestLateBystanderGetsNoEdgeAfterTheBetterSuspectIsReady(t *testing.T) {
	config := loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 30s}
- {name: app, machines: [m1, m2], start_estimate: 10s}
- {name: bystander, machines: [m2], start_estimate: 100s}`, tables{"dependencies": "app,db,wait,", "durations": "bystander,0,150"})
	config.HidesLookupSenders = true
	runTraced(t, config).expectObserved("app db")
}

// bystander has more starts beside the lookups, but becomes ready without db.
func TestRefutedSuspectLeavesTheEdgeToTheTrueClient(t *testing.T) {
	config := loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 200s}
- {name: app, machines: [m2], start_estimate: 30s}
- {name: bystander, machines: [m2, m2], start_estimate: 15s}`, tables{"dependencies": "app,db,wait,"})
	config.HidesLookupSenders = true
	runTraced(t, config).expectObserved("app db")
}

// The lookups of small are ascribed to app, which has more machines.
func TestHungStartIsRestartedOnAmbiguousLookups(t *testing.T) {
	config := loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 100s}
- {name: app, machines: [m1, m2], start_estimate: 20s}
- {name: small, machines: [m2], start_estimate: 10s}`, tables{"dependencies": "app,db,wait,;small,db,hang,"})
	config.HidesLookupSenders = true
	run := runTraced(t, config)
	run.expectTimes("start small/0", 0, 100+2*130)
	run.expectRecovery(1)
}

// The lookups during each absence of db excuse failed attempts that have another cause.
func TestExcusedAttemptsDoNotBeatTheBound(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+"services:\n- {name: db, machines: [m1], start_estimate: 5s}\n- {name: app, machines: [m2], start_estimate: 2s}",
		tables{"dependencies": "app,db,none,", "durations": "app,0,2,8", "faults": "{at: 27s, action: kill_instance, service: db}"}))
	if *run.BoundSeconds != 9*2 || *run.SettledSeconds < *run.BoundSeconds {
		t.Errorf("expected a bound of 9 attempts without backoffs, and a longer run:\n%s", formatResult(run.Result))
	}
}

func TestDisabledInferenceObservesNothing(t *testing.T) {
	run := runTraced(t, disableInference(loadTables(t, formatPair("start_estimate: 100s", ""), tables{"dependencies": "app,db,hang,"})))
	if !reflect.DeepEqual(run.Observed, []measure.ObservedEdge{}) || run.PreemptionCount > 0 {
		t.Errorf("expected no edge and no preemption:\n%s", formatResult(run.Result))
	}
}

// P4: the clocks of cache and metrics have expired when db is ready. cache starts at once, so api waits for it.
func TestSoftEdgeIsNotWaivedBesideTheLastWaiverOfItsTarget(t *testing.T) {
	for _, metrics := range []tables{{"boot": "m3,never"}, {"durations": "metrics,0,1,always"}} {
		run := runTraced(t, loadTables(t, twoMachines+`  - {name: m3, address: 127.1.0.3, domain: site}
services:
- {name: db, machines: [m1], start_estimate: 10m}
- {name: metrics, machines: [m3]}
- {name: report, machines: [m1], depends_on: [{service: cache, kind: soft}, {service: metrics, kind: soft}]}
- {name: cache, machines: [m1], start_estimate: 30s, depends_on: [db, {service: metrics, kind: soft}]}
- {name: api, machines: [m2], depends_on: [db, {service: cache, kind: soft}]}`, metrics))
		run.expectTimes("start api/0", run.times["ready cache/0"]...)
	}
}

// late first lacks the power of big, and then only the machine that hung holds.
func TestStartYieldsOnlyWhatAnInstanceStillLacks(t *testing.T) {
	run := runTraced(t, loadTables(t, `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 1}, {name: m2, address: 127.1.0.2, domain: site}]
services:
- {name: big, machines: [m2], priority: 0, start_watts: 80, start_estimate: 60s}
- {name: slow, machines: [m2], priority: 0, start_watts: 1}
- {name: base, machines: [m2], priority: 0, start_estimate: 20s}
- {name: hung, machines: [m1], priority: 0, type: oneshot, depends_on: [base]}
- {name: late, machines: [m1], priority: 4, start_watts: 50}`, tables{"durations": "slow,0,1000;hung,0,never"}))
	run.expectTimes("ready slow/0", 1000)
}
