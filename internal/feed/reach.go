package feed

import (
	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
)

// CountReachedMachines returns the number of machines that requests have spoken for within silenceTimeout, which ends before any of
// them times out, and within MachineTimeout. Relays probe every node, so a follower counts those that it would reach as the leader.
func (p *Publisher) CountReachedMachines(now clock.Instant) (recentCount, heardCount int) {
	return p.countReachedSince(now.Add(-silenceTimeout)), p.countReachedSince(now.Add(-MachineTimeout))
}

// countReachedSince counts a relay only for the machines that it hears.
func (p *Publisher) countReachedSince(since clock.Instant) int {
	reached := bitset.New(uint(len(p.Plan().Machines)))
	for _, subscriber := range p.subscribers {
		for position, machine := range subscriber.machines {
			reachTime := subscriber.arrivalTime
			if position < len(subscriber.overdueTimes) {
				reachTime = reachTime.Add(-subscriber.overdueTimes[position])
			}
			if reachTime > since {
				reached.Set(uint(machine))
			}
		}
	}
	return int(reached.Count())
}
