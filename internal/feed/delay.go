package feed

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
)

// senderKey identifies the agent or the relay of a machine.
type senderKey struct {
	machine region.MachineID
	isRelay bool
}

// senderClock relates the clock of one process to the publisher's. It outlives the streams of that process,
// because the first request of a later one may wait in the socket of an idle connection.
type senderClock struct {
	nonce      region.Nonce
	offset     time.Duration // the least difference between a request's arrival and its send time
	sampleTime clock.Instant
}

// measureDelay sets the subscriber's delay for a request that has just arrived.
func (p *Publisher) measureDelay(now clock.Instant, subscriber *Subscriber, probe protocol.Probe) {
	const driftDivisor = 1000 // two clocks differ in rate by at most 1,000 ppm
	offset := now.Sub(probe.SendTime)
	if subscriber.clock == nil || subscriber.clock.nonce != probe.Nonce {
		key := senderKey{subscriber.machine, subscriber.isRelay}
		if known := p.clocks[key]; known == nil || known.nonce != probe.Nonce {
			p.clocks[key] = &senderClock{probe.Nonce, offset, now}
		}
		subscriber.clock = p.clocks[key]
	}
	sender := subscriber.clock
	sender.offset, sender.sampleTime = min(offset, sender.offset+now.Sub(sender.sampleTime)/driftDivisor), now
	subscriber.arrivalTime, subscriber.delay = now, offset-sender.offset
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
