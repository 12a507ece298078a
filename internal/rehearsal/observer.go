// Package rehearsal is what lumen drill and lumen simulate share: it passes the events of a run to the
// trace, the history, the checker, the measures and the breaker model.
package rehearsal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/truth"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// Config describes a run.
type Config struct {
	Manifest *manifest.Manifest
	Scenario *scenario.Scenario // nil means scenario.NewDefault
	Origin   clock.Instant      // power-on
	Speed    clock.Speed        // 0 means 1
	Detail   history.Detail
	Trace    io.Writer        // optional; buffered by the observer
	History  io.Writer        // optional; buffered by the observer
	Recorder history.Recorder // optional; receives the events of the history
}

// Progress holds the counts of a live progress line.
type Progress struct {
	measure.Progress
	Violations int
}

// String formats the counts on one line.
func (p Progress) String() string {
	return fmt.Sprintf("machines %d/%d, services %d/%d, instances %d/%d ready and %d starting, violations %d",
		p.MachinesBooted, p.MachinesDeclared, p.ServicesReady, p.ServicesDeclared,
		p.InstancesReady, p.InstancesStartable, p.InstancesStarting, p.Violations)
}

// Observer follows one run. It is not safe for concurrent use.
type Observer struct {
	checker  *verify.Checker
	tracker  *measure.Tracker
	breakers *breakerModel
	warmups  *warmupQueue // nil with DetailProcess, whose times are exact
	trace    *history.TraceWriter
	history  *history.Writer
	recorder history.Recorder
	scenario *scenario.Scenario
	indexes  [][]region.InstanceIndex // by service and ordinal; nil until the plan changes
	err      error                    // of the first invalid event

	isFinished bool
}

// NewObserver analyzes the inputs and returns an observer that has seen no event.
func NewObserver(config Config) *Observer {
	if config.Scenario == nil {
		config.Scenario = scenario.NewDefault(config.Manifest)
	}
	layout := topology.New(config.Manifest)
	header := history.Header{Origin: config.Origin, Speed: cmp.Or(config.Speed, 1), Detail: config.Detail}
	o := &Observer{
		tracker:  measure.NewTracker(layout, config.Scenario, header.Origin, header.Speed),
		checker:  verify.NewChecker(layout, header),
		recorder: config.Recorder,
		scenario: config.Scenario,
	}
	o.breakers = newBreakerModel(o.checker.Layout())
	if o.breakers.power = config.Scenario.Power; o.breakers.power != nil {
		o.breakers.thermal = truth.NewBreakers(config.Manifest, o.breakers.power, header.Origin, header.Speed)
	}
	if config.Detail == history.DetailProtocol {
		o.warmups = &warmupQueue{layout: layout, speed: header.Speed, surging: map[instanceName]region.Generation{}}
	}
	if config.Trace != nil {
		o.trace = history.NewTraceWriter(config.Trace, config.Manifest, header.Origin, header.Speed)
	}
	if config.History != nil {
		header.PlacementDigest = layout.ComputePlacementDigest()
		o.history = history.NewWriter(config.History, header)
	}
	return o
}

// Observe takes the next event, in time order and at equal times in causal order. It returns the
// domains that the caller must now cut; it has recorded their BreakerTrip or ThermalTrip events itself. An event
// with an undeclared ID is dropped, and Finish returns its error.
//
// After Finish, only the checker sees events, and no UnexpectedExit: the user of a kept drill kills processes.
func (o *Observer) Observe(event history.Event) (tripped []region.DomainID) {
	if o.isFinished && event.Kind == history.UnexpectedExit {
		return nil
	}
	tripped = o.Advance(event.Time - 1)
	if o.warmups == nil || o.warmups.observeEvent(&event) {
		tripped = append(tripped, o.dispatchEvent(&event)...)
	}
	return tripped
}

// Advance ends the warmups and trips the thermal breakers that are due by now, when no earlier event is left.
// It returns the domains that the caller must cut.
func (o *Observer) Advance(now clock.Instant) (tripped []region.DomainID) {
	for {
		warmTime := clock.Never
		if o.warmups != nil {
			warmTime = o.warmups.due.GetDeadline()
		}
		if o.breakers.thermal != nil && !o.isFinished {
			if trip, exists := o.breakers.thermal.PopTrip(min(now, warmTime)); exists {
				o.dispatchEvent(&trip)
				tripped = append(tripped, trip.Domain)
				continue
			}
		}
		if warmTime > now {
			return tripped
		}
		if warm := o.warmups.due.Pop(); o.warmups.observeEvent(&warm) {
			o.dispatchEvent(&warm)
		}
	}
}

