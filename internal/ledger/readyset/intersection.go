package readyset

import (
	"math/bits"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// ServiceState is the ready instances of one service: its records, intersected with the confirmed machines.
type ServiceState struct {
	Words      []uint64 // a bitmap by region.InstanceIndex
	ReadyCount int32    // of Words
	HasRecords bool     // also if all of them are suspended
	// Replacements lists the ready ones, sorted. It is replaced, never modified.
	Replacements []plan.Replacement

	version uint64 // of the view that it describes
	// Words includes the changes of the service's records and of the machines up to these indexes.
	recordIndex, machineIndex region.LedgerIndex
}

// CountReady returns the number of ready instances and replacements.
func (s *ServiceState) CountReady() int { return int(s.ReadyCount) + len(s.Replacements) }

// IsReady reports whether the instance with the given index is ready.
func (s *ServiceState) IsReady(index region.InstanceIndex) bool {
	return testBit(s.Words, uint32(index))
}

// intersect returns the state of the service at position. It is computed on demand, so a delta costs nothing for the services
// that nobody asks for (journal/confirmed-machines.md). It may raise the service's change index, and needs v.mutex.
func (v *View) intersect(position int) *ServiceState {
	records := &v.services[position]
	if records.ready == nil {
		records.ready = &ServiceState{Words: make([]uint64, len(records.words))}
	}
	state := records.ready
	if state.version == v.version {
		return state
	}
	state.version, state.HasRecords, state.Replacements = v.version, records.hasRecords, records.replacements
	switch {
	case v.machines == nil:
		state.Words, state.ReadyCount = append(state.Words[:0], records.words...), records.count
	case state.recordIndex == 0 || state.recordIndex != v.changeIndexes[position] || state.machineIndex != v.machines.changeIndex:
		// With a log, the affected instances are then in the deltas of the subscribers that cannot intersect.
		if affected := v.updateReadyWords(position, state); len(affected) > 0 {
			v.logChanges(uint32(position), affected, max(v.changeIndexes[position], v.machines.changeIndex))
		}
		state.recordIndex, state.machineIndex = v.changeIndexes[position], v.machines.changeIndex
	}
	return state
}

// clearSuspended clears at least the bits of the machines that changes has suspended.
func (v *View) clearSuspended(service region.ServiceID, state *ServiceState, changes *machineChanges) {
	const lookupsPerSearch = 32
	if changes.words == nil || len(changes.suspended)*lookupsPerSearch > int(state.ReadyCount) {
		clear(state.Words)
		return
	}
	for _, machine := range changes.suspended {
		for _, index := range v.plan.ListLocalIndexes(machine, service) {
			state.Words[index/64] &^= 1 << (index % 64)
		}
	}
}

// updateReadyWords looks up the machine of each record that was not ready, or that a suspension may concern.
// It returns, as changes without an effect, the records whose machines have changed, even if they have changed back.
func (v *View) updateReadyWords(position int, state *ServiceState) (affected []uint32) {
	service, changes := v.getServiceAt(position), v.machines.summarizeChanges(state.machineIndex)
	records, maxAffectedCount := &v.services[position], 1
	if v.logs != nil { // more only end the log
		maxAffectedCount += records.getChangeLimit(v.loggedChangesPerWord)
	}
	v.clearSuspended(service, state, changes)
	state.ReadyCount = 0
	for i, recorded := range records.words {
		ready := state.Words[i] & recorded
		for rest := recorded &^ ready; rest != 0; rest &= rest - 1 {
			shift := bits.TrailingZeros64(rest)
			index := uint32(64*i + shift)
			machine := v.plan.GetMachineOfIndex(service, region.InstanceIndex(index))
			ready |= v.machines.words[machine/64] >> (machine % 64) & 1 << shift
			if len(affected) < maxAffectedCount && changes.contains(machine) {
				affected = append(affected, encodeChange(index, true))
			}
		}
		state.Words[i] = ready
		state.ReadyCount += int32(bits.OnesCount64(ready))
	}
	return affected
}

// dropMachines replaces the records by the ready instances, as an upstream without MachineDelta sends them.
func (v *View) dropMachines() {
	for position := range v.services {
		ready := v.intersect(position).Words
		v.replaceWords(uint32(position), ready, v.changeIndexes[position])
	}
	v.machines = nil
}

// dropIntersections follows a change of the placements, or of the meaning of the records.
func (v *View) dropIntersections() {
	for position := range v.services {
		v.services[position].ready = nil
	}
}
