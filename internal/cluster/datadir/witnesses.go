package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/plan"
)

// WitnessFile exists on a machine that a leader has made a witness candidate.
const WitnessFile = "witness.json"

const (
	witnessDirectory = "witness"
	// firstWitnessPort is a witness's port, unless something else uses it at that address.
	firstWitnessPort = 7420
	// maxWitnessCandidates leaves five live witnesses when two thirds of the region is down.
	maxWitnessCandidates = 15
	maxWitnesses         = 5
	// maxCandidatesInNodeDomain leaves a whole set of witnesses outside a domain that powers a minority of the nodes.
	maxCandidatesInNodeDomain = maxWitnessCandidates - maxWitnesses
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

type witnessDocument struct {
	Version  int            `json:"version"`
	Endpoint netip.AddrPort `json:"endpoint"`
}

// ReadWitnessEndpoint returns where the machine's witness listens, or the zero value if it hosts none.
// With an error, it returns what ClusterFile says.
func (d *Directory) ReadWitnessEndpoint(machine region.MachineID) (netip.AddrPort, error) {
	initial, _ := d.Config.FindWitness(machine)
	var document witnessDocument
	content, err := os.ReadFile(filepath.Join(d.Path, WitnessFile))
	if errors.Is(err, fs.ErrNotExist) {
		return initial.Endpoint, nil
	}
	if err == nil {
		err = decodeVersionedJSON(content, &document, &document.Version)
	}
	if err != nil {
		return initial.Endpoint, fmt.Errorf("%s: %w", filepath.Join(d.Path, WitnessFile), err)
	}
	return document.Endpoint, nil
}

// WriteWitnessEndpoint atomically replaces and syncs WitnessFile.
func (d *Directory) WriteWitnessEndpoint(endpoint netip.AddrPort) error {
	encoded, err := json.Marshal(witnessDocument{FormatVersion, endpoint})
	if err != nil {
		return err
	}
	return d.replaceFile(WitnessFile, append(encoded, '\n'))
}

// CountActiveWitnesses returns how many of candidates should be in force: 5, 3 or 1, or 0 without candidates.
func CountActiveWitnesses(candidates []consensus.Witness) int {
	count := min(len(candidates), maxWitnesses)
	if count > 0 && count%2 == 0 {
		count--
	}
	return count
}

// buildInitialState puts the first witness candidates in force.
func (c *Cluster) buildInitialState() consensus.InitialState {
	count := CountActiveWitnesses(c.Witnesses)
	initial := consensus.InitialState{Witnesses: c.Witnesses[:count], SpareWitnesses: c.Witnesses[count:]}
	for _, node := range c.Nodes {
		initial.Members = append(initial.Members, node.ConvertToConsensus())
	}
	return initial
}

// IsWitnessDeclared reports whether compiled still has the witness's machine, at the witness's address.
func IsWitnessDeclared(witness consensus.Witness, compiled *plan.Plan) bool {
	return int(witness.Machine) < len(compiled.Machines) && !compiled.Machines[witness.Machine].IsRemoved &&
		compiled.Machines[witness.Machine].Address == witness.Endpoint.Addr()
}

// RenewWitnesses returns the candidates that compiled still declares, and then the best of its other machines.
// A domain with over maxCandidatesInNodeDomain yields its last ones to machines elsewhere. The added ones have no incarnation yet.
func (c *Cluster) RenewWitnesses(compiled *plan.Plan) ([]consensus.Witness, error) {
	witnesses := slices.DeleteFunc(slices.Clone(c.Witnesses), func(witness consensus.Witness) bool { return !IsWitnessDeclared(witness, compiled) })
	crowdedDomain := c.findCrowdedDomain(compiled)
	witnesses = dropSurplusWitnesses(witnesses, crowdedDomain, compiled)
	for _, id := range c.rankWitnessMachines(witnesses, crowdedDomain, compiled) {
		machine := &compiled.Machines[id]
		used := findMachineEndpoints(compiled, machine.Address)
		maps.Copy(used, listEndpoints(c.Nodes, witnesses))
		used[netip.AddrPortFrom(machine.Address, c.AnnouncementPort)] = true
		endpoint := netip.AddrPortFrom(machine.Address, firstWitnessPort)
		for ; used[endpoint]; endpoint = netip.AddrPortFrom(machine.Address, endpoint.Port()+1) {
			if endpoint.Port() == math.MaxUint16 {
				return nil, fmt.Errorf("machine %q needs a free port from %d up for its witness", machine.Name, firstWitnessPort)
			}
		}
		witnesses = append(witnesses, consensus.Witness{Machine: id, Name: machine.Name, Endpoint: endpoint})
	}
	return witnesses, nil
}

// findCrowdedDomain returns the domain with a minority of the nodes and at least maxCandidatesInNodeDomain, or region.NoDomain.
func (c *Cluster) findCrowdedDomain(compiled *plan.Plan) region.DomainID {
	members := DescribeMembership(column.Map(c.Nodes, Node.ConvertToConsensus), 0).Members
	domains, counts := c.FindWitnessDomains(compiled, members), map[string]int{}
	for _, witness := range c.Witnesses {
		name, isLimited := domains[witness.Machine]
		if counts[name]++; isLimited && counts[name] >= maxCandidatesInNodeDomain {
			return region.DomainID(slices.IndexFunc(compiled.Domains, func(domain plan.Domain) bool { return domain.Name == name && !domain.IsRemoved }))
		}
	}
	return region.NoDomain
}

func isMachineInDomain(machine region.MachineID, domain region.DomainID, compiled *plan.Plan) bool {
	return slices.Contains(compiled.Domains[compiled.Machines[machine].Domain].Path, domain)
}

// dropSurplusWitnesses removes the last witnesses of crowdedDomain, as far as machines outside it can replace them.
func dropSurplusWitnesses(witnesses []consensus.Witness, crowdedDomain region.DomainID, compiled *plan.Plan) []consensus.Witness {
	allowedCount := maxWitnessCandidates
	for id := 0; id < len(compiled.Machines) && allowedCount > maxCandidatesInNodeDomain; id++ {
		if !compiled.Machines[id].IsRemoved && !isMachineInDomain(region.MachineID(id), crowdedDomain, compiled) {
			allowedCount--
		}
	}
	var kept []consensus.Witness
	for _, witness := range witnesses {
		if isMachineInDomain(witness.Machine, crowdedDomain, compiled) {
			if allowedCount--; allowedCount < 0 {
				continue
			}
		}
		kept = append(kept, witness)
	}
	return kept
}

// chooseWitnesses returns the candidates of a new cluster, best first.
func chooseWitnesses(nodes []Node, compiled *plan.Plan) ([]consensus.Witness, error) {
	witnesses, err := (&Cluster{Nodes: nodes}).RenewWitnesses(compiled)
	for i := range witnesses {
		witnesses[i].Incarnation = consensus.InitialIncarnation
	}
	cluster := Cluster{Nodes: nodes, Witnesses: witnesses}
	return cluster.FindWitnessDomains(compiled, cluster.GetInitialMembership().Members).SpreadWitnesses(witnesses, CountActiveWitnesses(witnesses)), err
}

// rankWitnessMachines repeatedly takes the machine least likely to fail together with the ledger nodes
// and the earlier choices: one outside crowdedDomain, one without a node, and then, from the root down, in the emptiest domains.
func (c *Cluster) rankWitnessMachines(kept []consensus.Witness, crowdedDomain region.DomainID, compiled *plan.Plan) (ranked []region.MachineID) {
	countByAddress, countByDomain := map[netip.Addr]int{}, make([]int, len(compiled.Domains))
	occupyDomain := func(domain region.DomainID) {
		for ; domain != region.NoDomain; domain = compiled.Domains[domain].Parent {
			countByDomain[domain]++
		}
	}
	for _, node := range c.Nodes {
		countByAddress[node.RaftEndpoint.Addr()]++
		if domain := slices.IndexFunc(compiled.Domains, func(domain plan.Domain) bool { return domain.Name == node.Domain }); domain >= 0 {
			occupyDomain(region.DomainID(domain))
		}
	}
	for _, witness := range kept {
		occupyDomain(compiled.Machines[witness.Machine].Domain)
	}
	listed := column.Map(kept, func(witness consensus.Witness) region.MachineID { return witness.Machine })
	for len(kept)+len(ranked) < maxWitnessCandidates {
		var best region.MachineID
		var bestCost, cost []int
		for id := range region.MachineID(len(compiled.Machines)) {
			machine := &compiled.Machines[id]
			cost = append(cost[:0], 0, countByAddress[machine.Address])
			if isMachineInDomain(id, crowdedDomain, compiled) {
				cost[0] = 1
			}
			for _, domain := range slices.Backward(compiled.Domains[machine.Domain].Path) {
				cost = append(cost, countByDomain[domain])
			}
			if (bestCost == nil || slices.Compare(cost, bestCost) < 0) && !machine.IsRemoved && !slices.Contains(ranked, id) && !slices.Contains(listed, id) {
				best, bestCost = id, slices.Clone(cost)
			}
		}
		if bestCost == nil {
			break
		}
		ranked = append(ranked, best)
		occupyDomain(compiled.Machines[best].Domain)
	}
	return ranked
}
