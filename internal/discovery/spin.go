package discovery

import "time"

// A worker that has answered spinLookupCount lookups within spinWindow polls for spinDuration without
// sleeping. In a virtual machine, workers that sleep between batches tend to wake on one core, and the
// backlog then grows for several milliseconds (journal/lookup-speed.md).
const (
	spinLookupCount = 100
	spinWindow      = 5 * time.Millisecond
	spinDuration    = 20 * time.Millisecond
)

type spinPolicy struct {
	windowStart, spinEnd time.Time
	lookupCount          int
}

// recordBatch reports whether the worker should poll again without sleeping.
func (s *spinPolicy) recordBatch(lookupCount int) bool {
	now := time.Now()
	if now.Sub(s.windowStart) > spinWindow {
		s.windowStart, s.lookupCount = now, 0
	}
	if s.lookupCount += lookupCount; s.lookupCount >= spinLookupCount {
		s.spinEnd = now.Add(spinDuration)
	}
	return now.Before(s.spinEnd)
}
