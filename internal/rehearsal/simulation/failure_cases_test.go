package simulation

import (
	"fmt"
	"strings"
	"testing"
)

var oneStartOnM1 = strings.Replace(twoMachines, "name: m1,", "name: m1, max_starts: 1,", 1)

// P1: the ready record from before a power cut opens no gate.
func TestOrderHoldsAfterRegionPowerCut(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: twoMachines + `services:
  - {name: log, machines: [m1]}
  - {name: app, machines: [m2], depends_on: [log]}`,
		boot:      "m1,60",
		durations: "log,0,20,0",
		faults:    "{at: 200s, action: power_cut, for: 1s}",
	})
	run.expectTimes("ready log/0", 80, 281)
	run.expectTimes("start app/0", run.times["ready log/0"]...)
}

// P1: a oneshot's record on one machine does not satisfy another.
func TestOneshotRunsAgainOnlyOnRebootedMachine(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: twoMachines + `services:
  - {name: tune, type: oneshot, machines: [m1, m2]}
  - {name: search, machines: [m1, m2], depends_on: [{service: tune, scope: machine}]}`,
		faults: "{at: 100s, action: power_cut, machine: m1, for: 10s}",
	})
	run.expectTimes("exit tune/0", 30, 140)
	run.expectTimes("start search/0", run.times["exit tune/0"]...)
	run.expectTimes("start tune/1", 0)
	run.expectTimes("start search/1", 30)
}

// P4: the broken edge depends on neither the declaration order nor the boot times.
func TestSoftCycleBreaksSameEdgeInEveryOrder(t *testing.T) {
	dependencies := map[rune]rune{'a': 'b', 'b': 'c', 'c': 'a'}
	machines := map[rune]string{'a': "m1", 'b': "m2", 'c': "m1"}
	brokenSources := map[string]bool{}
	for index, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		files := inputs{manifest: twoMachines + "services:", boot: fmt.Sprintf("m1,%d\nm2,%d", 20*index, 100-20*index)}
		for _, name := range order {
			files.manifest += fmt.Sprintf("\n  - {name: %c, machines: [%s], depends_on: [{service: %c, kind: soft}]}",
				name, machines[name], dependencies[name])
		}
		compiled := files.loadConfig(t).Plan
		if len(compiled.BrokenEdges) != 1 {
			t.Fatalf("order %s: broken edges = %v, expected 1", order, compiled.BrokenEdges)
		}
		source := compiled.Services[compiled.BrokenEdges[0].From].Name
		brokenSources[source] = true
		run := runToRecovery(t, files)
		for from, to := range dependencies {
			start, ready := run.times["start "+string(from)+"/0"][0], run.times["ready "+string(to)+"/0"][0]
			if (start < ready) != (string(from) == source) {
				t.Errorf("order %s, edge from %s broken: %c starts at %v s and %c is ready at %v s", order, source, from, start, to, ready)
			}
		}
	}
	if len(brokenSources) != 1 {
		t.Errorf("sources of the broken edge = %v, expected 1", brokenSources)
	}
}

func TestQuorumIsGrantedInOneWaveUnderTightBudget(t *testing.T) {
	run := runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 20}]
