package feed

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// CountReachedMachines returns the number of machines that requests have spoken for within silenceTimeout, which ends before any of
// them times out, and within MachineTimeout. Relays probe every node, so a follower counts those that it would reach as the leader.
func (p *Publisher) CountReachedMachines(now clock.Instant) (recentCount, heardCount int) {
	return p.countReachedSince(now.Add(-silenceTimeout)), p.countReachedSince(now.Add(-MachineTimeout))
}

func (p *Publisher) countReachedSince(since clock.Instant) (count int) {
	isGroupReached, directMachines := map[region.MachineID]bool{}, map[region.MachineID]bool{} // a group's key is its first machine
	for _, subscriber := range p.subscribers {
		switch {
		case subscriber.arrivalTime <= since || len(subscriber.machines) == 0:
		case !subscriber.isRelay:
			directMachines[subscriber.machine] = true
		case !isGroupReached[subscriber.machines[0]]:
			isGroupReached[subscriber.machines[0]] = true
			count += len(subscriber.machines)
		}
	}
	compiled := p.Plan()
	for machine := range directMachines {
		if int(machine) < len(compiled.Machines) && !compiled.Machines[machine].IsRemoved && !isGroupReached[compiled.GetRelayGroup(machine).Machines[0]] {
			count++
		}
	}
	return count
}
