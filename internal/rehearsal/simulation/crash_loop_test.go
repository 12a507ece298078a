package simulation

import "testing"

// db fits only ahead of a rival with 20 run_watts.
const largeSurge = "\n  - {name: db, start_watts: 90, run_watts: 10, machines: [m1]}"

func TestCrashLoopDoesNotYieldForAHigherPriorityThatItDoesNotDelay(t *testing.T) {
	expectReadyInstances(t, inputs{durations: "db,0,1,9", manifest: formatRack(100) + largeSurge + `
  - {name: cache, start_watts: 20, run_watts: 20, machines: [m2]}
  - {name: auth, priority: 0, start_estimate: 7m, machines: [m3]}`}, "db/0", "cache/0", "auth/0")
}

func TestCrashLoopIsRetriedUntilARivalHasItsPower(t *testing.T) {
	expectReadyInstances(t, inputs{durations: "db,0,1,20", manifest: formatRack(100) + largeSurge + `
  - {name: cache, start_watts: 20, run_watts: 20, depends_on: [slow], machines: [m2]}
  - {name: slow, start_estimate: 18m, machines: [m3]}`}, "db/0", "cache/0")
}

func TestDependentsOfARepairedCrashLoopKeepTheirOrder(t *testing.T) {
	expectReadyInstances(t, inputs{durations: "store,0,1,20", manifest: formatRack(100) + `
  - {name: store, machines: [m3]}
  - {name: cache, priority: 1, start_watts: 20, run_watts: 20, depends_on: [store], machines: [m2]}
  - {name: db, start_watts: 90, run_watts: 10, depends_on: [store], machines: [m1]}`}, "db/0", "cache/0")
}

// The 9 failures of db end before replace_after.
func TestPassingCrashLoopKeepsItsPowerFromAHigherPriority(t *testing.T) {
	expectReadyInstances(t, inputs{durations: "db,0,1,9", manifest: formatRack(100) + largeSurge + `
  - {name: cache, priority: 0, start_watts: 20, run_watts: 20, machines: [m2]}`}, "db/0", "cache/0")
}
