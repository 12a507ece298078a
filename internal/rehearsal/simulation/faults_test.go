package simulation

import (
	"testing"
	"time"
)

// Without faults, db starts at about 1 s and app 30 s later.
const dbAndApp = twoMachines + `services:
  - {name: db, machines: [m1]}
  - {name: app, machines: [m2], depends_on: [db]}`

func TestFaultsDelayRecoveryAsModelled(t *testing.T) {
	for _, test := range []struct {
		faults    string
		elections int
		dbStarts  []float64
		appStart  float64
	}{
		{"{at: 10s, action: kill_leader}", 2, []float64{0}, 30},
		{"{at: 0s, action: kill_leader, for: 1m}", 2, []float64{1}, 31},
		{"{at: 10s, action: pause_leader, for: 1m}", 2, []float64{0}, 30},
		{"{at: 10s, action: isolate_leader, for: 1m}", 2, []float64{0}, 30},
		{"{at: 10s, action: kill_majority, for: 1m}", 2, []float64{0}, 70},
		{"{at: 10s, action: wipe_follower, for: 1m}", 1, []float64{0}, 30},
		{"{at: 10s, action: rollback_follower, for: 1m}, {at: 20s, action: kill_leader}", 2, []float64{0}, 70},
		{"{at: 10s, action: kill_majority, for: 10m}, {at: 20s, action: kill_majority, for: 10m}", 3, []float64{0}, 1211},
		{"{at: 10s, action: power_cut, for: 1m}", 2, []float64{0, 70}, 100},
		{"{at: 10s, action: power_cut, machine: m1, for: 1m}, {at: 20s, action: power_cut, domain: site, for: 5s}", 1, []float64{0, 70}, 100},
		{"{at: 10s, action: isolate, machine: m1, for: 1m}", 1, []float64{0}, 70},
		{"{at: 10s, action: pause_agent, machine: m2, for: 1m}", 1, []float64{0}, 70},
		{"{at: 10s, action: kill_agent, domain: site, for: 1m}", 1, []float64{0}, 70},
		{"{at: 10s, action: set_budget, domain: site, budget_watts: 0, for: 1m}", 1, []float64{0}, 70},
		{"{at: 5s, action: kill_majority, for: 10s}, {at: 10s, action: set_budget, domain: site, budget_watts: 0, for: 1m}", 2, []float64{0}, 70},
		{"{at: 29s, action: cut_leader, for: 1m}", 2, []float64{0}, 30},
		{"{at: 10s, action: hang_disk, nodes: all, for: 1m}", 2, []float64{0}, 70},
		{"{at: 10s, action: fill_disk, nodes: leader, for: 1m}", 2, []float64{0}, 30},
		{"{at: 10s, action: read_only_disk, nodes: follower}", 1, []float64{0}, 30},
		{"{at: 10s, action: slow_disk, nodes: all, delay: 2s, for: 1m}", 1, []float64{0}, 34},
		{"{at: 0s, action: hang_disk, machine: m1, for: 1m}", 1, []float64{0}, 90},
		{"{at: 0s, action: slow_launch, machine: m1, delay: 6s}", 1, []float64{0}, 36},
	} {
		t.Run(test.faults, func(t *testing.T) {
			run := runToRecovery(t, inputs{manifest: dbAndApp, faults: test.faults})
			run.expectTimes("start db/0", test.dbStarts...)
			run.expectTimes("start app/0", test.appStart)
			if run.Ledger.Elections != test.elections {
				t.Errorf("elections = %d, expected %d", run.Ledger.Elections, test.elections)
			}
		})
	}
}

func TestStartWaitsWhileItsDependencyIsDeadOrHung(t *testing.T) {
	for faults, expectedSeconds := range map[string]float64{
		"{at: 50s, action: kill_instance, service: db}":                    80,
		"{at: 50s, action: hang_instance, service: db, index: 0, for: 1m}": 110,
	} {
		run := runToRecovery(t, inputs{manifest: dbAndApp, faults: faults})
		run.expectTimes("start app/0", 30)
		run.expectTimes("ready app/0", expectedSeconds)
	}
}

// The probes fail after 15 s, and the frozen process ignores SIGTERM.
func TestHungInstanceRestartsAfterUnreadyTimeout(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: twoMachines + "services: [{name: db, machines: [m1], unready_timeout: 5m, stop_timeout: 10s}]",
		faults:   "{at: 50s, action: hang_instance, service: db}",
	})
	run.expectTimes("exit db/0", 50+15+300+10)
}

// replace: always implies an unready_timeout, so the hung instance restarts on its own machine.
func TestHungInstanceOfAReplaceableServiceRestarts(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: twoMachines + "services: [{name: db, machines: [m1], replace: always, stop_timeout: 10s}]",
		faults:   "{at: 50s, action: hang_instance, service: db}",
	})
	run.expectTimes("exit db/0", 50+15+60+10)
}

// P1: the agent of app is paused when its grant commits, and db is gone when it resumes.
func TestAgentReturnsGrantWhoseGateHasClosed(t *testing.T) {
	run := runToRecovery(t, inputs{
		manifest: dbAndApp,
		faults:   "{at: 30s, action: pause_agent, machine: m2, for: 30s}, {at: 40s, action: power_cut, machine: m1, for: 1m}",
	})
	run.expectTimes("start app/0", 130)
	if run.Ledger.ReturnedGrants != 1 {
		t.Errorf("returned grants = %d, expected 1", run.Ledger.ReturnedGrants)
	}
}

func TestRunEndsWhenNothingCanProgress(t *testing.T) {
	for _, test := range []struct {
		name             string
		files            inputs
		unserved, stalls int
	}{
		{"crash loop", inputs{durations: "db,0,1,always"}, 2, 0},
		{"hung start", inputs{durations: "db,0,never,0"}, 2, 0},
		{"dead machine", inputs{boot: "m1,never"}, 2, 0},
		{"lost majority", inputs{faults: "{at: 10s, action: kill_majority}, {at: 20s, action: kill_leader}"}, 1, 1},
		{"lost agent", inputs{faults: "{at: 10s, action: kill_agent, machine: m1}"}, 1, 1},
		{"lowered budget", inputs{faults: "{at: 10s, action: set_budget, domain: site, budget_watts: 0}"}, 1, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.files.manifest = dbAndApp
			config := test.files.loadConfig(t)
			config.TimeLimit = 10 * time.Minute
			if run := runTraced(t, config); run.ServicesUnserved != test.unserved || len(run.Stalls) != test.stalls {
				t.Errorf("expected %d unserved services and %d stalls:\n%s", test.unserved, test.stalls, formatResult(run.Result))
			}
		})
	}
}