func (o *Observer) dispatchEvent(event *history.Event) (tripped []region.DomainID) {
	if err := o.checker.Observe(event); err != nil {
		o.err = cmp.Or(o.err, err)
		return nil
	}
	if o.checker.Layout() != o.breakers.layout {
		o.followPlan(event.Time)
	}
	if o.isFinished {
		return nil
	}
	o.trackEvent(event)
	o.recorder.Record(*event)
	if o.trace != nil {
		o.trace.Write(*event)
	}
	if o.history != nil {
		o.history.Write(*event)
	}
	tripped = o.breakers.observeEvent(event)
	for _, domain := range tripped {
		o.dispatchEvent(&history.Event{
			Time: event.Time, Kind: history.BreakerTrip, Domain: domain, Budget: o.breakers.rating[domain],
			Detail: fmt.Sprintf("draw of %s watts", o.breakers.draw[domain]),
		})
	}
	return tripped
}

// GetTripDeadline returns a time before which no thermal breaker trips, unless the draw changes.
func (o *Observer) GetTripDeadline() clock.Instant {
	if o.breakers.thermal == nil {
		return clock.Never
	}
	return o.breakers.thermal.GetDeadline()
}

// IsTripDue reports whether the run must go on for an overloaded thermal breaker, even if it is complete or stalled.
func (o *Observer) IsTripDue() bool {
	return o.breakers.thermal != nil && o.breakers.thermal.IsTripDue()
}

// IsTrippingRepeatedly reports whether the run must end, because a thermal breaker has tripped too often.
func (o *Observer) IsTrippingRepeatedly() bool {
	return o.breakers.thermal != nil && o.breakers.thermal.IsTrippingRepeatedly()
}

// NoteProgress moves the stall deadline for a start that was still doing work at progressTime.
func (o *Observer) NoteProgress(progressTime clock.Instant) { o.tracker.NoteProgress(progressTime) }

// GetProgress returns the present counts in constant time.
func (o *Observer) GetProgress() Progress {
	return Progress{Progress: o.tracker.GetProgress(), Violations: o.checker.CountViolations()}
}

// GetVerdict returns a copy of the checker's report on all events so far, also those after Finish.
func (o *Observer) GetVerdict() verify.Report {
	report := o.checker.Finish()
	report.ViolationsByRule = maps.Clone(report.ViolationsByRule)
	return report
}

// IsComplete reports whether every startable instance is ready or can no longer become so. A run ends
// when this holds after its faults have been played. Call it between faults, not between the events of one.
func (o *Observer) IsComplete() bool { return o.tracker.IsComplete() }

// ListUnobstructed returns the instances that can still become ready beside holds. It visits every instance.
func (o *Observer) ListUnobstructed(holds measure.PermanentHolds) []region.InstanceID {
	return o.tracker.ListUnobstructed(holds)
}

// ListDueReplacements returns the services of which a replacement can still become ready beside holds.
func (o *Observer) ListDueReplacements(holds measure.PermanentHolds) []region.ServiceID {
	return o.tracker.ListDueReplacements(holds)
}

// GetStallDeadline returns the time at which to end a run that is still incomplete. Progress moves it.
// Its cost is linear in machines and services.
func (o *Observer) GetStallDeadline() clock.Instant { return o.tracker.GetStallDeadline() }

// Finish ends the run at now and flushes the trace and the history, without closing their writers.
// The result is valid even with an error, which reports a failed write or an invalid event.
func (o *Observer) Finish(now clock.Instant) (Result, error) {
	result := Result{Measures: o.tracker.Finish(now), Report: o.GetVerdict()}
	if result.Violations > 0 {
		result.WithdrawTimes()
	}
	err := o.err
	if o.trace != nil {
		err = errors.Join(err, o.trace.Close())
	}
	if o.history != nil {
		o.history.Footer = history.Footer{EndTime: now, HasRealStarts: o.scenario.HasRealStarts}
		err = errors.Join(err, o.history.Close())
	}
	o.trace, o.history, o.isFinished = nil, nil, true
	return result, err
}
