package datadir

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/plan"
)

// findMachineEndpoints returns the endpoints at address that discovery or an instance uses.
func findMachineEndpoints(compiled *plan.Plan, address netip.Addr) map[netip.AddrPort]bool {
	used := map[netip.AddrPort]bool{
		netip.AddrPortFrom(address, plan.RelayPort):            true,
		netip.AddrPortFrom(address, discovery.DefaultHTTPPort): true,
		netip.AddrPortFrom(address, discovery.DefaultDNSPort):  true,
	}
	for i := range compiled.Machines {
		if machine := &compiled.Machines[i]; machine.Address == address {
			for _, instance := range machine.Instances {
				used[netip.AddrPortFrom(address, compiled.Instances[instance].Port)] = true
			}
		}
	}
	return used
}

// assignEndpoints gives each ledger node its declared port for Raft, and for agents and operators
// the next two ports that no node, discovery or instance uses at that address.
func assignEndpoints(declared []manifest.Node, compiled *plan.Plan) ([]Node, error) {
	nodes, err := assignFreeEndpoints(declared, 1, map[netip.AddrPort]bool{}, compiled)
	for i := range nodes {
		if domain := declared[i].Domain; domain != region.NoDomain {
			nodes[i].Domain = compiled.Domains[domain].Name
		}
	}
	return nodes, err
}

func assignFreeEndpoints(declared []manifest.Node, firstID region.NodeID, used map[netip.AddrPort]bool, compiled *plan.Plan) ([]Node, error) {
	for _, node := range declared {
		used[netip.AddrPortFrom(node.Address, node.Port)] = true
		maps.Copy(used, findMachineEndpoints(compiled, node.Address))
	}
	nodes := make([]Node, len(declared))
	for i, node := range declared {
		var assigned []netip.AddrPort
		for port := node.Port; len(assigned) < 2; port++ {
			if port == math.MaxUint16 {
				return nil, fmt.Errorf("ledger node %q needs two free ports above its port %d", node.Name, node.Port)
			}
			if endpoint := netip.AddrPortFrom(node.Address, port+1); !used[endpoint] {
				used[endpoint] = true
				assigned = append(assigned, endpoint)
			}
		}
		nodes[i] = Node{
			ID: firstID + region.NodeID(i), Name: node.Name,
			RaftEndpoint: netip.AddrPortFrom(node.Address, node.Port), AgentEndpoint: assigned[0], OperatorEndpoint: assigned[1],
		}
	}
	return nodes, nil
}

func listEndpoints(nodes []Node, witnesses []consensus.Witness) map[netip.AddrPort]bool {
	used := map[netip.AddrPort]bool{}
	for _, node := range nodes {
		used[node.RaftEndpoint], used[node.AgentEndpoint], used[node.OperatorEndpoint] = true, true, true
	}
	for _, witness := range witnesses {
		used[witness.Endpoint] = true
	}
	return used
}

// ListEndpoints returns those of the witnesses and of the nodes of lumen init.
func (c *Cluster) ListEndpoints() map[netip.AddrPort]bool { return listEndpoints(c.Nodes, c.Witnesses) }

// PlaceNodes checks nodes that are to run beside members, and gives them endpoints and IDs from firstID up.
func (c *Cluster) PlaceNodes(requests []client.MemberRequest, firstID region.NodeID, members []client.Member, compiled *plan.Plan) ([]Node, error) {
	if firstID.Epoch() != (firstID - 1).Epoch() {
		return nil, fmt.Errorf("node ID %d is the last of its epoch", firstID-1)
	}
	used, usedNames := listEndpoints(nil, c.Witnesses), map[string]bool{}
	for _, member := range members {
		used[member.RaftEndpoint], used[member.AgentEndpoint], used[member.OperatorEndpoint] = true, true, true
		usedNames[strings.ToLower(member.Name)] = true
	}
	var declared []manifest.Node
	for _, request := range requests {
		name, endpoint, address := request.Name, request.RaftEndpoint, request.RaftEndpoint.Addr()
		used[netip.AddrPortFrom(address, c.AnnouncementPort)] = true
		switch {
		case !input.IsValidName(name):
			return nil, fmt.Errorf("node name %q is not a name that a manifest allows", name)
		case usedNames[strings.ToLower(name)]:
			return nil, fmt.Errorf("another node has the name %q", name)
		case endpoint.Port() == 0 || !address.IsGlobalUnicast() && !address.IsLoopback():
			return nil, fmt.Errorf("endpoint %s of node %q needs a unicast address and a port above 0", endpoint, name)
		case used[endpoint] || findMachineEndpoints(compiled, address)[endpoint]:
			return nil, fmt.Errorf("endpoint %s of node %q belongs to another node, an agent or an instance", endpoint, name)
		}
		used[endpoint], usedNames[strings.ToLower(name)] = true, true
		declared = append(declared, manifest.Node{Name: name, Address: address, Port: endpoint.Port()})
	}
	return assignFreeEndpoints(declared, firstID, used, compiled)
}
