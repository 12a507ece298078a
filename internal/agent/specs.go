package agent

import (
	"net/netip"
	"strings"

	"lumen/internal/column"
	"lumen/internal/datadir"
	"lumen/internal/manifest"
	"lumen/internal/plan"
	"lumen/internal/region"
	"lumen/internal/supervisor"
)

func buildSpecs(compiled *plan.Plan, machine region.MachineID, launches datadir.Launches) map[region.InstanceID]supervisor.Spec {
	specs := map[region.InstanceID]supervisor.Spec{}
	for _, id := range compiled.Machines[machine].Instances {
		placement, service := compiled.Instances[id], compiled.GetService(id)
		specs[id] = supervisor.Spec{
			ServiceName: service.Name,
			Service:     placement.Service,
			Index:       placement.Index,
			Port:        placement.Port,
			Peers:       formatPeers(compiled, service),
			Policy:      service.Policy,
			Launch:      launches[placement.Service],
		}
	}
	return specs
}

// formatPeers lists a group's declared members in index order, as ADDRESS:PORT, or ADDRESS for a
// member without a port. A quorum cannot form through a discovery that lists only ready instances.
func formatPeers(compiled *plan.Plan, service *plan.Service) string {
	if service.StartTogether == manifest.TogetherNone {
		return ""
	}
	return strings.Join(column.Map(service.Instances, func(id region.InstanceID) string {
		member := compiled.Instances[id]
		address := compiled.Machines[member.Machine].Address
		if member.Port == 0 {
			return address.String()
		}
		return netip.AddrPortFrom(address, member.Port).String()
	}), ",")
}
