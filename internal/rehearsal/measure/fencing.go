package measure

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// canBeFenced reports whether the fence agent can read a machine as off, alone or with a domain, given which machines are.
func canBeFenced(layout *topology.Topology, machine region.MachineID, isOff func(region.MachineID) bool) bool {
	isDark := func(domain region.DomainID) bool {
		if !layout.Fencing.CanQuery("domain", layout.Domains[domain].Name) {
			return false
		}
		for other := range region.MachineID(len(layout.Machines)) {
			if !isOff(other) && slices.Contains(layout.Ancestors[other], domain) {
				return false
			}
		}
		return true
	}
	return isOff(machine) && (layout.Fencing.CanQuery("machine", layout.Machines[machine].Name) || slices.ContainsFunc(layout.Ancestors[machine], isDark))
}

// sumFullDraws returns, by domain, the draw of all its instances with one of them starting.
func sumFullDraws(layout *topology.Topology) []region.Milliwatts {
	draws, surges := slices.Clone(layout.IdleDraw), make([]region.Milliwatts, len(layout.Domains))
	for machine, hosted := range layout.Hosted {
		var steady, surge region.Milliwatts
		for _, id := range hosted {
			service := &layout.Services[layout.ServiceOf[id]]
			steady, surge = steady+region.Milliwatts(getPowerDemand(service).steady), max(surge, getGroupSurge(service))
		}
		for _, domain := range layout.Ancestors[machine] {
			draws[domain], surges[domain] = draws[domain]+steady, max(surges[domain], surge)
		}
	}
	for domain := range draws {
		draws[domain] += surges[domain]
	}
	return draws
}

// noteStrandedStarts precedes the end of a machine's processes by a power cut. The ledger keeps charging the start_watts
// of its starts, and of those that it grants before it notices.
func (t *Tracker) noteStrandedStarts(machine region.MachineID) {
	t.machines[machine].strandedSurge = 0
	for _, id := range t.layout.Hosted[machine] {
		if service := &t.layout.Services[t.layout.ServiceOf[id]]; !t.instances[id].ready || service.Warmup > 0 {
			t.machines[machine].strandedSurge += service.StartWatts - region.Milliwatts(getPowerDemand(service).steady)
		}
	}
}

// getReleaseDelay returns how long after the last progress the power of dead machines may yet go to instances that wait.
func (t *Tracker) getReleaseDelay() time.Duration {
	if t.pendingInstances == 0 {
		return 0
	}
	draws, hasDeadMachine := slices.Clone(t.fullDraws), false
	for id := range region.MachineID(len(t.machines)) {
		if t.isDead(id) {
			hasDeadMachine = true
			for _, domain := range t.layout.Ancestors[id] {
				draws[domain] += t.machines[id].strandedSurge
			}
		}
	}
	for domain, draw := range draws {
		if hasDeadMachine && draw > t.budgets[domain] {
			return getReplaceAfter(t.layout)
		}
	}
	return 0
}
