package coordinator

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport"
)

// The agents of the first lateGroupCount groups lack CPU time, and that of m0 then sends no heartbeat for 6 s.
func TestKnownStarvedAgentIsSuspended(t *testing.T) {
	isSuspended := func(t *testing.T, lateGroupCount int, overloadDuration time.Duration) bool {
		l, machines := newLeaderWithRelayGroups(t, minLateGroupCount)
		late, punctual := machines[:lateGroupCount*overloadGroupSize], machines[lateGroupCount*overloadGroupSize:]
		l.sendLateHeartbeats(overloadDuration, late, punctual)
		l.sendLateHeartbeats(6*time.Second, late[1:], punctual)
		return !l.state.ReadySet().IsConfirmed(0)
	}
	if isSuspended(t, minLateGroupCount, lateInterval) {
		t.Fatal("m0 is suspended in a short region-wide overload")
	}
	t.Run("local overload", func(t *testing.T) {
		testsupport.ExpectKnownIssue(t, isSuspended(t, 1, lateInterval), "m0 is suspended in an overload of its relay group")
	})
	t.Run("long overload", func(t *testing.T) {
		testsupport.ExpectKnownIssue(t, isSuspended(t, minLateGroupCount, maxOverloadDuration), "m0 is suspended after maxOverloadDuration")
	})
}
