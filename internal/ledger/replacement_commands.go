package ledger

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// ReplaceEvent is the Event.Action for the replacements that one entry creates.
const ReplaceEvent = "replace"

// ReplacementCommands are the leader's decisions about replacements, in the order of their application.
// The ledger checks all that safety rests on. When an instance is lost, and how many replacements its service
// needs, is the leader's judgment.
type ReplacementCommands struct {
	Evictions   []region.InstanceID // each needs CanEvict
	Retirements []region.InstanceID // each needs CanRetire
	Creations   []plan.Replacement
	Grants      []region.InstanceID // in the generation of the wave, and ahead of it
}

func (c *ReplacementCommands) count() int {
	return len(c.Evictions) + len(c.Retirements) + len(c.Creations) + len(c.Grants)
}

func (s *State) applyReplacementCommands(commands ReplacementCommands, generation region.Generation) {
	s.applyEvictions(commands.Evictions)
	for _, id := range commands.Retirements {
		if s.CanRetire(id) {
			s.removeReplacement(id)
		}
	}
	var created []plan.Replacement
	for _, added := range commands.Creations {
		if !s.HasReplacement(added.ID) && s.MayReplace(added.ID.Original()) && s.CanHost(added.Machine, added.ID.Original()) {
			s.addReplacement(added, s.generation) // an earlier holder of the ID may have had a grant in this generation (P3)
			created = append(created, added)
		}
	}
	s.recordCreations(created)
	for _, id := range commands.Grants {
		if s.HasReplacement(id) && generation == s.generation && s.CheckGate(s.plan.GetServiceID(id)).Reason == ReasonNone && s.CheckStart(id).Reason == ReasonNone {
			s.openGrant(id)
			s.changes.ReplacementGrantCount++
		}
	}
}

// recordCreations records one event for an entry, or a dark domain would displace the operators' events.
func (s *State) recordCreations(created []plan.Replacement) {
	const maxNamedCount = 3
	if len(created) == 0 {
		return
	}
	detail := strings.Join(column.Map(created[:min(len(created), maxNamedCount)], s.plan.FormatReplacement), "; ")
	if len(created) > maxNamedCount {
		detail += fmt.Sprintf("; and %d more, which lumen plans lists", len(created)-maxNamedCount)
	}
	s.recordEvent(Event{
		Action: ReplaceEvent, Target: target.Region.String(), Detail: "creates " + detail,
		Attribution: Attribution{Actor: SystemActor, Reason: "lost instances leave services below min_ready"},
	})
}

// CanRetire reports whether a replacement exists, no process of it can, and no stop order holds it. That order
// ends with the one of a removed original, as at a move.
func (s *State) CanRetire(id region.InstanceID) bool {
	record, exists := s.replacements[id]
	if !exists || record.Phase.IsOpen() {
		return false
	}
	isOrderObsolete := s.HasRules(Version3) && s.plan.Instances[id.Original()].IsRemoved && !s.instances[id.Original()].IsHeld()
	return (!record.IsHeld() || isOrderObsolete) && (!s.machines[record.machine].IsFenced || s.plan.Machines[record.machine].IsRevoked)
}

// MayReplace reports whether the manifest and the state of a declared instance permit a replacement to start for it.
func (s *State) MayReplace(original region.InstanceID) bool {
	placement, service := s.plan.Instances[original], s.plan.GetService(original)
	switch {
	case service.Type == manifest.TypeGated:
		return s.mayAddCaller(original)
	case s.isStandby || placement.IsRemoved || service.Admission != plan.Admitted || s.instances[original].Hold&(HoldGrants|lastingHolds) != 0:
		return false
	case s.unaccountedCount > 0: // such a machine may run a replacement of the lost ledger, under any ID
		return false
	case service.Replace == manifest.ReplaceAfterFence:
		return s.IsInstanceFenced(original) && !s.mayRunElsewhere(original)
	default:
		return service.Replace == manifest.ReplaceAlways && !s.ready.IsReady(original)
	}
}

// mayRunElsewhere reports whether an instance that must not run twice may be running as a replacement, or after a lost move (P3).
func (s *State) mayRunElsewhere(original region.InstanceID) bool {
	service := s.plan.Instances[original].Service
	switch policy := s.plan.Services[service].Replace; {
	case policy == manifest.ReplaceAlways:
		return false
	case policy == manifest.ReplaceAfterFence && s.unaccountedCount > 0, s.MayLackPlanVersions() && s.plan.Services[service].MayHaveData():
		return true
	}
	return slices.ContainsFunc(s.ListServiceReplacements(service), func(id region.InstanceID) bool {
		return s.hasOpenGrant(id) && (id.Original() == original || s.isOrphaned(s.plan, id))
	})
}

