package scheduler

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

const softClient = fiveMachines + `services:
- {name: base, machines: [m1]}
- {name: client, depends_on: [{service: base, kind: soft}], soft_timeout: 20s, replace: always, machines: [m2]}`

// measureWait returns the time until isDone holds. Unless manifestBody is empty, it applies that every 2 s.
func (l *testLeader) measureWait(manifestBody string, isDone func(*testLeader) bool) time.Duration {
	l.t.Helper()
	const timeout = 5 * time.Minute
	startTime := l.now
	for !isDone(l) {
		if l.now.Sub(startTime) > timeout {
			l.t.Fatalf("the timer has not expired after %v; with plan changes: %t", timeout, manifestBody != "")
		}
		if manifestBody != "" {
			l.changePlan(manifestBody)
		}
		l.advanceTime(2 * time.Second)
	}
	return l.now.Sub(startTime)
}

func isStarting(id region.InstanceID) func(*testLeader) bool {
	return func(l *testLeader) bool { return l.state.GetInstance(id).Phase == region.PhaseStarting }
}

func (l *testLeader) failAttempts(id region.InstanceID, count int) {
	for range count {
		l.measureWait("", isStarting(id))
		l.reportInstance(id, region.PhaseExited)
	}
}

func (l *testLeader) fenceMachine(id region.MachineID) {
	l.suspendMachines(id)
	l.applyControl(ledger.ActionFence, target.Machine, uint32(id))
}

func TestPlanChangesDoNotMoveTimers(t *testing.T) {
	const singleInstance = fiveMachines + "services:\n- {name: a, machines: [m1]}\n"
	conflicting, replacement := replacedWeb+strings.Replace(groupOnPort, "m3", "m3, m4", 1), region.NewReplacementID(0, 1)
	runFirstPass := func(l *testLeader) { l.advanceTime(time.Second) }
	for name, test := range map[string]struct {
		policy                    Policy
		manifestBody, changedBody string
		startTimer                func(*testLeader)
		hasExpired                func(*testLeader) bool
	}{
		"backoff":       {manifestBody: singleInstance, startTimer: func(l *testLeader) { l.failAttempts(0, 6) }, hasExpired: isStarting(0)},
		"overdue start": {manifestBody: singleInstance, startTimer: runFirstPass, hasExpired: func(l *testLeader) bool { return l.instances[0].isOverdue }},
		"overdue preparation": {
			manifestBody: strings.Replace(singleInstance, "name: a,", "name: a, prepare: {command: [/bin/true]},", 1),
			startTimer: func(l *testLeader) {
				l.applyBatch(ledger.Batch{Wave: ledger.Wave{Generation: l.state.Generation()}, Preparations: []region.InstanceID{0}})
			},
			hasExpired: func(l *testLeader) bool { return l.preparer.open[0].isOverdue },
		},
		"failure reset": {
			manifestBody: singleInstance,
			startTimer: func(l *testLeader) {
				l.failAttempts(0, 2)
				l.measureWait("", isStarting(0))
				l.reportInstance(0, region.PhaseRunning)
			},
			hasExpired: func(l *testLeader) bool { return l.state.GetInstance(0).Failures == 0 },
		},
		"soft_timeout": {manifestBody: softClient, startTimer: runFirstPass, hasExpired: isStarting(1)},
		"soft_timeout of a replacement": {
			manifestBody: softClient, startTimer: func(l *testLeader) { l.fenceMachine(1) }, hasExpired: isStarting(region.NewReplacementID(1, 1)),
		},
		"barrier": {
			policy: PolicyBarrier, manifestBody: singleInstance + "- {name: b, machines: [m2]}\n- {name: c, depends_on: [b], machines: [m2]}",
			startTimer: func(l *testLeader) {
				runFirstPass(l)
				l.reportStarts("b", region.PhaseRunning)
			},
			hasExpired: isStarting(2),
		},
		"backoff of a replacement": {
			manifestBody: replacedWeb,
			startTimer: func(l *testLeader) {
				l.suspendMachines(2, 3)
				l.fenceMachine(0)
				l.failAttempts(replacement, 5)
			},
			hasExpired: isStarting(replacement),
		},
		"overdue replacement": {
			manifestBody: replacedWeb, startTimer: func(l *testLeader) { l.fenceMachine(0) }, hasExpired: isStarting(region.NewReplacementID(0, 2)),
		},
		"eviction": {
			manifestBody: replacedWeb, changedBody: conflicting,
			startTimer: func(l *testLeader) {
				l.fenceMachine(0)
				l.measureWait("", isStarting(replacement))
				l.reportReplacements(region.PhaseRunning)
				l.changePlan(conflicting)
			},
			hasExpired: func(l *testLeader) bool { return l.state.GetInstance(replacement).IsStopping() },
		},
	} {
		t.Run(name, func(t *testing.T) {
			measureTimer := func(repeatedBody string) time.Duration {
				l := newTestLeader(t, test.policy, test.manifestBody)
				test.startTimer(l)
				return l.measureWait(repeatedBody, test.hasExpired)
			}
			expected, actual := measureTimer(""), measureTimer(cmp.Or(test.changedBody, test.manifestBody))
			// An activation raises the generation, for which a grant may otherwise wait one more step.
			if actual > expected || actual < expected-2*time.Second || expected < 10*time.Second {
				t.Errorf("the timer takes %v with plan changes and %v without, expected equal durations of at least 10s", actual, expected)
			}
		})
	}
}

func TestRaisedSoftTimeoutExtendsARunningWait(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, softClient)
	l.advanceTime(10 * time.Second)
	actual := l.measureWait(strings.Replace(softClient, "20s", "39s", 1), isStarting(1))
	if actual != 30*time.Second {
		t.Errorf("client starts %v after the first change, expected 30s", actual)
	}
}

func TestLaterGrantInheritsNoTimer(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, replacedWeb)
	l.advanceTime(2 * time.Minute)
	timers := l.TakeTimers()
	l.Scheduler = New(l.now, l.state, l.config)
	l.failAttempts(0, 1)
	l.measureWait("", isStarting(0))
	l.InheritTimers(l.now, timers)
	l.advanceTime(time.Minute)
	if l.instances[0].isOverdue {
		t.Error("the second grant is overdue after 1m, by the start time of the first")
	}
}
