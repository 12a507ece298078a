package supervisor

import (
	"os"
	"os/exec"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// launchGated returns once the caller of a gated instance with spec has been released.
func launchGated(t *testing.T, spec Spec) (*testMachine, *Caller) {
	spec.Type, spec.Command = manifest.TypeGated, nil
	m := newTestMachine(t, spec)
	m.reopen()
	caller, awaitRelease := newTestCaller(t)
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	return m, caller
}

func TestStopCommandEndsWithTheStartThatItIsFor(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		script   string
		endStart func(*testMachine, *Caller)
	}{
		"exit notice":   {"exit 1", func(m *testMachine, _ *Caller) { m.NoteCallerExit(firstGrant) }},
		"repeated call": {"exit 1", func(m *testMachine, _ *Caller) { m.RepeatCall(firstGrant, newRefusedCaller(t), false) }},
		"passed call":   {"exec sleep infinity", func(m *testMachine, caller *Caller) { m.NotePassedCaller(caller.CallerRecord) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := newShellSpec("")
			spec.StopCommand, spec.StopTimeout = []string{"sh", "-c", "echo yes >tried; " + testCase.script}, 2*testTimeout
			m, caller := launchGated(t, spec)
			m.Stop(firstGrant)
			m.readFile("tried")
			testCase.endStart(m, caller)
			m.expectPhases(region.PhaseExited)
		})
	}
}

func TestRecheckSurvivesARepeatedCall(t *testing.T) {
	t.Parallel()
	spec := newShellSpec("")
	spec.Type, spec.Command = manifest.TypeGated, nil
	spec.Probe.Command = []string{"sh", "-c", "while [ -e blocked ]; do echo yes >probed; sleep 0.01; done"}
	spec.Probe.Interval, spec.Probe.Timeout = testTimeout, testTimeout
	m := launchTracked(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.createFile("blocked")
	checked := m.Recheck()
	m.readFile("probed")
	m.RepeatCall(firstGrant, newRefusedCaller(t), true)
	waitUntil(t, "the call to be taken", func() bool { return len(m.attempts[0].gated.repeats) == 0 })
	requireSuccess(t, os.Remove(m.getDataPath("blocked")))
	waitUntil(t, "the recheck", func() bool { return hasFired(latch{done: checked}) })
}

func launchTracked(t *testing.T, spec Spec) *testMachine {
	m := newTestMachine(t, spec)
	m.reopen()
	command := exec.CommandContext(t.Context(), "sleep", "infinity")
	requireSuccess(t, command.Start())
	go func() { _ = command.Wait() }() // as its supervisor would
	caller, awaitRelease := newTestCaller(t)
	requireSuccess(t, caller.TrackProcess(command.Process.Pid))
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	return m
}
