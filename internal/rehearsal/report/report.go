// Package report describes one recovery after the fact: a real one from the ledger nodes' recordings, or a drill
// or a simulation from its history.
package report

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/planning"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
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

// HasFindings reports whether the run broke a promise, stalled or left a service unserved.
func (r *Report) HasFindings() bool { return r.getResult().HasFindings() }

func (r *Report) getResult() rehearsal.Result {
	return rehearsal.Result{Measures: r.Measures, Report: r.Verdict.Report}
}

// SetVerdict replaces the verdict by the result of checking a record of the given kind, and completes the report.
func (r *Report) SetVerdict(kind Kind, checked verify.Report) {
	r.Verdict = newVerdict(kind, checked)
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
	// listActions is set if the events do not hold the actions.
	listActions func() []Action
}

// buildReport leaves out the verdict and the summary.
func (r *run) buildReport() (*Report, error) {
	layout := topology.New(r.manifest)
	isDerived, newTracker := r.scenario == nil, measure.NewTracker
	if isDerived {
		observed := newProcessTable(layout, r.header)
		if err := r.replayEvents.replayPipelined(func(event *history.Event) { observed.observeEvent(event) }); err != nil {
			return nil, err
		}
		r.scenario, newTracker = observed.deriveScenario(), measure.NewTrackerWithoutTightBounds
	}
	c := newCollector(r, layout, newTracker(layout, r.scenario, r.header.Origin, r.header.Speed))
	if err := r.replayEvents.replayPipelined(c.observeEvent); err != nil {
		return nil, err
	}
	report := c.finishReport()
	report.Version, report.Region, report.Kind, report.Speed = Version, r.manifest.Region, r.kind, float64(r.header.Speed)
	if isDerived {
		const reason = "it needs a scenario"
		report.Reasons["tight_bound_seconds"], report.Reasons["priority0_bound_seconds"] = reason, reason
	}
	return report, nil
}
