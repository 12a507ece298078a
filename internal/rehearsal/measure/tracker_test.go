package measure

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestTrackerCompletionAndMeasures(t *testing.T) {
	const chain = `{name: db, machines: [m1], priority: 0}, {name: app, machines: [m2], depends_on: [db]}`
	const served = "1 start+ready db/0; 2 start+ready app/0;"
	// The run must be incomplete before its last event and complete after it. A service named hung hangs.
	for _, test := range []struct{ name, services, faults, events, expectedJSON string }{
		{"served", chain, "", served, `"serving_seconds":2,"settled_seconds":2,"priority0_seconds":1,"complete_seconds":2,"bound_seconds":60,"tight_bound_seconds":60,"priority0_bound_seconds":30,"reasons":{},"services_unserved":0`},
		{"second power cut", chain, "", served + "9 power_off m1; 20 start+ready db/0", `"serving_seconds":20,"settled_seconds":20,"priority0_seconds":20`},
		{"oneshot until its next boot", `{name: tune, type: oneshot, machines: [m1, m2]}`, "",
			"1 start+ready+exit tune/0; 2 start+ready+exit tune/1; 3 power_off m1; 7 start+ready tune/0", `"complete_seconds":7`},
		{"permanent power cut", chain, `{at: 5s, action: power_cut, machine: m1}`, "1 start db/0; 5 power_off m1",
			`machine m1 has a permanent fault","unserved":["db","app"]`},
		{"tripped breaker", chain, "", "1 start db/0; 2 trip left; 3 power_off m1", `"unserved":["db","app"]`},
		{"isolated dependency", chain, `{at: 5s, action: isolate, machine: m1}`, "4 start+ready db/0; 5 agent_fault m1 isolate", `hard dependency db is not ready`},
		{"lost majority", chain, `{at: 5s, action: kill_majority}`, "5 node_fault node=1 kill_majority; 5 node_fault node=2 kill_majority", `"serving_seconds":null`},
		{"max_attempts", `{name: db, machines: [m1], max_attempts: 1}`, "", "1 start+exit db/0", `max_attempts 1`},
		{"early exit", `{name: db, machines: [m1], max_attempts: 2}`, "", "1 start+ready+exit db/0; 2 start+exit db/0", `max_attempts 2`},
		{"exit after stable readiness", `{name: db, machines: [m1], max_attempts: 2}`, "",
			"1 start+exit db/0; 2 start+ready db/0; 62 exit db/0; 63 start+exit db/0; 64 start+ready db/0", `"complete_seconds":64`},
		{"early exit after the loss of a dependency", `{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db], max_attempts: 1}`, "",
			served + "3 exit db/0; 4 exit app/0; 5 start+ready db/0; 6 start+ready app/0", `"complete_seconds":6`},
		{"hung start holds a limit", `{name: hung, machines: [m3], type: oneshot}, {name: web, machines: [m3]}`, "", "1 start hung/0",
			`"first_instance":"web/0","cause":"hung/0 hangs and holds max_starts of machine m3"`},
		{"steady draw fills the budget", `{name: db, machines: [m2, m2], start_watts: 60, run_watts: 50}`, "", "1 start+ready db/0",
			`"first_instance":"db/1","cause":"start_watts does not fit domain right`},
		{"group does not fit", `{name: db, machines: [m2], start_watts: 30, run_watts: 30}, {name: mon, machines: [m2, m3], start_watts: 40, start_together: true}`,
			"", "1 start+ready db/0", `"first_instance":"mon/0","cause":"start_together`},
		{"hung start leaves a group too little of a limit", `{name: hung, machines: [m1], type: oneshot, depends_on: [db]}, {name: db, machines: [m1], max_dependent_starts: 2},
			{name: mon, machines: [m1, m2], start_together: true, depends_on: [db]}`, "", "1 start+ready db/0; 2 start hung/0", `"cause":"start_together`},
		{"group needs a member that always fails", `{name: failing, machines: [m1, m2], start_together: true}, {name: db, machines: [m1]}`,
			"", "1 start+ready db/0; 2 start failing/0; 2 start failing/1; 3 exit failing/0; 4 start failing/0; 4 ready failing/1", `"complete_seconds":4,`},
		{"refused", `{name: db, machines: [m1]}, {name: web, depends_on: [self]}, {name: self, depends_on: [self]}`, "", "1 start+ready db/0",
			`"services_unserved":2,"root_causes":[{"service":"self","cause":"refused`},
	} {
		t.Run(test.name, func(t *testing.T) {
			declared, played := historytest.LoadRegion(t, test.services, test.faults)
			if declared.Services[0].Name == "hung" {
				played.Starts[0][0].Duration = never
			}
			if declared.Services[0].Name == "failing" {
				played.Starts[0][0].Failures = scenario.Always
			}
			tracker := NewTracker(topology.New(declared), played, 0, 1)
			var wasComplete bool
			for _, event := range historytest.ParseEvents(t, declared, test.events) {
				wasComplete = tracker.IsComplete()
				tracker.Observe(&event)
			}
			if wasComplete || !tracker.IsComplete() {
				t.Errorf("IsComplete() = %t before the last event and %t after it", wasComplete, tracker.IsComplete())
			}
			if actual, _ := json.Marshal(tracker.Finish(historytest.ToInstant(30))); !strings.Contains(string(actual), test.expectedJSON) {
				t.Errorf("measures = %s, expected to contain %s", actual, test.expectedJSON)
			}
		})
	}
}

