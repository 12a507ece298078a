package inspect

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// stack has web -> api -> db, once db is declared.
const stack = `
- {name: web, depends_on: [api], machines: [m1]}
- {name: api, depends_on: [db], machines: [m1, m1]}`

func formatExplanation(t *testing.T, d *Diagnosis, name string) string {
	t.Helper()
	explanation, err := d.Explain(name)
	if err != nil {
		t.Fatal(err)
	}
	explanation.IsCurrent = true
	var text strings.Builder
	if err := WriteExplanation(&text, explanation); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func formatStatus(t *testing.T, status *client.Status) string {
	t.Helper()
	var text strings.Builder
	if err := WriteStatus(&text, status); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestExplainFindsRootCause(t *testing.T) {
	attribution := ledger.Attribution{Actor: "operator", Reason: "smoke\x1b[2J"}
	db := target.Target{Kind: target.Service, ID: 2}
	for name, test := range map[string]struct {
		situation
		elapsed       time.Duration
		expectedState client.RegionState
		expected      []string // in the explanation of web
	}{
		"start in progress": {
			situation{services: stack + "\n- {name: db, machines: [m2]}", durations: "db,0,never,0"}, 140 * time.Second, client.StateRecovering,
			[]string{"web needs api", "api needs db", "Root cause: db is starting"},
		},
		"hung start": {
			situation{services: stack + "\n- {name: db, machines: [m2]}", durations: "db,0,never,0"}, 160 * time.Second, client.StateStalled,
			[]string{"STALL: db/0 on m2 is slow", "lumen retry db/0 --force"},
		},
		"hard cycle": {
			situation{services: stack + "\n- {name: db, depends_on: [dns], machines: [m2]}\n- {name: dns, depends_on: [db], machines: [m2]}"},
			10 * time.Second, client.StateStalled, []string{"api needs db", "STALL", "db -> dns -> db", "lumen apply"},
		},
		"cycle through the orchestrator": {
			situation{orchestrator: "  depends_on: [db]", services: stack + "\n- {name: db, machines: [m2]}"},
			10 * time.Second, client.StateStalled, []string{"db -> orchestrator -> db"},
		},
		"crash loop": {
			situation{services: stack + "\n- {name: db, machines: [m2]}", durations: "db,0,5,always"}, 10 * time.Minute, client.StateStalled,
			[]string{"STALL: db/0 on m2 has failed", "backoff", "lumen retry service/db"},
		},
		"max_attempts": {
			situation{services: stack + "\n- {name: db, max_attempts: 2, machines: [m2]}", durations: "db,0,5,always"}, time.Minute, client.StateStalled,
			[]string{"STALL", "2 attempts in a row, which is its max_attempts"},
		},
		"booting machine": {
			situation{services: stack + "\n- {name: db, machines: [m3]}", boot: "m3,never"}, time.Minute, client.StateRecovering,
			[]string{"Root cause: machine m3", "may still be booting"},
		},
		"dark machine": {
			situation{services: stack + "\n- {name: db, port: 80, machines: [m3]}\n- {name: other, port: 80, machines: [m2]}", boot: "m3,never"},
			5 * time.Minute, client.StateStalled, []string{"STALL: machine m3 has been silent", "lumen fence machine/m3", "lumen move db/0 m4"},
		},
		"dark domain": {
			situation{services: stack + "\n- {name: db, start_together: true, machines: [m2, m3, m4]}", boot: "m3,never\nm4,never"},
			5 * time.Minute, client.StateStalled, []string{"STALL: all 2 machines of domain pd-2", "lumen fence domain/pd-2", "lumen move db/1 m1"},
		},
		"low budget": {
			situation{services: stack + "\n- {name: db, start_watts: 150, machines: [m3]}"}, time.Minute, client.StateStalled,
			[]string{"STALL: the budget of pd-2 is too low", "lumen budget set pd-2 150"},
		},
		"stranded power": {
			situation{services: stack + "\n- {name: db, start_watts: 60, machines: [m3]}\n- {name: old, run_watts: 60, machines: [m4, m1]}", boot: "m4,never"},
			5 * time.Minute, client.StateStalled, []string{"STALL: silent machines hold 60 W", "held by machine/m4", "lumen fence machine/m4"},
		},
		"budget of a hung start": {
			situation{services: stack + "\n- {name: db, start_watts: 60, machines: [m3]}\n- {name: hung, start_watts: 60, machines: [m4]}", boot: "m3,20", durations: "hung,0,never,0"},
			5 * time.Minute, client.StateStalled, []string{"STALL: the budget of pd-2 is in use", "held by hung/0", "slow", "lumen stop hung/0"},
		},
		"start limit of a hung start": {
			situation{services: stack + "\n- {name: db, max_dependent_starts: 1, machines: [m1]}\n- {name: hung, priority: 0, depends_on: [db], machines: [m2]}", durations: "hung,0,never,0"},
			5 * time.Minute, client.StateStalled, []string{"STALL: max_dependent_starts 1 of db", "held by hung/0"},
		},
		"load limit of a hung start": {
			situation{services: stack + "\n- {name: db, max_dependent_load: 1, machines: [m1]}\n- {name: hung, priority: 0, depends_on: [db], machines: [m2]}", durations: "hung,0,never,0"},
			5 * time.Minute, client.StateStalled, []string{"STALL: max_dependent_load 1 of db", "held by hung/0"},
		},
		"reservation for a dark machine": {
			situation{services: stack + "\n- {name: db, run_watts: 20, machines: [m3]}\n- {name: large, start_watts: 90, machines: [m4, m1]}", boot: "m4,never"},
			5 * time.Minute, client.StateStalled, []string{"STALL: the scheduler reserves", "silent machines", "lumen budget set pd-2 110"},
		},
		"dependency on the same machine": {
			situation{services: "\n- {name: web, depends_on: [{service: tune, scope: machine}], machines: [m2]}\n- {name: tune, type: oneshot, machines: [m1, m2]}", durations: "tune,1,never,0"},
			5 * time.Minute, client.StateStalled, []string{"web needs tune on its own machine", "tune/1 on m2 is slow"},
		},
		"soft dependency": {
			situation{services: "\n- {name: web, depends_on: [{service: db, kind: soft}], machines: [m1]}\n- {name: db, machines: [m2]}", durations: "db,0,never,0"},
			4 * time.Minute, client.StateStalled, []string{"the edge is soft", "lumen waive web db", "db/0 on m2 is slow"},
		},
		"waived edge": {
			situation{services: "\n- {name: web, depends_on: [{service: db, kind: soft}], machines: [m1]}\n- {name: db, machines: [m2]}", durations: "db,0,never,0"},
			7 * time.Minute, client.StateStalled, []string{"web: ready", "web -> db is waived, because soft_timeout has passed"},
		},
		"no instance": {situation{services: stack + "\n- {name: db}"}, time.Minute, client.StateStalled, []string{"STALL: db has no declared instance"}},
		"pause": {
			situation{services: stack + "\n- {name: db, machines: [m2]}", controlTime: 10 * time.Second, controls: []ledger.Control{{Action: ledger.ActionPause, Attribution: attribution}}},
			10 * time.Minute, client.StatePaused, []string{"Root cause: all grants are paused", `by operator: "smoke\x1b[2J"`, "lumen resume"},
		},
		"stop order": {
			situation{services: stack + "\n- {name: db, depends_on: [dns], machines: [m2]}\n- {name: dns, machines: [m2]}", controlTime: 10 * time.Second,
				controls: []ledger.Control{{Action: ledger.ActionStop, Target: db, KeepsDependents: true}}},
			10 * time.Minute, client.StateStopped, []string{"api needs db", "Root cause: stop orders hold 1 instance", "lumen start service/db"},
		},
		"standby": {
			situation{services: stack + "\n- {name: db, machines: [m2]}", controlTime: 10 * time.Second, controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}},
			10 * time.Minute, client.StateStandby, []string{"Root cause: in standby", "lumen arm"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := test.diagnoseAt(t, test.elapsed)
			expectInOrder(t, formatExplanation(t, d, "web"), test.expected...)
			progress := d.GetProgress()
			if progress.State != test.expectedState || progress.StallCount > 0 != (test.expectedState == client.StateStalled) {
				t.Errorf("state %s with %d stalls, expected %s", progress.State, progress.StallCount, test.expectedState)
			}
		})
	}
}

func TestFewDeadMachinesAreNoStall(t *testing.T) {
	for liveCount, expected := range map[int]int{200: 0, 50: 1} {
		dead := situation{services: "\n- {name: web, machines: [m3" + strings.Repeat(", m1", liveCount) + "]}", boot: "m3,never"}
		if progress := dead.diagnoseAt(t, 10*time.Minute).GetProgress(); progress.StallCount != expected || progress.State != client.StateServing || progress.BlockerCount != 1 {
			t.Errorf("with %d live instances, expected serving with 1 blocker and %d stalls:\n%s", liveCount, expected, formatStatus(t, &client.Status{Progress: progress}))
		}
	}
}

func TestManySlowStartsAreOneStall(t *testing.T) {
	for serviceCount, expectedStallCount := range map[int]int{maxSimilarBlockers: maxSimilarBlockers + 1, maxSimilarBlockers + 1: 2} {
		hung := situation{services: "\n- {name: db, machines: [m3]}", durations: "db,0,never,0"}
		for index := range serviceCount {
			hung.services += formatText("\n- {name: s%d, min_ready: 1, machines: [m1, m3]}", index)
			hung.durations += formatText("\ns%d,%d,never,0", index, index%2)
		}
		progress := hung.diagnoseAt(t, 10*time.Minute).GetProgress()
		waitingCount := 0
		for _, row := range progress.Blockers {
			waitingCount += row.WaitingInstances
		}
		text := formatStatus(t, &client.Status{Progress: progress})
		if progress.StallCount != expectedStallCount || waitingCount != serviceCount+1 {
			t.Errorf("expected %d stalls with %d instances:\n%s", expectedStallCount, serviceCount+1, text)
		}
		if serviceCount > maxSimilarBlockers {
			expectInOrder(t, text, "5 more cases are alike", "STALL: db/0 on m3 is slow")
		}
	}
}

func TestFencedMachineIsAStallOnlyWhileAServiceNeedsIt(t *testing.T) {
	fence := ledger.Control{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: 2}, ObservedIndex: 1000}
	for machines, expected := range map[string]int{"m1, m3": 0, "m3": 1} {
		dead := situation{services: "\n- {name: web, machines: [" + machines + "]}", boot: "m3,never", controlTime: time.Minute, controls: []ledger.Control{fence}}
		if actual := dead.diagnoseAt(t, 10*time.Minute).GetProgress().StallCount; actual != expected {
			t.Errorf("with instances on %s: %d stalls, expected %d", machines, actual, expected)
		}
	}
}

