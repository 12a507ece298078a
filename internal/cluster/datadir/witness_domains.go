package datadir

import (
	"net/netip"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/plan"
)

// FindNodeDomain returns the power domain of the ledger node at address: that of the machine with the
// address, or else the one that initialNodes declare for it, or else region.NoDomain.
func FindNodeDomain(compiled *plan.Plan, address netip.Addr, initialNodes []Node) region.DomainID {
	if i := slices.IndexFunc(compiled.Machines, func(m plan.Machine) bool { return m.Address == address && !m.IsRemoved }); i >= 0 {
		return compiled.Machines[i].Domain
	}
	if i := slices.IndexFunc(initialNodes, func(n Node) bool { return n.RaftEndpoint.Addr() == address }); i >= 0 {
		if id := slices.IndexFunc(compiled.Domains, func(d plan.Domain) bool { return d.Name == initialNodes[i].Domain }); id >= 0 {
			return region.DomainID(id)
		}
	}
	return region.NoDomain
}

// FindWitnessDomains returns the domains that limit the choice among the cluster's witness candidates, given its present members.
func (c *Cluster) FindWitnessDomains(compiled *plan.Plan, members []client.Member) consensus.WitnessDomains {
	nodeCounts := map[region.DomainID]int{}
	for _, member := range members {
		if domain := FindNodeDomain(compiled, member.RaftEndpoint.Addr(), c.Nodes); domain != region.NoDomain {
			for _, ancestor := range compiled.Domains[domain].Path {
				nodeCounts[ancestor]++
			}
		}
	}
	domains := consensus.WitnessDomains{}
	for _, witness := range c.Witnesses {
		if !IsWitnessDeclared(witness, compiled) {
			continue
		}
		for _, domain := range compiled.Domains[compiled.Machines[witness.Machine].Domain].Path { // from the leaf up
			if count := nodeCounts[domain]; count > 0 && 2*count < len(members) {
				domains[witness.Machine] = compiled.Domains[domain].Name
			}
		}
	}
	return domains
}
