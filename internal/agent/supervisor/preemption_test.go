package supervisor

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// launchIgnoringSIGTERM returns a machine whose instance writes the file "signaled" for each SIGTERM, and keeps running.
func launchIgnoringSIGTERM(t *testing.T, startTimeout time.Duration) (*testMachine, *process) {
	spec := newShellSpec(`trap "echo >signaled" TERM; echo $$ >pid; while :; do sleep 0.05; done`)
	spec.StartTimeout, spec.StopTimeout = startTimeout, 50*time.Millisecond
	m := launchOne(t, spec)
	return m, m.openPIDFile("pid")
}

func TestPreemptionSendsNoSIGKILLUntilAStopOrder(t *testing.T) {
	t.Parallel()
	m, main := launchIgnoringSIGTERM(t, 0)
	m.Preempt(firstGrant)
	m.readFile("signaled")
	time.Sleep(500 * time.Millisecond)
	expectExited(t, false, main)
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseExited)
}

func TestPreemptionSendsSIGKILLIfThereIsAStartTimeout(t *testing.T) {
	t.Parallel()
	m, _ := launchIgnoringSIGTERM(t, time.Hour)
	m.Preempt(firstGrant)
	m.expectPhases(region.PhaseExited)
}

func TestPreemptionSparesAReadyInstance(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec(`echo $$ >pid; : >ready; exec sleep 600`))
	m.expectPhases(region.PhaseRunning)
	m.Preempt(firstGrant)
	time.Sleep(500 * time.Millisecond)
	expectExited(t, false, m.openPIDFile("pid"))
}

func TestStopOrderRepeatsTheSIGTERMOfAPreemption(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`trap '[ -e signaled ] && exit; echo >signaled' TERM; echo $$ >pid; while :; do sleep 0.05; done`)
	spec.StartTimeout, spec.StopTimeout = 0, time.Hour
	m := launchOne(t, spec)
	m.readFile("pid")
	m.Preempt(firstGrant)
	m.readFile("signaled")
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseExited)
}