// isOrphaned reports whether a replacement may stand for any instance of its service under compiled: its removed original may be that
// instance at an earlier placement. An added instance that compiled declares stands for no other, and no StopsRemoved would end it.
func (s *State) isOrphaned(compiled *plan.Plan, id region.InstanceID) bool {
	return compiled.Instances[id.Original()].IsRemoved && (!s.HasRules(Version4) || s.locateReplacement(compiled, id).IsRemoved)
}

// CanHost reports whether a new replacement of original may be placed on a machine.
func (s *State) CanHost(machine region.MachineID, original region.InstanceID) bool {
	if s.IsGated(original) {
		return s.canHostCaller(machine, original)
	}
	return s.canHostBeside(machine, original, s.ListHostedReplacements(machine))
}

// CanTakeSlot reports whether CanHost would hold for the machine of a replacement, were that retired.
func (s *State) CanTakeSlot(holder, original region.InstanceID) bool {
	machine := s.replacements[holder].machine
	others := slices.DeleteFunc(slices.Clone(s.ListHostedReplacements(machine)), func(id region.InstanceID) bool { return id == holder })
	return s.canHostBeside(machine, original, others)
}

func (s *State) canHostBeside(machine region.MachineID, original region.InstanceID, hosted []region.InstanceID) bool {
	isSibling := func(id region.InstanceID) bool { return id.Original() == original }
	return !s.IsMachineStopped(machine) && !s.IsInRebootLoop(machine) && s.countUsedSlots(hosted) < s.plan.Machines[machine].SpareSlots && s.IsMachineGrantable(machine) &&
		!slices.ContainsFunc(hosted, isSibling) && s.isSuitable(machine, original, hosted)
}

// IsMachineStopped reports whether a stop of a machine, its domain or the region is in force.
func (s *State) IsMachineStopped(machine region.MachineID) bool {
	if !s.HasRules(Version3) {
		return s.holdsAllInstances(machine)
	}
	return s.machines[machine].stopIndex != 0
}

// HasFreeSlot does not count a replacement with HasFailed, between its attempts, so that a service which is
// broken everywhere takes no slot from one that works.
func (s *State) HasFreeSlot(machine region.MachineID) bool {
	return s.countUsedSlots(s.ListHostedReplacements(machine)) < s.plan.Machines[machine].SpareSlots
}

func (s *State) countUsedSlots(hosted []region.InstanceID) (usedCount int) {
	for _, id := range hosted {
		if record := s.replacements[id]; record.Phase.IsOpen() || record.Phase == region.PhaseIdle && !s.HasFailed(id) {
			usedCount++
		}
	}
	return usedCount
}

// isSuitable checks the pool, the port and the hard machine-scope dependencies for a replacement of original.
func (s *State) isSuitable(host region.MachineID, original region.InstanceID, hosted []region.InstanceID) bool {
	placement, machine := s.plan.Instances[original], &s.plan.Machines[host]
	if host == placement.Machine || machine.IsRemoved || machine.Pool != s.plan.Machines[placement.Machine].Pool {
		return false
	}
	return !s.LacksLocalDependency(host, original, false) && !s.isPortTakenBeside(host, original, hosted)
}

// LacksLocalDependency reports whether original has a dependency with machine scope beside it that host does not declare.
func (s *State) LacksLocalDependency(host region.MachineID, original region.InstanceID, includesSoft bool) bool {
	placement := s.plan.Instances[original]
	return slices.ContainsFunc(s.localEdges[placement.Service], func(id plan.EdgeID) bool {
		edge := s.plan.Edges[id]
		return (includesSoft || !edge.Soft) && len(s.plan.ListLocalInstances(host, edge.To)) == 0 && len(s.plan.ListLocalInstances(placement.Machine, edge.To)) > 0
	})
}

// IsPortTaken reports whether the port of original belongs to something else on host.
func (s *State) IsPortTaken(host region.MachineID, original region.InstanceID) bool {
	return s.isPortTakenBeside(host, original, s.ListHostedReplacements(host))
}

func (s *State) isPortTakenBeside(host region.MachineID, original region.InstanceID, hosted []region.InstanceID) bool {
	ports := s.getPorts(s.plan, s.plan.Instances[original])
	isRival := func(id region.InstanceID) bool {
		return id.Original() != original && ports.Overlaps(s.getPorts(s.plan, s.plan.Instances[id.Original()]))
	}
	isRunningRival := func(id region.InstanceID) bool { return isRival(id) && s.hasOpenGrant(id) }
	if removed := s.plan.ListHostedInstances(host)[len(s.plan.Machines[host].Instances):]; s.HasRules(Version3) && slices.ContainsFunc(removed, isRunningRival) {
		return true
	}
	return ports != plan.Ports{} && (ports.Overlaps(plan.Ports{plan.RelayPort}) || slices.ContainsFunc(s.plan.Machines[host].Instances, isRival) || slices.ContainsFunc(hosted, isRival))
}

