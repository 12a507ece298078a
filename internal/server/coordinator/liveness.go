package coordinator

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

const (
	// absenceTimeout is the suspension after which a machine's grants release service-level limits,
	// and delay no stop.
	absenceTimeout = 30 * time.Second
	// bufferDrainTime is how long after a stall of the leader heartbeats may still come from buffers.
	bufferDrainTime = feed.HeartbeatInterval / 2
	// minSweepInterval bounds the cost of the sweep, which visits every machine.
	minSweepInterval = 50 * time.Millisecond
	// A sweep that no timeout is due for, as for the watermark, waits longer in a large region.
	pollIntervalPerMachine = 5 * time.Microsecond
	// maxBatchSuspensions lets the leader read heartbeats between the entries of a mass suspension. It counts demotions too.
	maxBatchSuspensions = maxBatchStates / statesPerMachine
)

// machineLiveness is what this node has seen of one machine.
type machineLiveness struct {
	// since begins the timeout: the last contact with a confirmed machine, or a later change of its status.
	since       clock.Instant
	statusTime  time.Duration // the ledger time of that change
	contactTime clock.Instant // also while it is suspended
	arrivalTime clock.Instant // of its latest heartbeat
	sendTime    clock.Instant // like contactTime, but also of the heartbeats that count for nothing else
	// silenceBegin is the last contact before a silence of over one timeout, which a heartbeat that arrived at silenceEnd ended.
	silenceBegin, silenceEnd clock.Instant
	silenceIndex             region.LedgerIndex // of the ledger at silenceEnd
	heardIndex               region.LedgerIndex
	// The withdrawals of the batch in flight, and of the machine's queued report.
	proposedWithdrawal, queuedWithdrawal withdrawal
	isConfirming, isDemoting             bool     // in the batch in flight
	isAwaited                            bool     // suspended by a cold start, and not confirmed since
	awaitedReport                        reportID // the first of this term that a confirmation can follow
}

// newMachineLiveness returns a machine whose last contact is too old to support a fresh view.
func (l *liveness) newMachineLiveness(now clock.Instant) machineLiveness {
	contactTime := now.Add(-l.timeout - readyset.MaxAge)
	return machineLiveness{since: now, statusTime: l.state.Time(), contactTime: contactTime, sendTime: contactTime}
}

// getAliveTime returns the latest time at which a confirmed machine is known to have run. A new term restarts
// the timeout, but is no evidence of that.
func (m *machineLiveness) getAliveTime() clock.Instant { return min(m.since, m.contactTime) }

// isDraining reports whether every heartbeat since the last silence may have come from a buffer. Once the ledger has
// an entry from after that silence, a heartbeat must show it, unless they have kept coming for a whole timeout.
func (l *liveness) isDraining(m *machineLiveness) bool {
	span, lacksLaterEntry := m.since.Sub(m.silenceEnd), m.heardIndex <= m.silenceIndex && m.silenceIndex < l.state.Index()
	return m.silenceEnd != 0 && (span < bufferDrainTime || lacksLaterEntry && span < l.timeout)
}

// liveness proposes confirmations, suspensions and the watermark.
type liveness struct {
	state         *ledger.State
	timeout       time.Duration
	machines      []machineLiveness
	confirmations machineQueue[ledger.Confirmation]

	lastSweep, nextSweep clock.Instant
	// expiryTime is a lower bound on the timeout of every confirmed machine.
	expiryTime clock.Instant
	lag        time.Duration
	// drainEnd follows a lag above the timeout. A heartbeat that arrives before it confirms no machine.
	drainEnd clock.Instant
	transfer transferWait

	// A machine is demoted unless its view has reached minViewIndex, which is at least one timeout old.
	// One that can send and not receive would else hold the watermark back, and collect grants.
	minViewIndex, sampledIndex region.LedgerIndex
	agedIndex                  region.LedgerIndex // equals minViewIndex, but is 0 in the first timeout of a term
	sampleTime                 clock.Instant
	peakLag                    time.Duration // since sampleTime

	// The term's first batch was applied at termStartTime, and has the ledger time termLedgerTime.
	termStartTime  clock.Instant
	termLedgerTime time.Duration
	coldStart      coldStart
}

