package supervisor

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

func TestAdvisoryPreemptionReturnsTheGrant(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec(`echo $$ >pid; exec sleep 600`))
	m.readFile("pid")
	m.AdvisePreemption(firstGrant)
	m.expectPhases(region.PhaseReturned)
}

func TestStartThatIgnoresAnAdvisoryPreemptionMayBecomeReady(t *testing.T) {
	t.Parallel()
	m, _ := launchIgnoringSIGTERM(t, time.Hour)
	m.AdvisePreemption(firstGrant)
	m.readFile("signaled")
	m.reopenExpecting(region.PhaseStarting)
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
}

func TestStartTimeoutOutlastsAnAdvisoryPreemption(t *testing.T) {
	t.Parallel()
	m, _ := launchIgnoringSIGTERM(t, 3*time.Second)
	m.AdvisePreemption(firstGrant)
	m.expectPhases(region.PhaseExited)
}

// A shell that wraps a database dies at once, and the database then saves its data.
func TestAdvisoryPreemptionSendsNoSIGKILLToADescendant(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`sh -c 'trap "echo >>signaled" TERM; sleep 0.1; echo $$ >pid; while [ ! -e saved ]; do sleep 0.05; done' & wait`)
	spec.StartTimeout, spec.StopTimeout = time.Hour, 50*time.Millisecond
	m := launchOne(t, spec)
	descendant := m.openPIDFile("pid")
	m.AdvisePreemption(firstGrant)
	m.readFile("signaled")
	time.Sleep(500 * time.Millisecond)
	expectExited(t, false, descendant)
	m.createFile("saved")
	m.expectPhases(region.PhaseReturned)
}

// The shell dies at once. Its server ignores the signal and finishes its start, but cannot be ready without a main process.
func TestDescendantThatOutlastsAnAdvisoryPreemptionIsStoppedOnceItPassesTheProbe(t *testing.T) {
	t.Parallel()
	for _, restartsAgent := range []bool{false, true} {
		spec := newShellSpec(`sh -c 'trap "echo >signaled" TERM; echo $$ >pid; while :; do sleep 0.05; done' & wait`)
		spec.StopTimeout = 50 * time.Millisecond
		m := launchOne(t, spec)
		descendant := m.openPIDFile("pid")
		m.AdvisePreemption(firstGrant)
		m.readFile("signaled")
		time.Sleep(300 * time.Millisecond)
		if restartsAgent {
			m.reopenExpecting(region.PhaseStarting)
		}
		expectExited(t, false, descendant)
		m.createFile("ready")
		m.expectPhases(region.PhaseReturned)
		expectExited(t, true, descendant)
	}
}

func TestExitAfterAnAdvisoryPreemptionIsNoFailureForTheNextAgent(t *testing.T) {
	t.Parallel()
	m := launchOne(t, newShellSpec(`trap "echo >signaled" TERM; echo $$ >pid; while [ ! -e saved ]; do sleep 0.05; done`))
	main := m.openPIDFile("pid")
	m.AdvisePreemption(firstGrant)
	m.readFile("signaled")
	m.closeSupervisor()
	m.createFile("saved")
	<-main.exited
	m.reopenExpecting(region.PhaseReturned)
}

func TestAdvisoryPreemptionIsDeclined(t *testing.T) {
	t.Parallel()
	extending := launchOne(t, newNotifySpec(t, "send EXTEND_TIMEOUT_USEC=600000000", "await continue", "send READY=1"))
	waitUntil(t, "the extension", func() bool { return extending.holder.states.getLatest()[0].record.Notification.ExtendedTo != 0 })
	ready := launchOne(t, newShellSpec(`: >ready; exec sleep 600`))
	ready.expectPhases(region.PhaseRunning)
	extending.AdvisePreemption(firstGrant)
	ready.AdvisePreemption(firstGrant)
	time.Sleep(500 * time.Millisecond)
	extending.createFile("continue")
	extending.expectPhases(region.PhaseRunning)
	ready.expectPhases(region.PhaseRunning)
}
