package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// gateCache remembers at which indexes a service has min_ready records. Without it each start would
// visit up to every instance of every dependency. It changes no verdict.
type gateCache struct {
	recordedIndex region.LedgerIndex // the records may have been committed by this index, and so by any later one
	countedEnd    region.LedgerIndex // from any index below this one on, they may count
}

func newGateCaches(layout *topology.Topology) []gateCache {
	return slices.Repeat([]gateCache{{recordedIndex: endOfLog}}, len(layout.Services))
}

// mayHaveBeenRecorded reports whether the records that satisfy edge may have been committed by index.
func (c *Checker) mayHaveBeenRecorded(edge *manifest.Dependency, machine region.MachineID, index region.LedgerIndex) bool {
	gate := &c.protocol.gates[edge.Service]
	if !edge.MachineScope && index >= gate.recordedIndex {
		return true
	}
	isSatisfied := c.hasEnoughInstances(edge, machine, func(id region.InstanceID) bool { return c.protocol.mayHaveRecord(id, 0, index) })
	if isSatisfied && !edge.MachineScope {
		gate.recordedIndex = index
	}
	return isSatisfied
}

// mayHaveCounted reports whether records that satisfy edge may have counted at or after index.
func (c *Checker) mayHaveCounted(edge *manifest.Dependency, machine region.MachineID, index region.LedgerIndex) bool {
	if gate := &c.protocol.gates[edge.Service]; !edge.MachineScope {
		stillCounts := func(id region.InstanceID) bool {
			return c.protocol.mayHaveRecord(id, endOfLog-1, endOfLog) && !c.machines[c.layout.MachineOf[id]].suspensions.isActive()
		}
		if index >= gate.countedEnd && c.hasEnoughInstances(edge, machine, stillCounts) {
			gate.countedEnd = endOfLog
		}
		if index < gate.countedEnd {
			return true
		}
	}
	return c.hasEnoughInstances(edge, machine, func(id region.InstanceID) bool { return c.mayCount(id, index, endOfLog) })
}

// noteRecordLoss takes an instance whose record may not count from index on.
func (c *Checker) noteRecordLoss(id region.InstanceID, index region.LedgerIndex) {
	gate := &c.protocol.gates[c.layout.ServiceOf[id]]
	gate.countedEnd = min(gate.countedEnd, index)
}

// endRecord notes that a record is gone at index.
func (c *Checker) endRecord(id region.InstanceID, record *readyRecord, index region.LedgerIndex) {
	if index < record.possible.end {
		record.possible.end = index
		c.noteRecordLoss(id, index)
	}
}