func TestExplainNamesACycleOnce(t *testing.T) {
	d := situation{services: "\n- {name: a, depends_on: [b], machines: [m1]}\n- {name: b, depends_on: [a], machines: [m1]}"}.diagnoseAt(t, time.Minute)
	if text := formatExplanation(t, d, "b"); strings.Count(text, "is refused") != 1 || !strings.Contains(text, "b -> a -> b") {
		t.Errorf("expected only the cycle b -> a -> b:\n%s", text)
	}
}

func TestStallLogReportsEachStallOnce(t *testing.T) {
	slow := situation{services: stack + "\n- {name: db, machines: [m2]}", durations: "db,0,400,0"}
	var output bytes.Buffer
	var log StallLog
	for _, minutes := range []time.Duration{1, 3, 4, 10, 11} {
		log.Update(slog.New(slog.NewTextHandler(&output, nil)), slow.diagnoseAt(t, minutes*time.Minute))
	}
	expectInOrder(t, output.String(), "level=ERROR msg=stall kind=slow_start subject=service/db", "waiting_services=3 waiting_instances=4\n", "no stall remains")
	if lineCount := strings.Count(output.String(), "\n"); lineCount != 2 {
		t.Errorf("%d log lines, expected 2:\n%s", lineCount, &output)
	}
}

func TestSearchCyclesAndCriticalPath(t *testing.T) {
	d := situation{services: stack + `
- {name: db, depends_on: [{service: web, kind: soft}], machines: [m2]}
- {name: old-db, depends_on: [old-db], machines: [m2]}
- {name: db-backup, machines: [m3]}`}.diagnoseAt(t, 40*time.Second)
	var names []string
	for _, match := range append(d.Search(" DB").Matches, d.Search("api/1").Matches...) {
		names = append(names, match.Target)
	}
	for _, step := range d.FindCriticalPath() {
		names = append(names, step.Service)
	}
	for _, found := range d.ListCycles().Cycles {
		names = append(names, formatText("%v", found))
	}
	const expected = "service/db service/db-backup service/old-db api/1 api web {true [{old-db old-db false false}]} " +
		"{false [{db web true true} {web api false false} {api db false false}]}"
	if actual := strings.Join(names, " "); actual != expected {
		t.Errorf("matches, path and cycles:\n%s\nexpected:\n%s", actual, expected)
	}
	if _, err := d.Explain("absent"); err == nil {
		t.Error(`Explain("absent") succeeded`)
	}
}
