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
}

// NoteAttempt takes a message or a dial.
func (b *Backoff) NoteAttempt(now clock.Instant, awaitsReply bool) {
	b.attemptTime = now
	if awaitsReply && !b.isAwaited {
		b.awaitedTime, b.isAwaited = now, true
	}
}

// EndWait takes a reply, or the notice that none will come, and returns how long it had been missing.
func (b *Backoff) EndWait(now clock.Instant) time.Duration {
	if !b.isAwaited {
		return 0
	}
	b.isAwaited = false
	return now.Sub(b.awaitedTime)
}

// isEchoAwaited reports whether a reply that names the request of sendTime ends the wait.
func (b *Backoff) isEchoAwaited(sendTime clock.Instant) bool {
	return b.isAwaited && sendTime >= b.awaitedTime
}

// IsAwaited reports whether a reply is missing.
func (b *Backoff) IsAwaited() bool { return b.isAwaited }

// AttemptTime returns that of the latest attempt.
func (b *Backoff) AttemptTime() clock.Instant { return b.attemptTime }

// GetInterval returns the wait after the latest attempt: how long a reply had been missing by then, between minInterval and MaxDelay.
func (b *Backoff) GetInterval(minInterval time.Duration) time.Duration {
	if b.isAwaited {
		minInterval = max(minInterval, b.attemptTime.Sub(b.awaitedTime))
	}
	return min(minInterval, MaxDelay)
}

func (b *Backoff) getRetryTime(minInterval time.Duration) clock.Instant {
	return b.attemptTime.Add(b.GetInterval(minInterval))
}