// getPorts omits the probe's port while a node of an earlier release may apply the entry.
func (s *State) getPorts(compiled *plan.Plan, instance plan.Instance) plan.Ports {
	if !s.HasRules(Version3) {
		return plan.Ports{instance.Port}
	}
	return compiled.GetPorts(instance)
}

// IsAdmissible reports whether an idle replacement may yet be granted where it is. Otherwise it should be retired.
func (s *State) IsAdmissible(id region.InstanceID) bool {
	host := s.replacements[id].machine
	if s.IsGated(id) {
		return s.mayAddCaller(id.Original()) && s.isPortFreeForCaller(host, id.Original()) && s.hasSlot(id)
	}
	return s.MayReplace(id.Original()) && s.isSuitable(host, id.Original(), s.ListHostedReplacements(host)) && s.hasSlot(id)
}

// hasSlot takes an idle replacement. A plan change or a reset of failures can leave a machine more of them than slots.
func (s *State) hasSlot(id region.InstanceID) bool {
	record := s.replacements[id]
	rivals := slices.DeleteFunc(slices.Clone(s.ListHostedReplacements(record.machine)), func(other region.InstanceID) bool {
		return !s.HasFailed(id) && !s.hasOpenGrant(other)
	})
	return s.countUsedSlots(rivals) < s.plan.Machines[record.machine].SpareSlots
}

// ListControlledReplacements returns the replacements that an ActionStop, ActionStart or ActionRetry applies to: those
// on the machines that it names, and those of the services and instances that it names.
func (s *State) ListControlledReplacements(control *Control) (ids []region.InstanceID) {
	for _, part := range s.listControlledTargets(control) {
		switch part.Kind {
		case target.Service:
			ids = append(ids, s.ListServiceReplacements(region.ServiceID(part.ID))...)
		case target.Instance:
			if id := region.InstanceID(part.ID); !id.IsReplacement() {
				ids = append(ids, s.ListReplacementsOf(id)...)
			} else if s.HasReplacement(id) {
				ids = append(ids, id)
			}
		default:
			for machine := range part.ListMachines(s.plan) {
				ids = append(ids, s.ListHostedReplacements(machine)...)
			}
		}
	}
	return slices.DeleteFunc(ids, func(id region.InstanceID) bool {
		return !s.IsOwnedByLumen(s.replacements[id].machine, id) && !control.IncludesHandedOver
	})
}

// CountWorkingReplacements returns the replacements of a service that are on confirmed machines, and have not failed.
func (s *State) CountWorkingReplacements(service region.ServiceID) (count int) {
	for _, id := range s.ListServiceReplacements(service) {
		if record := s.replacements[id]; !s.HasFailed(id) && s.machines[record.machine].Status.IsConfirmed() {
			count++
		}
	}
	return count
}

func (c *ReplacementCommands) encode() *lumenpb.ReplacementCommands {
	if c.count() == 0 {
		return nil
	}
	return &lumenpb.ReplacementCommands{
		Evictions:       column.Convert[uint32](c.Evictions),
		Retirements:     column.Convert[uint32](c.Retirements),
		CreatedIds:      column.Map(c.Creations, func(r plan.Replacement) uint32 { return uint32(r.ID) }),
		CreatedMachines: column.Map(c.Creations, func(r plan.Replacement) uint32 { return uint32(r.Machine) }),
		Grants:          column.Convert[uint32](c.Grants),
	}
}

// decodeReplacementCommands checks only the IDs of creations, because Apply looks up the others.
func decodeReplacementCommands(compiled *plan.Plan, message *lumenpb.ReplacementCommands) (ReplacementCommands, error) {
	commands := ReplacementCommands{
		Evictions:   column.Convert[region.InstanceID](message.GetEvictions()),
		Retirements: column.Convert[region.InstanceID](message.GetRetirements()), Grants: column.Convert[region.InstanceID](message.GetGrants()),
	}
	if len(message.GetCreatedIds()) != len(message.GetCreatedMachines()) {
		return commands, errColumnLength
	}
	for i, id := range message.GetCreatedIds() {
		added := plan.Replacement{ID: region.InstanceID(id), Machine: region.MachineID(message.CreatedMachines[i])}
		if !compiled.IsValidReplacement(added) {
			return commands, errOutsidePlan
		}
		commands.Creations = append(commands.Creations, added)
	}
	return commands, nil
}
