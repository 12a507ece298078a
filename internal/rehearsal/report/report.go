// Package report describes one recovery after the fact: a real one from the ledger nodes' recordings, or a drill
// or a simulation from its history.
package report

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/planning"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/server/recording"
)

// Version is the version of the JSON form of a Report.
const Version = 1

// Kind says what was recorded.
type Kind string

// The kinds of runs. A report from the recordings of a drill's ledger nodes has KindLedger too.
const (
	KindLedger     Kind = "ledger"
	KindDrill      Kind = "drill"
	KindSimulation Kind = "simulation"
)

// Report describes one recovery. Times are scenario seconds since its beginning.
type Report struct {
	Version int     `json:"version"`
	Region  string  `json:"region"`
	Kind    Kind    `json:"kind"`
	Speed   float64 `json:"speed"`
	// Recovery is the ledger index at which a recovery of KindLedger began.
	Recovery uint64 `json:"recovery,omitzero"`
	// A report of a running cluster was made at Created, by this host's clock, ElapsedSeconds into the recovery.
	Created        time.Time `json:"created,omitzero"`
	ElapsedSeconds float64   `json:"elapsed_seconds,omitzero"`
	// EndSeconds is the time of the counts, and the end of the timeline.
	EndSeconds       float64 `json:"end_seconds"`
	MachinesDeclared int     `json:"machines_declared"`
	// MachinesDown names the machines that are dark or silent at the end.
	MachinesDown []string `json:"machines_down"`
	// LacksLeader means that the cluster had no leader when the report was made.
	LacksLeader bool         `json:"lacks_leader,omitzero"`
	LaterOutage *LaterOutage `json:"later_outage,omitzero"`
	// Summary has sentences on the broken promises, on where the time went, and on what is still down.
	Summary []string `json:"summary"`
	measure.Measures
	EndedStalls  []EndedStall           `json:"ended_stalls"`
	Verdict      Verdict                `json:"verdict"`
	CriticalPath *planning.CriticalPath `json:"critical_path"`
	Actions      []Action               `json:"actions"`
	Incidents    []Incident             `json:"incidents"`
	Services     []Service              `json:"services"`
	Timeline     *client.Timeline       `json:"timeline"`
}

// Action is what an operator did, or an alarm.
type Action struct {
	Seconds float64 `json:"seconds"`
	Action  string  `json:"action"`
	Target  string  `json:"target"`
	Actor   string  `json:"actor,omitempty"`
	Reason  string  `json:"reason,omitempty"`
	Effect  string  `json:"effect,omitempty"`
}

// HasFindings reports whether the run broke a promise, stalled or left a service unserved, or if the ledger raised an alarm.
func (r *Report) HasFindings() bool {
	return r.getResult().HasFindings() || r.LaterOutage != nil || r.Kind == KindLedger && len(r.listAlarms()) > 0
}

func (r *Report) getResult() rehearsal.Result {
	return rehearsal.Result{Measures: r.Measures, Report: r.Verdict.Report}
}

// SetVerdict replaces the verdict by the result of checking a record of the given kind, and completes the report. The limitations remain.
func (r *Report) SetVerdict(kind Kind, checked verify.Report) {
	limitations := r.Verdict.Limitations
	r.Verdict = newVerdict(kind, checked, len(r.listAlarms()) > 0)
	r.Verdict.addLimitations(limitations)
	if checked.Violations > 0 {
		r.WithdrawTimes()
	}
	slices.SortStableFunc(r.Incidents, func(a, b Incident) int { return cmp.Compare(a.Seconds, b.Seconds) })
	r.Summary = r.composeSummary()
}

// run is a record whose IDs are known to be valid.
type run struct {
	kind     Kind
	manifest *manifest.Manifest
	header   history.Header
	scenario *scenario.Scenario // nil to derive one from the events
	// duration is the scenario time up to which the record is known to be complete, if that is after its last event.
	duration time.Duration

	replayEvents replayFunc

	// These are set only for KindLedger.

	// waitForAudit returns what the events do not hold.
	waitForAudit func() *ledgerAudit
	// loweredManifest has the lowest min_ready that an operator set, which decides what is startable. It is nil without one.
	loweredManifest *manifest.Manifest
	// pauseChanges has the times at which a pause began and ended, alternately.
	pauseChanges []time.Duration
}

func (r *run) convertLedgerTime(ledgerTime time.Duration) time.Duration {
	return r.header.Speed.ToScenario(clock.Instant(ledgerTime).Sub(r.header.Origin))
}

func (r *run) notePause(step recording.Step) {
	if step.IsPaused != r.isPaused(scenario.Never) {
		r.pauseChanges = append(r.pauseChanges, r.convertLedgerTime(time.Duration(step.Time)))
	}
}

func (r *run) isPaused(now time.Duration) (isPaused bool) {
	for _, changeTime := range r.pauseChanges {
		isPaused = isPaused != (changeTime <= now)
	}
	return isPaused
}

// buildReport leaves out the verdict and the summary.
func (r *run) buildReport() (*Report, error) {
	layout := topology.New(r.manifest)
	isDerived, newTracker := r.scenario == nil, measure.NewTracker
	var lossTimes []time.Duration
	if isDerived {
		observed := newProcessTable(layout, r.header)
		if err := r.replayEvents.replayPipelined(func(event *history.Event) { observed.observeEvent(event) }); err != nil {
			return nil, err
		}
		r.scenario, newTracker = observed.deriveScenario(), measure.NewTrackerWithoutTightBounds
		if r.kind == KindLedger {
			lossTimes = observed.listLossTimes(max(observed.now, r.duration))
		}
	}
	measured := layout
	if r.loweredManifest != nil {
		measured = topology.New(r.loweredManifest)
	}
	c := newCollector(r, layout, newTracker(measured, r.scenario, r.header.Origin, r.header.Speed), lossTimes)
	if err := r.replayEvents.replayPipelined(c.observeEvent); err != nil {
		return nil, err
	}
	report := c.finishReport()
	report.Version, report.Region, report.Kind, report.Speed = Version, r.manifest.Region, r.kind, float64(r.header.Speed)
	if r.kind == KindLedger {
		report.Reasons["preemption_count"] = "a recording does not show preemptions"
	}
	if isDerived {
		const reason = "it needs a scenario"
		report.Reasons["tight_bound_seconds"], report.Reasons["priority0_bound_seconds"] = reason, reason
	}
	return report, nil
}
