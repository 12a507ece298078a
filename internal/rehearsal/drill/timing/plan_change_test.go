package timing

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
)

func TestPlanChangePauseRunsFromTheEntryBeforeToTheFirstNewLaunch(t *testing.T) {
	var tracker planPauseTracker
	for milliseconds, event := range []history.Event{
		1: {Kind: history.EntryApplied, LedgerIndex: 7},
		2: {Kind: history.EntryApplied, LedgerIndex: 7}, // on a follower
		3: {Kind: history.EntryApplied, LedgerIndex: 8},
		4: {Kind: history.PlanActivated, LedgerIndex: 8, Generation: 2},
		5: {Kind: history.ProcessStart, Generation: 1},
		6: {Kind: history.ProcessStart, Generation: 2},
		7: {Kind: history.ProcessStart, Generation: 2},
	} {
		event.Time = clock.Instant(time.Duration(milliseconds) * time.Millisecond)
		tracker.observeEvent(&event)
	}
	if !slices.Equal(tracker.pauses, samples{5}) {
		t.Errorf("pauses = %v ms, expected [5]", tracker.pauses)
	}
}
