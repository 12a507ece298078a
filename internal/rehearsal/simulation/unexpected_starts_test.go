package simulation

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// m1 and m2 are in rack, whose budget is the parameter. other has ample power, and enough machines that a power cut of rack is no outage of the region.
const rackFormat = `
domains: [{name: rack, budget_watts: %d}, {name: other, budget_watts: 10000}, {name: third, budget_watts: 10}]
machines:
  - {name: m1, address: 127.1.0.1, domain: rack}
  - {name: m2, address: 127.1.0.2, domain: rack}
  - {name: m3, address: 127.1.0.3, domain: other}
  - {name: m4, address: 127.1.0.4, domain: other}
  - {name: m5, address: 127.1.0.5, domain: third}
  - {name: m6, address: 127.1.0.6, domain: other}
  - {name: m7, address: 127.1.0.7, domain: other}
services:`

func formatRack(budgetWatts int) string { return fmt.Sprintf(rackFormat, budgetWatts) }

// expectReadyInstances is independent of the measures, which end a run when nothing more seems startable.
func expectReadyInstances(t *testing.T, files inputs, names ...string) {
	t.Helper()
	config := files.loadConfig(t)
	run, missing := runUntilReady(config, column.Map(names, func(name string) region.InstanceID { return regiontest.FindInstance(config.Plan, name) }))
	if failure := run.describeFailure(missing); failure != "" {
		t.Error(failure)
	}
}

// batch fits only ahead of auth.
func TestStartThatNeverComesKeepsNoReservation(t *testing.T) {
	const batch = "\n  - {name: batch, priority: 4, start_watts: 90, run_watts: 5, "
	for name, files := range map[string]inputs{
		"group above max_dependent_starts": {manifest: batch + `start_together: true, min_ready: 2, depends_on: [store], machines: [m1, m3]}
  - {name: store, max_dependent_starts: 1, machines: [m3]}`},
		"max_attempts": {manifest: batch + "max_attempts: 1, machines: [m1]}", durations: "batch,0,1,always"},
		"crash loop":   {manifest: batch + "machines: [m1]}", durations: "batch,0,1,always"},
		"behind max_attempts": {durations: "store,0,1,always", manifest: batch + `depends_on: [store], machines: [m1]}
  - {name: store, max_attempts: 1, machines: [m3]}`},
		"behind a crash loop on its machine": {durations: "store,0,1,always", manifest: batch + `depends_on: [{service: store, scope: machine}], machines: [m1]}
  - {name: store, start_watts: 0, machines: [m1]}`},
	} {
		t.Run(name, func(t *testing.T) {
			files.manifest = formatRack(100) + files.manifest + "\n  - {name: auth, priority: 0, start_watts: 30, run_watts: 20, machines: [m2]}"
			expectReadyInstances(t, files, "auth/0")
		})
	}
}

func TestCrashLoopKeepsItsReservationFromALowerPriority(t *testing.T) {
	expectReadyInstances(t, inputs{durations: "db,0,1,9", manifest: formatRack(100) + `
  - {name: db, priority: 0, start_watts: 90, run_watts: 5, machines: [m1]}
  - {name: batch, priority: 4, start_watts: 30, run_watts: 20, machines: [m2]}`}, "db/0", "batch/0")
}

func TestLoweredBudgetKeepsTheDependentsOfARunningService(t *testing.T) {
	expectReadyInstances(t, inputs{
		faults: "{at: 100s, action: set_budget, domain: rack, budget_watts: 80}, {at: 200s, action: kill_instance, service: api}",
		manifest: formatRack(100) + `
  - {name: db, start_watts: 90, run_watts: 10, machines: [m1]}
  - {name: api, start_watts: 5, run_watts: 1, depends_on: [db], machines: [m3]}
  - {name: slow, start_estimate: 5m, machines: [m3]}`}, "api/0", "slow/0")
}

// Both run when the budget is lowered. It holds only one of them after the power cut.
func TestLoweredBudgetGoesByPriorityAfterAPowerCutOfItsDomain(t *testing.T) {
	expectReadyInstances(t, inputs{
		faults: "{at: 100s, action: set_budget, domain: rack, budget_watts: 60}, {at: 200s, action: power_cut, machine: m1, for: 60s}, {at: 200s, action: power_cut, machine: m2, for: 20s}",
		manifest: formatRack(200) + `
  - {name: db, priority: 0, start_watts: 40, run_watts: 40, machines: [m1]}
  - {name: batch, priority: 4, start_watts: 20, run_watts: 20, machines: [m2, m2]}`}, "db/0")
}

// batch has the largest surge and needs config, but storage fits only ahead of config.
func TestOnlyOrderThatFitsSurvivesFaultsElsewhere(t *testing.T) {
	const services = `
  - {name: base, start_watts: 10, run_watts: 10, start_estimate: 11m, machines: [m1]}
  - {name: storage, start_watts: 90, run_watts: 10, depends_on: [base], machines: [m1]}
  - {name: config, start_watts: 10, run_watts: 5, machines: [m2]}
  - {name: batch, start_watts: 200, run_watts: 1, depends_on: [config], machines: [m3]}`
	quick := strings.Replace(services, "11m", "10s", 1)
	for name, files := range map[string]inputs{
		"a dead machine": {manifest: services, boot: "m4,never", faults: "{at: 12m, action: kill_leader, for: 1s}"},
		"a shortage":     {manifest: quick + "\n  - {name: extra, start_watts: 10, run_watts: 10, machines: [m5, m5]}"},
		// With more than 64 instances to start, no search for another order corrects the sequence.
		"a dead machine, and then a power cut of the domain": {
			boot: "m4,never", manifest: strings.ReplaceAll(quick, "run_watts", "priority: 0, run_watts") + "\n  - {name: filler, start_watts: 0, machines: " + repeatMachines("m1", 70) + "}",
			faults: "{at: 15m, action: power_cut, machine: m1, for: 2m}, {at: 15m, action: power_cut, machine: m2, for: 20s}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			files.manifest = formatRack(100) + files.manifest
			expectReadyInstances(t, files, "storage/0", "config/0", "batch/0")
		})
	}
}

