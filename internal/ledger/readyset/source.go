package readyset

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// NewSourceView returns a complete view that can build deltas for others.
func NewSourceView(compiled *plan.Plan) *View {
	v := NewCompleteView(compiled)
	v.logs, v.loggedChangesPerWord = make([]*changeLog, len(compiled.Services)), plainChangesPerWord
	return v
}

// NewMirror returns a source view of set, which is at ledgerIndex. Mirror keeps it current.
func NewMirror(set *Set, ledgerIndex region.LedgerIndex) *View {
	v := NewCompleteView(set.plan)
	v.holdServices(len(set.plan.Services))
	v.setIndex(ledgerIndex)
	v.machines = &machineSet{changeIndex: ledgerIndex}
	v.machines.resize(len(set.plan.Machines))
	v.machines.replace(set.confirmed.Words())
	copier := mirror{set: set, view: v}
	for id := range set.recorded.EachSet() {
		copier.addInstance(region.InstanceID(id))
	}
	copier.flushChanges()
	v.logs, v.loggedChangesPerWord = make([]*changeLog, len(v.services)), packedChangesPerWord
	for position := range v.services {
		v.changeIndexes[position] = ledgerIndex
		state, service := &v.services[position], region.ServiceID(position)
		state.replacements, state.replacementIndex, state.hasRecords = set.replacements[service], ledgerIndex, set.CountRecorded(service) > 0
		v.MirrorMinReady(set, service)
	}
	return v
}

// Mirror takes the records and confirmations that the entries up to ledgerIndex changed in set. It logs each
// of them even if it has changed back, because a subscriber may have got an index in between from another source.
func (v *View) Mirror(set *Set, ledgerIndex region.LedgerIndex, instances []region.InstanceID, machines []region.MachineID) {
	v.setIndex(ledgerIndex)
	copier := mirror{set: set, view: v}
	defer copier.flushChanges()
	const instancesPerPrefetch = 1024
	for chunk := range slices.Chunk(instances, instancesPerPrefetch) {
		column.Prefetch(v.plan.Instances, chunk)
		for _, id := range chunk {
			copier.addInstance(id)
		}
	}
	v.machines.logChanges(column.Map(machines, func(id region.MachineID) uint32 { return encodeChange(uint32(id), set.IsConfirmed(id)) }), ledgerIndex)
}

// mirror copies instances from a set to a view. It gathers consecutive changes of one service, so that
// the service's log is trimmed once, or not written at all if they exceed it.
type mirror struct {
	set     *Set
	view    *View
	service region.ServiceID
	changes []uint32
}

func (m *mirror) addInstance(id region.InstanceID) {
	placement := m.view.plan.Instances[id]
	if placement.Service != m.service {
		m.flushChanges()
		m.service = placement.Service
	}
	m.changes = append(m.changes, encodeChange(uint32(placement.Index), m.set.IsRecorded(id)))
}

func (m *mirror) flushChanges() {
	if len(m.changes) > 0 {
		m.view.services[m.service].hasRecords = m.set.CountRecorded(m.service) > 0
		m.view.applyChanges(uint32(m.service), m.changes, m.view.index)
		m.changes = m.changes[:0]
	}
}

// BuildDelta returns the delta from a source view for an interest whose FollowedOffset is 0.
func (v *View) BuildDelta(interest Interest) Delta {
	sendsMachines := v.machines != nil && interest.Form != FormReadyOnly
	if sendsMachines && interest.Form == FormReady {
		interest.HeldCount = 0
	}
	delta := Delta{Plan: v.plan.Revision, FromIndex: interest.Index, Index: v.index, HeldCount: interest.HeldCount, FollowCount: len(interest.Followed)}
	changesPerWord := plainChangesPerWord
	if interest.FollowsAll {
		delta.FollowCount, changesPerWord = len(v.services), packedChangesPerWord
	}
	switch {
	case sendsMachines && interest.Form == FormRecords:
		delta.Machines = v.machines.buildDelta(interest.Index, v.index)
	case sendsMachines:
		delta.Machines = v.machines.buildDelta(0, v.index)
	case v.machines != nil:
		for position := range delta.FollowCount {
			v.intersect(int(interest.getService(position)))
		}
	}
	delta.Positions = v.listChangedPositions(&interest, delta.FollowCount)
	rowCount := len(delta.Positions)
	if rowCount == 0 {
		return delta
	}
	delta.ChangeAges, delta.Flags, delta.Lengths = make([]uint64, 0, rowCount), make([]byte, 0, rowCount), make([]uint32, 0, rowCount)
	for _, position := range delta.Positions {
		v.appendRow(&delta, interest.getService(int(position)), interest.getHeldIndex(int(position)), changesPerWord)
	}
	v.fillRows(&delta, &interest)
	return delta
}

// fillRows copies the words and the changes, whose sizes are known by now.
func (v *View) fillRows(delta *Delta, interest *Interest) {
	var counts [flagWhole + 1]int
	for row, length := range delta.Lengths {
		counts[delta.Flags[row]&flagWhole] += int(length)
	}
	delta.Words, delta.Changes = slices.Grow(delta.Words, counts[flagWhole]), slices.Grow(delta.Changes, counts[0])
	sendsIntersection := v.machines != nil && delta.Machines == nil
	for row, position := range delta.Positions {
		service, length := interest.getService(int(position)), int(delta.Lengths[row])
		words := v.services[service].words
		if sendsIntersection {
			words = v.services[service].ready.Words
		}
		if delta.Flags[row]&flagWhole != 0 {
			delta.Words = append(delta.Words, words[:length]...)
			continue
		}
		start, logged := len(delta.Changes), v.logs[service].changes
		delta.Changes = append(delta.Changes, logged[len(logged)-length:]...)
		for i := start; sendsIntersection && i < len(delta.Changes); i++ {
			index := delta.Changes[i] >> 1
			delta.Changes[i] = encodeChange(index, testBit(words, index))
		}
	}
}

func (v *View) listChangedPositions(interest *Interest, followCount int) []uint32 {
	if len(v.services) == 0 {
		return nil
	}
	positions := make([]uint32, 0, 256) // on the stack
	for position := range followCount {
		if v.changeIndexes[interest.getService(position)] > interest.getHeldIndex(position) {
			positions = append(positions, uint32(position))
		}
	}
	return append([]uint32(nil), positions...)
}

func (v *View) appendRow(delta *Delta, service region.ServiceID, fromIndex region.LedgerIndex, changesPerWord int) {
	state := &v.services[service]
	flags, length := byte(flagWhole), len(state.getSentWords())
	if changes, isComplete := v.logs[service].listChangesAfter(fromIndex); length > 0 && isComplete && len(changes) <= state.getChangeLimit(changesPerWord) {
		flags, length = 0, len(changes)
	}
	if state.hasRecords {
		flags |= flagHasRecords
	}
	if state.replacementIndex > fromIndex && (fromIndex > 0 || len(state.replacements) > 0) {
		flags, delta.Replacements = flags|flagReplacements, appendReplacements(delta.Replacements, state.replacements)
	}
	if state.loweredMinReady > 0 {
		flags, delta.MinReadies = flags|flagMinReady, append(delta.MinReadies, state.loweredMinReady)
	}
	delta.ChangeAges = append(delta.ChangeAges, uint64(v.index-v.changeIndexes[service]))
	delta.Flags = append(delta.Flags, flags)
	delta.Lengths = append(delta.Lengths, uint32(length))
}
