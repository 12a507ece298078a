package supervisor

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func TestObsoleteStopCommandIsNotRepeated(t *testing.T) {
	t.Parallel()
	for name, restartsAgent := range map[string]bool{"one agent": false, "agent restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := newExternalSpec("exit 1")
			spec.StopCommand = []string{"sh", "-c", "[ -e runs ]; status=$?; echo run >>runs; exit $status"}
			m, handedOver := newTestMachine(t, spec), newLatch()
			m.settings.GetStopStatus = func(region.Grant) StopStatus {
				if hasFired(handedOver) {
					return StopObsolete
				}
				return StopUnconfirmed
			}
			m.reopen()
			m.Launch(firstGrant)
			if m.readFile("runs"); restartsAgent {
				m.reopenExpecting(region.PhaseStarting)
			}
			handedOver.set()
			m.expectPhases(region.PhaseExited)
			if runs := m.readFile("runs"); runs != "run" {
				t.Errorf("runs of stop_command = %q, expected one", runs)
			}
		})
	}
}

func TestStopCommandIsRepeatedWhileAProcessOfTheGrantLives(t *testing.T) {
	t.Parallel()
	spec := newExternalSpec("sleep 600 & exit 1")
	spec.StopCommand = []string{"sh", "-c", "[ -e runs ]; status=$?; echo run >>runs; exit $status"}
	m := newTestMachine(t, spec)
	m.settings.GetStopStatus = func(region.Grant) StopStatus { return StopObsolete }
	m.reopen()
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseExited)
	if runs := m.readFile("runs"); runs != "run\nrun" {
		t.Errorf("runs of stop_command = %q, expected two", runs)
	}
}