func newLiveness(now clock.Instant, state *ledger.State, timeout time.Duration) *liveness {
	machineCount := len(state.Plan().Machines)
	l := &liveness{
		state:          state,
		timeout:        timeout,
		expiryTime:     now.Add(timeout),
		termStartTime:  now,
		termLedgerTime: state.Time(),
		machines:       make([]machineLiveness, machineCount),
		confirmations:  newMachineQueue[ledger.Confirmation](machineCount),
	}
	for id := range l.machines {
		l.machines[id] = l.newMachineLiveness(now)
	}
	l.restoreColdStart()
	return l
}

func (l *liveness) setLag(lag time.Duration) { l.lag, l.peakLag = lag, max(l.peakLag, lag) }

// computeExtension returns how much a lag of the leader extends every timeout. A punctual machine has the time for a short one.
func computeExtension(lag time.Duration) time.Duration { return max(0, lag-feed.HeartbeatInterval) }

// noteContact takes any heartbeat, however old its view: liveness must not depend on the arrival of deltas.
// contactTime is too late if the heartbeat was among the first between two processes, whose delay is unknown.
func (l *liveness) noteContact(now, contactTime clock.Instant, machine region.MachineID) {
	seen := &l.machines[machine]
	arrivalGap, aliveTime := now.Sub(max(seen.arrivalTime, seen.since)), seen.getAliveTime()
	seen.contactTime, seen.arrivalTime = max(seen.contactTime, contactTime), now
	silence := contactTime.Sub(seen.since)
	if !l.state.ReadySet().IsConfirmed(machine) {
		return
	}
	if max(silence, arrivalGap) > l.timeout {
		if !l.isDraining(seen) {
			seen.silenceBegin = aliveTime
		}
		seen.silenceEnd = now
		seen.silenceIndex = l.state.Index()
	}
	// A late heartbeat may be older than it seems. If it canceled the suspension that is due, all proofs would wait for the drain.
	if silence <= l.timeout+computeExtension(l.peakLag) || l.transfer.isActive {
		seen.since = max(seen.since, contactTime)
	}
}

// noteHeard takes the view index of a heartbeat whose report has been applied.
func (l *liveness) noteHeard(machine region.MachineID, viewIndex region.LedgerIndex) {
	seen := &l.machines[machine]
	seen.heardIndex = max(seen.heardIndex, viewIndex)
	confirmation := ledger.Confirmation{Machine: machine, HeardIndex: seen.heardIndex}
	if viewIndex >= l.minViewIndex && l.state.AcceptsConfirmation(confirmation) {
		*l.confirmations.enqueue(machine) = confirmation
	}
}

// observe runs on followers too.
func (l *liveness) observe(now clock.Instant, batch *ledger.Batch, changes *ledger.Changes) {
	if changes.TermStarted {
		l.observeTermStart(now, batch.TermStart)
	}
	for _, machine := range changes.Statuses {
		seen := &l.machines[machine]
		wasDemoting := seen.isDemoting
		seen.isDemoting = false
		if wasDemoting && l.state.GetMachine(machine).Status == ledger.StatusUnheard {
			continue // its timeout still runs from its last heartbeat
		}
		seen.since, seen.statusTime, seen.silenceEnd = now, l.state.Time(), 0
		if seen.isConfirming {
			seen.since, seen.isConfirming = seen.contactTime, false
			l.expiryTime = min(l.expiryTime, seen.since.Add(l.timeout))
		}
		l.updateAwaited(machine, changes.TermStarted)
		l.nextSweep = min(l.nextSweep, l.getPollTime())
	}
	for _, confirmation := range batch.Confirmations { // the ledger may have refused it
		l.machines[confirmation.Machine].isConfirming = false
	}
	if changes.TermStarted {
		l.renewExpiryTime(now)
	}
}

