package readyset

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// changeLog holds the recent changes of one service, so that a subscriber costs only its index.
type changeLog struct {
	baseIndex region.LedgerIndex // the log holds every change after this index
	changes   []uint32
	batches   []changeBatch // divides changes, oldest first
}

// changeBatch is the changes of one append. index is an upper bound on theirs.
type changeBatch struct {
	index       region.LedgerIndex
	changeCount int
}

// append keeps only as many changes as are smaller on the wire than the service's whole bitmap.
func (l *changeLog) append(changes []uint32, index region.LedgerIndex, wordCount int) {
	const changesPerWord = 6 // a packed change takes about one byte
	limit := changesPerWord * (wordCount - 1)
	if len(changes) > limit {
		*l = changeLog{baseIndex: index}
		return
	}
	if len(changes) == 0 {
		return
	}
	for len(l.changes)+len(changes) > limit {
		oldest := l.batches[0]
		*l = changeLog{baseIndex: oldest.index, changes: l.changes[oldest.changeCount:], batches: l.batches[1:]}
	}
	l.changes, l.batches = append(l.changes, changes...), append(l.batches, changeBatch{index, len(changes)})
}

// listChangesAfter needs an index of at least baseIndex.
func (l *changeLog) listChangesAfter(index region.LedgerIndex) []uint32 {
	start := len(l.changes)
	for i := len(l.batches) - 1; i >= 0 && l.batches[i].index > index; i-- {
		start -= l.batches[i].changeCount
	}
	return l.changes[start:]
}

// NewSourceView returns a complete view that can build deltas for others.
func NewSourceView(compiled *plan.Plan) *View {
	return &View{plan: compiled, logs: make([]changeLog, len(compiled.Services))}
}

// NewMirror returns a source view of set, which is at ledgerIndex. Mirror keeps it current.
func NewMirror(set *Set, ledgerIndex region.LedgerIndex) *View {
	v := NewCompleteView(set.plan)
	v.holdServices(len(set.plan.Services))
	v.index = ledgerIndex
	copier := mirror{set: set, view: v}
	for id := range set.recorded.EachSet() {
		copier.addInstance(region.InstanceID(id), false)
	}
	copier.flushChanges()
	v.logs = make([]changeLog, len(v.services))
	for position := range v.services {
		v.changeIndexes[position], v.logs[position].baseIndex = ledgerIndex, ledgerIndex
		state, service := &v.services[position], region.ServiceID(position)
		state.Replacements, state.replacementIndex, state.HasRecords = set.replacements[service], ledgerIndex, set.CountRecorded(service) > 0
		v.MirrorMinReady(set, service)
	}
	return v
}

// Mirror takes the records and confirmations that the entries up to ledgerIndex changed in set. It logs each of
// instances even if it has changed back, because a subscriber may have got an index in between from another source.
func (v *View) Mirror(set *Set, ledgerIndex region.LedgerIndex, instances []region.InstanceID, machines []region.MachineID) {
	v.index = ledgerIndex
	copier := mirror{set: set, view: v}
	defer copier.flushChanges()
	const instancesPerPrefetch = 1024
	for chunk := range slices.Chunk(instances, instancesPerPrefetch) {
		column.Prefetch(v.plan.Instances, chunk)
		for _, id := range chunk {
			copier.addInstance(id, true)
		}
	}
	for _, machine := range machines {
		for _, id := range v.plan.Machines[machine].Instances {
			if set.IsRecorded(id) {
				copier.addInstance(id, false)
			}
		}
	}
}

// mirror copies instances from a set to a view. It gathers consecutive changes of one service, so that
// the service's log is trimmed once, or not written at all if they exceed it.
type mirror struct {
	set     *Set
	view    *View
	service region.ServiceID
	changes []uint32
}

func (m *mirror) addInstance(id region.InstanceID, logsAlways bool) {
	placement := m.view.plan.Instances[id]
	if placement.Service != m.service {
		m.flushChanges()
		m.service = placement.Service
	}
	state, isReady, hasRecords := &m.view.services[m.service], m.set.IsReady(id), m.set.CountRecorded(m.service) > 0
	if !logsAlways && state.IsReady(placement.Index) == isReady && state.HasRecords == hasRecords {
		return
	}
	change := uint32(placement.Index) << 1
	if isReady {
		change |= 1
	}
	state.HasRecords, m.changes = hasRecords, append(m.changes, change)
}

func (m *mirror) flushChanges() {
	if len(m.changes) > 0 {
		m.view.applyChanges(uint32(m.service), m.changes, m.view.index)
		m.changes = m.changes[:0]
	}
}

// BuildDelta returns the delta from a source view for an interest whose FollowedOffset is 0.
func (v *View) BuildDelta(interest Interest) Delta {
	delta := Delta{Plan: v.plan.Revision, FromIndex: interest.Index, Index: v.index, HeldCount: interest.HeldCount, FollowCount: len(interest.Followed)}
	getFromIndex := func(position int) region.LedgerIndex {
		if position < interest.HeldCount {
			return interest.Index
		}
		return 0
	}
	var rows deltaRows
	switch {
	case len(v.services) == 0:
	case interest.FollowsAll:
		delta.FollowCount = len(v.services)
		for position, changeIndex := range v.changeIndexes {
			if fromIndex := getFromIndex(position); changeIndex > fromIndex {
				v.appendRow(&delta, &rows, position, region.ServiceID(position), fromIndex)
			}
		}
	default:
		for position, service := range interest.Followed {
			if fromIndex := getFromIndex(position); v.changeIndexes[service] > fromIndex {
				v.appendRow(&delta, &rows, position, service, fromIndex)
			}
		}
	}
	delta.Words, delta.Changes = slices.Concat(rows.words...), slices.Concat(rows.changes...)
	return delta
}

// deltaRows defers the copying of a delta's large columns until their sizes are known.
type deltaRows struct {
	words   [][]uint64
	changes [][]uint32
}

func (v *View) appendRow(delta *Delta, rows *deltaRows, position int, service region.ServiceID, fromIndex region.LedgerIndex) {
	state, log := &v.services[service], &v.logs[service]
	flags, length := byte(0), len(state.Words)
	if state.ReadyCount == 0 {
		// After a power cut this holds for every service, and every relay asks at once.
		flags, length = flagWhole, 0
	} else if fromIndex == 0 || fromIndex < log.baseIndex {
		flags, rows.words = flagWhole, append(rows.words, state.Words)
	} else {
		changes := log.listChangesAfter(fromIndex)
		length, rows.changes = len(changes), append(rows.changes, changes)
	}
	if state.HasRecords {
		flags |= flagHasRecords
	}
	if state.replacementIndex > fromIndex && (fromIndex > 0 || len(state.Replacements) > 0) {
		flags, delta.Replacements = flags|flagReplacements, appendReplacements(delta.Replacements, state.Replacements)
	}
	if state.loweredMinReady > 0 {
		flags, delta.MinReadies = flags|flagMinReady, append(delta.MinReadies, state.loweredMinReady)
	}
	delta.Positions = append(delta.Positions, uint32(position))
	delta.ChangeAges = append(delta.ChangeAges, uint64(v.index-v.changeIndexes[service]))
	delta.Flags = append(delta.Flags, flags)
	delta.Lengths = append(delta.Lengths, uint32(length))
}
