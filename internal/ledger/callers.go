package ledger

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// HoldCaller is set while a lumen wait waits for a gated instance, which is otherwise not granted. Only the
	// reports of the present registration change it, and setInstance keeps it.
	HoldCaller Hold = 1 << 5

	// MaxUnplannedCallers bounds what one machine can store in the ledger. A list of this length may lack callers.
	MaxUnplannedCallers = 32
	// MaxCallerNameLength bounds both names of an UnplannedCaller, in bytes. It admits NAMESPACE/POD and every unit name.
	MaxCallerNameLength = 320
)

// Callers lists all that waits on one machine. It is never modified.
type Callers struct {
	Instances []region.InstanceID
	Unplanned []UnplannedCaller
}

// UnplannedCaller is a lumen wait for which its machine has no free instance.
type UnplannedCaller struct {
	Service, ID string
	Port        uint16 // 0 if the call has none, and before Version3
}

// HasCaller reports whether a lumen wait waits for the instance.
func (i Instance) HasCaller() bool { return i.Hold&HoldCaller != 0 }

// IsGated reports whether an instance, a replacement or a preparation belongs to a gated service.
func (s *State) IsGated(id region.InstanceID) bool {
	return s.plan.GetService(id.Original()).Type == manifest.TypeGated
}

// LacksCaller reports whether an instance is gated, and its supervisor is not asking to start it.
func (s *State) LacksCaller(id region.InstanceID) bool {
	return s.IsGated(id) && !s.GetInstance(id).HasCaller()
}

// IsOwnedByLumen reports whether an instance on machine starts only with a grant. A gated one needs
// no lumen gate as evidence of that: its own call waits until the machine's gate opens.
func (s *State) IsOwnedByLumen(machine region.MachineID, id region.InstanceID) bool {
	owner := s.machines[machine].Owner
	return owner == OwnerLumen || owner == OwnerUndecided && s.IsGated(id)
}

// IsInstanceGrantable is IsMachineGrantable for one instance.
func (s *State) IsInstanceGrantable(id region.InstanceID) bool {
	machine := s.GetPlacement(id).Machine
	return s.IsOwnedByLumen(machine, id) && s.isHeardSinceBoot(machine)
}

// MayGrantCallers is IsMachineGrantable for the gated instances of a machine.
func (s *State) MayGrantCallers(machine region.MachineID) bool {
	return s.machines[machine].Owner != OwnerScheduler && s.isHeardSinceBoot(machine)
}

// GetUnplannedCallers returns those of one machine. The caller must not modify the result.
func (r *records) GetUnplannedCallers(machine region.MachineID) []UnplannedCaller {
	return r.unplannedCallers[machine]
}

// ListMachinesWithUnplannedCallers returns them in order.
func (r *records) ListMachinesWithUnplannedCallers() []region.MachineID {
	return slices.Sorted(maps.Keys(r.unplannedCallers))
}

// setCallers replaces the callers of a machine.
func (s *State) setCallers(machine region.MachineID, callers Callers) {
	for _, id := range s.ListHosted(machine) {
		record := s.GetInstance(id)
		if hasCaller := slices.Contains(callers.Instances, id) && s.IsGated(id); hasCaller != record.HasCaller() {
			s.setHold(id, record.Hold^HoldCaller)
		}
	}
	if !s.HasRules(Version3) {
		callers.Unplanned = column.Map(callers.Unplanned, func(caller UnplannedCaller) UnplannedCaller {
			return UnplannedCaller{Service: caller.Service, ID: caller.ID}
		})
	}
	if slices.Equal(s.unplannedCallers[machine], callers.Unplanned) {
		return
	}
	if s.unplannedCallers == nil {
		s.unplannedCallers = map[region.MachineID][]UnplannedCaller{}
	}
	s.unplannedCallers[machine] = callers.Unplanned
	if len(callers.Unplanned) == 0 {
		delete(s.unplannedCallers, machine)
	}
	s.changes.UnplannedCallersChanged = true
	s.changes.Replacements = append(s.changes.Replacements, s.ListHostedReplacements(machine)...)
}

// mayAddCaller is MayReplace for a gated service. Its original only lends the added instance an ID and a port, and may be running.
func (s *State) mayAddCaller(original region.InstanceID) bool {
	service := s.plan.GetService(original)
	return service.Replace == manifest.ReplaceAlways && service.Admission == plan.Admitted && !s.plan.Instances[original].IsRemoved &&
		!s.isStandby && s.unaccountedCount == 0 && !s.isServiceHeld(s.plan.Instances[original].Service)
}

// MayLackCallers reports whether more callers may wait on a machine than its report can name, so that their watts are unknown.
func (s *State) MayLackCallers(machine region.MachineID) bool {
	return s.HasRules(Version3) && len(s.unplannedCallers[machine]) >= MaxUnplannedCallers
}

