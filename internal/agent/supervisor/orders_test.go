package supervisor

import (
	"os"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func TestStopEndsOnlyTheNamedGrant(t *testing.T) {
	m := launchOne(t, newShellSpec("exec sleep 600"))
	m.Stop(region.Grant{Generation: 2})
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	m.Stop(firstGrant)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
}

func TestObserveFollowsProbeAndNeverAssumesReadiness(t *testing.T) {
	m := newTestMachine(t, newShellSpec("exit 1"), Spec{ServiceName: "unprobed"})
	m.reopen()
	m.Observe([]region.InstanceID{0, 1})
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved)
	m.createFile("ready")
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved, region.PhaseObserved)
	requireSuccess(t, os.Remove(m.getDataPath("ready")))
	m.expectGrantPhases(region.Grant{}, region.PhaseUnobserved, region.PhaseObserved, region.PhaseUnobserved)
	m.expectGrantPhases(region.Grant{Instance: 1}, region.PhaseUnobserved)
}
