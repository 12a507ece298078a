package feed

import (
	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
)

// CountReachedMachines returns the number of machines that requests have spoken for within silenceTimeout, which ends before any of
// them times out, and within MachineTimeout. Relays probe every node, so a follower counts those that it would reach as the leader.
func (p *Publisher) CountReachedMachines(now clock.Instant) (recentCount, heardCount int) {
	recentTime, heardTime := now.Add(-silenceTimeout), now.Add(-MachineTimeout)
	return p.countReachedSince(recentTime, recentTime), p.countReachedSince(heardTime, heardTime)
}

// CountConnectedMachines is the heardCount of CountReachedMachines without the streams that have been silent for silenceTimeout.
// A partition lowers it before any machine times out, and agents that are only late behind a relay do not.
func (p *Publisher) CountConnectedMachines(now clock.Instant) int {
	return p.countReachedSince(now.Add(-MachineTimeout), now.Add(-silenceTimeout))
}

// countReachedSince counts a relay only for the machines that it hears, and no stream that has been silent since streamTime.
func (p *Publisher) countReachedSince(since, streamTime clock.Instant) int {
	reached := bitset.New(uint(len(p.Plan().Machines)))
	for _, subscriber := range p.subscribers {
		for position, machine := range subscriber.machines {
			reachTime := subscriber.arrivalTime
			if position < len(subscriber.overdueTimes) {
				reachTime = reachTime.Add(-subscriber.overdueTimes[position])
			}
			if reachTime > since && subscriber.arrivalTime > streamTime {
				reached.Set(uint(machine))
			}
		}
	}
	return int(reached.Count())
}
