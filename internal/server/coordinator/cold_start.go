package coordinator

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
)

// coldStartRetention is how long after its last progress a wait may have lasted: three commits of 5 s, and an election.
const coldStartRetention = 20 * time.Second

// coldStart is the wait for the machines that a term's first batch has suspended. No view is proven fresh
// meanwhile, so that no answer lists only the first few of them. Followers keep it too, and continue it if they take office.
type coldStart struct {
	index        region.LedgerIndex
	progressTime time.Duration      // the ledger time of that batch, or of the latest return of one of its machines
	machines     []region.MachineID // includes all with isAwaited
}

// restoreColdStart finds the awaited machines in a snapshot.
func (l *liveness) restoreColdStart() {
	for id := range region.MachineID(len(l.machines)) {
		if machine := l.state.GetMachine(id); machine.Registration != 0 && machine.SuspensionIndex == l.state.TermIndex() {
			l.updateAwaited(id, true)
		}
	}
}

// updateAwaited takes a change of a machine's status.
func (l *liveness) updateAwaited(id region.MachineID, isTermStart bool) {
	seen, machine, wait := &l.machines[id], l.state.GetMachine(id), &l.coldStart
	switch isConfirmed := machine.Status.IsConfirmed(); {
	case isTermStart && !isConfirmed:
		seen.isAwaited, *wait = true, coldStart{l.state.TermIndex(), l.state.Time(), append(wait.machines, id)}
	case seen.isAwaited && isConfirmed:
		seen.isAwaited = false
		if machine.BootIndex < wait.index { // the boots after a power cut go on long after the wait
			wait.progressTime = l.state.Time()
		}
	}
}

// carryColdStart keeps the wait of the previous term, unless that has certainly ended. The time before a cold start
// does not show that, because the ledger may have been down.
func (l *liveness) carryColdStart(start ledger.TermStart) {
	hasEnded := start == ledger.TermStartWarm && l.state.Time()-l.coldStart.progressTime > coldStartRetention
	l.retainAwaited(func(region.MachineID) bool { return !hasEnded })
}

// expireAwaited ends the wait for each machine that this leader has not heard within the timeout.
func (l *liveness) expireAwaited(now clock.Instant) {
	if now.Sub(l.termStartTime) >= l.timeout {
		l.retainAwaited(l.isConfirmationPending)
	}
}

func (l *liveness) retainAwaited(isKept func(region.MachineID) bool) {
	l.coldStart.machines = slices.DeleteFunc(l.coldStart.machines, func(id region.MachineID) bool {
		seen := &l.machines[id]
		seen.isAwaited = seen.isAwaited && isKept(id)
		return !seen.isAwaited
	})
}

// noteAwaitedReport takes a heartbeat whose report is new. Only the first counts, so that steady reports do not prolong the wait.
func (l *liveness) noteAwaitedReport(heartbeat *protocol.Heartbeat) {
	if seen := &l.machines[heartbeat.Machine]; seen.isAwaited && seen.awaitedReport == (reportID{}) && heartbeat.ViewIndex >= l.state.TermIndex() {
		seen.awaitedReport = reportID{heartbeat.Registration, heartbeat.Sequence}
	}
}

// isConfirmationPending reports whether only commits separate a machine from its confirmation.
func (l *liveness) isConfirmationPending(id region.MachineID) bool {
	seen := &l.machines[id]
	return seen.isConfirming || l.confirmations.isQueued[id] || seen.awaitedReport.isPending(l.state.GetMachine(id))
}

func (l *liveness) isAwaitingMachines(now clock.Instant) bool {
	return slices.ContainsFunc(l.coldStart.machines, func(id region.MachineID) bool {
		return l.machines[id].isAwaited && (now.Sub(l.termStartTime) < l.timeout || l.isConfirmationPending(id))
	})
}

// findDeferralEnd returns until when registrations wait for the machines that have survived a cold start, or 0. One
// reboot that the ledger applied before their confirmations would begin a recovery, and end the operator's controls.
func (c *Coordinator) findDeferralEnd(now clock.Instant) clock.Instant {
	l, queue := c.liveness, &c.inbox.registrations
	end := l.termStartTime.Add(l.timeout)
	if now >= end || len(queue.order) == 0 {
		return 0
	}
	awaitedCount, queuedCount, rebootCount := 0, 0, 0
	for _, id := range l.coldStart.machines {
		if !l.machines[id].isAwaited {
			continue
		}
		awaitedCount++
		if queue.isQueued[id] {
			queuedCount++
			if queue.values[id].BootID != c.state.GetMachine(id).BootID {
				rebootCount++
			}
		}
	}
	isDecided := 2*rebootCount >= len(l.coldStart.machines) || 2*awaitedCount < len(l.coldStart.machines) || queuedCount == awaitedCount
	if rebootCount == 0 || isDecided || !c.state.HasControlsOfRecovery() {
		return 0
	}
	return end
}
