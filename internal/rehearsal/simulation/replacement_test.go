package simulation

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

var lateHallScale = flag.Float64("late-hall-scale", 0.01, "the scale of the region of TestGeneratedRegionRecoversFullyWithALateHall")

const fiveMachines = `
domains:
  - {name: site, budget_watts: 1000}
  - {name: hall-a, parent: site, budget_watts: 1000}
  - {name: hall-b, parent: site, budget_watts: 1000}
machines:
  - {name: m1, address: 127.1.0.1, domain: hall-a}
  - {name: m2, address: 127.1.0.2, domain: hall-a}
  - {name: m3, address: 127.1.0.3, domain: hall-a}
  - {name: m4, address: 127.1.0.4, domain: hall-b}
  - {name: m5, address: 127.1.0.5, domain: hall-b}
services:`

const authAndWeb = fiveMachines + `
  - {name: auth, replace: always, port: 80, machines: [m5]}
  - {name: web, depends_on: [auth], machines: [m1]}`

func (r tracedRun) expectServing(replacementCount int) {
	r.t.Helper()
	if r.HasFindings() || r.ServingSeconds == nil || r.ReplacementsReady != replacementCount || *r.SettledSeconds < *r.TightBoundSeconds {
		r.t.Fatalf("expected all services, %d replacements and no time below its bound:\n%s", replacementCount, formatResult(r.Result))
	}
}

func TestDeadMachineIsReplacedAfterReplaceAfter(t *testing.T) {
	config := inputs{manifest: authAndWeb, boot: "m5,never\nm1,20\nm2,40\nm3,60", durations: "auth,0,50,0"}.loadConfig(t)
	run := runTraced(t, config)
	run.expectServing(1)
	run.expectTimes("start auth/20000000", 640) // a majority is up after 40 s
	run.expectTimes("start web/0", 690)
	if *run.BoundSeconds != 720 || run.InstancesReady != 1 || run.InstancesStartable != 1 {
		t.Errorf("expected bound_seconds 720 and one declared instance:\n%s", formatResult(run.Result))
	}

	trace := "seconds,event,service,index,machine,generation\n"
	for _, row := range run.rows {
		trace += strings.Join(row, ",") + "\n"
	}
	path := filepath.Join(t.TempDir(), "trace.csv")
	if err := os.WriteFile(path, []byte(trace), 0o600); err != nil {
		t.Fatal(err)
	}
	if report, err := verify.CheckFile(config.Manifest, path, verify.FileOptions{Scenario: config.Scenario}); err != nil || report.Violations > 0 {
		t.Errorf("CheckFile of the trace: error %v\n%s", err, report.FormatViolations())
	}
}

func TestInstanceThatHangsOrFailsOnOneMachineIsReplaced(t *testing.T) {
	for durations, startTime := range map[string]float64{"auth,0,never,0": 150, "auth,0,30,always": 93} {
		run := runTraced(t, inputs{manifest: authAndWeb, durations: durations}.loadConfig(t))
		run.expectServing(1)
		if times := run.times["start auth/20000000"]; len(times) != 1 || times[0] < startTime || times[0] > startTime+6 {
			t.Errorf("%s: the replacement started at %v, expected just after %v", durations, times, startTime)
		}
	}
}

func TestServiceThatIsBrokenEverywhereDoesNotSpread(t *testing.T) {
	run := runTraced(t, inputs{durations: "auth,0,never,0\nauth,1,never,0", manifest: fiveMachines + `
  - {name: auth, replace: always, machines: [m4, m5]}`}.loadConfig(t))
	if len(run.rows) != 2 || run.ServicesUnserved != 1 || len(run.Stalls) > 0 {
		t.Errorf("expected two starts and no stall, got %v:\n%s", run.rows, formatResult(run.Result))
	}
}

func TestUnservedServiceSaysWhyItIsNotReplaced(t *testing.T) {
	for expected, services := range map[string]string{
		"it is replaced only after a fence": "\n  - {name: auth, replace: after_fence, machines: [m5]}",
		"no machine of its pool has":        "\n  - {name: auth, replace: always, port: 80, min_ready: 5, machines: [m1, m2, m3, m4, m5]}",
	} {
		run := runTraced(t, inputs{manifest: fiveMachines + services, boot: "m5,never"}.loadConfig(t))
		if len(run.RootCauses) != 1 || !strings.Contains(run.RootCauses[0].Cause, expected) || len(run.Stalls) > 0 {
			t.Errorf("expected the cause %q and no stall:\n%s", expected, formatResult(run.Result))
		}
	}
}

func TestLateHallIsNotHarmedByReplacements(t *testing.T) {
	const late = "m4,1200\nm5,1200"
	run := runToRecovery(t, inputs{manifest: authAndWeb, boot: late})
	run.expectServing(1)
	run.expectTimes("start auth/0", 1200)

	// A replacement ends with its boot, and after a second cut the hall is late again.
	run = runToRecovery(t, inputs{manifest: authAndWeb, boot: late, faults: "{at: 30m, action: power_cut, for: 1m}"})
	run.expectServing(1)
	run.expectTimes("start auth/20000000", 600, 2460)
	run.expectTimes("start auth/0", 1200, 3060)
}

