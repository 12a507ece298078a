package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

var herdManifest = fiveMachines + `services:
- {name: db, machines: [m2]}
- {name: app, depends_on: [db], start_estimate: 5s, machines: ` + repeatMachine(60) + "}"

// newHerdLeader returns a leader with 60 starts that never finish.
func newHerdLeader(t *testing.T) *testLeader {
	l := newTestLeader(t, PolicyDefault, herdManifest)
	l.advanceTime(time.Second)
	l.reportStarts("db", region.PhaseRunning)
	l.expectStarting(startCounts{"app": 60})
	return l
}

func hasWindow(l *testLeader) bool { return len(l.state.ListWindows()) > 0 }

func TestPlanChangesDelayNoCutAndNoDrain(t *testing.T) {
	measureTimes := func(manifestBody string) (cutTime, drainTime time.Duration) {
		l := newHerdLeader(t)
		cutTime = l.measureWait(manifestBody, hasWindow)
		l.reportStarts("app", region.PhaseReturned)
		l.expectStarting(startCounts{"app": 1})
		return cutTime, l.measureWait(manifestBody, func(l *testLeader) bool { return l.state.ListWindows()[0].State != ledger.WindowDraining })
	}
	expectedCut, expectedDrain := measureTimes("")
	actualCut, actualDrain := measureTimes(herdManifest)
	if (actualCut-expectedCut).Abs() > 4*time.Second || (actualDrain-expectedDrain).Abs() > 4*time.Second {
		t.Errorf("cut after %v and drain of %v with plan changes, expected %v and %v", actualCut, actualDrain, expectedCut, expectedDrain)
	}
}

func TestNoWindowOpensWhileTheDelayHasAnotherCause(t *testing.T) {
	for name, setCause := range map[string]func(l *testLeader, isOn bool){
		"launch backlog": func(l *testLeader, isOn bool) { l.SetLaunchBacklog(0, isOn) },
		"pause": func(l *testLeader, isOn bool) {
			l.applyControl(map[bool]ledger.Action{true: ledger.ActionPause, false: ledger.ActionResume}[isOn], target.Region, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newHerdLeader(t)
			setCause(l, true)
			if l.advanceTime(10 * time.Minute); hasWindow(l) {
				t.Fatalf("ListWindows() = %+v, expected none", l.state.ListWindows())
			}
			setCause(l, false)
			l.measureWait("", hasWindow)
		})
	}
}

func TestDisablingWindowsEndsADrain(t *testing.T) {
	l := newHerdLeader(t)
	l.measureWait("", hasWindow)
	l.reportStarts("app", region.PhaseReturned)
	l.expectStarting(startCounts{"app": 1})
	if actual := l.CaptureWindows(); len(actual) != 1 || actual[0].Size != 1 || actual[0].Load != 1 {
		t.Fatalf("CaptureWindows() = %+v, expected one with a size and a load of 1", actual)
	}
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionDisableInference, Inferences: ledger.InferenceWindows}}})
	l.expectStarting(startCounts{"app": 60})
}
