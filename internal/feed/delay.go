package feed

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/feed/protocol"
)

// measureDelay sets the subscriber's delay for a request that has just arrived.
func (s *Subscriber) measureDelay(now clock.Instant, probe protocol.Probe) {
	const driftDivisor = 1000 // two clocks differ in rate by at most 1,000 ppm
	offset := now.Sub(probe.SendTime)
	s.clockOffset += now.Sub(s.arrivalTime) / driftDivisor
	if probe.Nonce != s.probe.Nonce || offset < s.clockOffset {
		s.clockOffset = offset
	}
	s.arrivalTime, s.delay = now, offset-s.clockOffset
}

// ComputeMedianDelay returns the delay that the latest requests for more than half of the subscribed
// machines have had, if it exceeds BurstInterval. So many are late only if the publisher is. Silent streams do not count.
func (p *Publisher) ComputeMedianDelay(now clock.Instant) time.Duration {
	var late []*Subscriber
	machineCount, lateCount := 0, 0
	for _, subscriber := range p.subscribers {
		if now.Sub(subscriber.arrivalTime) >= silenceTimeout {
			continue
		}
		machineCount += len(subscriber.machines)
		if subscriber.delay > BurstInterval {
			late = append(late, subscriber)
		}
	}
	slices.SortFunc(late, func(a, b *Subscriber) int { return cmp.Compare(b.delay, a.delay) })
	for _, subscriber := range late {
		lateCount += len(subscriber.machines)
		if 2*lateCount > machineCount {
			return subscriber.delay
		}
	}
	return 0
}
