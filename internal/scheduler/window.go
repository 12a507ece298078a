package scheduler

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/ledger"
)

// journal/windows.md has the measurements behind these values.
const (
	// firstDrainTime is how long a collapsed dependency gets almost no load. Nothing shows when one that passes its probes has recovered.
	firstDrainTime = 90 * time.Second
	maxCutCount    = 4
	// After a drain the limit is the load that caused it over one of these.
	firstDivisor  = 6.0
	repeatDivisor = 3.0
	// Each start moves the limit by a gain. The first makes it grow by half in the time of one start. The second
	// applies above thresholdShare of a load that has been too much, and near a limit that has had to shrink.
	searchGain     = 0.4
	steadyGain     = 0.15
	thresholdShare = 0.5
	// Far above the threshold, whatever has caused it no longer holds. The gain is searchGain again from steadyRatio
	// times the threshold, and escapeGain from escapeRatio times.
	steadyRatio, escapeRatio = 2, 4
	escapeGain               = 1.0
	// bindingShare of the limit must be in use for starts to say something about it.
	bindingShare = 0.7
	// storedLimitTolerance is the relative change of a limit that is worth a ledger record.
	storedLimitTolerance = 0.15
)

// window is the controller of one bound on concurrent starts. It knows nothing about what those starts load.
type window struct {
	ledger.Window         // its Limit is the one that was last stored
	limit         float64 // at a share of 1
	share         float64 // of its capacity that the loaded thing has now
	load          int32
	residue       int32   // during a drain: the part of load from before it that no preemption can end
	minLimit      float64 // only a cut, which is tested, goes below it
	peakLimit     float64 // since the last cut
	isChanged     bool    // since it was last stored
}

func newWindow(record ledger.Window) *window {
	return &window{Window: record, limit: float64(record.Limit), minLimit: float64(record.Limit) / 2, share: 1}
}

// getSize returns how many starts the window admits now.
func (w *window) getSize() int32 {
	if w.State == ledger.WindowDraining {
		return max(w.residue+1, w.getDrainSize())
	}
	return int32(max(1, w.limit*w.share))
}

// getDrainSize returns the number of starts that go on during a drain. They time their services without load.
func (w *window) getDrainSize() int32 {
	return int32(max(1, min(w.limit*w.share, math.Sqrt(float64(w.Overload.Load))/2/math.Pow(4, float64(w.CutCount)))))
}

func (w *window) isFull() bool { return w.load >= w.getSize() }

func (w *window) isBinding(load int32) bool {
	return float64(load) >= bindingShare*float64(w.getSize())
}

// cut begins a drain, which has yet to get its Deadline. Starts have finished under carriedLoad, if not always on time.
func (w *window) cut(overload ledger.Overload, carriedLoad float64) {
	load, divisor := float64(overload.Load)/w.share, firstDivisor
	if w.State != ledger.WindowRemoved {
		load, divisor = min(load, max(w.limit, w.peakLimit)), repeatDivisor
	}
	w.limit = max(1, load/divisor, min(load/2, math.Sqrt(load)), min(load/repeatDivisor, carriedLoad/w.share/2))
	w.Limit = int(math.Round(w.limit))
	w.residue, w.minLimit, w.peakLimit = 0, w.limit/2, 0
	w.Overload, w.Threshold, w.CutCount = overload, int(thresholdShare*load), min(w.CutCount+1, maxCutCount)
	w.setState(ledger.WindowDraining, 0)
}

func (w *window) getDrainTime() time.Duration { return firstDrainTime << max(0, w.CutCount-1) }

func (w *window) setState(state ledger.WindowState, deadline time.Duration) {
	w.State, w.Deadline, w.isChanged = state, deadline, true
}

// adjustLimit moves the limit toward the load at which the scores of the starts cancel. That needs no model of the slowdown
// or of the spread of durations, and is just above the load from which a greater one finishes no more starts a second.
func (w *window) adjustLimit(score float64, endedCount int32) {
	if !w.isBinding(w.load + endedCount) {
		return
	}
	gain := searchGain
	switch ratio := w.limit / float64(max(1, w.Threshold)); {
	case score <= 0 || ratio < 1:
	case ratio < steadyRatio:
		gain = steadyGain
	case ratio > escapeRatio:
		gain = escapeGain
	}
	gain += 1 / max(2, float64(w.getSize())) // at least one more start in each round
	w.limit = max(1, w.minLimit, w.limit/2, w.limit+gain*score/w.share)
	w.peakLimit = max(w.peakLimit, w.limit)
	if threshold := int(w.peakLimit / (1 + searchGain)); w.limit < (1-steadyGain)*w.peakLimit-2 && (threshold < w.Threshold || threshold > steadyRatio*w.Threshold) {
		w.Threshold, w.isChanged = threshold, true
	}
	if w.limit > (1+storedLimitTolerance)*float64(w.Limit) && w.CutCount > 0 {
		w.CutCount, w.isChanged = 0, true
	}
	w.isChanged = w.isChanged || math.Abs(w.getProvenLimit()-float64(w.Limit)) > storedLimitTolerance*float64(w.Limit)+1
}

// getProvenLimit omits the latest growth, under which no start has finished yet.
func (w *window) getProvenLimit() float64 {
	return min(w.limit, max(float64(w.Limit), w.limit/(1+searchGain)))
}

// raiseMinLimit follows each test without a result, so that an unproven window ends even if its starts are late.
func (w *window) raiseMinLimit() {
	w.minLimit = (1+searchGain)*max(w.minLimit, float64(w.Limit)) + 1
	w.limit = max(w.limit, w.minLimit)
}

// doubleLimit follows a long time in which the window was full, and no start ended on time.
func (w *window) doubleLimit() { w.limit, w.isChanged = 2*max(w.limit, 1/w.share), true }

// takeRecord returns what to store.
func (w *window) takeRecord() ledger.Window {
	w.Limit, w.isChanged = int(math.Round(w.getProvenLimit())), false
	return w.Window
}
