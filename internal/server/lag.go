package server

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed"
)

// lagMeter measures how far a leader's knowledge of heartbeats may be behind, so that it does not
// take its own stall or overload for the silence of its machines.
type lagMeter struct {
	lateness    clock.Lateness
	flushTime   clock.Instant // 0 before the first flush of a term
	runningTime clock.Instant // a clock that stops during stalls
}

// measureLag takes the typical delay of requests at a flush, and returns the recent peak of the lag. A peak lasts for the
// running time in which relays reconnect and deliver what they hold. A leader flushes at least every readInterval.
func (m *lagMeter) measureLag(now clock.Instant, requestDelay time.Duration) time.Duration {
	var gap time.Duration
	if m.flushTime != 0 {
		gap = now.Sub(m.flushTime)
	}
	m.flushTime, m.runningTime = now, m.runningTime.Add(min(gap, readInterval))
	m.lateness.NoteSample(m.runningTime, max(gap, requestDelay)-feed.BurstInterval, feed.HeartbeatInterval)
	return m.lateness.Peak()
}
