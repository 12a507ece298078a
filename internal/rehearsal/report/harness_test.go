package report

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/recording"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testLog builds the entries of a ledger.
type testLog struct {
	*ledger.State
	initialPlan *plan.Plan
	batches     []*ledger.Batch
}

func newTestLog(compiled *plan.Plan) *testLog {
	l := &testLog{State: ledger.NewState(compiled), initialPlan: compiled}
	l.applyBatch(0, ledger.Batch{TermStart: ledger.TermStartCold})
	return l
}

func (l *testLog) applyBatch(delay time.Duration, batch ledger.Batch) {
	batch.Time = l.Time() + delay
	l.Apply(l.Index()+1, 1, &batch)
	l.batches = append(l.batches, &batch)
}

func (l *testLog) bootMachine(delay time.Duration, machine region.MachineID) {
	l.applyBatch(delay, ledger.Batch{Registrations: []ledger.Registration{
		{Machine: machine, Previous: l.GetMachine(machine).Registration, BootID: region.BootID(fmt.Sprint(l.Index())), Nonce: region.Nonce(l.Index())},
	}})
	l.confirmMachine(machine)
}

func (l *testLog) confirmMachine(machine region.MachineID) {
	l.applyBatch(0, ledger.Batch{Watermark: l.Index(), Confirmations: []ledger.Confirmation{{Machine: machine, HeardIndex: l.Index()}}})
}

// grantInstances proposes a wave in a new generation.
func (l *testLog) grantInstances(delay time.Duration, ids ...region.InstanceID) {
	l.applyBatch(delay, ledger.Batch{Generation: l.Generation() + 1, Wave: ledger.Wave{Generation: l.Generation() + 1, Instances: ids}})
}

func (l *testLog) newReport(id region.InstanceID, phase region.Phase, sequenceStep int) ledger.Report {
	machine := l.Plan().Instances[id].Machine
	return ledger.Report{
		Machine: machine, Registration: l.GetMachine(machine).Registration, Sequence: l.GetMachine(machine).Sequence + region.Sequence(sequenceStep),
		Instances: []region.InstanceState{{Grant: region.Grant{Instance: id, Generation: l.GetInstance(id).Generation}, Phase: phase}},
	}
}

func (l *testLog) reportPhase(delay time.Duration, id region.InstanceID, phase region.Phase) {
	l.applyBatch(delay, ledger.Batch{Reports: []ledger.Report{l.newReport(id, phase, 1)}})
}

func newNodeConfig(t testing.TB) recording.Config {
	return recording.Config{Directory: t.TempDir(), MaxBytes: recording.DefaultMaxBytes, Speed: 1, Logger: slog.New(slog.DiscardHandler)}
}

// recordBatches acts as one process of a node, which restores a snapshot of batches[:first] and applies the rest.
// It flushes after each flushCount entries, and returns the recorder and the state.
func recordBatches(t testing.TB, config recording.Config, compiled *plan.Plan, batches []*ledger.Batch, first, flushCount int) (*recording.Recorder, *ledger.State) {
	recorder, state := recording.NewRecorder(config), ledger.NewState(compiled)
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan error)
	go func() { finished <- recorder.Run(ctx) }()
	for index, batch := range batches {
		var active *recording.Recorder
		if index >= first {
			active = recorder
		}
		active.PrepareEntry(state, batch)
		active.RecordEntry(state, batch, state.Apply(state.Index()+1, 1, batch))
		if index%flushCount == 0 || index == len(batches)-1 {
			requireNoError(t, recorder.Flush(ctx))
		}
	}
	cancel()
	<-finished
	return recorder, state
}

func buildFromDirectories(t testing.TB, recoveryIndex uint64, directories ...string) *Report {
	t.Helper()
	collection, err := recording.CollectFromDirectories(directories)
	requireNoError(t, err)
	report, err := BuildFromRecording(collection, recoveryIndex)
	requireNoError(t, err)
	return report
}

func (l *testLog) buildReport(t testing.TB) *Report {
	config := newNodeConfig(t)
	recordBatches(t, config, l.initialPlan, l.batches, 0, 1000)
	return buildFromDirectories(t, 0, config.Directory)
}
