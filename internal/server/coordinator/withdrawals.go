package coordinator

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// reportID identifies one report of a machine.
type reportID struct {
	registration region.LedgerIndex
	sequence     region.Sequence
}

func (r reportID) isPending(machine *ledger.Machine) bool {
	return r.registration == machine.Registration && r.sequence > machine.Sequence
}

// withdrawal is a report that ends a ready record. Reads need no disk, so a leader whose commits are slow
// could otherwise keep proving views that list an instance which it knows to be dead (P5).
type withdrawal struct {
	reportID
	// proofLimit is what the machine's was before the oldest such report of one batch.
	proofLimit clock.Instant
}

func (l *liveness) mayEndRecord(item region.InstanceState) bool {
	switch item.Phase {
	case region.PhaseStarting, region.PhaseUnreadyTimedOut:
		return false
	case region.PhaseExited, region.PhaseReturned: // a repeated call returns the grant of a gated instance that was ready
		return l.state.ReadySet().IsRecorded(item.Instance) || item.Instance.IsReplacement() && l.state.GetInstance(item.Instance).Phase.IsReady()
	default:
		return !item.Phase.IsReady()
	}
}

// noteReport takes a new report, before the contact of its heartbeat.
func (l *liveness) noteReport(report *ledger.Report) {
	if !slices.ContainsFunc(report.Instances, l.mayEndRecord) {
		return
	}
	seen, machine := &l.machines[report.Machine], l.state.GetMachine(report.Machine)
	if seen.proposedWithdrawal.isPending(machine) && report.Sequence <= seen.proposedWithdrawal.sequence {
		return
	}
	queued := &seen.queuedWithdrawal
	if !queued.isPending(machine) {
		*queued = withdrawal{reportID{registration: report.Registration}, l.getContactLimit(report.Machine)}
	}
	queued.sequence = max(queued.sequence, report.Sequence)
}

// noteProposedReports gives later withdrawals a limit of their own. With a shared one, a report during each commit would keep it for ever.
func (l *liveness) noteProposedReports(reports []ledger.Report) {
	for i := range reports {
		seen := &l.machines[reports[i].Machine]
		seen.proposedWithdrawal, seen.queuedWithdrawal = seen.queuedWithdrawal, withdrawal{}
	}
}
