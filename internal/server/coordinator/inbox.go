package coordinator

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
)

// maxBatchStates bounds the instance states in the registrations, and in the reports, of one
// batch. It keeps them under 1 MB, and applying them under a Raft heartbeat interval.
const maxBatchStates = 50_000

// statesPerMachine is the weight against maxBatchStates of a command that visits every instance
// of a machine.
const statesPerMachine = 25

// machineQueue holds at most one value per machine, in order of first arrival.
type machineQueue[T any] struct {
	values   []T
	isQueued []bool
	order    []region.MachineID
}

func newMachineQueue[T any](machineCount int) machineQueue[T] {
	return machineQueue[T]{values: make([]T, machineCount), isQueued: make([]bool, machineCount)}
}

// enqueue returns the value of machine, which is zero if it was not queued.
func (q *machineQueue[T]) enqueue(machine region.MachineID) *T {
	if !q.isQueued[machine] {
		q.isQueued[machine] = true
		q.order = append(q.order, machine)
	}
	return &q.values[machine]
}

// drain passes values to consume, which returns their weight, up to maxBatchStates. A region of more machines than that
// gets one for each, or the waits for commits would keep its leader from catching up after a failover.
func (q *machineQueue[T]) drain(consume func(*T) int) {
	var zero T
	count := 0
	for weight := 0; count < len(q.order) && weight < max(maxBatchStates, len(q.values)); count++ {
		machine := q.order[count]
		weight += consume(&q.values[machine])
		q.values[machine], q.isQueued[machine] = zero, false
	}
	q.order = q.order[:copy(q.order, q.order[count:])]
}

func (q *machineQueue[T]) clear() { q.drain(func(*T) int { return 0 }) }

// inbox merges the messages that wait for a batch, so that retries add nothing to the log.
type inbox struct {
	registrations  machineQueue[ledger.Registration]
	heartbeats     machineQueue[protocol.Heartbeat]
	proposed       []protocol.Heartbeat   // those of the batch in flight
	proposedStates []region.InstanceState // holds their Instances, so that a sender may reuse its own
	repeatCounts   []int32                // by machine; all 0 outside fillBatch
	deferralEnd    clock.Instant          // unless it is 0, registrations stay queued
}

func newInbox(machineCount int) *inbox {
	return &inbox{
		registrations: newMachineQueue[ledger.Registration](machineCount),
		heartbeats:    newMachineQueue[protocol.Heartbeat](machineCount),
		repeatCounts:  make([]int32, machineCount),
	}
}

func (i *inbox) addRegistration(registration *ledger.Registration) {
	*i.registrations.enqueue(registration.Machine) = *registration
}

func (i *inbox) addHeartbeat(heartbeat *protocol.Heartbeat) {
	queued := i.heartbeats.enqueue(heartbeat.Machine)
	if heartbeat.Registration != queued.Registration || heartbeat.Sequence >= queued.Sequence {
		*queued = *heartbeat
	}
}

// fillBatch passes to noteApplied each heartbeat whose report has been applied since it was queued.
func (i *inbox) fillBatch(batch *ledger.Batch, state *ledger.State, noteApplied func(*protocol.Heartbeat)) {
	if i.deferralEnd == 0 {
		i.registrations.drain(func(registration *ledger.Registration) int {
			if state.AcceptsRegistration(registration) { // a retry may have been queued while its original was in flight
				batch.Registrations = append(batch.Registrations, *registration)
			}
			return statesPerMachine + len(registration.Inventory)
		})
	}
	repeating := i.countRepeats()
	i.proposedStates = i.proposedStates[:0]
	i.proposed, batch.Reports = i.proposed[:0], slices.Grow(batch.Reports, min(len(i.heartbeats.order), maxBatchStates))
	i.heartbeats.drain(func(heartbeat *protocol.Heartbeat) int {
		report := heartbeat.Report
		report.Instances = report.Instances[i.repeatCounts[report.Machine]:]
		if state.AcceptsReport(&report) {
			batch.Reports = append(batch.Reports, report)
			i.proposedStates = append(i.proposedStates, heartbeat.Instances...)
			heartbeat.Instances = i.proposedStates[len(i.proposedStates)-len(heartbeat.Instances):]
			i.proposed = append(i.proposed, *heartbeat)
		} else {
			noteApplied(heartbeat)
		}
		return 1 + len(report.Instances)
	})
	for _, machine := range repeating {
		i.repeatCounts[machine] = 0
	}
}

// countRepeats sets repeatCounts to the number of leading states of each queued report that the last
// batch has applied. A machine sends them again until their acknowledgement reaches it.
func (i *inbox) countRepeats() (machines []region.MachineID) {
	for position := range i.proposed {
		applied := &i.proposed[position]
		if queued := &i.heartbeats.values[applied.Machine]; i.heartbeats.isQueued[applied.Machine] && queued.Registration == applied.Registration {
			i.repeatCounts[applied.Machine] = countRepeatedStates(applied.Instances, queued.Instances)
			machines = append(machines, applied.Machine)
		}
	}
	return machines
}

// countRepeatedStates ends at an observation or a restart request: unlike the state of a grant, one that the ledger has
// ignored may take effect when it is repeated.
func countRepeatedStates(applied, queued []region.InstanceState) (count int32) {
	for _, state := range applied {
		if int(count) < len(queued) && queued[count] == state && !state.Phase.IsObservation() && state.Phase != region.PhaseUnreadyTimedOut {
			count++
		}
	}
	return count
}

func (i *inbox) clear() {
	i.registrations.clear()
	i.heartbeats.clear()
	i.proposed = i.proposed[:0]
}
