package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server"
	"lumen.example/lumen.git/internal/server/coordinator"
)

const pollInterval = 20 * time.Millisecond

// workerConfig is the first message to a worker, which runs either a ledger node or agents. A worker
// of agents replies true once all its instances are granted. Each then receives the start time,
// replies with its samples, and runs until it is killed.
type workerConfig struct {
	Config   Config
	Node     string
	Machines []region.MachineID
}

type worker struct {
	*schedule // nil for a ledger node
	config    Config
	layout    datadir.Layout
	plans     *agent.SharedPlans
	logger    *slog.Logger
	machines  map[region.MachineID]*machine
	// pendingCount counts the missing grants during setup, and then the missing acknowledgements.
	pendingCount atomic.Int64
	origin       time.Time // startTime on the clock of package time

	mutex     sync.Mutex
	startTime clock.Instant
	samples   samples
}

// RunWorker runs one process of a Run, which is at the other end of socket.
func RunWorker(ctx context.Context, socket io.ReadWriter, logger *slog.Logger) error {
	decoder, encoder := gob.NewDecoder(socket), gob.NewEncoder(socket)
	var config workerConfig
	if err := decoder.Decode(&config); err != nil {
		return err
	}
	w := &worker{config: config.Config, layout: datadir.Layout{Root: config.Config.Directory}, logger: logger, machines: map[region.MachineID]*machine{}}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	name := config.Node
	if name != "" {
		go func() { abort(w.runNode(ctx, config.Node)) }()
	} else {
		if err := w.startAgents(ctx, abort, config.Machines); err != nil {
			return err
		}
		name = w.plan.Machines[config.Machines[0]].Name
	}
	reports := w.listReports()
	if config.Node == "" {
		if err := encoder.Encode(true); err != nil {
			return err
		}
	}
	var startTime clock.Instant
	if err := decoder.Decode(&startTime); err != nil {
		return err
	}
	collected, err := w.measureLoad(ctx, name, startTime, reports)
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	if err := encoder.Encode(collected); err != nil {
		return err
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

func (w *worker) runNode(ctx context.Context, name string) error {
	countSuspension := func(event history.Event) {
		if event.Kind == history.MachineSuspended {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.samples.SuspensionCount++
		}
	}
	return server.Run(ctx, server.Config{
		Directory: w.layout.GetNodeDirectory(name), Coordinator: coordinator.NewConfig(), Recorder: countSuspension, Logger: w.logger,
	})
}

func getPlanPath(layout datadir.Layout) string {
	return filepath.Join(layout.GetNodeDirectory(formatNodeName(0)), datadir.PlanFile)
}

// startAgents returns once all instances of machines are granted.
func (w *worker) startAgents(ctx context.Context, abort context.CancelCauseFunc, machines []region.MachineID) error {
	encoded, err := os.ReadFile(getPlanPath(w.layout))
	if err != nil {
		return err
	}
	compiled, err := plan.Decode(encoded)
	if err != nil {
		return err
	}
	w.schedule, w.plans = newSchedule(compiled, w.config), agent.NewSharedPlans(compiled)
	prepare := w.prepareAgent
	if w.config.HasEmbeddedAgents {
		prepare = w.prepareEmbeddedGroup
	}
	for _, id := range machines {
		run, err := prepare(id)
		if err != nil {
			return err
		}
		go func() { abort(run(ctx)) }()
	}
	return waitUntil(ctx, w.hasNothingPending)
}

func (w *worker) hasNothingPending() bool { return w.pendingCount.Load() == 0 }

func (w *worker) measureLoad(ctx context.Context, name string, startTime clock.Instant, reports []scheduledReport) (samples, error) {
	w.mutex.Lock()
	w.startTime, w.samples = startTime, samples{OfferedCount: len(reports), Acknowledgements: make([]time.Duration, 0, len(reports))}
	w.mutex.Unlock()
	var load sync.WaitGroup
	load.Go(func() { w.offerLoad(ctx, reports) })
	profilePath := ""
	if w.config.IsProfiled {
		profilePath = filepath.Join(w.layout.Root, name+".pprof")
	}
	cores, peakMebibytes, err := measureUsage(startTime, w.config.Duration, profilePath)
	load.Wait()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples.Cores, w.samples.PeakMebibytes = cores, peakMebibytes
	return w.samples, err
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if time.Sleep(pollInterval); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
