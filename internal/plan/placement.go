package plan

import (
	"sort"

	"lumen/internal/region"
)

// ListLocalInstances returns the instances of service on machine. The result aliases the plan.
func (p *Plan) ListLocalInstances(machine region.MachineID, service region.ServiceID) []region.InstanceID {
	instances := p.Machines[machine].Instances
	start := sort.Search(len(instances), func(i int) bool { return p.Instances[instances[i]].Service >= service })
	end := start
	for end < len(instances) && p.Instances[instances[end]].Service == service {
		end++
	}
	return instances[start:end]
}

// IsPlacedOn reports whether instance exists and is placed on machine.
func (p *Plan) IsPlacedOn(instance region.InstanceID, machine region.MachineID) bool {
	return int(instance) < len(p.Instances) && p.Instances[instance].Machine == machine
}

// GetDomainPath returns the domains that a start on machine is charged to, from its own to the root.
func (p *Plan) GetDomainPath(machine region.MachineID) []region.DomainID {
	return p.Domains[p.Machines[machine].Domain].Path
}
