package timing

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// planPauseTracker measures the time from the last entry before an activation to the first launch under its plan.
type planPauseTracker struct {
	appliedIndex                 region.LedgerIndex
	entryTime, previousEntryTime clock.Instant
	pauseTime                    clock.Instant // 0 unless a launch is awaited
	firstGeneration              region.Generation
	pauses                       samples
}

func (t *planPauseTracker) observeEvent(event *history.Event) {
	switch {
	case event.Kind == history.EntryApplied && event.LedgerIndex > t.appliedIndex:
		t.appliedIndex, t.entryTime, t.previousEntryTime = event.LedgerIndex, event.Time, t.entryTime
	case event.Kind == history.PlanActivated:
		t.pauseTime, t.firstGeneration = t.previousEntryTime, event.Generation
	case event.Kind == history.ProcessStart && t.pauseTime != 0 && event.Generation >= t.firstGeneration:
		t.pauses.addDelay(t.pauseTime, event.Time)
		t.pauseTime = 0
	}
}
