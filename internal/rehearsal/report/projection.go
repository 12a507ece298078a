package report

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// projection is the manifest that a plan stands for, without the plan's removed machines, services and instances.
type projection struct {
	plan       *plan.Plan
	manifest   *manifest.Manifest
	machineIDs []region.MachineID // by the plan's ID; invalid for a removed row
	serviceIDs []region.ServiceID
}

func newProjection(compiled *plan.Plan) *projection {
	declared := &manifest.Manifest{Region: compiled.Region, Orchestrator: manifest.Orchestrator{Nodes: make([]manifest.Node, 1), ReplaceAfter: compiled.ReplaceAfter}}
	p := &projection{plan: compiled, manifest: declared}
	for _, domain := range compiled.Domains {
		declared.Domains = append(declared.Domains, manifest.Domain{Name: domain.Name, Parent: domain.Parent, Budget: domain.Budget})
	}
	for _, machine := range compiled.Machines {
		p.machineIDs = append(p.machineIDs, region.MachineID(len(declared.Machines)))
		if !machine.IsRemoved {
			declared.Machines = append(declared.Machines, machine.Machine)
		}
	}
	for _, service := range compiled.Services {
		p.serviceIDs = append(p.serviceIDs, region.ServiceID(len(declared.Services)))
		if service.Admission != plan.Removed {
			declared.Services = append(declared.Services,
				manifest.Service{Name: service.Name, Policy: service.Policy, Instances: column.Map(service.Instances, p.projectPlacement)})
		}
	}
	for _, edge := range compiled.ListDeclaredEdges() {
		dependencies, dependency := &declared.Orchestrator.DependsOn, manifest.Dependency{Service: edge.To, Soft: edge.Soft, MachineScope: edge.MachineScope}
		if edge.From != manifest.OrchestratorID {
			dependencies = &declared.Services[p.serviceIDs[edge.From]].DependsOn
		}
		if edge.To != manifest.OrchestratorID {
			dependency.Service = p.serviceIDs[edge.To]
		}
		*dependencies = append(*dependencies, dependency)
	}
	return p
}

func (p *projection) projectPlacement(id region.InstanceID) manifest.Instance {
	placement := p.plan.GetPlacement(id)
	placement.Machine = p.machineIDs[placement.Machine]
	return placement
}

// lowerMinReadies returns a copy of the manifest with the counts, which are by service name.
func (p *projection) lowerMinReadies(counts map[string]int) *manifest.Manifest {
	lowered := *p.manifest
	lowered.Services = slices.Clone(lowered.Services)
	for name, count := range counts {
		if id, isDeclared := p.plan.FindService(name); isDeclared {
			service := &lowered.Services[p.serviceIDs[id]]
			service.MinReady = min(service.MinReady, count)
		}
	}
	return &lowered
}

// removeSoftEdges keeps the checker from judging waivers, whose timers may have begun before the record.
func (p *projection) removeSoftEdges() {
	for id := range p.manifest.Services {
		service := &p.manifest.Services[id]
		service.DependsOn = slices.DeleteFunc(service.DependsOn, func(dependency manifest.Dependency) bool { return dependency.Soft })
	}
}

// removeWatts keeps the checker from judging budgets.
func (p *projection) removeWatts() {
	for id := range p.manifest.Services {
		p.manifest.Services[id].StartWatts, p.manifest.Services[id].RunWatts = 0, 0
		p.manifest.Services[id].Prepare.Watts = 0
	}
}
