package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// replacement is the record of an instance that stands in for a lost one. It ends with its machine's boot, or when
// it has no open grant and is retired. On a fenced machine it stays without a grant, so that its ID is not given
// to another machine while a false fence could still bring its process back.
type replacement struct {
	Instance
	machine region.MachineID
	// charge is what the open grant was given with, which a plan change does not alter (P2).
	charge formerCharge
}

// replacementIndex lists the IDs of the replacements, by original and then by number. No list is modified in place.
type replacementIndex struct {
	byMachine map[region.MachineID][]region.InstanceID
	byService map[region.ServiceID][]region.InstanceID
}

func compareReplacements(a, b region.InstanceID) int {
	return cmp.Or(cmp.Compare(a.Original(), b.Original()), cmp.Compare(a, b))
}

// updateList adds (sign +1) or removes (sign -1) an ID.
func updateList[Key comparable](lists map[Key][]region.InstanceID, key Key, id region.InstanceID, sign int32) {
	list := lists[key]
	index, _ := slices.BinarySearchFunc(list, id, compareReplacements)
	switch {
	case sign > 0:
		lists[key] = slices.Concat(list[:index], []region.InstanceID{id}, list[index:])
	case len(list) == 1:
		delete(lists, key)
	default:
		lists[key] = slices.Concat(list[:index], list[index+1:])
	}
}

func (s *State) indexReplacement(id region.InstanceID, sign int32) {
	updateList(s.replacementIndex.byMachine, s.replacements[id].machine, id, sign)
	updateList(s.replacementIndex.byService, s.plan.GetServiceID(id), id, sign)
}

// ListReplacements returns all replacements, by original.
func (r *records) ListReplacements() []region.InstanceID {
	return slices.SortedFunc(maps.Keys(r.replacements), compareReplacements)
}

// ListHostedReplacements returns the replacements on a machine. Later entries do not modify the result.
func (s *State) ListHostedReplacements(machine region.MachineID) []region.InstanceID {
	return s.replacementIndex.byMachine[machine]
}

// ListServiceReplacements is ListHostedReplacements for a service.
func (s *State) ListServiceReplacements(service region.ServiceID) []region.InstanceID {
	return s.replacementIndex.byService[service]
}

// ListReplacementsOf is ListHostedReplacements for one original.
func (s *State) ListReplacementsOf(original region.InstanceID) []region.InstanceID {
	ids := s.ListServiceReplacements(s.plan.GetServiceID(original))
	start := sort.Search(len(ids), func(i int) bool { return ids[i].Original() >= original })
	return ids[start:sort.Search(len(ids), func(i int) bool { return ids[i].Original() > original })]
}

// ListHosted returns the plan's ListHostedInstances, followed by the replacements on the machine.
func (s *State) ListHosted(machine region.MachineID) []region.InstanceID {
	if replacements := s.ListHostedReplacements(machine); len(replacements) > 0 {
		return slices.Concat(s.plan.ListHostedInstances(machine), replacements)
	}
	return s.plan.ListHostedInstances(machine)
}

// HasReplacement reports whether a replacement exists.
func (s *State) HasReplacement(id region.InstanceID) bool {
	_, exists := s.replacements[id]
	return exists
}

// GetPlacement returns the row of an instance, or what stands for it if id is that of an existing replacement.
// The replacement of a removed instance counts as removed, unless Plan.DeclaresGatedPlacement.
func (s *State) GetPlacement(id region.InstanceID) plan.Instance {
	if id.IsReplacement() {
		return s.locateReplacement(s.plan, id)
	}
	return s.plan.Instances[id]
}

// locateReplacement is GetPlacement under compiled, which is Plan or its successor.
func (s *State) locateReplacement(compiled *plan.Plan, id region.InstanceID) plan.Instance {
	placement := compiled.LocateInstance(id, s.replacements[id].machine)
	placement.IsRemoved = placement.IsRemoved && (!s.HasRules(Version3) || !compiled.DeclaresGatedPlacement(placement))
	return placement
}

func (s *State) addReplacement(added plan.Replacement, generation region.Generation) {
	s.replacements[added.ID] = replacement{Instance: Instance{Generation: generation}, machine: added.Machine}
	s.indexReplacement(added.ID, +1)
	s.touchService(s.plan.GetServiceID(added.ID))
	s.changes.Replacements = append(s.changes.Replacements, added.ID)
	s.changes.Assignments = append(s.changes.Assignments, added.Machine)
}

// removeReplacement closes the grant of a replacement, and forgets it.
func (s *State) removeReplacement(id region.InstanceID) {
	s.setReplacement(id, Instance{})
	s.changes.Assignments = append(s.changes.Assignments, s.replacements[id].machine)
	s.indexReplacement(id, -1)
	delete(s.replacements, id)
}

