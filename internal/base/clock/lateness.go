package clock

import "time"

// Lateness is the one estimator by which timeouts follow a slow network or host. It rises with the first late sample, because a
// timeout must have grown before the next one is lost. It then falls in one step: a gradual decay from a long pause would take as long again.
type Lateness struct {
	peak, nextPeak time.Duration // nextPeak is the largest sample since peakTime
	peakTime       Instant
}

// NoteSample takes a measured delay. A peak is kept for holdTime, and until the next sample after that.
func (l *Lateness) NoteSample(now Instant, sample, holdTime time.Duration) {
	l.nextPeak = max(l.nextPeak, sample)
	if l.nextPeak >= l.peak || now.Sub(l.peakTime) >= holdTime {
		l.peak, l.nextPeak, l.peakTime = l.nextPeak, 0, now
	}
}

// Peak returns the largest recent sample, and at least 0.
func (l *Lateness) Peak() time.Duration { return l.peak }
