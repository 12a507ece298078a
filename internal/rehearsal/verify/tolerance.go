package verify

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// These durations are clock time. The first three restate the product's defaults.
const (
	machineTimeout = 4 * time.Second
	stalenessLimit = 5 * time.Second
	// limitReleaseDelay is the suspension after which a grant leaves the service-level start limits.
	limitReleaseDelay = 30 * time.Second

	// recordingDelay is the longest time from an action to its record, such as from an agent's last
	// check of a gate to the start that the process records.
	recordingDelay = 2 * time.Second
	// recoveryDelay is the longest time from the end of a fault to a new leader or a new connection.
	recoveryDelay = 5 * time.Second
	// detectionDelay is how long a fresh view may show a dead instance while the ledger is undisturbed.
	detectionDelay = machineTimeout + stalenessLimit
	// roundingError covers the millisecond resolution of a trace. It is scenario time.
	roundingError = time.Millisecond
)

// maxClockDrift is how much faster the leader's clock may run than that of the record.
const maxClockDrift = 500e-6

// distantPast precedes every event, and durations can be subtracted from it without overflow.
const distantPast clock.Instant = math.MinInt64 / 2

// interval is a closed span of time. Its end is clock.Never while it lasts.
type interval struct{ begin, end clock.Instant }

// intervalList lists, in order, the intervals in which a condition held.
type intervalList []interval

func (l intervalList) isActive() bool { return l.reaches(clock.Never) }

// reaches reports whether the condition has held at or after moment.
func (l intervalList) reaches(moment clock.Instant) bool {
	return len(l) > 0 && l[len(l)-1].end >= moment
}

func (l *intervalList) setActive(active bool, now clock.Instant) {
	if active && !l.isActive() {
		*l = append(*l, interval{now, clock.Never})
	} else if !active && l.isActive() {
		(*l)[len(*l)-1].end = now
	}
}

// extendWindow returns the new beginning of window: each interval that overlaps it, counting tail after
// the interval's end, moves it to lead before the interval's beginning.
func (l intervalList) extendWindow(window interval, lead, tail time.Duration) clock.Instant {
	for _, active := range slices.Backward(l) {
		if active.end < window.begin.Add(-tail) {
			break
		}
		if active.begin <= window.end {
			window.begin = min(window.begin, active.begin.Add(-lead))
		}
	}
	return window.begin
}

// computeEarliestDecision returns the earliest time at which the agent can have last checked the gates
// of a start that was recorded at startTime. An agent that is paused after that check launches when it wakes.
func (c *Checker) computeEarliestDecision(machine *machineState, startTime clock.Instant) clock.Instant {
	return machine.pauses.extendWindow(interval{startTime.Add(-recordingDelay), startTime}, recordingDelay, 0)
}

// computeHorizon returns the time of the oldest change that a fresh view at moment may lack. A new leader
// restarts machine_timeout, so a disturbance of the ledger moves the horizon back.
func (c *Checker) computeHorizon(moment clock.Instant) clock.Instant {
	return c.ledger.disturbances.extendWindow(interval{moment.Add(-detectionDelay), moment}, detectionDelay, recoveryDelay)
}

// estimateEarliestGrant bounds the commit time of a grant from below, without protocol events. A grant
// waits while its agent or the ledger is unavailable.
func (c *Checker) estimateEarliestGrant(machine *machineState, decision clock.Instant) clock.Instant {
	window := interval{decision.Add(-detectionDelay), c.now}
	for previous := clock.Never; window.begin < previous; {
		previous = window.begin
		window.begin = machine.faults.extendWindow(window, detectionDelay, recoveryDelay)
		window.begin = c.ledger.disturbances.extendWindow(window, detectionDelay, recoveryDelay)
	}
	return window.begin
}
