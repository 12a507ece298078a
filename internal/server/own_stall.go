package server

import (
	"time"

	"lumen/internal/clock"
)

// catchUpTime covers two heartbeats of each relay.
const catchUpTime = 500 * time.Millisecond

// stallDetector keeps a leader from taking its own stall for the silence of its machines. After one
// it only reads heartbeats for catchUpTime: it suspends nobody, and so also neither grants nor vouches.
type stallDetector struct {
	wasLeading            bool
	flushTime, resumeTime clock.Instant
}

// noteFlush reports whether the leader is catching up. A leader flushes at least every readInterval.
// A stall while it catches up does not count, or repeated stalls would postpone all work without limit.
func (d *stallDetector) noteFlush(now clock.Instant, isLeading bool, machineTimeout time.Duration) bool {
	if d.wasLeading && now.Sub(d.flushTime) > machineTimeout/2 && d.flushTime >= d.resumeTime {
		d.resumeTime = now.Add(catchUpTime)
	}
	d.wasLeading, d.flushTime = isLeading, now
	return isLeading && now < d.resumeTime
}
