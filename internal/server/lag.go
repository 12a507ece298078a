package server

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// lagTolerance is the delay that the machine timeout itself allows for. It exceeds readInterval.
	lagTolerance = 250 * time.Millisecond
	// catchUpTime is the running time in which relays reconnect and deliver what they hold.
	catchUpTime = time.Second
)

// lagMeter estimates how far a leader's knowledge of heartbeats may be behind, so that it does not
// take its own stall or overload for the silence of its machines.
type lagMeter struct {
	flushTime      clock.Instant // 0 before the first flush of a term
	peak, nextPeak time.Duration // nextPeak is the largest lag since peak
	runningTime    time.Duration // since peak, without stalls
}

// measureLag takes the typical delay of requests at a flush, and returns the recent peak of the lag.
// A leader flushes at least every readInterval.
func (m *lagMeter) measureLag(now clock.Instant, requestDelay time.Duration) time.Duration {
	var gap time.Duration
	if m.flushTime != 0 {
		gap = now.Sub(m.flushTime)
	}
	m.flushTime, m.nextPeak = now, max(m.nextPeak, max(gap, requestDelay)-lagTolerance)
	if m.runningTime += min(gap, readInterval); m.nextPeak >= m.peak || m.runningTime >= catchUpTime {
		m.peak, m.nextPeak, m.runningTime = m.nextPeak, 0, 0
	}
	return m.peak
}
