package readyset

import (
	"fmt"
	"iter"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Delta brings a view that holds at least HeldCount services, at any index from FromIndex on, to
// FollowCount services at Index. It holds values, not toggles, so overlapping and repeated deltas
// are harmless. Its columns are those of the wire format, and are immutable.
type Delta struct {
	Plan                   plan.Revision
	FromIndex, Index       region.LedgerIndex
	HeldCount, FollowCount int
	// Without Machines, the rows hold the ready instances and not the records.
	Machines *MachineDelta

	// One row for each service that changed, or that is new to the view and has ever changed.
	Positions  []uint32
	ChangeAges []uint64 // Index less the index of the change
	Flags      []byte
	Lengths    []uint32 // the row's number of Words if it has flagWhole, and otherwise of Changes

	Words   []uint64 // none for a service with no record
	Changes []uint32 // in order: an instance index above one bit that says whether it has a record
	// Replacements has, for each row with flagReplacements, a count and then the ID and the machine of each ready replacement.
	Replacements []uint32
	// MinReadies has the lowered min_ready of each row with flagMinReady. Any other row has the declared one.
	MinReadies []uint32
}

const (
	flagWhole = 1 << iota
	flagHasRecords
	flagReplacements
	flagMinReady
)

// SplitChanges yields each row that lists changes, with its part of Changes. It ends at a malformed row.
func (d *Delta) SplitChanges() iter.Seq2[int, []uint32] {
	return func(yield func(int, []uint32) bool) {
		changes := d.Changes
		for row, length := range d.Lengths[:min(len(d.Lengths), len(d.Flags))] {
			if d.Flags[row]&flagWhole != 0 {
				continue
			}
			if int(length) > len(changes) || !yield(row, changes[:length]) {
				return
			}
			changes = changes[length:]
		}
	}
}

// Apply advances the view by delta. It ignores a delta that is old or that assumes what the view
// lacks, and changes nothing if delta does not fit the plan.
func (v *View) Apply(delta *Delta) error {
	if delta.Plan != v.plan.Revision {
		return v.applyUnderNextPlan(delta)
	}
	if !v.canUse(delta) {
		return nil
	}
	err := v.checkDelta(delta)
	if err == nil {
		v.applyRows(delta)
	}
	return err
}

func (v *View) canUse(delta *Delta) bool {
	if delta.Machines != nil && v.machines == nil && (!delta.Machines.IsWhole || delta.HeldCount > 0) {
		return false
	}
	return delta.FromIndex <= v.index && delta.Index >= v.index && delta.HeldCount <= len(v.services) && delta.FollowCount >= len(v.services)
}

func (v *View) checkDelta(delta *Delta) error {
	if !v.isWellFormed(delta) || !v.hasValidReplacements(delta) || !delta.hasAllMinReadies() || !delta.Machines.isWellFormed(len(v.plan.Machines)) {
		return fmt.Errorf("apply delta at ledger index %d: it does not fit this plan's followed services", delta.Index)
	}
	return nil
}

func (v *View) applyRows(delta *Delta) {
	heldCount := len(v.services)
	if v.index == 0 { // any earlier entry may have activated the plan
		v.planIndex = delta.Index
	}
	switch {
	case delta.Machines == nil && v.machines != nil:
		v.dropMachines()
	case delta.Machines != nil && v.machines == nil:
		heldCount = 0 // every row replaces ready instances by records
		v.dropIntersections()
	}
	if delta.Machines != nil {
		v.applyMachines(delta)
	}
	v.holdServices(delta.FollowCount)
	words, changes, replacements, minReadies := delta.Words, delta.Changes, delta.Replacements, delta.MinReadies
	for row, position := range delta.Positions {
		changeIndex, length := delta.Index-region.LedgerIndex(delta.ChangeAges[row]), delta.Lengths[row]
		isNew := changeIndex > v.index || int(position) >= heldCount
		if delta.Flags[row]&flagWhole != 0 {
			if isNew {
				v.replaceWords(position, words[:length], changeIndex)
			}
			words = words[length:]
		} else {
			if isNew {
				v.applyChanges(position, changes[:length], changeIndex)
			}
			changes = changes[length:]
		}
		state := &v.services[position]
		state.hasRecords, state.loweredMinReady = delta.Flags[row]&flagHasRecords != 0, 0
		if delta.Flags[row]&flagMinReady != 0 {
			state.loweredMinReady, minReadies = minReadies[0], minReadies[1:]
		}
		if delta.Flags[row]&flagReplacements != 0 {
			state.replacements, replacements, _ = cutReplacements(replacements)
			state.replacementIndex = changeIndex
		} else if delta.FromIndex == 0 || int(position) >= delta.HeldCount { // a row from the start omits an empty list
			state.replacements, state.replacementIndex = nil, changeIndex
		}
	}
	v.setIndex(delta.Index)
}

func (v *View) getServiceAt(position int) region.ServiceID {
	if v.positions != nil {
		return v.followed[position]
	}
	return region.ServiceID(position)
}

func (v *View) countInstances(position int) int {
	return v.plan.CountServiceInstances(v.getServiceAt(position))
}

// setIndex follows or precedes every change of the records or the machines.
func (v *View) setIndex(index region.LedgerIndex) { v.index, v.version = index, v.version+1 }

func (v *View) isWellFormed(delta *Delta) bool {
	followCount := len(v.followed)
	if v.positions == nil {
		followCount = len(v.plan.Services)
	}
	if delta.FollowCount > followCount || !column.AreBelow(delta.Positions, delta.FollowCount) ||
		!column.HaveLength(len(delta.Positions), len(delta.ChangeAges), len(delta.Flags), len(delta.Lengths)) {
		return false
	}
	words, changes := delta.Words, delta.Changes
	for row, position := range delta.Positions {
		instanceCount, length := v.countInstances(int(position)), int(delta.Lengths[row])
		if delta.Flags[row]&flagWhole == 0 {
			if length > len(changes) || !column.AreBelow(changes[:length], 2*instanceCount) {
				return false
			}
			changes = changes[length:]
			continue
		}
		if length > len(words) || !isWholeBitmap(words[:length], instanceCount) {
			return false
		}
		words = words[length:]
	}
	return true
}

// holdServices allocates the new bitmaps as one array, which a delta then visits in order.
func (v *View) holdServices(count int) {
	addedCount, totalWordCount := max(0, count-len(v.services)), 0
	for position := len(v.services); position < count; position++ {
		totalWordCount += countWords(v.countInstances(position))
	}
	words := make([]uint64, totalWordCount)
	v.services, v.changeIndexes = slices.Grow(v.services, addedCount), append(v.changeIndexes, make([]region.LedgerIndex, addedCount)...)
	for position := len(v.services); position < count; position++ {
		wordCount := countWords(v.countInstances(position))
		v.services, words = append(v.services, serviceRecords{bitmap: bitmap{words: words[:wordCount:wordCount]}}), words[wordCount:]
	}
}

func (v *View) replaceWords(position uint32, words []uint64, changeIndex region.LedgerIndex) {
	v.services[position].replace(words)
	v.changeIndexes[position] = changeIndex
	if v.logs != nil {
		v.logs[position] = nil
	}
}

func (v *View) applyChanges(position uint32, changes []uint32, changeIndex region.LedgerIndex) {
	v.services[position].applyChanges(changes)
	v.logChanges(position, changes, changeIndex)
}
