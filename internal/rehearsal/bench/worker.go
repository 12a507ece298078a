package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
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
	node      string
	address   netip.Addr // of the node
	kill      func()     // stops the worker's node, or Config.KilledMachine; nil if it runs neither
	// pendingCount counts the missing grants during setup, and then the missing acknowledgements and launches.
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
		run, err := w.prepareNode(name)
		if err != nil {
			return err
		}
		go func() { abort(run(ctx)) }()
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
	var start loadStart
	if err := decoder.Decode(&start); err != nil {
		return err
	}
	collected, err := w.measureLoad(ctx, name, start, reports)
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	if err := encoder.Encode(collected); err != nil {
		return err
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

func (w *worker) prepareNode(name string) (run func(context.Context) error, err error) {
	directory, err := datadir.Open(w.layout.GetNodeDirectory(name))
	if err != nil {
		return nil, err
	}
	nodes := directory.Config.Nodes
	w.node, w.address = name, nodes[slices.IndexFunc(nodes, func(node datadir.Node) bool { return node.Name == name })].RaftEndpoint.Addr()
	countSuspension := func(event history.Event) {
		if event.Kind == history.MachineSuspended && !w.config.isKilled(event.Machine) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.samples.SuspensionCount++
		}
	}
	return w.makeKillable(func(ctx context.Context) error {
		return server.Run(ctx, server.Config{
			Directory: directory.Path, Coordinator: coordinator.NewConfig(), Recorder: countSuspension, Logger: w.logger,
			Network: witnessNetwork{config: w.config, witnesses: directory.Config.Witnesses},
		})
	}), nil
}

func (w *worker) noteRegrant() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.startTime != 0 {
		w.samples.Regrants = append(w.samples.Regrants, clock.Now().Sub(w.startTime)-w.config.getKillOffset())
	}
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

func (w *worker) measureLoad(ctx context.Context, name string, start loadStart, reports []scheduledReport) (samples, error) {
	w.mutex.Lock()
	w.startTime, w.samples = start.Time, samples{
		OfferedCount: len(reports), Acknowledgements: make([]time.Duration, 0, len(reports)),
		CertainLaunchCount: w.countCertainLaunches(), EarlyLaunchCount: w.samples.EarlyLaunchCount,
	}
	w.pendingCount.Store(int64(len(reports) + w.samples.CertainLaunchCount))
	w.mutex.Unlock()
	var load sync.WaitGroup
	load.Go(func() { w.offerLoad(ctx, reports) })
	go w.playFault(start.Leader, reports)
	profilePath := ""
	if w.config.IsProfiled {
		profilePath = filepath.Join(w.layout.Root, name+".pprof")
	}
	time.Sleep(start.Time.Sub(clock.Now()))
	before, beforeErr := readTraffic(w.address)
	cores, peakMebibytes, err := measureUsage(w.config.Duration, profilePath)
	after, afterErr := readTraffic(w.address)
	load.Wait()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples.Cores, w.samples.PeakMebibytes = cores, peakMebibytes
	seconds := w.config.Duration.Seconds()
	w.samples.Traffic = traffic{(after.Sent - before.Sent) / seconds, (after.Received - before.Received) / seconds}
	return w.samples, cmp.Or(err, beforeErr, afterErr)
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		time.Sleep(pollInterval)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
