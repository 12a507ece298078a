package inspect

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

const statelessAPI = `
- {name: api, replace: always, start_estimate: 100s, port: 8080, machines: [m4]}
- {name: front, depends_on: [api], start_estimate: 50s, machines: [m1]}`

func TestReplacementIsFollowedFromDueToReady(t *testing.T) {
	lost := situation{boot: "m4,never", services: statelessAPI}
	due := lost.diagnoseAt(t, 5*time.Minute)
	progress := due.GetProgress()
	expectInOrder(t, formatStatus(t, &client.Status{Progress: progress}), "RECOVERING", "Replacements:", "due for 1 service within 5m", "api/0 on m4 is replaced in 5m")
	expectInOrder(t, formatExplanation(t, due, "front"), "front needs api", "Root cause: api/0 on m4 is replaced in 5m", "lumen fence machine/m4")
	expectInOrder(t, formatExplanation(t, due, "m4"), "Note: m4 counts as lost in 5m")
	// 300 s of replace_after, and then the two starts.
	if progress.WaitsFor != "" || len(progress.Decisions) > 0 || progress.Forecast == nil || progress.Forecast.ServingSeconds < 440 || progress.Forecast.ServingSeconds > 470 {
		t.Errorf("waits_for %q, decisions %v and forecast %+v, expected only a forecast of about 450 s", progress.WaitsFor, progress.Decisions, progress.Forecast)
	}

	starting := lost.diagnoseAt(t, 11*time.Minute)
	expectInOrder(t, formatExplanation(t, starting, "front"), "Root cause: api/20000000 on m", "which replaces api/0, has been starting for")
	expectInOrder(t, formatExplanation(t, starting, "api/20000000"), "instance api/20000000: on m", "it replaces api/0", "lumen logs api/20000000")

	ready := lost.diagnoseAt(t, 15*time.Minute)
	text := formatStatus(t, &client.Status{Progress: ready.GetProgress()})
	expectInOrder(t, text, "SERVING", "Instances:", "1 of 2 ready", "Replacements:", "1 of 1 ready")
	if strings.Contains(text, "below min_ready") {
		t.Errorf("expected no service below min_ready in:\n%s", text)
	}
	expectInOrder(t, formatExplanation(t, ready, "api"), "ready; instances: 0 of 1 ready", "replacements: 1 ready", "Note: api/20000000 on m")
}

func TestUnplacedReplacementNamesItsCause(t *testing.T) {
	for expected, services := range map[string]string{
		"with a free slot uses its port 8080": statelessAPI + "\n- {name: rival, port: 8080, machines: [m1, m2, m3]}",
		"no live machine has a free slot": `
- {name: first, priority: 0, replace: always, min_ready: 3, machines: [m4, m4, m4]}` + statelessAPI,
		"has its 300 W left": `
- {name: api, replace: always, start_watts: 300, run_watts: 20, machines: [m2]}
- {name: load, priority: 0, start_watts: 970, run_watts: 970, machines: [m1]}`,
		"needs with scope: machine": `
- {name: disk, machines: [m4]}
- {name: api, replace: always, depends_on: [{service: disk, scope: machine}], machines: [m4]}`,
	} {
		boot := "m4,never"
		if strings.Contains(services, "load") {
			boot = "m2,never"
		}
		expectInOrder(t, formatExplanation(t, situation{boot: boot, services: services}.diagnoseAt(t, 15*time.Minute), "api"),
			"Root cause: STALL: no replacement of the lost api/0", expected)
	}
}

func TestInstanceWaitsForTheReplacementOnItsPort(t *testing.T) {
	changed := situation{boot: "m4,never", services: statelessAPI, changedServices: strings.Replace(statelessAPI, "machines: [m4]", "min_ready: 1, machines: [m4, m1]", 1)}
	expectInOrder(t, formatExplanation(t, changed.diagnoseAt(t, 15*time.Minute), "api/1"), "the replacement api/20000000 still runs on the port of api/1 on m1")
}

