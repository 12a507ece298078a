package coordinator

import (
	"slices"

	"lumen/internal/ledger"
	"lumen/internal/protocol"
	"lumen/internal/region"
)

// maxBatchStates bounds the instance states that the registrations of one batch visit, and likewise its
// confirmations and its suspensions. Applying each kind then takes less than a Raft heartbeat interval.
const maxBatchStates = 50_000

// maxReportedStates bounds the reports of one batch to about 1 MB. It equals the largest wave, so that
// acknowledgements keep up with grants.
const maxReportedStates = 200_000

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

// drain passes values to consume, which returns their weight, up to maxWeight.
func (q *machineQueue[T]) drain(maxWeight int, consume func(*T) int) {
	var zero T
	count := 0
	for weight := 0; count < len(q.order) && weight < maxWeight; count++ {
		machine := q.order[count]
		weight += consume(&q.values[machine])
		q.values[machine], q.isQueued[machine] = zero, false
	}
	q.order = q.order[:copy(q.order, q.order[count:])]
}

func (q *machineQueue[T]) clear() { q.drain(1, func(*T) int { return 0 }) }

// inbox merges the messages that wait for a batch, so that retries add nothing to the log.
type inbox struct {
	registrations machineQueue[ledger.Registration]
	heartbeats    machineQueue[protocol.Heartbeat]
	proposed      []protocol.Heartbeat // those of the batch in flight
}

func newInbox(machineCount int) *inbox {
	return &inbox{
		registrations: newMachineQueue[ledger.Registration](machineCount),
		heartbeats:    newMachineQueue[protocol.Heartbeat](machineCount),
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

func (i *inbox) fillBatch(batch *ledger.Batch, state *ledger.State) {
	// A retry may have been queued while its original was in flight.
	i.registrations.drain(maxBatchStates, func(registration *ledger.Registration) int {
		if state.AcceptsRegistration(registration) {
			batch.Registrations = append(batch.Registrations, *registration)
		}
		return statesPerMachine + len(registration.Inventory)
	})
	i.proposed, batch.Reports = i.proposed[:0], slices.Grow(batch.Reports, min(len(i.heartbeats.order), maxReportedStates))
	i.heartbeats.drain(maxReportedStates, func(heartbeat *protocol.Heartbeat) int {
		if state.AcceptsReport(&heartbeat.Report) {
			batch.Reports = append(batch.Reports, heartbeat.Report)
			i.proposed = append(i.proposed, *heartbeat)
		}
		return 1 + len(heartbeat.Instances)
	})
}

func (i *inbox) clear() {
	i.registrations.clear()
	i.heartbeats.clear()
	i.proposed = i.proposed[:0]
}