// observeTermStart lets a machine that stays unheard through several short terms keep its first timeout.
// It consults the ledger time too, because a restarted node replays those terms at once.
func (l *liveness) observeTermStart(now clock.Instant, start ledger.TermStart) {
	l.confirmations.clear()
	l.transfer = transferWait{}
	// The leader of so long a term has had the time to suspend the silent ones among its unheard machines.
	hasCheckedUnheard := max(now.Sub(l.termStartTime), l.state.Time()-l.termLedgerTime) > 2*l.timeout
	l.minViewIndex, l.sampledIndex, l.sampleTime = l.state.Index(), l.state.Index(), now
	l.termStartTime, l.termLedgerTime, l.nextSweep, l.agedIndex = now, l.state.Time(), now, 0
	l.carryColdStart(start)
	for id := range l.machines {
		seen := &l.machines[id]
		seen.isConfirming, seen.isDemoting, seen.awaitedReport = false, false, reportID{}
		seen.proposedWithdrawal, seen.queuedWithdrawal = withdrawal{}, withdrawal{}
		switch {
		case l.state.GetMachine(region.MachineID(id)).Status != ledger.StatusUnheard:
		case hasCheckedUnheard:
			seen.since, seen.statusTime, seen.silenceEnd = now, l.state.Time(), 0
		default:
			seen.since = min(seen.since, max(seen.contactTime, now.Add(seen.statusTime-l.state.Time())))
		}
	}
}

// getProofLimit returns the latest time for which a confirmed machine may be covered by a proof.
func (l *liveness) getProofLimit(id region.MachineID) clock.Instant {
	seen, machine := &l.machines[id], l.state.GetMachine(id)
	switch {
	case seen.proposedWithdrawal.isPending(machine):
		return seen.proposedWithdrawal.proofLimit
	case seen.queuedWithdrawal.isPending(machine):
		return seen.queuedWithdrawal.proofLimit
	default:
		return l.getContactLimit(id)
	}
}

// getContactLimit is getProofLimit for a machine without a pending withdrawal. A new leader
// thus proves nothing until it has heard or suspended each machine, and no failover keeps a dead one in answers.
func (l *liveness) getContactLimit(id region.MachineID) clock.Instant {
	switch seen := &l.machines[id]; {
	case !l.state.ReadySet().IsConfirmed(id):
		return seen.contactTime.Add(l.timeout)
	case l.isDraining(seen):
		return seen.silenceBegin.Add(l.timeout)
	default:
		return seen.getAliveTime().Add(l.timeout)
	}
}

// renewExpiryTime keeps views fresh while a slow commit delays the next sweep. It includes the machines that the
// batch in flight confirms, because a view keeps its proof when it receives that entry.
func (l *liveness) renewExpiryTime(now clock.Instant) {
	l.expiryTime = now.Add(l.timeout)
	for id := range l.machines {
		if l.state.GetMachine(region.MachineID(id)).Status.IsConfirmed() || l.machines[id].isConfirming {
			l.expiryTime = min(l.expiryTime, l.getProofLimit(region.MachineID(id)))
		}
	}
}

func (l *liveness) getDeadline() clock.Instant { return l.nextSweep }

func (l *liveness) fillBatch(now clock.Instant, batch *ledger.Batch) {
	l.noteProposedReports(batch.Reports)
	l.expireAwaited(now)
	if l.lag > l.timeout {
		l.drainEnd = now.Add(bufferDrainTime)
	}
	if now >= l.nextSweep {
		// The lag delays an index on its way to a machine, and again on its way back.
		if now.Sub(l.sampleTime) >= l.timeout+l.peakLag+min(l.peakLag, l.timeout) {
			l.minViewIndex, l.sampledIndex, l.sampleTime, l.peakLag = l.sampledIndex, l.state.Index(), now, l.lag
			l.agedIndex = l.minViewIndex
		}
		l.lastSweep = now
		l.nextSweep = max(l.sweepMachines(now, batch), now.Add(minSweepInterval))
		if isFull(batch) {
			l.nextSweep = now
		}
	}
	l.confirmations.drain(func(confirmation *ledger.Confirmation) int {
		seen := &l.machines[confirmation.Machine]
		if now.Sub(seen.contactTime) < l.timeout && seen.arrivalTime >= l.drainEnd && !l.isDraining(seen) && l.state.AcceptsConfirmation(*confirmation) {
			batch.Confirmations, seen.isConfirming = append(batch.Confirmations, *confirmation), true
			proofLimit := l.getProofLimit(confirmation.Machine)
			l.expiryTime, l.nextSweep = min(l.expiryTime, proofLimit), min(l.nextSweep, max(proofLimit, l.getPollTime()))
		}
		if l.state.ReadySet().IsConfirmed(confirmation.Machine) {
			return 1 // it changes no answer
		}
		return statesPerMachine
	})
}

