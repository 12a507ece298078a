package plan

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// RelayPort is where a relay candidate listens, on its machine's address.
	RelayPort = 7430
	// MaxRelayCandidates is the number of machines that can relay for one group.
	MaxRelayCandidates = 3

	maxRelayGroupSize = 128
	// A domain with fewer than minRelayGroupSize machines shares groups within its parent, or
	// the leader would have nearly a stream per machine.
	minRelayGroupSize = 16
)

// RelayGroup is a set of machines whose messages one relay merges. It lies within one power domain,
// so a power cut tends to take a relay and its machines together.
type RelayGroup struct {
	Machines   []region.MachineID // sorted
	Candidates []region.MachineID // best first
}

// GetRelayGroup returns the group of a machine.
func (p *Plan) GetRelayGroup(machine region.MachineID) *RelayGroup { return p.relayGroups[machine] }

// HasRelayGroupOf reports whether the group of a machine has the same members, candidates and candidate
// addresses as in other.
func (p *Plan) HasRelayGroupOf(other *Plan, machine region.MachineID) bool {
	group, otherGroup := p.GetRelayGroup(machine), other.GetRelayGroup(machine)
	return slices.Equal(group.Machines, otherGroup.Machines) && slices.EqualFunc(group.Candidates, otherGroup.Candidates,
		func(a, b region.MachineID) bool { return a == b && p.Machines[a].Address == other.Machines[b].Address })
}

func (p *Plan) assignRelayGroups() {
	pools := make([][]region.MachineID, len(p.Domains))
	for id := range p.Machines {
		pools[p.Machines[id].Domain] = append(pools[p.Machines[id].Domain], region.MachineID(id))
	}
	deepestFirst := make([]region.DomainID, len(p.Domains))
	for id := range deepestFirst {
		deepestFirst[id] = region.DomainID(id)
	}
	slices.SortStableFunc(deepestFirst, func(a, b region.DomainID) int { return cmp.Compare(len(p.Domains[b].Path), len(p.Domains[a].Path)) })

	usesRelayPort := p.markRelayPortUsers()
	p.relayGroups = make([]*RelayGroup, len(p.Machines))
	for _, domain := range deepestFirst {
		pool := pools[domain]
		if parent := p.Domains[domain].Parent; len(pool) < minRelayGroupSize && parent != region.NoDomain {
			pools[parent] = append(pools[parent], pool...)
			continue
		}
		slices.Sort(pool)
		groupCount := (len(pool) + maxRelayGroupSize - 1) / maxRelayGroupSize
		for i := range groupCount {
			p.addRelayGroup(pool[i*len(pool)/groupCount:(i+1)*len(pool)/groupCount], usesRelayPort)
		}
	}
}

// markRelayPortUsers returns, by machine, whether an instance there has RelayPort.
func (p *Plan) markRelayPortUsers() []bool {
	usesRelayPort := make([]bool, len(p.Machines))
	if p.compact != nil {
		for id := range p.compact.ports.FindAll(RelayPort, RelayPort) {
			usesRelayPort[p.compact.machines.Get(id)] = true
		}
	}
	for id := range p.Instances {
		if p.Instances[id].Port == RelayPort {
			usesRelayPort[p.Instances[id].Machine] = true
		}
	}
	return usesRelayPort
}

// addRelayGroup spaces the candidates evenly, because neighboring machines tend to share a rack.
func (p *Plan) addRelayGroup(machines []region.MachineID, usesRelayPort []bool) {
	eligible := slices.DeleteFunc(slices.Clone(machines), func(machine region.MachineID) bool { return usesRelayPort[machine] || p.Machines[machine].IsRemoved })
	group := &RelayGroup{Machines: machines}
	candidateCount := min(len(eligible), MaxRelayCandidates)
	for i := range candidateCount {
		group.Candidates = append(group.Candidates, eligible[i*len(eligible)/candidateCount])
	}
	for _, machine := range machines {
		p.relayGroups[machine] = group
	}
}
