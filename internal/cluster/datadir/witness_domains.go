package datadir

import (
	"maps"
	"net/netip"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

func (l Launches) addNodeDomains(declared *manifest.Manifest) {
	launch := l[manifest.OrchestratorID]
	launch.NodeDomains = map[netip.Addr]string{}
	for _, node := range declared.Orchestrator.Nodes {
		if node.Domain != region.NoDomain {
			launch.NodeDomains[node.Address] = declared.Domains[node.Domain].Name
		}
	}
	if len(launch.NodeDomains) > 0 {
		l[manifest.OrchestratorID] = launch
	}
}

// MergeNodeDomains returns the declared domain of each node's address: that in launches, or else that of lumen init.
func (c *Cluster) MergeNodeDomains(launches Launches) map[netip.Addr]string {
	domains := map[netip.Addr]string{}
	for _, node := range c.Nodes {
		if node.Domain != "" {
			domains[node.RaftEndpoint.Addr()] = node.Domain
		}
	}
	maps.Copy(domains, launches[manifest.OrchestratorID].NodeDomains)
	return domains
}

// ReplaceNodes returns a copy of the cluster whose nodes are members, in the domains of MergeNodeDomains.
func (c *Cluster) ReplaceNodes(members []client.Member, launches Launches) *Cluster {
	present, domains := *c, c.MergeNodeDomains(launches)
	present.Nodes = column.Map(members, func(m client.Member) Node {
		return Node{
			ID: region.NodeID(m.ID), Name: m.Name, Domain: domains[m.RaftEndpoint.Addr()],
			RaftEndpoint: m.RaftEndpoint, AgentEndpoint: m.AgentEndpoint, OperatorEndpoint: m.OperatorEndpoint,
		}
	})
	return &present
}

// FindNodeDomain returns the power domain of the ledger node at address: that of the machine with the
// address, or else the one that nodes declare for it, or else region.NoDomain.
func FindNodeDomain(compiled *plan.Plan, address netip.Addr, nodes []Node) region.DomainID {
	if i := slices.IndexFunc(compiled.Machines, func(m plan.Machine) bool { return m.Address == address && !m.IsRemoved }); i >= 0 {
		return compiled.Machines[i].Domain
	}
	if i := slices.IndexFunc(nodes, func(n Node) bool { return n.RaftEndpoint.Addr() == address }); i >= 0 {
		if id := slices.IndexFunc(compiled.Domains, func(d plan.Domain) bool { return d.Name == nodes[i].Domain && !d.IsRemoved }); id >= 0 {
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
