package planning

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// PathRecorder finds the critical path of a run that has been recorded.
type PathRecorder struct{ log *eventLog }

// NewPathRecorder returns a recorder that has seen no event.
func NewPathRecorder(compiled *plan.Plan) PathRecorder { return PathRecorder{newEventLog(compiled)} }

// RecordEvent takes the next event, whose time is scenario time since power-on.
func (r PathRecorder) RecordEvent(event history.Event) { r.log.recordEvent(event) }

// LowerMinReady notes that an operator has lowered the min_ready of a service to count.
func (r PathRecorder) LowerMinReady(now time.Duration, service region.ServiceID, count int) {
	r.log.lowerMinReady(now, service, count)
}

// maxRepairDelay is the longest time from an operator's action to a start that it is taken to have caused.
const maxRepairDelay = 2 * time.Minute

// Repair is an operator's action that can let a start proceed.
type Repair struct {
	Time time.Duration
	// EndsAttempts is set if it can end a backoff or a hung start. Any other precedes the first attempt that it causes.
	EndsAttempts bool
	Covers       func(region.InstanceID, plan.Instance) bool
}

// LedgerOutage is a time without a leader.
type LedgerOutage struct{ Begin, End time.Duration }

// FindCriticalPath returns the path to settledSeconds, or if that is nil to the last ready event. repairs and outages are in time order.
func (r PathRecorder) FindCriticalPath(settledSeconds *float64, repairs []Repair, outages []LedgerOutage) *CriticalPath {
	steps := r.log.tracePath(findPathEnd(settledSeconds))
	for _, step := range steps {
		for _, repair := range repairs {
			startTime := step.startTime
			if repair.EndsAttempts {
				startTime = step.lastStartTime
			}
			// The time of an action is rounded.
			delay := startTime - repair.Time
			if repair.Time > step.eligibleTime && delay >= -time.Millisecond && delay <= maxRepairDelay && repair.Covers(step.instance, r.log.getPlacement(step.instance)) {
				step.repairTime = max(step.repairTime, min(repair.Time, startTime))
			}
		}
		if step.endsWithLowering {
			step.repairTime = step.readyTime
		}
	}
	r.log.attributeTimes(steps, outages)
	return describePath(r.log.plan, steps)
}

func findPathEnd(settledSeconds *float64) time.Duration {
	if settledSeconds == nil {
		return scenario.Never
	}
	return time.Duration(*settledSeconds*float64(time.Second)) + time.Millisecond/2 // it was rounded
}
