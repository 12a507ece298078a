package datadir

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"path/filepath"
	"slices"

	"lumen/internal/consensus"
	"lumen/internal/manifest"
	"lumen/internal/plan"
	"lumen/internal/region"
)

const (
	witnessDirectory = "witness"
	// firstWitnessPort is a witness's port, unless something else uses it at that address.
	firstWitnessPort = 7420
	// maxWitnessCandidates leaves five live witnesses when two thirds of the region is down.
	maxWitnessCandidates = 15
	maxWitnesses         = 5
)

// GetWitnessDirectory returns the directory of the witness that a machine's agent may host.
func (d *Directory) GetWitnessDirectory() string { return filepath.Join(d.Path, witnessDirectory) }

// FindWitness returns the witness that the agent of machine must host, if any.
func (c *Cluster) FindWitness(machine region.MachineID) (consensus.Witness, bool) {
	for _, witness := range c.Witnesses {
		if witness.Machine == machine {
			return witness, true
		}
	}
	return consensus.Witness{}, false
}

// buildInitialState puts the first 5, 3 or 1 witness candidates in force.
func (c *Cluster) buildInitialState() consensus.InitialState {
	count := min(len(c.Witnesses), maxWitnesses)
	if count > 0 && count%2 == 0 {
		count--
	}
	initial := consensus.InitialState{Witnesses: c.Witnesses[:count], SpareWitnesses: c.Witnesses[count:]}
	for _, node := range c.Nodes {
		initial.Members = append(initial.Members, node.ConvertToConsensus())
	}
	return initial
}

// chooseWitnesses returns the witness candidates, best first.
func chooseWitnesses(declared []manifest.Node, nodes []Node, compiled *plan.Plan) (witnesses []consensus.Witness, err error) {
	for _, id := range rankWitnessMachines(declared, compiled) {
		machine := &compiled.Machines[id]
		used := findMachineEndpoints(compiled, machine.Address)
		maps.Copy(used, listEndpoints(nodes, witnesses))
		endpoint := netip.AddrPortFrom(machine.Address, firstWitnessPort)
		for ; used[endpoint]; endpoint = netip.AddrPortFrom(machine.Address, endpoint.Port()+1) {
			if endpoint.Port() == math.MaxUint16 {
				return nil, fmt.Errorf("machine %q needs a free port from %d up for its witness", machine.Name, firstWitnessPort)
			}
		}
		witnesses = append(witnesses, consensus.Witness{Machine: id, Name: machine.Name, Endpoint: endpoint, Incarnation: consensus.InitialIncarnation})
	}
	return witnesses, nil
}

// rankWitnessMachines repeatedly takes the machine least likely to fail together with the ledger nodes
// and the earlier choices: one without a node, and then, from the root down, in the emptiest domains.
func rankWitnessMachines(nodes []manifest.Node, compiled *plan.Plan) (ranked []region.MachineID) {
	countByAddress, countByDomain := map[netip.Addr]int{}, make([]int, len(compiled.Domains))
	occupyDomain := func(domain region.DomainID) {
		for ; domain != region.NoDomain; domain = compiled.Domains[domain].Parent {
			countByDomain[domain]++
		}
	}
	for _, node := range nodes {
		countByAddress[node.Address]++
		occupyDomain(node.Domain)
	}
	for len(ranked) < min(maxWitnessCandidates, len(compiled.Machines)) {
		var best region.MachineID
		var bestCost, cost []int
		for id := range region.MachineID(len(compiled.Machines)) {
			machine := &compiled.Machines[id]
			cost = append(cost[:0], countByAddress[machine.Address])
			for _, domain := range slices.Backward(compiled.Domains[machine.Domain].Path) {
				cost = append(cost, countByDomain[domain])
			}
			if (bestCost == nil || slices.Compare(cost, bestCost) < 0) && !slices.Contains(ranked, id) {
				best, bestCost = id, slices.Clone(cost)
			}
		}
		ranked = append(ranked, best)
		occupyDomain(compiled.Machines[best].Domain)
	}
	return ranked
}
