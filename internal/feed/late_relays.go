package feed

import "lumen.example/lumen.git/internal/base/clock"

// A relay that is late again and again would delay every grant of its group, although it never fails. Its agents therefore
// prefer the other candidates (journal/late-agents.md). One pause predicts no other, and moves nobody for long.

// avoidanceDuration is long because it costs only a second active relay, whereas each return can cost a delay of seconds.
const avoidanceDuration = 4 * IdleTimeout

// punctuality tells whether the timers of a publisher's process keep being late.
type punctuality struct {
	resumeTime clock.Instant // of the latest late timer, or 0
	lateEnd    clock.Instant
}

// NoteTimer takes the deadline of the previous Flush, and reports whether updates have IsLate.
func (p *Publisher) NoteTimer(now, deadline clock.Instant) (isLate bool) {
	own := &p.punctuality
	if now.Sub(deadline) > BurstInterval {
		if now < own.lateEnd || own.resumeTime != 0 && deadline.Sub(own.resumeTime) < MaxDelay {
			own.lateEnd = now.Add(IdleTimeout)
		}
		own.resumeTime = now
	}
	return now < own.lateEnd
}

// relayHistory is what an agent remembers of one candidate.
type relayHistory struct {
	avoidanceEnd clock.Instant
	// Until suspicionEnd, a silence is a repeated one.
	suspicionEnd clock.Instant
}

// noteSilence takes an agent's move away from a relay that has stopped replying.
func (h *relayHistory) noteSilence(now clock.Instant) {
	if now < h.suspicionEnd {
		h.avoidanceEnd = now.Add(avoidanceDuration)
	}
	h.suspicionEnd = max(now, h.avoidanceEnd).Add(avoidanceDuration)
}

// listAvoidedRelays returns the candidates that have been late within avoidanceDuration.
func (s *selector) listAvoidedRelays(now clock.Instant) (avoided UpstreamSet) {
	for index, history := range s.relays {
		if now < history.avoidanceEnd {
			avoided |= 1 << index
		}
	}
	return avoided
}

// listBetterRelays returns the candidates that an agent prefers to its present upstream. One that lacks CPU time itself
// stays with a late relay, because the whole group probably does, and handshakes would add to that.
func (s *selector) listBetterRelays(now clock.Instant) UpstreamSet {
	switch avoided := s.listAvoidedRelays(now); {
	case int(s.current) >= s.RelayCount:
		return listUpstreamsBelow(s.RelayCount)
	case avoided.Contains(s.current) && !s.isOverloaded():
		return listUpstreamsBelow(s.RelayCount) &^ avoided
	default:
		return listUpstreamsBelow(int(s.current)) &^ avoided
	}
}
