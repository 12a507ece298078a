package feed

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// Backoff is the one rule by which requests, reports, deltas and dials are repeated: the next attempt waits for as long as
// the reply has already been missing. So a full link or a late peer gets fewer of them. The zero value awaits nothing.
type Backoff struct {
	attemptTime clock.Instant // of the latest attempt
	awaitedTime clock.Instant // of the oldest attempt whose reply is missing, if isAwaited
	isAwaited   bool
	roundTrip   time.Duration // of the latest awaited echo
}

// NoteAttempt takes a message or a dial.
func (b *Backoff) NoteAttempt(now clock.Instant, awaitsReply bool) {
	b.attemptTime = now
	if awaitsReply && !b.isAwaited {
		b.awaitedTime, b.isAwaited = now, true
	}
}

// EndWait takes a reply, or the news that none will come, and returns how long it had been missing.
func (b *Backoff) EndWait(now clock.Instant) time.Duration {
	if !b.isAwaited {
		return 0
	}
	b.isAwaited = false
	return now.Sub(b.awaitedTime)
}

// noteEcho takes a reply that names the time of its request.
func (b *Backoff) noteEcho(now, sendTime clock.Instant) {
	if b.isAwaited && sendTime >= b.awaitedTime {
		b.isAwaited, b.roundTrip = false, now.Sub(sendTime)
	}
}

// IsAwaited reports whether a reply is missing.
func (b *Backoff) IsAwaited() bool { return b.isAwaited }

// AttemptTime returns that of the latest attempt.
func (b *Backoff) AttemptTime() clock.Instant { return b.attemptTime }

// GetDelay returns how long a reply had been missing at the latest attempt. As an interval it doubles with each attempt.
func (b *Backoff) GetDelay() time.Duration {
	if !b.isAwaited {
		return 0
	}
	return b.attemptTime.Sub(b.awaitedTime)
}

// getLateness returns a lower bound on the present round trip.
func (b *Backoff) getLateness() time.Duration { return max(b.roundTrip, b.GetDelay()) }
