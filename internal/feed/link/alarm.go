package link

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// Alarm raises Signal at each deadline, also one that a later call has replaced. It never resets a
// timer, because after a reset the Go runtime scans all timers of the process.
type Alarm struct {
	Signal  Signal
	pending []clock.Instant // descending
}

// SetDeadline makes sure that Signal is raised at deadline or earlier. Call it after every wake-up.
func (a *Alarm) SetDeadline(now, deadline clock.Instant) {
	for len(a.pending) > 0 && a.pending[len(a.pending)-1] <= now {
		a.pending = a.pending[:len(a.pending)-1]
	}
	if deadline != clock.Never && (len(a.pending) == 0 || deadline < a.pending[len(a.pending)-1]) {
		a.pending = append(a.pending, deadline)
		time.AfterFunc(deadline.Sub(now), a.Signal.Raise)
	}
}
