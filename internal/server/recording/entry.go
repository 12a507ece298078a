// Package recording keeps, on each ledger node, the record from which lumen report describes a real recovery,
// and the dashboard's timeline. The ledger never waits for it, and never reads it.
package recording

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// These are the versions of the segments and of the timeline file that this build writes.
const segmentVersion, timelineVersion = 2, 1

// Entry is what one ledger entry changed, or a checkpoint of the whole state. All nodes record the same changes.
type Entry = lumenpb.RecordedEntry

// The bits of Entry.MachineFlags.
const (
	FlagStaysOff byte = 1 << iota
	FlagUnpowered
)

// entryBuilder copies records from a state.
type entryBuilder struct {
	*Entry
	state            *ledger.State
	previousInstance region.InstanceID
}

func newEntryBuilder(state *ledger.State) *entryBuilder {
	return &entryBuilder{Entry: &Entry{Index: uint64(state.Index()), Time: int64(state.Time()), IsPaused: state.IsPaused()}, state: state}
}

func describeChanges(state *ledger.State, batch *ledger.Batch, changes *ledger.Changes) *Entry {
	b := newEntryBuilder(state)
	b.BeginsTerm = changes.TermStarted
	count := len(changes.Instances)
	b.InstanceSteps, b.Generations, b.Phases = make([]int32, 0, count), make([]uint32, 0, count), make([]byte, 0, count)
	for _, id := range changes.Instances {
		b.addInstance(id)
	}
	for _, id := range changes.Preparations {
		b.PreparedInstances = append(b.PreparedInstances, uint32(id))
		b.PreparationGenerations = append(b.PreparationGenerations, uint32(state.GetPreparationGrant(id).Generation))
	}
	for i := range batch.Registrations {
		b.addMachine(batch.Registrations[i].Machine)
	}
	for _, id := range slices.Concat(changes.Statuses, changes.StayOffs, changes.Unpowered) {
		b.addMachine(id)
	}
	if changes.BudgetChanged {
		b.addBudgets()
	}
	b.addReplacements(changes.Replacements)
	b.addMinReadies(changes.MinReadies)
	b.addInferences(changes)
	b.addEvents(changes.Events)
	return b.Entry
}

// maxCheckpointEventCount bridges a short gap. With all events, the segments would grow for as long as a recovery is the latest.
const maxCheckpointEventCount = 32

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
	b.addReplacements(state.ListReplacements())
	b.addMinReadies(state.ListLoweredServices())
	b.addInferences(&ledger.Changes{ObservedEdges: state.ListObservedEdges(), Windows: state.ListWindows()})
	events := state.Events()
	b.addEvents(events[max(0, len(events)-maxCheckpointEventCount):])
	return b.Entry
}

func (b *entryBuilder) addInstance(id region.InstanceID) {
	record := b.state.GetInstance(id)
	b.InstanceSteps, b.previousInstance = append(b.InstanceSteps, int32(id-b.previousInstance)), id
	b.Generations, b.Phases = append(b.Generations, uint32(record.Generation)), append(b.Phases, byte(record.Phase))
}

func (b *entryBuilder) addReplacements(ids []region.InstanceID) {
	for _, id := range ids {
		record := b.state.GetInstance(id)
		b.Replacements = append(b.Replacements, &lumenpb.RecordedEntry_Replacement{
			Id: uint32(id), Machine: uint32(b.state.GetPlacement(id).Machine), Generation: uint32(record.Generation), Phase: uint32(record.Phase),
		})
	}
}

func (b *entryBuilder) addMinReadies(services []region.ServiceID) {
	for _, id := range services {
		b.MinReadies = append(b.MinReadies, &lumenpb.RecordedEntry_MinReady{Service: uint32(id), Count: uint32(b.state.GetMinReady(id))})
	}
}

func (b *entryBuilder) addInferences(changes *ledger.Changes) {
	coordinator.RecordInferences(b.state, changes, func(event history.Event) {
		b.Inferences = append(b.Inferences, &lumenpb.RecordedEntry_Inference{
			Kind: uint32(event.Kind), Service: uint32(event.Service), Dependency: uint32(event.Digest), Detail: event.Detail,
		})
	})
}

func (b *entryBuilder) addMachine(id region.MachineID) {
	record := b.state.GetMachine(id)
	b.Machines, b.MachineStatuses = append(b.Machines, uint32(id)), append(b.MachineStatuses, byte(record.Status))
	b.BootIndexes, b.Registrations = append(b.BootIndexes, uint64(record.BootIndex)), append(b.Registrations, uint64(record.Registration))
	var flags byte
	if record.StaysOff {
		flags |= FlagStaysOff
	}
	if record.IsUnpowered {
		flags |= FlagUnpowered
	}
	b.MachineFlags = append(b.MachineFlags, flags)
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
