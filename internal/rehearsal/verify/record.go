package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// indexRange is a half-open range of ledger indexes.
type indexRange struct{ first, end region.LedgerIndex }

// readyRecord brackets the life of one ready record in the ledger. A report commits after every entry
// that was applied when it was sent, and no later than the index of its acknowledgement.
type readyRecord struct {
	possible, certain indexRange
	generation        region.Generation
	nonce             region.Nonce
	bootTime          clock.Instant
	outlivesAgent     bool // a registration within one boot keeps it without an inventory item
	// The reports that created and withdrew it; 0 for none.
	readySequence, withdrawalSequence region.Sequence
}

// endCertainty notes that any entry after appliedIndex may withdraw the record.
func (r *readyRecord) endCertainty(appliedIndex region.LedgerIndex) {
	r.certain.end = min(r.certain.end, appliedIndex+1)
}

func (c *Checker) sendReport(event *history.Event) {
	if agent := &c.protocol.agents[event.Machine]; agent.accepted && agent.nonce != event.Nonce {
		return // the ledger must refuse a superseded agent
	}
	id := c.locateInstance(event)
	instance := &c.instances[id]
	switch {
	case event.Phase.IsObservation():
		c.sendObservation(id, event)
	case event.Phase.IsReady():
		if event.Generation > instance.readyGeneration {
			c.reportViolation(ruleFalseReport, "%s is reported %s in generation %d, but no process of that generation became ready",
				c.layout.FormatInstance(id), event.Phase, event.Generation)
		}
		c.addRecord(id, event)
		c.passCompletion(id)
	case event.Phase == region.PhaseAdopted:
		if slices.ContainsFunc(c.protocol.records[id], func(record readyRecord) bool { return record.isOpen(event.Generation) }) {
			c.addRecord(id, event)
		}
	default:
		// The inventory of a restarted agent repeats the report.
		hasFailed := event.Phase == region.PhaseExitedEarly || event.Phase == region.PhaseExited && event.Generation > instance.readyGeneration
		if hasFailed && event.Generation > instance.failedGeneration {
			instance.failedGeneration = event.Generation
			c.countAttempt(id)
		}
		c.noteUnreadyReport(event)
		c.withdrawRecords(id, event)
	}
}

func (r *readyRecord) isOpen(generation region.Generation) bool {
	return r.generation == generation && r.possible.end == endOfLog
}

func (c *Checker) withdrawRecords(id region.InstanceID, event *history.Event) {
	grant, records := &c.protocol.grants[id], c.protocol.records[id]
	grant.held = grant.held && (event.Phase.IsOpen() || event.Generation != grant.generation)
	for index := range records {
		if record := &records[index]; record.isOpen(event.Generation) {
			record.endCertainty(c.protocol.log.getHighestIndex())
			if record.nonce == event.Nonce && record.withdrawalSequence == 0 {
				record.withdrawalSequence = event.Sequence
			}
		}
	}
}

func (c *Checker) addRecord(id region.InstanceID, event *history.Event) {
	record := readyRecord{
		possible:   indexRange{c.protocol.log.getHighestIndex() + 1, endOfLog},
		certain:    indexRange{endOfLog, endOfLog},
		generation: event.Generation, nonce: event.Nonce, bootTime: c.machines[event.Machine].bootTime,
		outlivesAgent: !event.Phase.IsOpen() || c.layout.Services[event.Service].Type.HasOtherSupervisor(),
	}
	if event.Phase.IsReady() && event.Nonce == c.protocol.agents[event.Machine].nonce {
		record.readySequence = event.Sequence
	}
	c.protocol.records[id] = append(c.protocol.records[id], record)
}

func (c *Checker) acknowledgeReports(event *history.Event) {
	isAcknowledged := func(sequence region.Sequence) bool { return sequence != 0 && sequence <= event.Sequence }
	for _, id := range c.layout.Hosted[event.Machine] {
		for index := range c.protocol.records[id] {
			record := &c.protocol.records[id][index]
			if record.nonce == event.Nonce && isAcknowledged(record.readySequence) {
				record.certain.first = min(record.certain.first, event.LedgerIndex)
			}
			if record.nonce == event.Nonce && isAcknowledged(record.withdrawalSequence) {
				c.endRecord(id, record, event.LedgerIndex)
			}
		}
	}
}

// closeEarlierRecords ends the records of a machine's earlier agents at the index of a registration.
// What its inventory carries over has a record of its own.
func (c *Checker) closeEarlierRecords(event *history.Event) {
	for _, id := range c.layout.Hosted[event.Machine] {
		for index := range c.protocol.records[id] {
			if record := &c.protocol.records[id][index]; record.outlivesAgent && record.bootTime == c.machines[event.Machine].bootTime {
				record.nonce, record.readySequence, record.withdrawalSequence = event.Nonce, 0, 0
			} else if record.nonce != event.Nonce {
				c.endRecord(id, record, event.LedgerIndex)
			}
		}
	}
}

// mayHaveRecord reports whether the instance may have a ready record at some index from first to last.
func (p *protocolState) mayHaveRecord(id region.InstanceID, first, last region.LedgerIndex) bool {
	return slices.ContainsFunc(p.records[id], func(record readyRecord) bool { return record.possible.first <= last && first < record.possible.end })
}

// mustHaveRecord reports whether the instance has an acknowledged ready record at index.
func (p *protocolState) mustHaveRecord(id region.InstanceID, index region.LedgerIndex) bool {
	return slices.ContainsFunc(p.records[id], func(record readyRecord) bool { return record.certain.first <= index && index < record.certain.end })
}

// mayCount is like mayHaveRecord, for a record on a machine that may be confirmed.
func (c *Checker) mayCount(id region.InstanceID, first, last region.LedgerIndex) bool {
	return c.protocol.mayHaveRecord(id, first, last) && !c.protocol.log.hasStatus(c.layout.MachineOf[id], true, first, last)
}
