package scenario

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// ListMachines returns the machines that the target of f contains. A power cut follows the true wiring.
func (s *Scenario) ListMachines(f *Fault, declared *manifest.Manifest) []region.MachineID {
	if f.Target == TargetMachine {
		return []region.MachineID{f.Machine}
	}
	var machines []region.MachineID
	for id := range region.MachineID(len(declared.Machines)) {
		domain := declared.Machines[id].Domain
		if f.Action == PowerCut {
			domain = s.Power.GetFeed(id, declared)
		}
		if f.containsDomain(declared, domain) {
			machines = append(machines, id)
		}
	}
	return machines
}

// HasNodeTarget reports whether the fault is one of the disks of ledger nodes.
func (f *Fault) HasNodeTarget() bool { return f.Target >= TargetLeader }

// NeedsLeader reports whether the fault's hosts depend on which ledger node leads.
func (f *Fault) NeedsLeader() bool {
	return f.NeedsFollower() || f.Target == TargetLeader ||
		slices.Contains([]Action{KillLeader, PauseLeader, IsolateLeader, CutLeader, KillMajority}, f.Action)
}

// NeedsFollower reports whether the fault acts on one follower.
func (f *Fault) NeedsFollower() bool {
	return f.Action == WipeFollower || f.Action == RollbackFollower || f.Target == TargetFollower
}

// SelectInstances returns the fault's targets among serviceInstances, which is indexed by region.InstanceIndex.
func (f *Fault) SelectInstances(serviceInstances []region.InstanceID) []region.InstanceID {
	if f.Target == TargetInstance {
		return serviceInstances[f.Index : f.Index+1]
	}
	return serviceInstances
}

// ListUnpoweredNodes returns the ledger nodes that lose power through the fault.
func (f *Fault) ListUnpoweredNodes(declared *manifest.Manifest) []region.NodeID {
	var nodes []region.NodeID
	for index, node := range declared.Orchestrator.Nodes {
		if f.Action == PowerCut && f.containsDomain(declared, node.Domain) {
			nodes = append(nodes, region.NodeID(index+1))
		}
	}
	return nodes
}

func (f *Fault) containsDomain(declared *manifest.Manifest, domain region.DomainID) bool {
	if f.Target != TargetDomain {
		return f.Target == TargetNone && (f.Action == PowerCut || f.Action == CutLeader)
	}
	for ; domain != region.NoDomain; domain = declared.Domains[domain].Parent {
		if domain == f.Domain {
			return true
		}
	}
	return false
}

// FindWatts returns the watts that hold for the domain of changed, a set_budget or set_capacity fault, while the
// faults of active last, which are in the order of their beginnings.
func (s *Scenario) FindWatts(changed *Fault, active []*Fault, declared *manifest.Manifest) region.Milliwatts {
	watts := declared.Domains[changed.Domain].Budget
	if changed.Action == SetCapacity {
		watts = s.Power.GetDomain(changed.Domain, declared).Rating
	}
	for _, fault := range active {
		if fault.Action == changed.Action && fault.Domain == changed.Domain {
			watts = fault.Budget
		}
	}
	return watts
}
