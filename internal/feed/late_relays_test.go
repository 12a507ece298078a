package feed

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

func TestRelayIsLateOnlyAfterRepeatedPauses(t *testing.T) {
	var publisher Publisher
	now := clock.Instant(time.Hour)
	for _, step := range []struct {
		runDuration, pause time.Duration
		expected           bool
	}{
		{0, time.Minute, false},
		{MaxDelay, time.Second, false},
		{time.Second, BurstInterval, false},
		{time.Second, time.Second, true},
		{IdleTimeout - time.Second, time.Second / 2, true},
		{IdleTimeout, 0, false},
	} {
		deadline := now.Add(step.runDuration)
		now = deadline.Add(step.pause)
		if actual := publisher.NoteTimer(now, deadline); actual != step.expected {
			t.Errorf("NoteTimer = %t after %+v", actual, step)
		}
	}
}

func TestAgentAvoidsALateRelayAndThenReturns(t *testing.T) {
	n := newTestNetwork(t)
	n.expectUpstream(MaxDelay, 0, 0b1)
	n.late = 0b11
	n.expectUpstream(3*time.Second, 2, allRelays)
	n.late = 0
	n.expectUpstream(avoidanceDuration-5*time.Second, 2, 0b100)
	n.expectUpstream(MaxDelay, 0, allRelays)
}

func TestAgentStaysIfAllRelaysOrItselfAreLate(t *testing.T) {
	n := newTestNetwork(t)
	n.expectUpstream(MaxDelay, 0, 0b1)
	n.late = allRelays
	n.expectUpstream(3*time.Second, 0, allRelays)
	n.expectUpstream(time.Minute, 0, 0b1)

	n = newTestNetwork(t)
	n.expectUpstream(MaxDelay, 0, 0b1)
	makeLate["timer"](n)
	n.late = 0b1
	n.expectUpstream(3*time.Second, 0, 0b1)
}

func TestAgentAvoidsARelayThatFallsSilentAgain(t *testing.T) {
	n := newTestNetwork(t)
	for _, expected := range []struct {
		upstream UpstreamIndex
		contacts UpstreamSet
	}{{0, 0b11}, {1, 0b10}} {
		n.silent = 0b1
		n.expectUpstream(3*time.Second, 1, allRelays)
		n.silent = 0
		n.expectUpstream(time.Minute, expected.upstream, expected.contacts)
	}
}