func TestIdleRunStallsAtItsDeadline(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m1]}`, `{at: 1m, action: kill_majority, for: 10m}`)
	tracker := NewTracker(topology.New(declared), played, 0, 10)
	deadline := tracker.GetStallDeadline()
	if expected := historytest.ToInstant(78); deadline != expected {
		t.Errorf("GetStallDeadline() = %d, expected %d", deadline, expected)
	}
	if before, after := tracker.Finish(deadline-1).Stalls, tracker.Finish(deadline).Stalls; len(before) != 0 || len(after) != 1 {
		t.Errorf("stalls = %v before the deadline and %v at it, expected none and one", before, after)
	}
}

func TestCrashLoopStopsMovingStallDeadline(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m1]}`, "")
	tracker := NewTracker(topology.New(declared), played, 0, 1)
	const events = "1 start+exit db/0; 2 start+ready+exit db/0; 3 start+exit db/0; 4 start+exit db/0; 100 start+ready+exit db/0; 101 start db/0"
	for _, event := range historytest.ParseEvents(t, declared, events) {
		tracker.Observe(&event)
	}
	if actual, expected := tracker.GetStallDeadline(), historytest.ToInstant(4+30+120); actual != expected {
		t.Errorf("GetStallDeadline() = %d, expected %d", actual, expected)
	}
}

// app starts behind a lowered min_ready, which the analysis does not know.
func TestProgressCountsAReadyInstanceAsStartable(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m1, m2], min_ready: 2}, {name: app, machines: [m1], depends_on: [db]}`, "")
	played.Boot[1] = scenario.Never
	tracker := NewTracker(topology.New(declared), played, 0, 1)
	for _, event := range historytest.ParseEvents(t, declared, "1 start+ready db/0; 2 start+ready app/0") {
		tracker.Observe(&event)
	}
	if progress := tracker.GetProgress(); progress.InstancesReady != 2 || progress.InstancesStartable != 2 {
		t.Errorf("progress has %d/%d ready, expected 2/2", progress.InstancesReady, progress.InstancesStartable)
	}
}

// measureWithDeadMachine cuts the power of m2 permanently at 5 s.
func measureWithDeadMachine(t *testing.T, bootTime time.Duration) Measures {
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m1, m2], min_ready: 1}`, `{at: 5s, action: power_cut, machine: m2}`)
	played.Boot[1] = bootTime
	tracker := NewTracker(topology.New(declared), played, 0, 1)
	for _, event := range historytest.ParseEvents(t, declared, "1 start db/0; 5 power_off m2; 31 ready db/0") {
		tracker.Observe(&event)
	}
	return tracker.Finish(historytest.ToInstant(31))
}

func TestMachineThatIsCutBeforeItsBootHasNoStartableInstance(t *testing.T) {
	if result := measureWithDeadMachine(t, time.Minute); result.ServingSeconds == nil || *result.ServingSeconds < *result.TightBoundSeconds || result.InstancesStartable != 1 {
		t.Errorf("measures = %+v, expected 1 startable instance and serving_seconds above the bound", result)
	}
}

func TestKnownNoServingTimeIfAMachineDiesAfterItsBoot(t *testing.T) {
	result := measureWithDeadMachine(t, 0)
	if reason := result.Reasons["serving_seconds"]; result.ServingSeconds == nil && !strings.Contains(reason, "1 of them on machines with a permanent fault") {
		t.Fatalf("the reason is %q, expected it to count the instance of m2", reason)
	}
	testsupport.ExpectKnownIssue(t, result.ServingSeconds == nil, "a run has no serving_seconds although lumen status says SERVING")
}

func TestServingTimeOmitsTheWaitForAnAbandonedMachine(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m1, m2], min_ready: 1}`, "")
	tracker := NewTrackerWithoutTightBounds(topology.New(declared), played, 0, 1)
	for _, event := range historytest.ParseEvents(t, declared, "1 start+ready db/0; 2 start db/1; 50 power_off m2") {
		tracker.Observe(&event)
	}
	tracker.AbandonMachine(1)
	if actual := *tracker.Finish(historytest.ToInstant(200)).ServingSeconds; actual != 1 {
		t.Errorf("serving_seconds = %v, expected 1", actual)
	}
}

func TestKnownStallsOmitAnInstanceThatCanNeverStart(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m2]}, {name: app, machines: [m1], depends_on: [db]}`, "")
	played.Boot[1] = scenario.Never
	result := NewTracker(topology.New(declared), played, 0, 1).Finish(historytest.ToInstant(3600))
	if result.ServicesUnserved != 2 {
		t.Fatalf("services_unserved = %d, expected 2", result.ServicesUnserved)
	}
	testsupport.ExpectKnownIssue(t, len(result.Stalls) == 0, "stalls is empty although app waits for a dead machine")
}
