package coordinator

import (
	"slices"

	"lumen/internal/ledger"
	"lumen/internal/protocol"
	"lumen/internal/region"
)

// pipeline lets batches of reports follow a batch in flight. Only one batch in flight has decisions.
type pipeline struct {
	hasDecisions []bool // by batch in flight
	proposed     map[region.MachineID]protocol.Acknowledgement
}

// addBatch removes the reports that are already in flight, and reports whether anything is left.
func (p *pipeline) addBatch(batch *ledger.Batch, hasDecisions bool) bool {
	if p.proposed == nil {
		p.proposed = map[region.MachineID]protocol.Acknowledgement{}
	}
	batch.Reports = slices.DeleteFunc(batch.Reports, func(report ledger.Report) bool {
		if p.proposed[report.Machine].Covers(report.Registration, report.Sequence) {
			return true
		}
		p.proposed[report.Machine] = protocol.Acknowledgement{Registration: report.Registration, Sequence: report.Sequence}
		return false
	})
	if !batch.IsEmpty() {
		p.hasDecisions = append(p.hasDecisions, hasDecisions)
	}
	return !batch.IsEmpty()
}

// removeBatch takes an applied batch, and reports whether it was the one with decisions.
func (p *pipeline) removeBatch(batch *ledger.Batch) (hadDecisions bool) {
	if len(p.hasDecisions) > 0 && !batch.IsEmpty() {
		hadDecisions, p.hasDecisions = p.hasDecisions[0], p.hasDecisions[1:]
	}
	return hadDecisions
}

func (c *Coordinator) proposeReports() *ledger.Batch {
	var batch ledger.Batch
	if c.IsLeading() && c.planChange == nil {
		c.inbox.fillBatch(&batch, c.state)
	}
	c.inbox.proposed = c.inbox.proposed[:0] // their next heartbeats show these machines as heard
	if !c.pipeline.addBatch(&batch, false) {
		return nil
	}
	return new(batch)
}

const maxBatchesInFlight = 2
