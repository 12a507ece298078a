// Package inspect describes the state of a recovery to an operator. It changes nothing, and does no
// I/O but printing.
//
// A ledger node holds its lock only for a Capture, which copies flat arrays. The Diagnosis of a
// capture visits every instance, and then answers any number of callers.
package inspect

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/scheduler"
)

// Capture is a copy of all that a Diagnosis needs.
type Capture struct {
	times
	now        tick
	elapsed    time.Duration // since the recovery began, in scenario time
	ledgerTime time.Duration
	ledger     *ledger.State
	buffer     []ledger.Instance
	admission  scheduler.Admission
	losses     scheduler.Losses
	backlogs   *bitset.BitSet // by machine

	observedWaits []scheduler.ObservedWait
	windows       []scheduler.WindowStatus

	ignoresRecords bool // as in forecast.Input
}

// NewCapture allocates and touches the memory for instanceCount instances. Call it without the lock.
func NewCapture(instanceCount int) *Capture {
	c := &Capture{buffer: make([]ledger.Instance, instanceCount), times: times{instances: make([]tick, instanceCount)}}
	clear(c.buffer)
	clear(c.instances)
	return c
}

// Fill copies a ledger whose present time is ledgerTime, with its scheduler and tracker.
func (c *Capture) Fill(now clock.Instant, ledgerTime time.Duration, state *ledger.State, planner *scheduler.Scheduler, tracker *ProgressTracker) {
	c.now, c.elapsed = tracker.getTick(now), tracker.speed.ToScenario(ledgerTime-state.FindPresentStart().Time)
	c.ledger, c.admission = state.Clone(c.buffer), planner.CaptureAdmission()
	c.ledgerTime, c.losses, c.backlogs = ledgerTime, planner.CaptureLosses(now), planner.CaptureLaunchBacklogs()
	c.ignoresRecords = !planner.AreRecordsTrusted()
	c.observedWaits, c.windows = planner.CaptureObservedWaits(), planner.CaptureWindows()
	instances := append(c.instances[:0], tracker.instances...)
	c.times = tracker.times
	c.instances, c.machines = instances, slices.Clone(c.machines)
	c.replacements, c.probeFailures = maps.Clone(c.replacements), maps.Clone(c.probeFailures)
	c.services, c.startSamples = slices.Clone(c.services), slices.Clone(c.startSamples)
}
