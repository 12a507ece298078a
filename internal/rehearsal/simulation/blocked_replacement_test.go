package simulation

import (
	"strings"
	"testing"
)

func TestInstanceBehindAFaultOfItsMachineIsReplaced(t *testing.T) {
	const disks = `
  - {name: controller, min_ready: 1, machines: [m1, m5]}
  - {name: disk, min_ready: 1, max_attempts: 2, depends_on: [{service: controller, scope: machine}], machines: [m1, m5]}
  - {name: auth, replace: always, min_ready: 1, depends_on: [{service: disk, scope: machine}], machines: [m5, m5]}
  - {name: web, depends_on: [auth], machines: [m2]}`
	for name, files := range map[string]inputs{
		"hung disk":                {manifest: fiveMachines + disks, durations: "disk,1,never,0"},
		"disk without attempts":    {manifest: fiveMachines + disks, durations: "disk,1,5,always"},
		"disk behind a hung start": {manifest: fiveMachines + disks, durations: "controller,1,never,0"},
		"failing controller":       {manifest: fiveMachines + disks, durations: "controller,1,5,always"},
	} {
		t.Run(name, func(t *testing.T) { runTraced(t, files.loadConfig(t)).expectServing(1) })
	}
}

func TestInstanceBehindAHungStartThatHoldsMaxStartsIsReplaced(t *testing.T) {
	run := runTraced(t, inputs{
		durations: "hung,0,never,0\nslow,0,60,0", manifest: strings.Replace(fiveMachines, "{name: m5,", "{name: m5, max_starts: 1,", 1) + `
  - {name: hung, min_ready: 1, machines: [m5, m4]}
  - {name: slow, machines: [m1]}
  - {name: auth, replace: always, depends_on: [slow], machines: [m5]}`,
	}.loadConfig(t))
	if run.ServicesUnserved != 0 || run.ReplacementsReady != 1 {
		t.Errorf("expected all services and 1 replacement:\n%s", formatResult(run.Result))
	}
}

func TestInstanceBehindATimelyDiskIsNotReplaced(t *testing.T) {
	runTraced(t, inputs{durations: "disk,1,140,0", manifest: fiveMachines + `
  - {name: disk, min_ready: 1, machines: [m1, m5]}
  - {name: auth, replace: always, depends_on: [{service: disk, scope: machine}], machines: [m5]}`}.loadConfig(t)).expectServing(0)
}

func TestReplacementLeavesAHostWhoseDiskWaitsBehindAHungStart(t *testing.T) {
	for _, hung := range []string{"0", "1"} {
		runTraced(t, inputs{boot: "m5,never", durations: "slow,0,700,0\ncontroller," + hung + ",never,0", manifest: fiveMachines + `
  - {name: slow, machines: [m2]}
  - {name: controller, min_ready: 1, depends_on: [slow], machines: [m1, m2, m5]}
  - {name: disk, min_ready: 1, depends_on: [{service: controller, scope: machine}], machines: [m1, m2, m5]}
  - {name: auth, replace: always, depends_on: [{service: disk, scope: machine}], machines: [m5]}`}.loadConfig(t)).expectServing(1)
	}
}

// Nothing fails on m1 to m3, but their disks wait for a service on the dead machine. Only m4 has no disk to wait for, like m5.
func TestReplacementLeavesAHostWhoseDiskWaitsForALostService(t *testing.T) {
	run := runTraced(t, inputs{boot: "m5,never", manifest: strings.ReplaceAll(fiveMachines, "domain: hall-b", "domain: hall-a") + `
  - {name: keys, machines: [m5]}
  - {name: disk, depends_on: [keys], machines: [m1, m2, m3]}
  - {name: auth, replace: always, depends_on: [{service: disk, scope: machine}], machines: [m5]}`}.loadConfig(t))
	if run.ReplacementsReady != 1 {
		t.Errorf("expected 1 ready replacement:\n%s", formatResult(run.Result))
	}
}

