package simulation

import (
	"strings"
	"testing"
)

// The liveness search found these. In each, the budget admits some orders of starts only.
func TestLostInstancesRestartBesideLaterOnes(t *testing.T) {
	for name, files := range map[string]inputs{
		// After the cut, large fits only ahead of base/1, which precedes it in the sequence.
		"in another order": {manifest: `
domains: [{name: site, budget_watts: 100}]` + threeMachines + `services:
  - {name: base, min_ready: 1, start_watts: 20, run_watts: 15, machines: [m1, m2]}
  - {name: large, depends_on: [base], start_watts: 70, run_watts: 1, machines: [m2]}
  - {name: last, depends_on: [large], start_watts: 10, run_watts: 10, machines: [m3]}`,
			faults: "{at: 200s, action: power_cut, machine: m2, for: 5s}"},
		"as a quorum, if all members no longer fit at once": {manifest: `
domains: [{name: site, budget_watts: 95}]` + threeMachines + `services:
  - {name: group, start_together: all, min_ready: 1, start_watts: 30, run_watts: 15, machines: [m1, m2, m3]}
  - {name: last, start_watts: 20, run_watts: 15, machines: [m1, m2]}`,
			faults: "{at: 200s, action: kill_instance, service: group}"},
		// app would become ready beside 2 instances of db, and the third would then never fit.
		"ahead of a blocked start that would lock one out": {manifest: `
domains: [{name: site, budget_watts: 60}]` + threeMachines + `services:
  - {name: db, min_ready: 2, start_watts: 20, run_watts: 15, machines: [m1, m1, m2]}
  - {name: app, depends_on: [db], start_watts: 15, run_watts: 15, start_estimate: 5m, machines: [m3]}`,
			faults: "{at: 200s, action: kill_instance, service: db}"},
		// The ledger takes the two faults for one outage, although m1 keeps running.
		"while a machine that survived an outage is silent": {manifest: `
domains: [{name: site, budget_watts: 37}]` + threeMachines + `services:
  - {name: base, start_watts: 7, run_watts: 2, warmup: 5s, machines: [m2]}
  - {name: large, depends_on: [base], priority: 0, start_watts: 20, run_watts: 5, machines: [m2]}
  - {name: small, start_watts: 5, run_watts: 5, machines: [m1, m1, m1, m2]}`,
			boot: "m3,never", faults: "{at: 200s, action: isolate, machine: m1, for: 200s}, {at: 220s, action: power_cut, machine: m2, for: 5s}"},
		// The same mistake. large fits beside the survivor only ahead of base/1.
		"in the order that also fits beside a survivor": {manifest: `
domains: [{name: site, budget_watts: 100}]` + threeMachines + `services:
  - {name: base, min_ready: 1, start_watts: 20, run_watts: 15, machines: [m2, m2]}
  - {name: large, depends_on: [base], start_watts: 70, run_watts: 1, machines: [m2]}
  - {name: last, depends_on: [large], start_watts: 10, run_watts: 10, machines: [m1]}`,
			boot: "m3,never", faults: "{at: 200s, action: isolate, machine: m1, for: 200s}, {at: 200s, action: power_cut, machine: m2, for: 20s}"},
		"ahead of such a blocked start on a silent machine": {manifest: `
domains: [{name: site, budget_watts: 60}]` + threeMachines + `services:
  - {name: db, min_ready: 2, start_watts: 20, run_watts: 15, machines: [m1, m1, m2]}
  - {name: app, depends_on: [db], start_watts: 15, run_watts: 15, start_estimate: 5m, machines: [m3]}`,
			faults: "{at: 190s, action: isolate, machine: m3, for: 150s}, {at: 200s, action: kill_instance, service: db}"},
		// large/1 keeps its 75 W until large/0 is back, so small/1 must not become ready.
		"beside the surge of a member that waits for it": {manifest: `
domains: [{name: site, budget_watts: 150}]` + threeMachines + `services:
  - {name: large, start_together: true, start_watts: 75, run_watts: 15, start_estimate: 5m, machines: [m1, m2]}
  - {name: small, start_together: true, start_watts: 16, run_watts: 1, start_estimate: 5m, machines: [m1, m3]}`,
			durations: "large,0,10,0", faults: "{at: 100s, action: power_cut, machine: m1, for: 10s}"},
		// job/2 is in its backoff when m1 and m2 are cut off. It fits only ahead of last, although job as a whole no longer does.
		"while the rest of its service is silent": {manifest: `
domains: [{name: site, budget_watts: 60}]` + threeMachines + `services:
  - {name: job, type: oneshot, start_together: true, min_ready: 2, start_watts: 30, machines: [m1, m1, m2]}
  - {name: app, depends_on: [job], min_ready: 1, start_watts: 15, run_watts: 15, machines: [m1, m3]}
  - {name: last, depends_on: [app], start_watts: 20, run_watts: 5, machines: [m3]}`,
			durations: "job,2,40,4", faults: "{at: 199s, action: isolate, machine: m1, for: 60s}, {at: 199s, action: isolate, machine: m2, for: 60s}"},
	} {
		t.Run(name, func(t *testing.T) { runToRecovery(t, files) })
	}
}

