package topology

import (
	"iter"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// Replacement names a replacement as an event does. The same ordinal on another machine is another instance.
type Replacement struct {
	Service region.ServiceID
	Ordinal region.InstanceIndex
	Machine region.MachineID
}

// replacementTable is shared by the versions of a topology. Its instance IDs follow the declared ones.
type replacementTable struct {
	rows      []Replacement
	ids       map[Replacement]region.InstanceID
	byService map[region.ServiceID][]region.InstanceID
}

// Fork returns a copy to which replacements can be added. t must have neither replacements nor Versions.
func (t *Topology) Fork() *Topology {
	fork := *t
	fork.ServiceOf, fork.MachineOf, fork.Hosted = slices.Clip(t.ServiceOf), slices.Clip(t.MachineOf), slices.Clone(t.Hosted)
	fork.replacements = &replacementTable{ids: map[Replacement]region.InstanceID{}, byService: map[region.ServiceID][]region.InstanceID{}}
	return &fork
}

// LocateInstance returns the ID of the instance that an event names. A new replacement gets the next ID in every
// version, and is then among the Hosted instances of its machine. Only a Fork and its successors take one.
func (t *Topology) LocateInstance(service region.ServiceID, ordinal region.InstanceIndex, machine region.MachineID) region.InstanceID {
	if _, number := region.SplitOrdinal(ordinal); number == 0 {
		return t.GetInstanceID(service, ordinal)
	}
	row, table := Replacement{service, ordinal, machine}, t.replacements
	if id, isKnown := table.ids[row]; isKnown {
		return id
	}
	id := region.InstanceID(len(t.ServiceOf))
	table.rows, table.ids[row], table.byService[service] = append(table.rows, row), id, append(table.byService[service], id)
	t.ServiceOf, t.MachineOf, t.Hosted[machine] = append(t.ServiceOf, service), append(t.MachineOf, machine), append(t.Hosted[machine], id)
	for _, version := range t.Versions {
		version.ServiceOf, version.MachineOf = t.ServiceOf, t.MachineOf
	}
	return id
}

// CountRows returns the number of instances that are no replacements.
func (t *Topology) CountRows() int { return int(t.firstID[len(t.firstID)-1]) }

// IsReplacement reports whether LocateInstance has added id.
func (t *Topology) IsReplacement(id region.InstanceID) bool { return int(id) >= t.CountRows() }

// GetOrdinal returns the Index by which events name an instance.
func (t *Topology) GetOrdinal(id region.InstanceID) region.InstanceIndex {
	if t.IsReplacement(id) {
		return t.replacements.rows[int(id)-t.CountRows()].Ordinal
	}
	return region.InstanceIndex(id - t.firstID[t.ServiceOf[id]])
}

// GetOriginal returns the instance that id replaces, or id itself.
func (t *Topology) GetOriginal(id region.InstanceID) region.InstanceID {
	original, _ := region.SplitOrdinal(t.GetOrdinal(id))
	return t.GetInstanceID(t.ServiceOf[id], original)
}

// GetPort returns the port of an instance, which for a replacement is that of its original.
func (t *Topology) GetPort(id region.InstanceID) uint16 {
	return t.Services[t.ServiceOf[id]].Instances[t.GetOrdinal(t.GetOriginal(id))].Port
}

// ListReplacements returns those of a service that events have named so far. The caller must not modify them.
func (t *Topology) ListReplacements(service region.ServiceID) []region.InstanceID {
	if t.replacements == nil {
		return nil
	}
	return t.replacements.byService[service]
}

// ListInstances yields the GetInstanceRange of a service, and then its ListReplacements.
func (t *Topology) ListInstances(service region.ServiceID) iter.Seq[region.InstanceID] {
	return func(yield func(region.InstanceID) bool) {
		for id, end := t.GetInstanceRange(service); id < end; id++ {
			if !yield(id) {
				return
			}
		}
		slices.Values(t.ListReplacements(service))(yield)
	}
}

// IsSuitableHost reports whether the pool, the declared ports and the dependencies with machine scope permit a
// replacement of original on a machine.
func (t *Topology) IsSuitableHost(host region.MachineID, original region.InstanceID) bool {
	home, port := t.MachineOf[original], t.GetPort(original)
	if host == home || t.Machines[host].Pool != t.Machines[home].Pool || t.Machines[host].SpareSlots == 0 {
		return false
	}
	isOnMachine := func(service region.ServiceID, machine region.MachineID) bool {
		return slices.ContainsFunc(t.ListLocalInstances(service, machine), t.IsDeclared)
	}
	for _, edge := range t.Hard[t.ServiceOf[original]] {
		if edge.MachineScope && isOnMachine(edge.Service, home) && !isOnMachine(edge.Service, host) {
			return false
		}
	}
	return port == 0 || !slices.ContainsFunc(t.Hosted[host], func(id region.InstanceID) bool {
		return !t.IsReplacement(id) && t.IsDeclared(id) && t.GetPort(id) == port
	})
}
