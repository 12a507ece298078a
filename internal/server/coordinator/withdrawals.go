package coordinator

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// withdrawal is a report that ends a ready record. Reads need no disk, so a leader whose commits are slow
// could otherwise keep proving views that list an instance which it knows to be dead (P5).
type withdrawal struct {
	registration region.LedgerIndex
	sequence     region.Sequence
	// proofLimit is what the machine's was before the oldest such report that is not applied.
	proofLimit clock.Instant
}

func (w withdrawal) isPending(machine *ledger.Machine) bool {
	return w.registration == machine.Registration && w.sequence > machine.Sequence
}

// noteReport takes a new report, before the contact of its heartbeat.
func (l *liveness) noteReport(report *ledger.Report) {
	mayEndRecord := func(item region.InstanceState) bool {
		switch item.Phase {
		case region.PhaseStarting:
			return false
		case region.PhaseExited, region.PhaseReturned: // a repeated call returns the grant of a gated instance that was ready
			return l.state.ReadySet().IsRecorded(item.Instance) || item.Instance.IsReplacement() && l.state.GetInstance(item.Instance).Phase.IsReady()
		default:
			return !item.Phase.IsReady()
		}
	}
	if !slices.ContainsFunc(report.Instances, mayEndRecord) {
		return
	}
	seen := &l.machines[report.Machine]
	if !seen.withdrawal.isPending(l.state.GetMachine(report.Machine)) {
		seen.withdrawal = withdrawal{registration: report.Registration, proofLimit: l.getProofLimit(report.Machine)}
	}
	seen.withdrawal.sequence = max(seen.withdrawal.sequence, report.Sequence)
}