// large no longer fits rack beside last. It still fits site, where other would take its room.
func TestInstanceThatFitsInNoOrderKeepsNoReservation(t *testing.T) {
	run := runTraced(t, inputs{manifest: `
domains: [{name: site, budget_watts: 95}, {name: rack, parent: site, budget_watts: 90}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: rack}]
services:
  - {name: large, start_watts: 90, machines: [m2]}
  - {name: last, depends_on: [large], start_watts: 3, run_watts: 3, machines: [m2]}
  - {name: other, start_watts: 20, run_watts: 15, machines: [m1]}`,
		faults: "{at: 200s, action: kill_instance, service: large}, {at: 210s, action: kill_instance, service: other}"}.loadConfig(t))
	if len(run.times["ready other/0"]) != 2 {
		t.Errorf("expected other/0 to be ready again:\n%s", formatResult(run.Result))
	}
}

// One crash loop holds the service's max_starts and another the machine's, so the two were never free at once.
func TestTwoCrashLoopsDoNotStarveAStartThatNeedsBothOfTheirLimits(t *testing.T) {
	run := runTraced(t, inputs{manifest: `
domains: [{name: site, budget_watts: 1000}]` + strings.Replace(threeMachines, "domain: site}", "domain: site, max_starts: 1}", 1) + `services:
  - {name: db, min_ready: 1, max_starts: 1, machines: [m2, m1]}
  - {name: broken, machines: [m1]}`, boot: "m1,20", durations: "db,0,40,always\nbroken,0,40,always"}.loadConfig(t))
	if times := run.times["start db/1"]; len(times) == 0 || times[0] > 200 {
		t.Errorf("db/1 starts at %v s, expected before the fourth attempt of broken/0 has ended", times)
	}
}

// large has the largest surge and the highest priority, so base would go first. medium fits rack only ahead of base.
func TestRegionWithOneOrderOfServicesStartsWhole(t *testing.T) {
	runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 1000}, {name: rack, parent: site, budget_watts: 45}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: rack}]
services:
  - {name: base, start_watts: 10, run_watts: 10, machines: [m2]}
  - {name: large, priority: 0, depends_on: [base], start_watts: 100, run_watts: 5, machines: [m1]}
  - {name: medium, start_watts: 40, run_watts: 20, machines: [m2]}`})
}

// db cannot return, and app, which waits for it, holds the power that other needs.
func TestStartBehindALostDependencyYieldsToAnotherService(t *testing.T) {
	run := runTraced(t, inputs{manifest: `
domains: [{name: site, budget_watts: 100}]` + threeMachines + `services:
  - {name: db, max_attempts: 1, start_watts: 10, machines: [m1]}
  - {name: app, depends_on: [db], start_watts: 80, machines: [m2]}
  - {name: other, start_watts: 80, machines: [m3]}`, boot: "m3,60", faults: "{at: 40s, action: kill_instance, service: db}"}.loadConfig(t))
	run.expectTimes("start other/0", 4+30+30+120) // the first wave waits 4 s for m3; then app becomes overdue
}

// The ledger takes the partition of m2 for an outage. app/0 survives it, and would lock big/0 out once db is back.
func TestDependencyWaitsForABlockedStartThatMayHaveSurvivedAnOutage(t *testing.T) {
	runToRecovery(t, inputs{faults: "{at: 75s, action: power_cut, machine: m1, for: 20s}, {at: 80s, action: isolate, machine: m2, for: 100s}", manifest: `
domains: [{name: site, budget_watts: 40}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: db, machines: [m1]}
  - {name: big, depends_on: [db], start_watts: 38, machines: [m1]}
  - {name: app, depends_on: [db], start_watts: 5, run_watts: 5, machines: [m2]}`})
}

// No order of whole services fits: lock has room for the surge of its quorum only while its third member does not run.
func TestRegionStartsIfOnlyAQuorumAheadOfItsOtherMembersFits(t *testing.T) {
	runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 120}]` + threeMachines + `services:
  - {name: lock, priority: 0, start_together: true, start_watts: 50, run_watts: 20, machines: [m1, m2, m3]}
  - {name: db, start_watts: 70, run_watts: 5, machines: [m1]}`})
	runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 141}]` + threeMachines + `services:
  - {name: lock, start_together: all, start_watts: 40, run_watts: 20, machines: [m1, m2, m3]}
  - {name: db, start_watts: 61, run_watts: 1, machines: [m1]}
  - {name: api, priority: 1, start_watts: 20, run_watts: 20, depends_on: [lock], machines: [m1]}
  - {name: queue, priority: 1, start_together: all, start_watts: 40, run_watts: 10, machines: [m1, m2, m3]}`})
}