machines: [{name: m1, address: 127.1.0.1, domain: site}]
services:
  - {name: filler, machines: ` + repeatMachines("m1", 30) + `}
  - {name: mon, machines: [m1, m1, m1], start_together: true, start_watts: 10}`})
	var starts []string
	for _, row := range run.rows {
		if row[1] == "start" && row[2] == "mon" {
			starts = append(starts, row[0])
		}
	}
	if len(starts) != 3 || starts[0] != starts[1] {
		t.Errorf("start times of mon = %v, expected 3, the first two equal", starts)
	}
}

// The first two members are still starting when the machine of mq/2 boots, as if they waited for it.
func TestWholeGroupKeepsPowerForLateMember(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: strings.Replace(twoMachines, "1000", "30", 1) + `services:
  - {name: filler, run_watts: 1, machines: ` + repeatMachines("m1", 10) + `}
  - {name: mq, machines: [m1, m1, m2], start_together: all, start_watts: 10, run_watts: 1}`,
		boot:      "m2,60",
		durations: "mq,0,600,0\nmq,1,600,0",
	})
	run.expectTimes("start mq/2", 60)
}

func TestSlowStartIsNeverStopped(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: twoMachines + `services:
  - {name: db, machines: [m1], start_estimate: 30s}
  - {name: api, machines: [m2], depends_on: [db]}
  - {name: report, machines: [m2], depends_on: [{service: db, kind: soft}]}`,
		durations: "db,0,1200,0",
	})
	run.expectTimes("start db/0", 0)
	run.expectTimes("exit db/0")
	run.expectTimes("start report/0", 300)
	run.expectTimes("start api/0", run.times["ready db/0"]...)
}

func TestHungStartBehindMachineLimit(t *testing.T) {
	loadWithFields := func(t *testing.T, hungFields string) Config {
		return inputs{
			manifest: oneStartOnM1 + `services:
  - {name: base, machines: [m2]}
  - {name: web, machines: [m1], depends_on: [base]}
  - {name: hung, machines: [m1]` + hungFields + `}`,
			durations: "hung,0,never,0",
		}.loadConfig(t)
	}
	for name, config := range map[string]Config{
		"oneshot": loadWithFields(t, ", type: oneshot"), "daemon without inference": disableInference(loadWithFields(t, "")),
	} {
		t.Run(name+" is reported as a stall", func(t *testing.T) {
			stalls := runTraced(t, config).Stalls
			if len(stalls) != 1 || stalls[0].Service != "web" ||
				!strings.Contains(stalls[0].Cause, "hung/0") || !strings.Contains(stalls[0].Cause, "max_starts") {
				t.Errorf("stalls = %+v, expected web behind hung/0 and max_starts", stalls)
			}
		})
	}
	t.Run("ends with start_timeout", func(t *testing.T) {
		run := runTraced(t, loadWithFields(t, ", start_timeout: 1m"))
		run.expectTimes("ready web/0", 90)
	})
}

// P2: start limits hold across a failover.
func TestStartLimitsHoldDuringRecoveryWithFailover(t *testing.T) {
	files := inputs{
		manifest: "domains: [{name: site, budget_watts: 1000}]\nmachines:\n",
		faults:   "{at: 10m, action: power_cut, for: 10s}, {at: 12m, action: kill_leader, for: 1m}",
	}
	for number := 1; number <= 4; number++ {
		files.manifest += fmt.Sprintf("  - {name: m%d, address: 127.1.0.%[1]d, domain: site, max_starts: 2}\n", number)
	}
	files.manifest += `services:
  - {name: registry, machines: [m1], max_dependent_starts: 5}
  - {name: app, depends_on: [registry], machines: ` + repeatMachines("m1, m2, m3, m4", 20) + "}"
	run := runToRecovery(t, files)

	starting, startCount, peak := map[string]int{}, 0, 0
	for _, row := range run.rows {
		if change := map[string]int{"start": 1, "ready": -1}[row[1]]; row[2] == "app" {
			starting[row[4]] += change
			starting["app"] += change
			startCount, peak = startCount+max(change, 0), max(peak, starting["app"])
			if starting[row[4]] > 2 {
				t.Fatalf("row %v exceeds the machine's max_starts 2", row)
			}
		}
	}
	if startCount != 160 || peak != 5 || run.Ledger.Elections != 3 {
		t.Errorf("%d starts, at most %d at once, and %d elections, expected 160, 5 and 3", startCount, peak, run.Ledger.Elections)
	}
}

func TestRunContinuesWhileFailingAttemptHoldsLimit(t *testing.T) {
	loadWithType := func(crashType string) Config {
		return inputs{
			manifest: oneStartOnM1 + `services:
  - {name: crash, machines: [m1], priority: 0, type: ` + crashType + `}
  - {name: web, machines: [m1]}`,
			durations: "crash,0,600,always",
		}.loadConfig(t)
	}
	runTraced(t, loadWithType("oneshot")).expectTimes("ready web/0", 630)
	runTraced(t, disableInference(loadWithType("daemon"))).expectTimes("ready web/0", 630)
}

func TestCrashLoopsDoNotStarveLowerPriority(t *testing.T) {
	run := runTraced(t, inputs{
		manifest: oneStartOnM1 + `services:
  - {name: crash, machines: [m1, m1, m1, m1, m1], min_ready: 1, priority: 0}
  - {name: web, machines: [m1]}`,
		durations: "crash,1,40,always\ncrash,2,40,always\ncrash,3,40,always\ncrash,4,40,always",
	}.loadConfig(t))
	if run.HasFindings() {
		t.Errorf("expected web to become ready:\n%s", formatResult(run.Result))
	}
}

func TestHungStartCannotTakeThePowerOfALostGroupMember(t *testing.T) {
	run := runTraced(t, inputs{manifest: twoMachines + `
services:
  - {name: mon, machines: [m1, m2], start_together: true, start_watts: 500, priority: 0}
  - {name: hung, machines: [m1], start_watts: 100}`, durations: "mon,0,5,2\nhung,0,never,0\n"}.loadConfig(t))
	if run.InstancesReady != 2 {
		t.Errorf("expected both members to be ready:\n%s", formatResult(run.Result))
	}
}
