package agent

import (
	"strings"

	"lumen.example/lumen.git/internal/agent/instancedir/planrequest"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// buildSpecs includes the removed instances, which may still run.
func (p *process) buildSpecs(files *datadir.PlanFiles) map[region.InstanceID]supervisor.Spec {
	specs := map[region.InstanceID]supervisor.Spec{}
	for _, id := range files.Plan.ListHostedInstances(p.machine) {
		specs[id] = p.buildSpec(files, id)
	}
	return specs
}

func (p *process) buildSpec(files *datadir.PlanFiles, id region.InstanceID) supervisor.Spec {
	compiled := files.Plan
	placement := compiled.LocateInstance(id, p.machine)
	service := &compiled.Services[placement.Service]
	launch, isKnown := files.Launches[placement.Service]
	if !isKnown { // no node hands out the launch fields of a removed instance
		launch.Probe = manifest.NewProbe(manifest.ProbeDefault)
	}
	spec := supervisor.Spec{
		ServiceName: service.Name,
		Service:     placement.Service,
		Index:       placement.Index,
		Port:        placement.Port,
		Peers:       formatPeers(compiled, placement.Service),
		Directory:   planrequest.New(compiled, id),
		Policy:      service.Policy,
		Launch:      launch,
		IsRemoved:   compiled.GetInstance(id.Original()).IsRemoved,
	}
	if owner := compiled.GetDirectoryOwner(id); owner != id {
		spec.InheritsDirectory, spec.DirectoryOwner = true, owner
	}
	spec.DependencyNames, spec.HasChangedLaunch = listDependencyNames(compiled, placement.Service), service.LaunchChangeCount > 0
	if p.AdaptSpec != nil {
		p.AdaptSpec(compiled, id, &spec)
	}
	return spec
}

// formatPeers lists a group's declared members in index order, as ADDRESS:PORT, or ADDRESS for a
// member without a port. A quorum cannot form through a discovery that lists only ready instances.
func formatPeers(compiled *plan.Plan, service region.ServiceID) string {
	if compiled.Services[service].StartTogether == manifest.TogetherNone {
		return ""
	}
	peers := make([]string, compiled.CountServiceInstances(service))
	for index := range peers {
		member := compiled.GetPlacement(compiled.GetInstanceID(service, region.InstanceIndex(index)))
		peers[index] = manifest.FormatPeer(compiled.Machines[member.Machine].Address, member.Port)
	}
	return strings.Join(peers, ",")
}
