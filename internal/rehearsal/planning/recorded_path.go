package planning

import (
	"time"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// PathRecorder finds the critical path of a run that has been recorded.
type PathRecorder struct{ log *eventLog }

// NewPathRecorder returns a recorder that has seen no event.
func NewPathRecorder(compiled *plan.Plan) PathRecorder { return PathRecorder{newEventLog(compiled)} }

// RecordEvent takes the next event, whose time is scenario time since power-on. Each process may be ready only once.
func (r PathRecorder) RecordEvent(event history.Event) { r.log.recordEvent(event) }

// maxRepairDelay is the longest time from an operator's action to a start that it is taken to have caused.
const maxRepairDelay = 2 * time.Minute

// FindCriticalPath returns the path to settledSeconds, or if that is nil to the last ready event. repairTimes are
// those of the operators' actions that can let a start proceed, in order.
func (r PathRecorder) FindCriticalPath(settledSeconds *float64, repairTimes []time.Duration) *CriticalPath {
	steps := r.log.tracePath(findPathEnd(settledSeconds))
	for _, step := range steps {
		for _, repairTime := range repairTimes {
			// The time of an action is rounded.
			if delay := step.lastStartTime - repairTime; repairTime > step.eligibleTime && delay >= -time.Millisecond && delay <= maxRepairDelay {
				step.repairTime = min(repairTime, step.lastStartTime)
			}
		}
	}
	r.log.attributeTimes(steps)
	return describePath(r.log.plan, steps)
}

func findPathEnd(settledSeconds *float64) time.Duration {
	if settledSeconds == nil {
		return scenario.Never
	}
	return time.Duration(*settledSeconds*float64(time.Second)) + time.Millisecond/2 // it was rounded
}