func TestReplacementOnALostHostIsReplacedInTurn(t *testing.T) {
	files := inputs{manifest: authAndWeb, boot: "m5,never"}
	host := ""
	for _, row := range runTraced(t, files.loadConfig(t)).rows {
		if row[2] == "auth" {
			host = row[4]
		}
	}
	files.manifest, files.faults = strings.Replace(authAndWeb, "[m1]", "[m1, m2, m3]", 1), "{at: 15m, action: power_cut, machine: "+host+"}"
	run := runTraced(t, files.loadConfig(t))
	run.expectTimes("ready auth/40000000", 900+600+30+3)
}

// onlySpare leaves m1 as the only machine with a slot.
var onlySpare = strings.NewReplacer("{name: m2,", "{name: m2, spare_slots: 0,", "{name: m3,", "{name: m3, spare_slots: 0,", "{name: m4,", "{name: m4, spare_slots: 0,")

func TestReplacementThatWaitsForItsGateGivesUpItsSlot(t *testing.T) {
	run := runTraced(t, inputs{boot: "m5,never", durations: "slow,0,700,0\nauth,0,never,0", manifest: onlySpare.Replace(fiveMachines) + `
  - {name: slow, machines: [m2]}
  - {name: auth, replace: always, depends_on: [slow], machines: [m3]}
  - {name: web, replace: always, depends_on: [auth], machines: [m5]}`}.loadConfig(t))
	if len(run.times["ready auth/20000000"]) != 1 {
		t.Errorf("expected auth/20000000 to take the slot of web/20000000:\n%s", formatResult(run.Result))
	}
}

func TestReplacementLeavesAHostWhoseLocalDependencyHangs(t *testing.T) {
	for _, hung := range []string{"0", "1"} {
		runTraced(t, inputs{boot: "m5,never", durations: "slow,0,700,0\ndisk," + hung + ",never,0", manifest: fiveMachines + `
  - {name: slow, machines: [m2]}
  - {name: disk, min_ready: 1, depends_on: [slow], machines: [m1, m2, m5]}
  - {name: auth, replace: always, depends_on: [{service: disk, scope: machine}], machines: [m5]}`}.loadConfig(t)).expectServing(1)
	}
}

func TestSoftLocalDependencyRulesNoHostOut(t *testing.T) {
	run := runTraced(t, inputs{boot: "m5,never", manifest: fiveMachines + `
  - {name: logs, min_ready: 1, machines: [m5]}
  - {name: auth, replace: always, depends_on: [{service: logs, kind: soft, scope: machine}], machines: [m5]}`}.loadConfig(t))
	run.expectTimes("start auth/20000000", 600)
}

func TestBlockedReplacementIsPreemptedForItsDependency(t *testing.T) {
	run := runTraced(t, inputs{boot: "m5,never", faults: "{at: 610s, action: kill_instance, service: db}", manifest: fiveMachines + `
  - {name: db, start_watts: 600, machines: [m2]}
  - {name: auth, replace: always, start_watts: 600, depends_on: [db], machines: [m5]}`}.loadConfig(t))
	run.expectServing(1)
	run.expectTimes("exit auth/20000000", 610)
}

// db/0 becomes ready, and then ends so often that it is lost. The start of web holds the power of its replacement.
func TestBlockedStartIsPreemptedForAReplacement(t *testing.T) {
	run := runTraced(t, inputs{durations: "web,0,600,0", faults: "{at: 40s, action: kill_instance, service: db}", manifest: fiveMachines + `
  - {name: db, replace: always, max_attempts: 1, start_watts: 600, machines: [m2]}
  - {name: web, start_watts: 600, depends_on: [db], machines: [m5]}`}.loadConfig(t))
	if run.ServicesUnserved > 0 || run.ReplacementsReady != 1 {
		t.Errorf("expected both services and one replacement:\n%s", formatResult(run.Result))
	}
}

func TestReadyReplacementFreesItsMachineForTheNextStart(t *testing.T) {
	runToRecovery(t, inputs{boot: "m5,900", durations: "slow,0,610,0", manifest: strings.Replace(onlySpare.Replace(fiveMachines), "{name: m1,", "{name: m1, max_starts: 1,", 1) + `
  - {name: auth, replace: always, machines: [m5]}
  - {name: slow, machines: [m2]}
  - {name: web, depends_on: [slow], machines: [m1]}`}).expectTimes("start web/0", 630)
}

// The hall boots after 20 minutes, and again 20 minutes after a second power cut.
func TestGeneratedRegionRecoversFullyWithALateHall(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	declared, played, err := workload.Generate(workload.Options{Seed: 1, Profile: workload.LostMachinesProfile, Scale: *lateHallScale, LeafDomains: 160})
	if err != nil {
		t.Fatal(err)
	}
	for id, machine := range declared.Machines {
		if declared.Domains[declared.Domains[machine.Domain].Parent].Name == "hall-1" {
			played.Boot[id] = 20 * time.Minute
		} else if played.Boot[id] == scenario.Never {
			played.Boot[id] = 4 * time.Minute
		}
	}
	for _, faults := range [][]scenario.Fault{nil, {{At: 25 * time.Minute, For: time.Minute, Action: scenario.PowerCut}}} {
		played.Faults = faults
		result, err := Run(t.Context(), NewConfig(declared, played))
		if err != nil || result.HasFindings() || result.InstancesReady != result.InstancesStartable || result.ReplacementsReady == 0 {
			t.Errorf("with %d faults: error %v, expected replacements and a full recovery", len(faults), err)
		}
		t.Log(formatResult(result))
	}
}
