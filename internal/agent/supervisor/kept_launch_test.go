package supervisor

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// P1. Each wait outlasts the permit that its check was for.
func TestBlockedLaunchWaitsAndIsCheckedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		staysBlocked, isStopped bool
		expected                region.Phase
	}{"unblocked": {false, false, region.PhaseRunning}, "still blocked": {true, false, region.PhaseReturned}, "stopped": {false, true, region.PhaseReturned}} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t, newShellSpec(readyScript))
			var isUnblocked atomic.Bool
			m.settings.IsLaunchBlocked = func(region.Grant) bool { return !isUnblocked.Load() }
			m.settings.AwaitLaunch = func(ctx context.Context, grant region.Grant) bool {
				if test.isStopped {
					m.Stop(grant)
					<-ctx.Done()
				}
				<-startTimer(clock.Now().Add(permitDuration + tickDuration))
				isUnblocked.Store(!test.staysBlocked)
				return true
			}
			m.reopen()
			m.Launch(firstGrant)
			m.expectPhases(test.expected)
			if _, err := os.Stat(m.getDataPath("ready")); (err == nil) != (test.expected == region.PhaseRunning) {
				t.Errorf("stat of the command's file = %v in phase %v", err, test.expected)
			}
		})
	}
}
