package clock

import (
	"slices"
	"testing"
	"time"
)

func TestLatenessRisesAtOnceAndFallsAfterItsHoldTime(t *testing.T) {
	var lateness Lateness
	var actual []time.Duration
	for now, sample := range []time.Duration{-1, 9, 5, 1, 1, 1, 7} {
		lateness.NoteSample(Instant(now), sample, 2)
		actual = append(actual, lateness.Peak())
	}
	if expected := []time.Duration{0, 9, 9, 5, 5, 1, 7}; !slices.Equal(actual, expected) {
		t.Errorf("peaks = %v, expected %v", actual, expected)
	}
}
