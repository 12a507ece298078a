package inspect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
)

func expectCause(t *testing.T, causes []client.Cause, summary, command string) {
	t.Helper()
	if !slices.ContainsFunc(causes, func(cause client.Cause) bool {
		return strings.Contains(cause.Summary, summary) && slices.ContainsFunc(cause.Remedies, func(remedy client.Remedy) bool { return strings.HasPrefix(remedy.Command, command) })
	}) {
		t.Errorf("causes = %+v, expected one with %q and the command %q", causes, summary, command)
	}
}

func TestStatusNamesADomainWithoutRoomForARestart(t *testing.T) {
	diagnosis := situation{services: `
  - {name: db, start_watts: 90, run_watts: 10, machines: [m3]}
  - {name: cache, start_watts: 20, run_watts: 20, machines: [m4]}
  - {name: slow, start_estimate: 1h, machines: [m1]}`}.diagnoseAt(t, 3*time.Minute)
	expectCause(t, diagnosis.listHolds(), "domain pd-2 has no room for a restart: it lacks 10 W", "lumen budget set pd-2 110")
}

func TestStatusNamesALeftOutInstanceAndTheStopToRelease(t *testing.T) {
	l := newTrackedLedger(t, `
  - {name: db, start_watts: 60, run_watts: 60, machines: [m3]}
  - {name: batch, priority: 0, start_watts: 60, run_watts: 60, machines: [m4]}`)
	l.startInstance(0)
	l.stopService(t, "db")
	l.reportPhase(0, 0, region.PhaseExitedAfterReady)
	diagnosis := l.diagnoseAt(time.Minute)
	found := diagnosis.describeBlocker(&diagnosis.blockers[diagnosis.getInstanceBlocker(1)]).Cause
	for _, command := range []string{"lumen stop service/db --only --release", "lumen budget set pd-2 120"} {
		expectCause(t, []client.Cause{found}, "pd-2 is too low: it is 100 W, and all its instances need 120 W, so batch/0 is not admitted; stopped instances keep 60 W", command)
	}
}
