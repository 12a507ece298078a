package feed

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// backoff spaces the requests of one stream by the lateness of their echoes, so that a full link or a late
// upstream gets fewer of them.
type backoff struct {
	requestTime clock.Instant // of the latest request
	awaitedTime clock.Instant // of the oldest request whose echo is missing, or clock.Never
	roundTrip   time.Duration // of the latest awaited echo
}

func newBackoff() backoff { return backoff{awaitedTime: clock.Never} }

func (b *backoff) noteRequest(now clock.Instant, awaitsEcho bool) {
	if b.requestTime = now; awaitsEcho {
		b.awaitedTime = min(b.awaitedTime, now)
	}
}

func (b *backoff) noteEcho(now, sendTime clock.Instant) {
	if sendTime >= b.awaitedTime {
		b.awaitedTime, b.roundTrip = clock.Never, now.Sub(sendTime)
	}
}

// getEchoDelay returns how long an echo had been missing at the latest request. As an interval it doubles with each request.
func (b *backoff) getEchoDelay() time.Duration {
	return b.requestTime.Sub(min(b.awaitedTime, b.requestTime))
}

// getLateness returns a lower bound on the present round trip.
func (b *backoff) getLateness() time.Duration { return max(b.roundTrip, b.getEchoDelay()) }
