package plan

import (
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// ListLocalInstances returns the instances of service on machine. The result aliases the plan.
func (p *Plan) ListLocalInstances(machine region.MachineID, service region.ServiceID) []region.InstanceID {
	instances := p.Machines[machine].Instances
	if all := p.Services[service].Instances; p.hasSortedIDs && len(all) > 0 { // reads no instance's row, each of which is a cache miss
		start, _ := slices.BinarySearch(instances, all[0])
		count, _ := slices.BinarySearch(instances[start:], all[0]+region.InstanceID(len(all)))
		return instances[start : start+count]
	}
	start := sort.Search(len(instances), func(i int) bool { return p.GetInstance(instances[i]).Service >= service })
	end := start
	for end < len(instances) && p.GetInstance(instances[end]).Service == service {
		end++
	}
	return instances[start:end]
}

// IsPlacedOn reports whether instance exists and is placed on machine.
func (p *Plan) IsPlacedOn(instance region.InstanceID, machine region.MachineID) bool {
	return int(instance) < p.CountInstances() && p.GetPlacement(instance).Machine == machine
}

// GetDomain returns the Domain of a machine, without a cache miss in its row.
func (p *Plan) GetDomain(machine region.MachineID) region.DomainID { return p.machineDomains[machine] }

// GetDomainPath returns the domains that a start on machine is charged to, from its own to the root.
func (p *Plan) GetDomainPath(machine region.MachineID) []region.DomainID {
	return p.Domains[p.machineDomains[machine]].Path
}

// PrefetchDomains prepares GetDomain and GetDomainPath for machines.
func (p *Plan) PrefetchDomains(machines []region.MachineID) {
	column.Prefetch(p.machineDomains, machines)
}
