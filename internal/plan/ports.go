package plan

import "lumen.example/lumen.git/internal/base/region"

// ListHostedPorts returns the ports of a machine's instances, with those of removed ones, which may still run.
func (p *Plan) ListHostedPorts(machine region.MachineID) (ports []uint16) {
	for _, id := range p.ListHostedInstances(machine) {
		if port := p.GetInstance(id).Port; port != 0 {
			ports = append(ports, port)
		}
	}
	return ports
}
