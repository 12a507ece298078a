package cli

import (
	"context"
	"os"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/server/recording"
)

const (
	minKeptReportInterval = time.Second
	// keptReportFactor times the duration of one update lies between two of them.
	keptReportFactor = 10
	// lastKeptReportTimeout bounds the update that follows Ctrl-C.
	lastKeptReportTimeout = time.Minute
)

// keptReport keeps the --report file of a kept drill current once an operator has acted. The drill's history
// has ended with its result, so the file is then made from the ledger nodes' recordings, with the drill's verdict.
type keptReport struct {
	drill *drill.Drill
	path  string
	// resultIndex is the ledger index at the drill's result, and reportedIndex that of the last update.
	resultIndex, reportedIndex uint64
}

// followLedger updates the file until ctx ends, and once more then. It returns the error of that last update.
func (k *keptReport) followLedger(ctx context.Context) error {
	for interval := minKeptReportInterval; clock.Sleep(ctx, interval); {
		startTime := time.Now()
		_ = k.updateFile(ctx) // The user may have killed the ledger nodes, and the next update tries again.
		interval = max(minKeptReportInterval, keptReportFactor*time.Since(startTime))
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastKeptReportTimeout)
	defer cancel()
	return k.updateFile(ctx)
}

func (k *keptReport) findLedgerIndex(ctx context.Context) (index uint64) {
	if status, err := k.drill.GetOperator().GetLedgerStatus(ctx); err == nil {
		for _, node := range status.Nodes {
			index = max(index, node.CommitIndex)
		}
	}
	return index
}

func (k *keptReport) updateFile(ctx context.Context) error {
	index := k.findLedgerIndex(ctx)
	if index <= max(k.resultIndex, k.reportedIndex) {
		return nil
	}
	list, err := k.drill.GetOperator().ListEvents(ctx, k.resultIndex)
	if err != nil || !slices.ContainsFunc(list.Events, func(event client.Event) bool { return event.Actor != ledger.SystemActor }) {
		return err
	}
	collection, err := recording.CollectFromCluster(ctx, k.drill.GetOperator())
	if err != nil {
		return err
	}
	built, err := report.BuildFromRecording(collection, 0)
	if err != nil {
		return err
	}
	built.SetVerdict(report.KindDrill, k.drill.GetVerdict())
	page, err := built.FormatHTML()
	if err != nil {
		return err
	}
	k.reportedIndex = index
	return os.WriteFile(k.path, page, 0o666)
}
