package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// ListGatedInstances returns the declared instances of a machine that another supervisor starts, after lumen wait.
func (p *Plan) ListGatedInstances(machine region.MachineID) (ids []region.InstanceID) {
	for _, id := range p.Machines[machine].Instances {
		if p.Services[p.GetServiceID(id)].Type == manifest.TypeGated {
			ids = append(ids, id)
		}
	}
	return ids
}

// HasGatedService reports whether some machine may have callers.
func (p *Plan) HasGatedService() bool { return p.hasGatedService }

// DeclaresGatedPlacement reports whether a declared gated instance has the service, machine and port of an added one. That
// then counts also if its original is removed, since no caller will come for the declared one.
func (p *Plan) DeclaresGatedPlacement(added Instance) bool {
	return p.Services[added.Service].Type == manifest.TypeGated &&
		slices.ContainsFunc(p.ListLocalInstances(added.Machine, added.Service), func(id region.InstanceID) bool { return p.GetInstance(id).Port == added.Port })
}