// CountSurplusCallers returns the unplanned callers of a service on a machine, less the added instances there that are free for one.
func (s *State) CountSurplusCallers(machine region.MachineID, service region.ServiceID) int {
	return s.countSurplusCallers(machine, service, 0)
}

// CountSurplusCallersAtPort is CountSurplusCallers for the callers and the added instances that fit the port of original.
func (s *State) CountSurplusCallersAtPort(machine region.MachineID, original region.InstanceID) int {
	return s.countSurplusCallers(machine, s.plan.GetServiceID(original), s.plan.Instances[original].Port)
}

func (s *State) countSurplusCallers(machine region.MachineID, service region.ServiceID, port uint16) (count int) {
	for _, caller := range s.unplannedCallers[machine] {
		if caller.Service == s.plan.Services[service].Name && manifest.FitsCallerPort(port, caller.Port) {
			count++
		}
	}
	for _, id := range s.ListHostedReplacements(machine) {
		if record := s.GetInstance(id); s.plan.GetServiceID(id) == service && record.Phase == region.PhaseIdle && !record.HasCaller() &&
			manifest.FitsCallerPort(s.plan.Instances[id.Original()].Port, port) {
			count--
		}
	}
	return count
}

// canHostCaller is CanHost for a gated service, whose own scheduler has chosen the machine.
func (s *State) canHostCaller(machine region.MachineID, original region.InstanceID) bool {
	return s.CountSurplusCallers(machine, s.plan.Instances[original].Service) > 0 && s.CountSurplusCallersAtPort(machine, original) > 0 && s.HasFreeSlot(machine) &&
		s.MayGrantCallers(machine) && !s.IsMachineStopped(machine) && s.isPortFreeForCaller(machine, original)
}

// isPortFreeForCaller keeps an added instance from the port of one that Lumen starts. Among gated ones, their supervisor assigns the ports.
func (s *State) isPortFreeForCaller(machine region.MachineID, original region.InstanceID) bool {
	port := s.plan.Instances[original].Port
	return port == 0 || !slices.ContainsFunc(slices.Concat(s.plan.Machines[machine].Instances, s.ListHostedReplacements(machine)), func(id region.InstanceID) bool {
		return s.getPorts(s.plan, s.plan.Instances[id.Original()]).Overlaps(plan.Ports{port}) && !s.IsGated(id)
	})
}

func (c *Callers) encode(position int) *lumenpb.Callers {
	var ports []uint32
	if slices.ContainsFunc(c.Unplanned, func(caller UnplannedCaller) bool { return caller.Port != 0 }) {
		ports = column.Map(c.Unplanned, func(caller UnplannedCaller) uint32 { return uint32(caller.Port) })
	}
	return &lumenpb.Callers{
		UnplannedPorts: ports,
		Position:       uint32(position), Instances: column.Convert[uint32](c.Instances),
		UnplannedServices: column.Map(c.Unplanned, func(caller UnplannedCaller) string { return caller.Service }),
		UnplannedIds:      column.Map(c.Unplanned, func(caller UnplannedCaller) string { return caller.ID }),
	}
}

func decodeCallers(message *lumenpb.Callers, positionCount int) (*Callers, error) {
	isTooLong := func(name string) bool { return len(name) > MaxCallerNameLength }
	services, ids, ports := message.UnplannedServices, message.UnplannedIds, message.UnplannedPorts
	if len(ports) == 0 {
		ports = make([]uint32, len(ids))
	}
	if int(message.Position) >= positionCount || len(services) != len(ids) || len(ports) != len(ids) || len(ids) > MaxUnplannedCallers ||
		slices.ContainsFunc(services, isTooLong) || slices.ContainsFunc(ids, isTooLong) {
		return nil, errColumnLength
	}
	callers := &Callers{Instances: column.Convert[region.InstanceID](message.Instances)}
	for i, service := range services {
		callers.Unplanned = append(callers.Unplanned, UnplannedCaller{service, ids[i], uint16(ports[i])})
	}
	return callers, nil
}

func (r *records) encodeUnplannedCallers() []*lumenpb.Callers {
	return column.Map(r.ListMachinesWithUnplannedCallers(), func(machine region.MachineID) *lumenpb.Callers {
		return (&Callers{Unplanned: r.unplannedCallers[machine]}).encode(int(machine))
	})
}

func decodeUnplannedCallers(compiled *plan.Plan, messages []*lumenpb.Callers) (map[region.MachineID][]UnplannedCaller, error) {
	byMachine := map[region.MachineID][]UnplannedCaller{}
	for _, message := range messages {
		callers, err := decodeCallers(message, len(compiled.Machines))
		if err != nil {
			return nil, err
		}
		byMachine[region.MachineID(message.Position)] = callers.Unplanned
	}
	return byMachine, nil
}