func TestFailingReplacementIsAStall(t *testing.T) {
	failing := situation{boot: "m4,never", durations: "api,0,5,always\napi,1,5,always", services: `
- {name: api, replace: always, machines: [m4, m4]}`}
	expectInOrder(t, formatExplanation(t, failing.diagnoseAt(t, 30*time.Minute), "api"), "Root cause: STALL: api/", "which replaces api/", "has failed", "lumen logs api/")
}

func TestOriginalWaitsForItsReplacement(t *testing.T) {
	late := situation{
		boot: "m4,900", services: "\n- {name: cron, replace: after_fence, machines: [m4]}", controlTime: 6 * time.Minute,
		controls: []ledger.Control{{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: 3}, ObservedIndex: 1 << 40}},
	}
	decisions := late.diagnoseAt(t, 5*time.Minute).GetProgress().Decisions
	if len(decisions) != 1 || !strings.HasPrefix(decisions[0].Remedy.Command, "lumen fence machine/m4") || strings.Contains(decisions[0].Remedy.Command, "move") {
		t.Errorf("decisions %+v, expected only the fence", decisions)
	}
	returned := late.diagnoseAt(t, 30*time.Minute)
	expectInOrder(t, formatExplanation(t, returned, "cron/0"), "Root cause: cron/0 on m4 must not run twice", "its replacement cron/20000000", "lumen stop cron/20000000")
	if progress := returned.GetProgress(); progress.State != client.StateServing || progress.StallCount > 0 {
		t.Errorf("the state is %s with %d stalls, expected serving without one", progress.State, progress.StallCount)
	}
}

const statefulServices = `
- {name: small, machines: [m4]}
- {name: store, min_ready: 2, machines: [m1, m4]}
- {name: api, depends_on: [store], machines: [m1]}
- {name: both, depends_on: [api, small], machines: [m1]}
- {name: tolerant, depends_on: [{service: small, kind: soft}], machines: [m1]}
- {name: stateless, replace: always, machines: [m4]}`

func TestDecisionsAreRankedAndCountEachFreedServiceOnce(t *testing.T) {
	lost := situation{boot: "m4,never", services: statefulServices}
	progress := lost.diagnoseAt(t, 5*time.Minute).GetProgress()
	type row struct {
		command                  string
		waitingCount, freedCount int
	}
	expected := []row{{"lumen min-ready store 1 ", 3, 2}, {"lumen fence machine/m4 --reason 'm4 is powered off' && lumen move small/0 --", 2, 2}}
	if len(progress.Decisions) != len(expected) {
		t.Fatalf("decisions %+v, expected %v", progress.Decisions, expected)
	}
	for index, actual := range progress.Decisions {
		if row := expected[index]; !strings.HasPrefix(actual.Remedy.Command, row.command) || actual.WaitingServices != row.waitingCount || actual.FreedServices != row.freedCount {
			t.Errorf("decision %d is %+v, expected %+v", index, actual, row)
		}
	}

	lost.controlTime = 5 * time.Minute
	lost.controls = []ledger.Control{{Action: ledger.ActionSetMinReady, Target: target.Target{Kind: target.Service, ID: 1}, MinReady: 1}}
	expectInOrder(t, lost.formatStatusAt(t, 310*time.Second), "Hold:", "store from 2 to 1", "lumen min-ready store 2", "DECISION", "lumen move small/0", "api is starting")
}

func TestFenceCommandIsAwaitedBeforeAnOperator(t *testing.T) {
	lost := situation{orchestrator: "  fence_command: [fence_test]\n", boot: "m4,never", services: "\n- {name: cron, replace: after_fence, machines: [m4]}"}
	due := lost.diagnoseAt(t, 5*time.Minute)
	expectInOrder(t, formatExplanation(t, due, "cron"), "Root cause: cron/0 on m4 is replaced once fence_command finds its machine off, in 5m")
	if progress := due.GetProgress(); progress.DecisionCount > 0 || progress.State != client.StateRecovering {
		t.Errorf("the state is %s with the decisions %+v, expected recovering without one", progress.State, progress.Decisions)
	}
	expectInOrder(t, lost.formatStatusAt(t, 12*time.Minute), "SERVING", "Replacements:", "1 of 1 ready")
}
