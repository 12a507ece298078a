package plan

import (
	"cmp"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Replacement names an instance that the ledger has created for a lost one. Its ID alone is not unique
// over time: once it has ended, the same ID may be created on another machine.
type Replacement struct {
	ID      region.InstanceID
	Machine region.MachineID
}

// Compare orders replacements by original, then by number, then by machine.
func (r Replacement) Compare(other Replacement) int {
	return cmp.Or(cmp.Compare(r.ID.Original(), other.ID.Original()), cmp.Compare(r.ID, other.ID), cmp.Compare(r.Machine, other.Machine))
}

// IsValidReplacement reports whether the IDs of a replacement are within the plan.
func (p *Plan) IsValidReplacement(r Replacement) bool {
	return r.ID.IsReplacement() && int(r.ID.Original()) < p.CountInstances() && int(r.Machine) < len(p.Machines)
}

// CanRunOn is IsPlacedOn, but also accepts a replacement, which may be on any machine, and a preparation.
func (p *Plan) CanRunOn(id region.InstanceID, machine region.MachineID) bool {
	if id.IsPreparation() {
		id = id.Original()
	}
	return p.IsPlacedOn(id, machine) || p.IsValidReplacement(Replacement{id, machine})
}

// LocateInstance is GetInstance for an ID that may also be that of a replacement on machine. A replacement has the port
// of its original. Its index is above that of any declared instance, and no plan change alters it or gives it to another.
func (p *Plan) LocateInstance(id region.InstanceID, machine region.MachineID) Instance {
	instance := p.GetInstance(id.Original())
	if id.IsReplacement() {
		instance.Machine, instance.Index = machine, manifest.JoinIndex(p.GetOrdinal(id.Original()), id.ReplacementNumber())
	}
	return instance
}

// GetServiceID returns the service of an instance or a replacement.
func (p *Plan) GetServiceID(id region.InstanceID) region.ServiceID {
	return p.GetInstance(id.Original()).Service
}

// FormatReplacement returns the name SERVICE/INDEX of a replacement, with its machine and its original.
func (p *Plan) FormatReplacement(r Replacement) string {
	return fmt.Sprintf("%s on %s, for %s", p.FormatInstance(r.ID), p.Machines[r.Machine].Name, p.FormatInstance(r.ID.Original()))
}

// FindMissingLocalDependency returns a hard dependency with machine scope that an instance would lose on machine,
// where such an edge would hold trivially.
func (p *Plan) FindMissingLocalDependency(placement Instance, machine region.MachineID) (dependency region.ServiceID, isMissing bool) {
	for _, edgeID := range p.Services[placement.Service].Dependencies {
		edge := p.Edges[edgeID]
		if edge.MachineScope && !edge.Soft && len(p.ListLocalInstances(machine, edge.To)) == 0 && len(p.ListLocalInstances(placement.Machine, edge.To)) > 0 {
			return edge.To, true
		}
	}
	return 0, false
}

// CanQueryPower reports whether the fence agent can read the power of a machine, or of a domain above it.
func (p *Plan) CanQueryPower(machine region.MachineID) bool {
	return p.Machines[machine].IsQueryable || slices.ContainsFunc(p.GetDomainPath(machine), func(id region.DomainID) bool { return p.Domains[id].IsQueryable })
}

// IsNeededLocally reports whether some service needs this one with machine scope, so that its instances belong to their machines.
func (p *Plan) IsNeededLocally(service region.ServiceID) bool {
	return slices.ContainsFunc(p.Services[service].Dependents, func(id EdgeID) bool { return p.Edges[id].MachineScope })
}
