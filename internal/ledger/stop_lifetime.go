package ledger

import (
	"cmp"
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// stopRecords dates the stop orders. An order ends on a machine once there is evidence that the machine has lost power after it.
type stopRecords struct {
	// instanceIndexes has, by instance, the entry that set HoldGrants, revocableExpiry or transferredOrder. A missing row is 0.
	instanceIndexes []region.LedgerIndex
	regionIndex     region.LedgerIndex   // of the stop of the region that is in force, or 0
	expiryIndex     region.LedgerIndex   // half of the machines have lost power at or after this entry, and have rebooted
	reachedIndexes  []region.LedgerIndex // see noteReachedOrder; never modified, so copies may share it
	released        []bool               // by instance: the last ActionStop of it had ReleasesPower. A missing row is false.
	awaitsBootGrant []bool               // by instance: its latest grant precedes the present boot of its machine. A missing row is false.
}

// revocableExpiry marks an order that an outage has ended on a silent machine. It returns if that machine has kept its power.
const revocableExpiry region.LedgerIndex = math.MaxUint64

// transferredOrder marks a removed row whose order has passed to another. Its HoldGrants ends with its open grant.
const transferredOrder = revocableExpiry - 1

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

// HasReleasedPower reports whether a stop order holds a declared instance, and lets others take its power.
func (s *State) HasReleasedPower(id region.InstanceID) bool {
	return s.stopRecords.isPowerReleased(id) && s.instances[id].IsHeld()
}

func (r *stopRecords) isPowerReleased(id region.InstanceID) bool {
	return getStopFlag(r.released, id)
}

func (r *records) setPowerReleased(id region.InstanceID, isReleased bool) {
	r.setStopFlag(&r.stopRecords.released, id, isReleased)
}

// HasGrantInBoot reports whether an instance has had a grant since its machine booted, so that a stop or an exit leaves it
// power to keep. A boot that was registered before Version4 also counts the grants of earlier ones.
func (s *State) HasGrantInBoot(id region.InstanceID) bool {
	return s.GetInstance(id).Generation != 0 && !getStopFlag(s.stopRecords.awaitsBootGrant, id)
}

func getStopFlag(flags []bool, id region.InstanceID) bool { return int(id) < len(flags) && flags[id] }

// setStopFlag ignores a replacement, which keeps no power through a stop.
func (r *records) setStopFlag(flags *[]bool, id region.InstanceID, isSet bool) {
	if !id.IsReplacement() && getStopFlag(*flags, id) != isSet {
		*flags = append(*flags, make([]bool, len(r.instances)-len(*flags))...)
		(*flags)[id] = isSet
	}
}

// releasePower follows holdInstance. The instance may have been held before, so that no other change reports it.
func (s *State) releasePower(id region.InstanceID, isReleased bool) {
	if !id.IsReplacement() && s.stopRecords.isPowerReleased(id) != isReleased {
		s.setPowerReleased(id, isReleased)
		s.changes.Instances = append(s.changes.Instances, id)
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
	s.setPowerReleased(id, false)
}

// stopMachines records a stop on the machines of its target. That of the region leaves out the spare machines, which a later
// start of one service may need.
func (s *State) stopMachines(stopped target.Target) {
	if stopped.Kind == target.Region {
		s.stopRecords.regionIndex = s.index
	}
	if s.IsRegionStopped() { // a narrower order replaces that of the region for its instances
		s.noteReachedOrder(s.index)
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
		s.stopRecords.instanceIndexes, s.stopRecords.reachedIndexes, s.stopRecords.regionIndex = nil, nil, 0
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
		s.noteReachedOrder(s.machines[machine].stopIndex)
		s.machines[machine].stopIndex = 0
	}
	for _, id := range s.plan.ListHostedInstances(machine) {
		if index := s.stopRecords.getIndex(id); index < endIndex || index == revocableExpiry {
			s.noteReachedOrder(index)
			s.releaseInstance(id)
		}
	}
}

// noteReachedOrder records that an outage reaches what an order has stopped: it is of the region, or a reboot has ended it on some machine.
func (s *State) noteReachedOrder(index region.LedgerIndex) {
	if stops := &s.stopRecords; s.HasRules(Version4) && index != 0 && index != revocableExpiry && !slices.Contains(stops.reachedIndexes, index) {
		stops.reachedIndexes, s.changes.hasReachedOrder = append(slices.Clip(stops.reachedIndexes), index), true
	}
}

// pruneReachedOrders precedes a new order, so that reachedIndexes has at most one entry for each order in force.
func (s *State) pruneReachedOrders() {
	stops := &s.stopRecords
	var kept []region.LedgerIndex
	for _, index := range stops.reachedIndexes {
		if slices.Contains(stops.instanceIndexes, index) || slices.ContainsFunc(s.machines, func(m Machine) bool { return m.stopIndex == index }) {
			kept = append(kept, index)
		}
	}
	stops.reachedIndexes = kept
}

// mayExpireInSilence reports whether an outage may end the order of an instance whose machine has not rebooted. That machine may only be
// cut off, so it takes evidence that it is off, or noteReachedOrder.
func (s *State) mayExpireInSilence(id region.InstanceID) bool {
	machine, stops := &s.machines[s.plan.Instances[id].Machine], &s.stopRecords
	return !s.HasRules(Version4) || machine.IsFenced || machine.IsUnpowered || slices.Contains(stops.reachedIndexes, stops.getIndex(id))
}

// expireStops follows a reboot, a fence or a feed's outage. It ends the orders that precede a loss of power of half of the machines, on those that
// have not survived it. On a fenced machine it also ends those from before a recovery that no machine has survived.
func (s *State) expireStops() {
	c, stops := &s.chronology, &s.stopRecords
	hasEvidence := s.changes.hasReachedOrder || s.HasRules(Version4) && len(s.changes.Unpowered) > 0
	if c.recoveryLossIndex == 0 && !s.IsRegionStopped() && len(s.changes.Fences) == 0 && !hasEvidence {
		return
	}
	hasAdvanced := s.advanceStopExpiry()
	fencedIndex := stops.expiryIndex
	if c.recoveryLossIndex != 0 && !slices.ContainsFunc(s.machines, func(m Machine) bool { return m.Status.IsConfirmed() && m.BootIndex < c.recoveryLossIndex }) {
		fencedIndex = max(fencedIndex, c.recovery.Index)
	}
	var silent []region.MachineID
	for id := range region.MachineID(len(s.machines)) {
		machine := &s.machines[id]
		switch loss, _ := machine.findLastLoss(); {
		case machine.IsFenced:
			s.expireSilentStops(id, fencedIndex)
		case !hasAdvanced && !hasEvidence:
		case machine.BootIndex >= min(stops.expiryIndex, cmp.Or(c.recoveryLossIndex, stops.expiryIndex)):
			if hasAdvanced {
				s.endStopsBefore(id, min(stops.expiryIndex, machine.BootIndex))
			}
		case !machine.Status.IsConfirmed() && loss.Index <= max(c.recovery.Index, stops.expiryIndex):
			silent = append(silent, id)
		}
	}
	for _, id := range silent { // after endStopsBefore, which adds to reachedIndexes
		s.expireSilentStops(id, stops.expiryIndex)
	}
	if stops.expiryIndex >= c.recoveryLossIndex {
		c.recoveryLossIndex = 0
	}
	if stops.expiryIndex > stops.regionIndex {
		stops.regionIndex = 0
	}
}

// advanceStopExpiry counts reboots only in a recovery, or under a stop of the region, whose machines may reboot one after another.
func (s *State) advanceStopExpiry() (hasAdvanced bool) {
	var lossIndexes []region.LedgerIndex
	declaredCount := 0
	for id := range s.machines {
		if !s.plan.Machines[id].IsRemoved {
			declaredCount++
			if index := s.machines[id].previousBoots[0].end.Index; index > s.stopRecords.expiryIndex {
				lossIndexes = append(lossIndexes, index)
			}
		}
	}
	neededCount := (declaredCount + 1) / 2
	if s.chronology.recoveryLossIndex == 0 {
		neededCount = max(neededCount, min(2, declaredCount)) // as in isOutage
	}
	if len(lossIndexes) < max(1, neededCount) || s.chronology.recoveryLossIndex == 0 && !s.IsRegionStopped() {
		return false
	}
	slices.Sort(lossIndexes)
	s.stopRecords.expiryIndex = lossIndexes[len(lossIndexes)-neededCount]
	return true
}

func (s *State) expireSilentStops(machine region.MachineID, endIndex region.LedgerIndex) {
	for _, id := range s.plan.ListHostedInstances(machine) {
		if s.instances[id].IsHeld() && s.stopRecords.getIndex(id) < endIndex && s.mayExpireInSilence(id) {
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
			if slices.Contains(s.stopRecords.reachedIndexes, s.machines[machine].stopIndex) { // it continues that order
				s.noteReachedOrder(s.index)
			}
		}
	}
}

// carryStops gives each row that next adds the order of the instance that it continues: that of pairContinuedInstances,
// or else one that had its data directory before an earlier removal. A move requires a stop, and so ends it,
// along with the order that an earlier removal left in the destination's directory.
func (s *State) carryStops(next *plan.Plan, carried *records, reused []region.InstanceID) {
	if !s.HasRules(Version3) {
		return
	}
	carried.stopRecords.instanceIndexes = slices.Clone(s.stopRecords.instanceIndexes)
	carried.stopRecords.released = slices.Clone(s.stopRecords.released)
	carried.stopRecords.awaitsBootGrant = slices.Clone(s.stopRecords.awaitsBootGrant)
	hasNoOrder, isMoved := map[region.InstanceID]bool{}, map[region.InstanceID]bool{}
	for _, id := range reused {
		hasNoOrder[id] = true
	}
	for _, relocation := range slices.Concat(plan.ListRelocations(s.plan, next), plan.ListIndirectRelocations(s.plan, next)) {
		hasNoOrder[relocation.Origin], hasNoOrder[relocation.Destination], isMoved[relocation.Destination] = true, true, true
		carried.instances[relocation.Origin].Hold &^= HoldGrants
	}
	isHeld := func(id region.InstanceID) bool {
		return int(id) < len(s.instances) && !hasNoOrder[id] && s.instances[id].IsHeld() && s.stopRecords.getIndex(id) != transferredOrder
	}
	origins := pairContinuedInstances(s.plan, next)
	for _, id := range plan.ListAddedInstances(s.plan, next) {
		origin, isPaired := origins[id]
		if !isPaired {
			origin = id
			if users := next.ListDirectoryUsers(id); slices.ContainsFunc(users, isHeld) {
				origin = users[slices.IndexFunc(users, isHeld)]
			}
		}
		if isHeld(origin) {
			if former := &carried.instances[origin]; former.Phase.IsOpen() { // it must still end, and before the grants of its dependencies
				carried.setStopIndex(origin, transferredOrder)
			} else {
				former.Hold &^= HoldGrants
			}
		}
		inheritsOrder := isHeld(origin) && (isPaired || !isMoved[id])
		index, machineIndex := region.LedgerIndex(0), carried.machines[next.Instances[id].Machine].stopIndex
		switch record := &carried.instances[id]; {
		case inheritsOrder:
			record.Hold, index = record.Hold|HoldGrants, s.stopRecords.getIndex(origin)
		case !s.plan.HasMachine(next.Instances[id].Machine, next.Machines[next.Instances[id].Machine].Name):
			record.Hold &^= HoldGrants
		case record.IsHeld():
			index = cmp.Or(machineIndex, s.findServiceStopIndex(next.Instances[id].Service), s.index)
		case machineIndex > s.stopRecords.expiryIndex:
			record.Hold, index = record.Hold|HoldGrants, machineIndex
		}
		carried.setStopIndex(id, index)
		carried.setPowerReleased(id, inheritsOrder && s.HasReleasedPower(origin))
	}
}

// findServiceStopIndex returns the order of a service's first instance, or 0 if that is not held.
func (s *State) findServiceStopIndex(id region.ServiceID) region.LedgerIndex {
	if !s.isServiceHeld(id) {
		return 0
	}
	return max(1, s.stopRecords.getIndex(s.plan.Services[id].Instances[0]))
}

// pairContinuedInstances returns, by instance that next adds, the one that next removes in its favor. The data directory identifies
// an instance. Stateless and gated ones pass on none, and are paired by service and machine in the order of their indexes.
func pairContinuedInstances(active, next *plan.Plan) map[region.InstanceID]region.InstanceID {
	origins, isPaired := map[region.InstanceID]region.InstanceID{}, map[region.InstanceID]bool{}
	for _, transfer := range plan.ListDirectoryTransfers(active, next) {
		origins[transfer.Destination], isPaired[transfer.Origin], isPaired[transfer.Destination] = transfer.Origin, true, true
	}
	getLocation := func(id region.InstanceID) plan.Instance {
		return plan.Instance{Service: next.Instances[id].Service, Machine: next.Instances[id].Machine}
	}
	removed := map[plan.Instance][]region.InstanceID{}
	for _, id := range plan.ListAddedInstances(next, active) {
		if service := next.GetService(id); !isPaired[id] && (service.Replace == manifest.ReplaceAlways || service.Type == manifest.TypeGated) {
			removed[getLocation(id)] = append(removed[getLocation(id)], id)
		}
	}
	for _, id := range plan.ListAddedInstances(active, next) {
		if candidates := removed[getLocation(id)]; !isPaired[id] && len(candidates) > 0 {
			origins[id], removed[getLocation(id)] = candidates[0], candidates[1:]
		}
	}
	return origins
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
	if r.instanceIndexes == nil && r.released == nil && r.awaitsBootGrant == nil && len(r.reachedIndexes) == 0 && r.regionIndex == 0 && r.expiryIndex == 0 {
		return nil
	}
	return &lumenpb.StopRecords{
		InstanceIndexes: column.Convert[uint64](r.instanceIndexes), RegionIndex: uint64(r.regionIndex), ExpiryIndex: uint64(r.expiryIndex),
		Released: r.released, AwaitsBootGrant: r.awaitsBootGrant, ReachedIndexes: column.Convert[uint64](r.reachedIndexes),
	}
}

func decodeStopRecords(message *lumenpb.StopRecords) stopRecords {
	decoded := stopRecords{regionIndex: region.LedgerIndex(message.GetRegionIndex()), expiryIndex: region.LedgerIndex(message.GetExpiryIndex())}
	if indexes := message.GetInstanceIndexes(); len(indexes) > 0 {
		decoded.instanceIndexes = column.Convert[region.LedgerIndex](indexes)
	}
	if indexes := message.GetReachedIndexes(); len(indexes) > 0 {
		decoded.reachedIndexes = column.Convert[region.LedgerIndex](indexes)
	}
	decoded.released, decoded.awaitsBootGrant = message.GetReleased(), message.GetAwaitsBootGrant()
	return decoded
}
