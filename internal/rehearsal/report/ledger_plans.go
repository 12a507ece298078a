package report

import (
	"time"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/server/recording"
)

// recordedRecovery measures the recording of one recovery against the plans that it holds.
type recordedRecovery struct {
	index, endIndex  uint64
	segments         []recording.Segment
	lowestMinReadies map[string]int // by name, because a later plan may reuse a service's ID
	formerPlans      []formerPlan   // in order
}

// formerPlan names a plan that another replaced at endTime. It omits the plan, so that few are in memory at once.
type formerPlan struct {
	revision plan.Revision
	endTime  time.Duration
}

// buildReport projects all entries on compiled. It also returns the translator that has seen them.
func (s *recordedRecovery) buildReport(r run, compiled *plan.Plan) (report *Report, events *translator, err error) {
	projected := newProjection(compiled)
	if len(s.lowestMinReadies) > 0 {
		r.loweredManifest = projected.lowerMinReadies(s.lowestMinReadies)
	}
	r.manifest, r.replayEvents = projected.manifest, func(observe func(*history.Event)) error {
		events = newTranslator(projected, s.index, observe)
		events.omitsLedgerOutages = true
		recording.Merge(s.segments, s.endIndex, events.translateEntry)
		return nil
	}
	report, err = r.buildReport()
	return report, events, err
}

// selectReport returns the report of the plan that was active when the recovery ended. latest is that of the last plan.
// A plan change that leaves fewer services unserved is a repair, and so a part of the recovery however late it comes.
func (s *recordedRecovery) selectReport(r run, latest *Report) (*Report, error) {
	for _, former := range s.formerPlans {
		compiled := s.findPlan(former.revision)
		if compiled == nil {
			continue
		}
		r.duration = max(r.duration, former.endTime)
		report, _, err := s.buildReport(r, compiled)
		if err != nil {
			return nil, err
		}
		if report.EndSeconds < measure.ToSeconds(former.endTime) && report.ServicesUnserved <= latest.ServicesUnserved {
			report.Incidents = latest.Incidents
			return report, nil
		}
	}
	return latest, nil
}

// findPlan returns nil if the segments with revision can no longer be read.
func (s *recordedRecovery) findPlan(revision plan.Revision) (found *plan.Plan) {
	recording.Merge(s.segments, s.endIndex, func(step recording.Step) {
		if step.Plan.Revision == revision {
			found = step.Plan
		}
	})
	return found
}
