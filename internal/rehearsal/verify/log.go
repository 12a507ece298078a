package verify

import (
	"math"
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// endOfLog is above every ledger index.
const endOfLog region.LedgerIndex = math.MaxUint64

type appliedEntry struct {
	index region.LedgerIndex
	time  clock.Instant
}

type machineStatus struct {
	index     region.LedgerIndex
	suspended bool
}

// appliedLog is what the nodes have applied. An entry's first application is no earlier than its commit.
type appliedLog struct {
	entries  []appliedEntry // each first application that raised the highest index
	digests  map[region.LedgerIndex]uint64
	statuses [][]machineStatus // by machine, in index order
}

func (c *Checker) applyEntry(event *history.Event) {
	log := &c.protocol.log
	if digest, seen := log.digests[event.LedgerIndex]; !seen {
		log.digests[event.LedgerIndex] = event.Digest
	} else if digest != event.Digest {
		c.reportViolation(ruleDivergence, "ledger node %d applied digest %016x at index %d, where %016x was applied before",
			event.Node, event.Digest, event.LedgerIndex, digest)
	}
	if event.LedgerIndex > log.getHighestIndex() {
		applyTime := max(c.now.Add(-event.Delay), log.getLastEntry(len(log.entries)).time)
		log.entries = append(log.entries, appliedEntry{event.LedgerIndex, applyTime})
	}
}

func (c *Checker) applyMachineStatus(event *history.Event) {
	log := &c.protocol.log
	status, statuses := machineStatus{event.LedgerIndex, event.Kind == history.MachineSuspended}, log.statuses[event.Machine]
	if slices.Contains(statuses, status) {
		return // another node's record, or a replay
	}
	position := log.countStatuses(event.Machine, status.index)
	log.statuses[event.Machine] = slices.Insert(statuses, position, status)
	for _, id := range c.layout.Hosted[event.Machine] {
		if status.suspended && len(c.protocol.records[id]) > 0 {
			c.noteRecordLoss(id, status.index)
		}
	}
	if position == len(statuses) {
		if status.suspended {
			c.markSilent(event.Machine)
		}
		c.machines[event.Machine].suspensions.setActive(status.suspended, c.now)
	}
}

func (l *appliedLog) getHighestIndex() region.LedgerIndex {
	return l.getLastEntry(len(l.entries)).index
}

// getLastEntry returns the last of the first count entries.
func (l *appliedLog) getLastEntry(count int) appliedEntry {
	if count == 0 {
		return appliedEntry{time: distantPast}
	}
	return l.entries[count-1]
}

// findIndexAppliedBy returns the highest index that was applied before moment.
func (l *appliedLog) findIndexAppliedBy(moment clock.Instant) region.LedgerIndex {
	return l.getLastEntry(sort.Search(len(l.entries), func(i int) bool { return l.entries[i].time >= moment })).index
}

// findApplyTime returns a time before which no entry above index was applied.
func (l *appliedLog) findApplyTime(index region.LedgerIndex) clock.Instant {
	return l.getLastEntry(sort.Search(len(l.entries), func(i int) bool { return l.entries[i].index > index })).time
}

// countStatuses counts the machine's status changes up to and including index.
func (l *appliedLog) countStatuses(machine region.MachineID, index region.LedgerIndex) int {
	statuses := l.statuses[machine]
	return sort.Search(len(statuses), func(i int) bool { return statuses[i].index > index })
}

// hasStatus reports whether the machine is known to be suspended, or known to be confirmed, at every
// applied index from first to last. Its status before its first recorded change is unknown.
func (l *appliedLog) hasStatus(machine region.MachineID, suspended bool, first, last region.LedgerIndex) bool {
	count := l.countStatuses(machine, first)
	return count > 0 && first <= l.getHighestIndex() && !slices.ContainsFunc(l.statuses[machine][count-1:l.countStatuses(machine, last)],
		func(status machineStatus) bool { return status.suspended != suspended })
}