// isFull reports whether a sweep may have left machines for the next batch.
func isFull(batch *ledger.Batch) bool {
	return len(batch.Suspensions)+len(batch.Demotions) == maxBatchSuspensions
}

// sweepMachines adds the expired timeouts to batch, and the watermark if that admits a rebooted
// machine. It returns when the next sweep is needed.
func (l *liveness) sweepMachines(now clock.Instant, batch *ledger.Batch) clock.Instant {
	next := now.Add(l.timeout)
	l.expiryTime = next
	allHeardIndex, oldestWaitingBoot := l.state.Index(), region.LedgerIndex(0)
	restartHosts := l.state.FindRestartHosts()
	for i := range l.machines {
		id, seen := region.MachineID(i), &l.machines[i]
		machine := l.state.GetMachine(id)
		if l.confirmations.isQueued[id] {
			allHeardIndex = min(allHeardIndex, seen.heardIndex)
		}
		expiryTime := seen.since.Add(l.timeout)
		if machine.Status.IsConfirmed() {
			proofLimit := l.getProofLimit(id)
			l.expiryTime, next = min(l.expiryTime, proofLimit), min(next, proofLimit)
		}
		switch {
		case machine.Status.IsConfirmed() && now >= expiryTime.Add(computeExtension(l.lag)) && !isFull(batch):
			batch.Suspensions = append(batch.Suspensions, id)
		case machine.Status.IsConfirmed():
			allHeardIndex = min(allHeardIndex, l.reviewHearing(id, now >= expiryTime, batch))
			if machine.BootIndex > l.state.Watermark() && (oldestWaitingBoot == 0 || machine.BootIndex < oldestWaitingBoot) {
				oldestWaitingBoot = machine.BootIndex
			}
		case machine.Status == ledger.StatusAbsent || !l.holdsUpOthers(id) && !restartHosts[id]:
		case now.Sub(seen.since) >= absenceTimeout:
			batch.Absences = append(batch.Absences, id)
		default:
			next = min(next, seen.since.Add(absenceTimeout))
		}
	}
	if oldestWaitingBoot == 0 {
		return next
	}
	if allHeardIndex >= oldestWaitingBoot {
		batch.Watermark = allHeardIndex
	}
	return min(next, l.getPollTime())
}

// holdsUpOthers reports whether a start limit or a stop may wait for a silent machine to become absent.
func (l *liveness) holdsUpOthers(id region.MachineID) bool {
	return l.state.CountMachineStarts(id) > 0 || l.state.HasLimitedWarmup(id) || l.state.CountStopping(id) > 0 || l.state.CountPendingStops() > 0
}

// reviewHearing demotes a confirmed machine that is past its timeout, or whose view lags, so that only the grants which
// would rest on it wait. It returns the index after which the machine counts as heard for the watermark.
func (l *liveness) reviewHearing(id region.MachineID, hasExpired bool, batch *ledger.Batch) region.LedgerIndex {
	seen := &l.machines[id]
	if !hasExpired && seen.heardIndex >= l.minViewIndex || isFull(batch) {
		return seen.heardIndex
	}
	if l.state.GetMachine(id).Status == ledger.StatusHeard {
		batch.Demotions, seen.isDemoting = append(batch.Demotions, id), true
	}
	if hasExpired {
		return seen.heardIndex
	}
	return max(seen.heardIndex, l.agedIndex) // only the time of its last heartbeat shows that
}

func (l *liveness) getPollTime() clock.Instant {
	return l.lastSweep.Add(min(max(pollIntervalPerMachine*time.Duration(len(l.machines)), minSweepInterval), feed.BurstInterval))
}