// oneSlot leaves m1 as the only host for the instances of m5.
var oneSlot = strings.NewReplacer("m2,", "m2, spare_slots: 0,", "m3,", "m3, spare_slots: 0,", "m4,", "m4, spare_slots: 0,").Replace(fiveMachines)

// web's replacement takes the only slot. auth/0 cannot use it, because m1 has its port.
func TestSlotIsVacatedForAnyLostInstance(t *testing.T) {
	config := inputs{faults: "{at: 20m, action: power_cut, machine: m4}", boot: "m5,never", manifest: oneSlot + `
  - {name: slow, port: 80, start_estimate: 30m, machines: [m1]}
  - {name: auth, replace: always, min_ready: 1, depends_on: [slow], machines: [m4, m4]}
  - {name: web, replace: always, depends_on: [auth], machines: [m5]}`}.loadConfig(t)
	config.Manifest.Services[1].Instances[0].Port = 80
	runTraced(t, NewConfig(config.Manifest, config.Scenario)).expectReadyCounts(map[string]int{"auth": 1})
}

// web's replacement takes the only slot, and waits there for a disk that waits for auth.
func TestSlotIsVacatedByAReplacementThatWaitsOnItsHost(t *testing.T) {
	runTraced(t, inputs{faults: "{at: 20m, action: power_cut, machine: m4}", boot: "m5,never", manifest: oneSlot + `
  - {name: auth, replace: always, start_estimate: 25m, machines: [m4]}
  - {name: disk, min_ready: 1, depends_on: [auth], machines: [m1, m5]}
  - {name: web, replace: always, depends_on: [{service: disk, scope: machine}], machines: [m5]}`}.loadConfig(t)).expectReadyCounts(map[string]int{"auth": 1})
}

// The start of hung begins after the replacement is placed, and before its gate opens.
func TestReplacementLeavesAHostWhoseOnlyStartHangs(t *testing.T) {
	for _, hung := range []string{"0", "1"} {
		runTraced(t, inputs{boot: "m5,never", durations: "early,0,650,0\nslow,0,700,0\nhung," + hung + ",never,0", manifest: strings.NewReplacer(
			"m1,", "m1, max_starts: 1,", "m2,", "m2, max_starts: 1,", "m3,", "m3, spare_slots: 0,", "m4,", "m4, spare_slots: 0,").Replace(fiveMachines) + `
  - {name: early, machines: [m3]}
  - {name: slow, machines: [m3]}
  - {name: hung, min_ready: 1, depends_on: [early], machines: [m1, m2]}
  - {name: auth, replace: always, depends_on: [slow], machines: [m5]}`}.loadConfig(t)).expectServing(1)
	}
}

// When m5 returns, app fits beside the replacement of lock, and not beside a reservation for lock/0 too.
func TestOriginalThatWaitsForItsReplacementIsReservedLast(t *testing.T) {
	config := inputs{boot: "m5,1200", manifest: fiveMachines + `
  - {name: lock, replace: after_fence, start_watts: 100, run_watts: 100, machines: [m5]}
  - {name: app, depends_on: [lock], start_watts: 850, machines: [m5]}`}.loadConfig(t)
	config.Manifest.Fencing.Command = []string{"fence_simulated"}
	runTraced(t, NewConfig(config.Manifest, config.Scenario)).expectReadyCounts(map[string]int{"lock": 1, "app": 1})
}

// web's replacement takes the only slot, and waits for a service that never comes.
func TestSlotIsVacatedForAServiceThatWaitsOnlyForASoftDependency(t *testing.T) {
	run := runTraced(t, inputs{boot: "m5,never", durations: "slow,0,700,0", manifest: oneSlot + `
  - {name: keys, machines: [m5]}
  - {name: slow, machines: [m2]}
  - {name: web, replace: always, depends_on: [keys], machines: [m5]}
  - {name: auth, replace: always, depends_on: [slow, {service: keys, kind: soft}], machines: [m5]}`}.loadConfig(t))
	if run.ReplacementsReady != 1 {
		t.Errorf("expected a ready replacement of auth:\n%s", formatResult(run.Result))
	}
}
