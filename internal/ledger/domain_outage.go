package ledger

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// RecentOutages is FindDomainOutages with the machines that have already returned. It is valid until the state changes.
type RecentOutages struct {
	state  *State
	counts []outageCounts
	// lossTimes has, by domain and in order, when the previous boots ended of the machines that are no longer affected.
	lossTimes [][]time.Duration
}

// FindRecentOutages visits every machine.
func (s *State) FindRecentOutages() *RecentOutages {
	outages := &RecentOutages{s, make([]outageCounts, len(s.plan.Domains)), make([][]time.Duration, len(s.plan.Domains))}
	for id := range region.MachineID(len(s.machines)) {
		domain := s.plan.Machines[id].Domain
		affectedCount := outages.counts[domain].affected
		s.countMachine(&outages.counts[domain], id, StatusUnheard)
		machine := &s.machines[id]
		if outages.counts[domain].affected == affectedCount && !s.plan.Machines[id].IsRemoved && machine.BootIndex > s.automaticHandoverIndex && machine.previousBoots[0].bootIndex != 0 {
			outages.lossTimes[domain] = append(outages.lossTimes[domain], machine.previousBoots[0].end.Time)
		}
	}
	for _, times := range outages.lossTimes {
		slices.Sort(times)
	}
	return outages
}

// Includes reports whether a newly rebooted machine is part of an outage of its domain. Machines that were lost together with it
// count also after their gates have opened, so neither a late boot nor a new leader changes the answer.
func (o *RecentOutages) Includes(id region.MachineID) bool {
	domain := o.state.plan.Machines[id].Domain
	counts := o.counts[domain]
	if previous := o.state.machines[id].previousBoots[0]; previous.bootIndex != 0 {
		first, _ := slices.BinarySearch(o.lossTimes[domain], previous.end.Time-outageWindow)
		end, _ := slices.BinarySearch(o.lossTimes[domain], previous.end.Time+outageWindow)
		counts.affected += end - first
	}
	return counts.isOutage()
}
