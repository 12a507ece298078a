package datadir

import (
	"fmt"
	"maps"
	"math"
	"net/netip"

	"lumen/internal/discovery"
	"lumen/internal/manifest"
	"lumen/internal/plan"
	"lumen/internal/region"
)

// findMachineEndpoints returns the endpoints at address that discovery or an instance uses.
func findMachineEndpoints(compiled *plan.Plan, address netip.Addr) map[netip.AddrPort]bool {
	used := map[netip.AddrPort]bool{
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
	used := make(map[netip.AddrPort]bool)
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
			ID: region.NodeID(i + 1), Name: node.Name,
			RaftEndpoint: netip.AddrPortFrom(node.Address, node.Port), AgentEndpoint: assigned[0], OperatorEndpoint: assigned[1],
		}
	}
	return nodes, nil
}
