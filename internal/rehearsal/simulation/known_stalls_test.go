package simulation

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// expectKnownStall marks an expected failure: the instance with that name never becomes ready.
func expectKnownStall(t *testing.T, files inputs, name string) {
	t.Helper()
	config := files.loadConfig(t)
	run, missing := runUntilReady(config, []region.InstanceID{regiontest.FindInstance(config.Plan, name)})
	run.skipKnownStall(t, missing)
}

func (r *livenessRun) skipKnownStall(t *testing.T, missing []region.InstanceID) {
	t.Helper()
	if failure := r.describeFailure(nil); failure != "" {
		t.Fatal(failure)
	}
	testsupport.ExpectKnownIssue(t, len(missing) > 0, r.describeInstances(missing))
}

// db may draw its start_watts (P2), and is not stopped for being overdue (SC3).
func TestKnownStallBehindAHungStart(t *testing.T) {
	expectKnownStall(t, inputs{manifest: databaseAndRival, durations: "db,0,never,0"}, "cache/0")
}

// The process of the preparation may still draw its watts (P2), and only its timeout may interrupt it.
func TestKnownStallBehindAHungPreparationUnderALoweredBudget(t *testing.T) {
	config := inputs{faults: "{at: 1m, action: set_budget, domain: rack, budget_watts: 100}", manifest: formatRack(1000) + `
  - {name: slow, start_estimate: 2m, machines: [m3]}
  - {name: db, start_watts: 50, prepare: {command: [replay], estimate: 10s}, depends_on: [slow], machines: [m1]}
  - {name: web, start_watts: 60, depends_on: [slow], machines: [m2]}`}.loadConfig(t)
	config.Scenario.Starts[1][0].PrepareDuration = scenario.Never
	run, missing := runUntilReady(config, config.Plan.Services[2].Instances)
	run.skipKnownStall(t, missing)
}

// Nothing tells a quorum that waits for group/2 from one that replays a log, which must not be stopped (SC3).
func TestKnownStallOfAQuorumThatNeedsAnotherMember(t *testing.T) {
	config := inputs{durations: "group,0,never,0\ngroup,1,never,0\ngroup,2,never,0", manifest: formatRack(100) + `
  - {name: group, start_together: true, min_ready: 2, start_watts: 50, machines: [m1, m1, m1]}`}.loadConfig(t)
	members := config.Plan.Services[0].Instances
	run, missing := runUntilReady(config, members, members[2])
	run.skipKnownStall(t, missing)
}
