// Package recording keeps, on each ledger node, the record from which lumen report describes a real recovery,
// and the dashboard's timeline. The ledger never waits for it, and never reads it.
package recording

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/lumenpb"
)

// formatVersion is the version of the segments and of the timeline file.
const formatVersion = 1

// Entry is what one ledger entry changed, or a checkpoint of the whole state. All nodes record the same changes.
type Entry = lumenpb.RecordedEntry

// entryBuilder copies records from a state.
type entryBuilder struct {
	*Entry
	state            *ledger.State
	previousInstance region.InstanceID
}

func newEntryBuilder(state *ledger.State) *entryBuilder {
	return &entryBuilder{Entry: &Entry{Index: uint64(state.Index()), Time: int64(state.Time())}, state: state}
}

func describeChanges(state *ledger.State, batch *ledger.Batch, changes *ledger.Changes) *Entry {
	b := newEntryBuilder(state)
	b.BeginsTerm = changes.TermStarted
	count := len(changes.Instances)
	b.InstanceSteps, b.Generations, b.Phases = make([]int32, 0, count), make([]uint32, 0, count), make([]byte, 0, count)
	for _, id := range changes.Instances {
		b.addInstance(id)
	}
	for i := range batch.Registrations {
		b.addMachine(batch.Registrations[i].Machine)
	}
	for _, id := range changes.Statuses {
		b.addMachine(id)
	}
	if changes.BudgetChanged {
		b.addBudgets()
	}
	b.addEvents(changes.Events)
	return b.Entry
}

// describeState visits every instance.
func describeState(state *ledger.State) *Entry {
	b := newEntryBuilder(state)
	for id := range region.InstanceID(len(state.Plan().Instances)) {
		b.addInstance(id)
	}
	for id := range region.MachineID(len(state.Plan().Machines)) {
		b.addMachine(id)
	}
	b.addBudgets()
	b.addEvents(state.Events())
	return b.Entry
}

func (b *entryBuilder) addInstance(id region.InstanceID) {
	record := b.state.GetInstance(id)
	b.InstanceSteps, b.previousInstance = append(b.InstanceSteps, int32(id-b.previousInstance)), id
	b.Generations, b.Phases = append(b.Generations, uint32(record.Generation)), append(b.Phases, byte(record.Phase))
}

func (b *entryBuilder) addMachine(id region.MachineID) {
	record := b.state.GetMachine(id)
	b.Machines, b.MachineStatuses = append(b.Machines, uint32(id)), append(b.MachineStatuses, byte(record.Status))
	b.BootIndexes, b.Registrations = append(b.BootIndexes, uint64(record.BootIndex)), append(b.Registrations, uint64(record.Registration))
}

func (b *entryBuilder) addBudgets() {
	for id := range region.DomainID(len(b.state.Plan().Domains)) {
		b.BudgetMilliwatts = append(b.BudgetMilliwatts, int64(b.state.GetBudget(id)))
	}
}

func (b *entryBuilder) addEvents(events []ledger.Event) {
	for _, event := range events {
		if event.Index >= b.state.RecoveryStart().Index {
			b.Events = append(b.Events, &lumenpb.RecordedEntry_Event{
				Index: uint64(event.Index), Time: int64(event.Time),
				Action: event.Action, Target: event.Target, Actor: event.Actor, Reason: event.Reason, Effect: event.Detail,
			})
		}
	}
}