// The group runs when m4 yields, and fits again only ahead of app.
func TestGroupThatRanAtAYieldKeepsItsWholeSurgeAfterAPowerCut(t *testing.T) {
	expectReadyInstances(t, inputs{
		boot: "m4,never", faults: "{at: 15m, action: power_cut, machine: m1, for: 10s}, {at: 15m, action: power_cut, machine: m2, for: 2m}",
		manifest: formatRack(135) + `
  - {name: group, start_together: true, min_ready: 3, start_watts: 45, run_watts: 15, machines: [m1, m1, m2]}
  - {name: app, priority: 0, start_watts: 75, run_watts: 15, machines: [m1]}`}, "group/0", "app/0")
}

func TestLastMachineToBootKeepsItsReservationAfterAPowerCutOfItsDomain(t *testing.T) {
	runToRecovery(t, inputs{
		faults: "{at: 300s, action: power_cut, machine: m1, for: 10s}, {at: 300s, action: power_cut, machine: m2, for: 3m}",
		manifest: formatRack(120) + `
  - {name: base, start_watts: 10, run_watts: 10, min_ready: 1, machines: [m1, m3]}
  - {name: storage, priority: 0, start_watts: 100, run_watts: 10, min_ready: 2, depends_on: [base], machines: [m1, m2]}
  - {name: web, priority: 0, start_watts: 5, run_watts: 5, machines: [m1, m2]}`})
}

// database fits beside the charge of m1 only because the reboot of m1 releases that of cache.
func TestLateMachineWithSeveralInstancesKeepsItsReservation(t *testing.T) {
	runToRecovery(t, inputs{boot: "m1,900", manifest: formatRack(100) + `
  - {name: database, priority: 0, start_watts: 90, run_watts: 10, machines: [m1]}
  - {name: cache, start_watts: 20, run_watts: 20, machines: [m1]}
  - {name: batch, priority: 4, start_watts: 30, run_watts: 30, machines: [m2]}`})
}

// The attempts of broken overlap, and each becomes overdue before it ends.
func TestOverdueRetriesDoNotStarveALargerStart(t *testing.T) {
	const large = "\n  - {name: large, priority: 0, depends_on: [gate], "
	for name, files := range map[string]inputs{
		"start_timeout": {manifest: ", start_timeout: 7m}" + large + "start_watts: 80, machines: [m1]}", durations: "broken,0,never,0\nbroken,1,never,0"},
		"exits":         {manifest: "}" + large + "start_watts: 80, machines: [m1]}", durations: "broken,0,420,always\nbroken,1,420,always"},
		"group": {
			manifest:  ", start_timeout: 7m}" + large + "start_watts: 40, start_together: true, min_ready: 2, machines: [m1, m2]}",
			durations: "broken,0,never,0\nbroken,1,never,0",
		},
	} {
		t.Run(name, func(t *testing.T) {
			files.boot, files.manifest = "m2,210", formatRack(100)+`
  - {name: gate, start_estimate: 380s, machines: [m3]}
  - {name: broken, priority: 4, start_watts: 30, machines: [m1, m2]`+files.manifest
			expectReadyInstances(t, files, "large/0")
		})
	}
}

var twoStartsOnM1 = strings.Replace(formatRack(1000), "name: m1,", "name: m1, max_starts: 2,", 1)

func TestMachineKeepsNoStartForFailingServices(t *testing.T) {
	expectReadyInstances(t, inputs{durations: "first,0,never,0\nsecond,0,never,0", manifest: twoStartsOnM1 + `
  - {name: base, start_estimate: 150s, machines: [m3]}
  - {name: config, start_estimate: 250s, machines: [m3]}
  - {name: first, priority: 0, start_estimate: 5m, start_timeout: 5m, machines: [m1]}
  - {name: second, priority: 0, start_estimate: 5m, start_timeout: 5m, depends_on: [base], machines: [m1]}
  - {name: app, depends_on: [config], machines: [m1]}`}, "app/0")
}

func TestShareIsNotKeptForANeighborWithoutAttempts(t *testing.T) {
	expectReadyInstances(t, inputs{durations: "web,0,never,0\nmigration,0,1,always", manifest: twoStartsOnM1 + `
  - {name: web, machines: [m1, m1]}
  - {name: migration, max_attempts: 3, machines: [m1]}`}, "web/1")
}

// store is ready on m3 before m1 boots.
func TestServiceThatHangsOnOneMachineLeavesAQuarter(t *testing.T) {
	for name, machines := range map[string]string{
		"of the headroom": formatRack(40),
		"of max_starts":   strings.Replace(twoStartsOnM1, "max_starts: 2", "max_starts: 4", 1),
	} {
		t.Run(name, func(t *testing.T) {
			expectReadyInstances(t, inputs{boot: "m1,60", durations: "store,1,never,0\nstore,2,never,0\nstore,3,never,0\nstore,4,never,0", manifest: machines + `
  - {name: store, priority: 4, start_watts: 10, machines: [m3, m1, m1, m1, m1]}
  - {name: config, start_estimate: 5m, machines: [m3]}
  - {name: app, priority: 1, start_watts: 10, depends_on: [config], machines: [m1]}`}, "app/0")
		})
	}
}
