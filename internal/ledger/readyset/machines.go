package readyset

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// minMachineChangeLimit gives a small region a log too. Without one, a suspension would end the long polls of every service.
const minMachineChangeLimit = 256

// MachineDelta is the part of a Delta that changes the confirmed machines.
type MachineDelta struct {
	ChangeAge uint64 // as in Delta.ChangeAges
	// If IsWhole is set, Words replaces the bitmap. It is empty if no machine is confirmed.
	IsWhole bool
	Words   []uint64
	Changes []uint32 // in order: a machine ID above one bit that says whether it is confirmed
}

// machineSet is the confirmed machines of a view.
type machineSet struct {
	bitmap
	changeIndex region.LedgerIndex // an upper bound on the last change
	log         *changeLog
	// recent is the last result of summarizeChanges, which most services share.
	recent machineChanges
}

// machineChanges describes the changes of a machineSet after fromIndex, up to index.
type machineChanges struct {
	fromIndex, index region.LedgerIndex
	words            []uint64           // the changed machines; nil stands for all
	suspended        []region.MachineID // those that were suspended meanwhile, unless words is nil
}

func (c *machineChanges) contains(machine region.MachineID) bool {
	return c.words == nil || testBit(c.words, uint32(machine))
}

// listChangesAfter returns false if the log may lack one of them.
func (m *machineSet) listChangesAfter(index region.LedgerIndex) (changes []uint32, isComplete bool) {
	if index >= m.changeIndex && index > 0 {
		return nil, true
	}
	return m.log.listChangesAfter(index)
}

func (m *machineSet) getChangeLimit() int {
	return max(minMachineChangeLimit, plainChangesPerWord*len(m.words))
}

func (m *machineSet) logChanges(changes []uint32, index region.LedgerIndex) {
	if len(changes) > 0 {
		m.applyChanges(changes)
		m.log, m.changeIndex = m.log.appendChanges(changes, m.changeIndex, index, m.getChangeLimit()), index
	}
}

// dropLog notes that any machine may have changed up to index.
func (m *machineSet) dropLog(index region.LedgerIndex) {
	m.log, m.changeIndex, m.recent = nil, index, machineChanges{}
}

// summarizeChanges returns the changes after fromIndex. The result is valid until the next call.
func (m *machineSet) summarizeChanges(fromIndex region.LedgerIndex) *machineChanges {
	summary := &m.recent
	if fromIndex > 0 && summary.fromIndex == fromIndex && summary.index == m.changeIndex {
		return summary
	}
	changes, isComplete := m.listChangesAfter(fromIndex)
	*summary = machineChanges{fromIndex: fromIndex, index: m.changeIndex, words: summary.words[:0], suspended: summary.suspended[:0]}
	if !isComplete {
		summary.words = nil
		return summary
	}
	summary.words = append(summary.words, make([]uint64, len(m.words))...)
	for _, change := range changes {
		summary.words[change>>1/64] |= 1 << (change >> 1 % 64)
		if change&1 == 0 {
			summary.suspended = append(summary.suspended, region.MachineID(change>>1))
		}
	}
	return summary
}

// buildDelta takes the index as of which the subscriber holds the machines, or 0, and that of the view.
func (m *machineSet) buildDelta(fromIndex, index region.LedgerIndex) *MachineDelta {
	delta := &MachineDelta{ChangeAge: uint64(index - m.changeIndex)}
	if changes, isComplete := m.listChangesAfter(fromIndex); isComplete && len(changes) <= m.getChangeLimit() {
		delta.Changes = slices.Clone(changes)
	} else {
		delta.IsWhole, delta.Words = true, slices.Clone(m.getSentWords())
	}
	return delta
}

func (d *MachineDelta) isWellFormed(machineCount int) bool {
	return d == nil || isWholeBitmap(d.Words, machineCount) && column.AreBelow(d.Changes, 2*machineCount)
}

// applyMachines precedes the change of the view's index.
func (v *View) applyMachines(delta *Delta) {
	changeIndex := delta.Index - region.LedgerIndex(delta.Machines.ChangeAge)
	if v.machines == nil {
		v.machines = &machineSet{}
		v.machines.resize(len(v.plan.Machines))
	} else if changeIndex <= v.index {
		return
	}
	if delta.Machines.IsWhole {
		v.machines.replace(delta.Machines.Words)
		v.machines.dropLog(changeIndex)
	} else {
		v.machines.logChanges(delta.Machines.Changes, changeIndex)
	}
}
