package plan

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Compile builds the plan of a valid manifest. Instance IDs are assigned by service, then by index.
// Admissions and the three edge lists, as names, do not depend on the order of declaration.
func Compile(declared *manifest.Manifest) *Plan {
	return CompileWithDurations(declared, declared.ListStartEstimates())
}

// CompileWithDurations is Compile with the expected duration of one start, by service. Those choose the broken edges.
func CompileWithDurations(declared *manifest.Manifest, durations []time.Duration) *Plan {
	p := &Plan{
		BreakCycles:  declared.Orchestrator.BreakCycles,
		Region:       declared.Region,
		ReplaceAfter: cmp.Or(declared.Orchestrator.ReplaceAfter, manifest.DefaultReplaceAfter), HandoverAfter: declared.Orchestrator.HandoverAfter,
		Domains:  make([]Domain, len(declared.Domains)),
		Machines: make([]Machine, len(declared.Machines)),
		Services: make([]Service, len(declared.Services)),
	}
	p.identities = p.identities.clone()
	maps.Copy(p.identities.formerNames, declared.FormerMachineNames)
	for id, domain := range declared.Domains {
		p.Domains[id] = Domain{Name: domain.Name, Parent: domain.Parent, Budget: domain.Budget, HasSharedFeed: domain.HasSharedFeed}
		p.Domains[id].IsQueryable = declared.Fencing.CanQuery("domain", domain.Name)
	}
	for id, machine := range declared.Machines {
		p.Machines[id] = Machine{Machine: machine, IsQueryable: declared.Fencing.CanQuery("machine", machine.Name)}
	}
	instanceCount := 0
	for id := range declared.Services {
		instanceCount += len(declared.Services[id].Instances)
	}
	p.Instances = make([]Instance, 0, instanceCount)
	for id := range declared.Services {
		service := &declared.Services[id]
		p.Services[id] = Service{Name: service.Name, Policy: service.Policy}
		p.Services[id].deriveLaunchFields(&service.Launch)
		for index, name := range service.InstanceIDs {
			p.identities.ids[region.InstanceID(len(p.Instances))+region.InstanceID(index)] = name
		}
		for index, instance := range service.Instances {
			p.Instances = append(p.Instances, Instance{Service: region.ServiceID(id), Machine: instance.Machine, Index: region.InstanceIndex(index), Port: instance.Port})
		}
	}
	graph := NewDeclaredGraph(declared)
	p.assignAdmissions(graph)
	p.classifyEdges(graph)
	p.breakCycles(durations)
	if err := p.deriveFields(); err != nil {
		panic(fmt.Sprintf("compile an invalid manifest: %v", err))
	}
	return p
}

// deriveLaunchFields sets the fields that depend on launch. s.Type must be set.
func (s *Service) deriveLaunchFields(launch *manifest.Launch) {
	s.HasExecProbe = launch.Probe.Kind == manifest.ProbeExec || launch.Probe.Port != 0
	if s.Type != manifest.TypeGated { // a caller may have its own address
		s.ProbePort = launch.Probe.Port
	}
	s.MayIgnorePreemption = s.Type.HasOtherSupervisor() && len(launch.StopCommand) == 0
}
