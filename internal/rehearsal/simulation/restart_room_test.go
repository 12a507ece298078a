package simulation

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const databaseAndCache = largeSurge + "\n  - {name: cache, start_watts: 20, run_watts: 20, machines: [m2]}"

var databaseAndRival = formatRack(100) + databaseAndCache

// lateStarts are the ways in which db needs its surge after the others have started.
var lateStarts = map[string]inputs{
	"an exit": {faults: "{at: 5m, action: kill_instance, service: db}"},
	"a machine that returns after replace_after": {manifest: "  replace_after: 1m", boot: "m1,120"},
	"a crash loop that outlasts replace_after":   {durations: "db,0,1,20"},
}

// batch could use all of the budget.
func TestLateStartFitsInAShortage(t *testing.T) {
	for name, files := range lateStarts {
		t.Run(name, func(t *testing.T) {
			files.manifest += formatRack(130) + databaseAndCache + "\n  - {name: batch, priority: 3, min_ready: 1, start_watts: 10, run_watts: 10, machines: " + repeatMachines("m2", 20) + "}"
			expectReadyInstances(t, files, "db/0", "cache/0", "batch/0")
		})
	}
}

// 100 W hold both services, but no restart of db. Until cache starts, a run in which db returns equals one in which it never does.
func TestLateStartWithoutRoomForARestartWaitsForAHigherBudget(t *testing.T) {
	expectReadyInstances(t, inputs{manifest: databaseAndRival, durations: "db,0,1,always"}, "cache/0")
	expectReadyInstances(t, inputs{manifest: "  replace_after: 1m" + databaseAndRival, boot: "m1,never"}, "cache/0")
	for name, files := range lateStarts {
		t.Run(name, func(t *testing.T) {
			files.manifest += databaseAndRival
			if files.faults != "" {
				files.faults += ", "
			}
			files.faults += "{at: 30m, action: set_budget, domain: rack, budget_watts: 110}"
			config := files.loadConfig(t)
			database := regiontest.FindInstance(config.Plan, "db/0")
			run, missing := runUntilReady(config, []region.InstanceID{database, regiontest.FindInstance(config.Plan, "cache/0")})
			if failure, minutes := run.describeFailure(missing), run.launchTimes[database].Sub(0).Minutes(); failure != "" || minutes < 30 {
				t.Errorf("db/0 was last launched after %.1f min, expected 30 or more and a recovery\n%s", minutes, failure)
			}
		})
	}
}
