package plan

import "lumen.example/lumen.git/internal/base/region"

// Ports holds the port of an instance and that of its probe. Either may be 0.
type Ports [2]uint16

// GetPorts returns the ports on which an instance listens.
func (p *Plan) GetPorts(instance Instance) Ports {
	return Ports{instance.Port, p.Services[instance.Service].ProbePort}
}

// FindShared returns a port that other has too, or 0.
func (p Ports) FindShared(other Ports) uint16 {
	for _, port := range p {
		if port != 0 && (port == other[0] || port == other[1]) {
			return port
		}
	}
	return 0
}

// Overlaps reports whether two instances cannot listen on one machine.
func (p Ports) Overlaps(other Ports) bool { return p.FindShared(other) != 0 }

// ListHostedPorts returns the ports of a machine's instances, with those of removed ones, which may still run.
func (p *Plan) ListHostedPorts(machine region.MachineID) (ports []uint16) {
	for _, id := range p.ListHostedInstances(machine) {
		for _, port := range p.GetPorts(p.GetInstance(id)) {
			if port != 0 {
				ports = append(ports, port)
			}
		}
	}
	return ports
}
