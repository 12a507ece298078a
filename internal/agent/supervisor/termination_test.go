package supervisor

import (
	"os"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestForkedChildHasTheWholeStopTimeout(t *testing.T) {
	t.Parallel()
	for name, restartsAgent := range map[string]bool{"one agent": false, "agent restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := newShellSpec(`save() { trap ': >signaled; exit' TERM; echo >saving; while :; do sleep 0.05; done; }
trap 'trap : TERM; save & until wait; do :; done; exit' TERM; sleep 0.05; echo >started; while :; do sleep 0.05; done`)
			spec.StopTimeout = 4 * time.Second
			m := launchOne(t, spec)
			m.readFile("started")
			stopTime := time.Now()
			m.Stop(firstGrant)
			if m.readFile("saving"); restartsAgent {
				m.reopen()
			}
			m.expectPhases(region.PhaseExited)
			if elapsed := time.Since(stopTime); elapsed < spec.StopTimeout {
				t.Errorf("the child was signaled after %v, expected the stop_timeout of %v", elapsed, spec.StopTimeout)
			}
			_, err := os.Stat(m.getDataPath("signaled"))
			requireSuccess(t, err)
		})
	}
}

func TestResumedStopRepeatsNoSignal(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec(`save() { trap 'echo signaled >>result' TERM; sh -c 'echo >saving; sleep 2'; echo $? >>result; exit; }
trap save TERM; sleep 0.05; echo >started; while :; do sleep 0.05; done`))
	m.readFile("started")
	m.Stop(firstGrant)
	m.readFile("saving")
	if state := m.reopen()[0]; state.Phase.IsOpen() {
		m.expectPhases(region.PhaseExited)
	}
	if result := m.readFile("result"); result != "0" {
		t.Errorf("result of the save = %q, expected exit status 0 and no second signal", result)
	}
}

// CT5, IN7. Until stop_timeout, this child behaves as that of TestForkedChildHasTheWholeStopTimeout.
func TestKnownLateWorkerPostponesSIGKILL(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`work() { trap : TERM; while :; do sleep 0.05; done; }
trap 'work & wait' TERM; echo >started; while :; do sleep 0.05; done`)
	spec.StopTimeout = 3 * time.Second
	m := launchOne(t, spec)
	m.readFile("started")
	stopTime := time.Now()
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseExited)
	testsupport.ExpectKnownIssue(t, time.Since(stopTime) >= spec.StopTimeout*3/2, "SIGKILL comes after 1.5 times stop_timeout")
}
