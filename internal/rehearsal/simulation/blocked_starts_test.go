package simulation

import (
	"fmt"
	"strings"
	"testing"
)

const threeMachines = `
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
  - {name: m3, address: 127.1.0.3, domain: site}
`

// countExits returns the number of exits of the instances of a service.
func (r tracedRun) countExits(service string) (exitCount int) {
	for key, times := range r.times {
		if strings.HasPrefix(key, "exit "+service+"/") {
			exitCount += len(times)
		}
	}
	return exitCount
}

func (r tracedRun) expectExitCount(service string, expected int) {
	r.t.Helper()
	if actual := r.countExits(service); actual != expected {
		r.t.Errorf("exits of %s = %d, expected %d", service, actual, expected)
	}
}

// formatWaitingDependents returns a region in which 24 dependents of 20 W, one service each, share a budget with db.
func formatWaitingDependents(budgetWatts int) string {
	text := fmt.Sprintf("\ndomains: [{name: site, budget_watts: %d}]", budgetWatts) + threeMachines + `services:
  - {name: db, start_watts: 60, start_estimate: 10s, machines: [m1]}`
	for index := range 24 {
		text += fmt.Sprintf("\n  - {name: app%d, depends_on: [db], start_watts: 20, start_estimate: 60s, max_attempts: 1, machines: [m2]}", index)
	}
	return text
}

func TestB1DependencyRestartsAlthoughItsDependentsHoldItsPower(t *testing.T) {
	for budgetWatts, expectedCount := range map[int]int{300: 3, 330: 3, 520: 1, 540: 0} {
		run := runToRecovery(t, inputs{manifest: formatWaitingDependents(budgetWatts), faults: "{at: 30s, action: kill_instance, service: db}"})
		actualCount := 0
		for index := range 24 {
			actualCount += run.countExits(fmt.Sprint("app", index))
		}
		if actualCount != expectedCount {
			t.Errorf("budget_watts %d: %d dependents were stopped, expected %d", budgetWatts, actualCount, expectedCount)
		}
	}
}

func TestB1NewestDependentIsStopped(t *testing.T) {
	run := runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 100}]` + threeMachines + `services:
  - {name: db, start_watts: 60, start_estimate: 10s, machines: [m1]}
  - {name: newer, depends_on: [db], start_watts: 30, start_estimate: 60s, machines: [m3]}
  - {name: older, depends_on: [db], start_watts: 40, start_estimate: 60s, machines: [m2]}`,
		boot: "m3,20", faults: "{at: 30s, action: kill_instance, service: db}"})
	run.expectExitCount("newer", 1)
	run.expectExitCount("older", 0)
}

const groupBehindLargeStart = `
domains: [{name: site, budget_watts: 1000}]` + threeMachines + `services:
  - {name: dns, start_estimate: 10s, start_watts: 990, run_watts: 1, machines: [m2]}
  - {name: zk, depends_on: [dns], start_together: true, min_ready: 2, start_estimate: 60s, start_watts: 40, run_watts: 1, machines: [m1, m2]}
  - {name: app, depends_on: [zk], start_estimate: 10s, start_watts: 10, run_watts: 1, machines: [m3]}`

func TestB2DependencyRestartsAlthoughAWaitingMemberHoldsItsPower(t *testing.T) {
	run := runToRecovery(t, inputs{manifest: groupBehindLargeStart, faults: "{at: 30s, action: power_cut, machine: m2, for: 20s}"})
	run.expectTimes("exit zk/0", 50) // not before the reboot is recorded
}

func TestB2MereSuspensionStopsNothing(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: strings.Replace(groupBehindLargeStart, "machines: [m2]}", "min_ready: 1, machines: [m2, m3]}", 1),
		boot:     "m3,20", faults: "{at: 15s, action: isolate, machine: m2, for: 200s}",
	})
	run.expectExitCount("zk", 0)
}

// The second start of zk/0 begins at about 61 s, and gets its start_estimate and one minute.
func TestB2SecondPreemptionInOneBootWaitsUntilTheStartHasHadItsTime(t *testing.T) {
	run := runToRecovery(t, inputs{manifest: groupBehindLargeStart,
		faults: "{at: 30s, action: power_cut, machine: m2, for: 20s}, {at: 70s, action: power_cut, machine: m2, for: 5s}"})
	run.expectTimes("exit zk/0", 50, run.times["start zk/0"][1]+120)
}

// This is the final state of protocol seed 2001076 at commit c7effc4.
func TestB2DependencyRestartsAlthoughAWaitingMemberHoldsItsMachineLimit(t *testing.T) {
	runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 1000}]` + strings.Replace(threeMachines, "domain: site}", "domain: site, max_starts: 1}", 1) + `services:
  - {name: base, min_ready: 2, start_estimate: 10s, machines: [m1, m2]}
  - {name: group, depends_on: [base], start_together: true, min_ready: 2, start_estimate: 60s, machines: [m1, m2]}`,
		faults: "{at: 30s, action: kill_instance, service: base, index: 0}, {at: 30s, action: kill_instance, service: group, index: 1}"})
}

