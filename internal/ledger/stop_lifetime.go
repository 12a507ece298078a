package ledger

import (
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// stopRecords dates the stop orders. An order ends on a machine once there is evidence that the machine has lost power after it.
type stopRecords struct {
	// instanceIndexes has, by instance, the entry that set HoldGrants, or revocableExpiry. A missing row is 0.
	instanceIndexes []region.LedgerIndex
	regionIndex     region.LedgerIndex // of the stop of the region that is in force, or 0
	expiryIndex     region.LedgerIndex // of the latest outage from which half of the machines have rebooted
}

// revocableExpiry marks an order that an outage has ended on a silent machine. It returns if that machine has kept its power.
const revocableExpiry region.LedgerIndex = math.MaxUint64

func (r *stopRecords) getIndex(id region.InstanceID) region.LedgerIndex {
	if int(id) >= len(r.instanceIndexes) {
		return 0
	}
	return r.instanceIndexes[id]
}

// setStopIndex ignores a replacement, which ends with its machine's boot.
func (r *records) setStopIndex(id region.InstanceID, index region.LedgerIndex) {
	if stops := &r.stopRecords; !id.IsReplacement() && stops.getIndex(id) != index {
		stops.instanceIndexes = append(stops.instanceIndexes, make([]region.LedgerIndex, len(r.instances)-len(stops.instanceIndexes))...)
		stops.instanceIndexes[id] = index
	}
}

// IsRegionStopped reports whether a stop of the region has been followed by no start of all that it holds, no handover and no recovery.
func (s *State) IsRegionStopped() bool { return s.stopRecords.regionIndex != 0 }

func (s *State) holdInstance(id region.InstanceID) {
	s.setHold(id, s.GetInstance(id).Hold|HoldGrants)
	if s.HasRules(Version3) {
		s.setStopIndex(id, s.index)
	}
	s.stops.isOutdated = true
}

func (s *State) releaseInstance(id region.InstanceID) {
	s.setHold(id, s.GetInstance(id).Hold&^HoldGrants)
	s.setStopIndex(id, 0)
}

// stopMachines records a stop on the machines of its target. That of the region leaves out the spare machines, which a later
// start of one service may need.
func (s *State) stopMachines(stopped target.Target) {
	if stopped.Kind == target.Region {
		s.stopRecords.regionIndex = s.index
	}
	for id := range stopped.ListMachines(s.plan) {
		if stopped.Kind != target.Region || len(s.plan.Machines[id].Instances) > 0 {
			s.machines[id].stopIndex = s.index
		}
	}
}

func (s *State) startMachines(started target.Target) {
	for id := range started.ListMachines(s.plan) {
		s.machines[id].stopIndex = 0
	}
	if started.Kind == target.Region {
		s.stopRecords.instanceIndexes, s.stopRecords.regionIndex = nil, 0
	}
}

// endStopsOfFormerBoot follows a registration with a new boot ID. An order that was given while the machine was silent
// may be newer than that boot, and stays.
func (s *State) endStopsOfFormerBoot(id region.MachineID, formerBootIndex region.LedgerIndex) {
	loss, _ := s.machines[id].findLastLoss()
	s.endStopsBefore(id, max(loss.Index, formerBootIndex, s.stopRecords.expiryIndex))
}

func (s *State) endStopsBefore(machine region.MachineID, endIndex region.LedgerIndex) {
	if s.machines[machine].stopIndex < endIndex {
		s.machines[machine].stopIndex = 0
	}
	for _, id := range s.plan.ListHostedInstances(machine) {
		if index := s.stopRecords.getIndex(id); index < endIndex || index == revocableExpiry {
			s.releaseInstance(id)
		}
	}
}

// expireStops ends the orders from before the present recovery on the machines that have not survived its outage. The evidence is
// that half of all machines have rebooted, or for a fenced machine that none has survived.
func (s *State) expireStops() {
	c := &s.chronology
	if c.recoveryLossIndex == 0 {
		return
	}
	rebootedCount, declaredCount, hasSurvivor := 0, 0, false
	for id := range s.machines {
		if s.plan.Machines[id].IsRemoved {
			continue
		}
		declaredCount++
		if machine := &s.machines[id]; machine.BootIndex >= c.recoveryLossIndex {
			rebootedCount++
		} else if machine.Status.IsConfirmed() {
			hasSurvivor = true
		}
	}
	isProven := 2*rebootedCount >= declaredCount
	for id := range region.MachineID(len(s.machines)) {
		machine := &s.machines[id]
		switch loss, _ := machine.findLastLoss(); {
		case !isProven && (hasSurvivor || !machine.IsFenced):
		case machine.BootIndex >= c.recoveryLossIndex:
			s.endStopsBefore(id, min(c.recovery.Index, machine.BootIndex))
		case !machine.Status.IsConfirmed() && loss.Index <= c.recovery.Index:
			s.expireSilentStops(id)
		}
	}
	if isProven {
		s.stopRecords.expiryIndex, c.recoveryLossIndex = c.recovery.Index, 0
	}
}

// expireRegionStop covers a planned outage in which the machines reboot one after another, which begins no recovery.
func (s *State) expireRegionStop() {
	if !s.IsRegionStopped() {
		return
	}
	var counts outageCounts
	for id := range s.machines {
		if s.plan.Machines[id].IsRemoved {
			continue
		}
		counts.declared++
		if s.machines[id].previousBoots[0].end.Index > s.stopRecords.regionIndex {
			counts.affected++
		}
	}
	if counts.isOutage() {
		s.stopRecords.regionIndex = 0
	}
}

func (s *State) expireSilentStops(machine region.MachineID) {
	for _, id := range s.plan.ListHostedInstances(machine) {
		if s.instances[id].IsHeld() && s.stopRecords.getIndex(id) < s.RecoveryStart().Index {
			s.releaseInstance(id)
			s.setStopIndex(id, revocableExpiry)
			s.changes.Instances = append(s.changes.Instances, id) // it may be lost even with an open grant
		}
	}
}

// restoreStops follows the confirmation of a machine. A reboot would have cleared each revocableExpiry.
func (s *State) restoreStops(machine region.MachineID) {
	if s.stopRecords.instanceIndexes == nil {
		return
	}
	for _, id := range s.plan.ListHostedInstances(machine) {
		if s.stopRecords.getIndex(id) == revocableExpiry {
			s.holdInstance(id)
		}
	}
}

// carryStops gives each row that next adds the order of the instance that it continues: the one of its service that next
// removes from its machine, or else its own from before its removal. A move requires a stop, and so ends it.
func (s *State) carryStops(next *plan.Plan, carried *records, reused []region.InstanceID) {
	if !s.HasRules(Version3) {
		return
	}
	carried.stopRecords.instanceIndexes = slices.Clone(s.stopRecords.instanceIndexes)
	hasNoOrder := map[region.InstanceID]bool{}
	for _, id := range reused {
		hasNoOrder[id] = true
	}
	for _, relocation := range plan.ListRelocations(s.plan, next) {
		hasNoOrder[relocation.Origin], hasNoOrder[relocation.Destination] = true, true
		carried.instances[relocation.Origin].Hold &^= HoldGrants
	}
	getLocation := func(id region.InstanceID) plan.Instance {
		return plan.Instance{Service: next.Instances[id].Service, Machine: next.Instances[id].Machine}
	}
	var added []region.InstanceID
	removed := map[plan.Instance][]region.InstanceID{}
	for id := range region.InstanceID(len(next.Instances)) {
		switch wasDeclared, isDeclared := int(id) < len(s.instances) && !s.plan.Instances[id].IsRemoved, !next.Instances[id].IsRemoved; {
		case isDeclared && !wasDeclared:
			added = append(added, id)
		case wasDeclared && !isDeclared:
			removed[getLocation(id)] = append(removed[getLocation(id)], id)
		}
	}
	origins := map[region.InstanceID]region.InstanceID{}
	for _, change := range plan.ListPortChanges(s.plan, next) {
		origins[change.Destination] = change.Origin
	}
	for _, id := range added {
		origin, isPortChange := origins[id]
		if !isPortChange {
			origin = id
			if candidates := removed[getLocation(id)]; len(candidates) > 0 {
				origin, removed[getLocation(id)] = candidates[0], candidates[1:]
			}
		}
		index, machineIndex := region.LedgerIndex(0), carried.machines[next.Instances[id].Machine].stopIndex
		switch record := &carried.instances[id]; {
		case int(origin) < len(s.instances) && !hasNoOrder[origin] && s.instances[origin].IsHeld():
			record.Hold, index = record.Hold|HoldGrants, s.stopRecords.getIndex(origin)
		case record.IsHeld():
			index = s.index
		case machineIndex > s.stopRecords.expiryIndex:
			record.Hold, index = record.Hold|HoldGrants, machineIndex
		}
		carried.setStopIndex(id, index)
	}
}

// holdsAllInstances is IsMachineStopped before Version3.
func (s *State) holdsAllInstances(machine region.MachineID) bool {
	declared := s.plan.Machines[machine].Instances
	return len(declared) > 0 && !slices.ContainsFunc(declared, func(id region.InstanceID) bool { return !s.instances[id].IsHeld() })
}

// migrateControls gives the controls of an upgraded ledger the lifetimes of Version3. Their stop orders count as the oldest.
func (s *State) migrateControls() {
	s.stopGraph, s.stops.isOutdated = nil, true
	s.chronology.outageLossIndex, s.chronology.hasEarlierLosses = s.chronology.outage.Index, true
	for id := range region.MachineID(len(s.machines)) {
		if s.holdsAllInstances(id) {
			s.machines[id].stopIndex = 1
		}
	}
	for id := range region.ServiceID(len(s.services)) {
		s.touchService(id) // IsServiceFailed has changed
	}
}

func (r *stopRecords) encode() *lumenpb.StopRecords {
	if r.instanceIndexes == nil && r.regionIndex == 0 && r.expiryIndex == 0 {
		return nil
	}
	return &lumenpb.StopRecords{InstanceIndexes: column.Convert[uint64](r.instanceIndexes), RegionIndex: uint64(r.regionIndex), ExpiryIndex: uint64(r.expiryIndex)}
}

func decodeStopRecords(message *lumenpb.StopRecords) stopRecords {
	decoded := stopRecords{regionIndex: region.LedgerIndex(message.GetRegionIndex()), expiryIndex: region.LedgerIndex(message.GetExpiryIndex())}
	if indexes := message.GetInstanceIndexes(); len(indexes) > 0 {
		decoded.instanceIndexes = column.Convert[region.LedgerIndex](indexes)
	}
	return decoded
}
