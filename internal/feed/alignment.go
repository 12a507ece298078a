package feed

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// AlignHeartbeats asks the subscribers to send their heartbeats in bursts. seed sets the phase of those.
func (p *Publisher) AlignHeartbeats(seed uint64) {
	p.burstPhase = drawBurstPhase(seed)
}

// drawBurstPhase never returns 0.
func drawBurstPhase(seed uint64) time.Duration { return 1 + time.Duration(seed%uint64(BurstInterval)) }

func roundToBurst(instant clock.Instant, phase time.Duration) clock.Instant {
	origin := clock.Instant(phase)
	return origin.Add(instant.Sub(origin).Round(BurstInterval))
}

// convertBurstPhase returns the phase of the bursts on the subscriber's clock, or 0 if there are none.
func (p *Publisher) convertBurstPhase(subscriber *Subscriber) time.Duration {
	if p.burstPhase == 0 {
		return 0
	}
	return BurstInterval + (p.burstPhase-subscriber.clock.offset)%BurstInterval
}

// getHeartbeatTime returns the burst that is nearest to the end of the heartbeat interval.
func (s *Subscription) getHeartbeatTime() clock.Instant {
	due := s.lastProbeTime.Add(s.config.HeartbeatInterval)
	if s.burstPhase == 0 {
		return due
	}
	return roundToBurst(due, s.burstPhase)
}