func TestB3RunningInstanceOfASilentMachineKeepsItsSteadyDraw(t *testing.T) {
	run := runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 79}]` + threeMachines + `services:
  - {name: db, machines: [m2], start_watts: 60, start_estimate: 10s}
  - {name: cache, machines: [m1, m3], start_watts: 30, run_watts: 15, start_estimate: 1s, warmup: 100s}`,
		boot: "m2,5\nm3,5", faults: "{at: 15s, action: isolate, machine: m1, for: 6s}"})
	if cacheTime, databaseTime := run.times["start cache/1"][0], run.times["ready db/0"][0]; cacheTime < databaseTime {
		t.Errorf("cache/1 starts at %v s, expected it after db/0 is ready at %v s", cacheTime, databaseTime)
	}
}

// The 40 instances restart 5 at a time, and not one after another.
func TestB1LargeDependencyRestartsInFewRounds(t *testing.T) {
	run := runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 1000}]` + threeMachines + `services:
  - {name: db, min_ready: 40, start_watts: 20, start_estimate: 10s, machines: ` + repeatMachines("m1", 40) + `}
  - {name: app, depends_on: [db], start_watts: 10, start_estimate: 30s, machines: ` + repeatMachines("m2", 300) + `}`,
		faults: "{at: 60s, action: kill_instance, service: db}"})
	run.expectExitCount("app", 10)
	if *run.ServingSeconds > 300 {
		t.Errorf("serving_seconds = %v, expected at most 300", *run.ServingSeconds)
	}
}

// disk/0 does not return, and app/0 holds the capacity or the share that app/1 needs. absent always has a use for the rest.
func TestBlockedStartIsPreemptedForItsSibling(t *testing.T) {
	for fields, readyCount := range map[string]int{
		"max_starts: 1, machines: [m1, m2]": 1, "start_watts: 40, machines: [m1, m2]": 1, "start_watts: 60, machines: [m1, m2, m3]": 2,
	} {
		runTraced(t, inputs{boot: "m2,60\nm4,never", durations: "broken,0,5,always", faults: "{at: 40s, action: kill_instance, service: disk, index: 0}", manifest: `
domains: [{name: site, budget_watts: 100}]` + threeMachines + `  - {name: m4, address: 127.1.0.4, domain: site}
services:
  - {name: absent, machines: [m4]}
  - {name: broken, machines: [m3]}
  - {name: disk, min_ready: 1, max_attempts: 1, machines: [m1, m2]}
  - {name: app, ` + fields + `, depends_on: [{service: disk, scope: machine}]}`}.loadConfig(t)).expectReadyCounts(map[string]int{"app": readyCount})
	}
}