// setReplacement is setInstance for a replacement.
func (s *State) setReplacement(id region.InstanceID, updated Instance) {
	record, service := s.replacements[id], s.plan.GetServiceID(id)
	wasOpen := record.Phase.IsOpen()
	s.accountReplacement(id, -1)
	if !wasOpen {
		declared := &s.plan.Services[service]
		record.charge = formerCharge{startWatts: declared.StartWatts, runWatts: declared.RunWatts, domain: s.plan.Machines[record.machine].Domain}
	}
	record.Instance = updated
	s.replacements[id] = record
	s.accountReplacement(id, +1)
	s.changes.Replacements = append(s.changes.Replacements, id)
	if wasOpen && !updated.Phase.IsOpen() {
		s.changes.Grantable = append(s.changes.Grantable, record.machine) // it has released a port, a start limit or power
		s.expireWaiversOfDependent(service, record.machine)
	}
}

// accountReplacement is account for a replacement. It counts toward min_ready, and not among the failing instances.
func (s *State) accountReplacement(id region.InstanceID, sign int32) {
	record, placement := s.replacements[id], s.GetPlacement(id)
	status := s.machines[record.machine].Status
	s.accountStop(placement, record.Instance, sign)
	s.accountAdvisoryPreemption(record.Instance, sign)
	s.usage.addStarts(placement, record.Phase, status, sign)
	s.usage.chargeDomain(record.charge.domain, s.GetInstanceDraw(id)*region.Milliwatts(sign))
	if placement.IsRemoved {
		return
	}
	s.touchService(placement.Service).add(Instance{Phase: record.Phase}, 0, status, sign)
	if record.Phase.IsReady() {
		s.ready.CountReplacement(plan.Replacement{ID: id, Machine: record.machine}, status.IsConfirmed(), sign)
	}
}

func (s *State) accountReplacements(sign int32) {
	for _, id := range s.ListReplacements() {
		s.accountReplacement(id, sign)
		s.changes.Replacements = append(s.changes.Replacements, id)
	}
}

// deriveReplacements adds (sign +1) or removes (sign -1) all that is derived from the replacements.
func (s *State) deriveReplacements(sign int32) {
	for _, id := range s.ListReplacements() {
		s.indexReplacement(id, sign)
		s.accountReplacement(id, sign)
	}
}

// registerReplacements precedes the rebinding of a machine's instances. It ends the replacements of an earlier boot,
// and adds those of a lost ledger that the machine still runs.
func (s *State) registerReplacements(registration *Registration, rebooted bool) {
	if rebooted {
		for _, id := range s.ListHostedReplacements(registration.Machine) {
			s.removeReplacement(id)
		}
	}
	for _, found := range registration.Inventory {
		added := plan.Replacement{ID: found.Instance, Machine: registration.Machine}
		isRunning := found.Phase.IsOpen() || found.Phase == region.PhaseCompleted
		if isRunning && found.Generation <= s.generation && s.plan.IsValidReplacement(added) && !s.HasReplacement(added.ID) {
			s.addReplacement(added, 0)
		}
	}
}

func (r *records) encodeReplacements() (messages []*lumenpb.ReplacementRecord) {
	for _, id := range r.ListReplacements() {
		record := r.replacements[id]
		messages = append(messages, &lumenpb.ReplacementRecord{
			Id: uint32(id), Machine: uint32(record.machine), Generation: uint32(record.Generation), Failures: uint32(record.Failures),
			Phase: uint32(record.Phase), Hold: uint32(record.Hold),
			StartMilliwatts: int64(record.charge.startWatts), RunMilliwatts: int64(record.charge.runWatts), Domain: uint32(record.charge.domain),
		})
	}
	return messages
}

func decodeReplacements(compiled *plan.Plan, messages []*lumenpb.ReplacementRecord) (map[region.InstanceID]replacement, error) {
	records := make(map[region.InstanceID]replacement, len(messages))
	for _, message := range messages {
		id, machine := region.InstanceID(message.Id), region.MachineID(message.Machine)
		if !compiled.IsValidReplacement(plan.Replacement{ID: id, Machine: machine}) || int(message.Domain) >= len(compiled.Domains) {
			return nil, errOutsidePlan
		}
		records[id] = replacement{
			Instance: Instance{Generation: region.Generation(message.Generation), Failures: uint16(message.Failures), Phase: region.Phase(message.Phase), Hold: Hold(message.Hold)},
			machine:  machine,
			charge: formerCharge{
				startWatts: region.Milliwatts(message.StartMilliwatts), runWatts: region.Milliwatts(message.RunMilliwatts), domain: region.DomainID(message.Domain),
			},
		}
	}
	return records, nil
}
