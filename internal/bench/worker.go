package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lumen/client"
	"lumen/internal/agent"
	"lumen/internal/clock"
	"lumen/internal/datadir"
	"lumen/internal/discovery"
	"lumen/internal/region"
)

const (
	// One lookup in socketInterval goes through HTTP.
	socketInterval = 100
	// drainTimeout bounds the wait for acknowledgements and answers after the last report.
	drainTimeout = 20 * time.Second
	pollInterval = 20 * time.Millisecond
)

// workerConfig is the first message to a worker. It replies true once all its instances are granted,
// receives the start time, and replies with its samples. It exits at the end of its input.
type workerConfig struct {
	Config   Config
	Root     string
	Machines []region.MachineID
}

type worker struct {
	*schedule
	config   Config
	machines map[region.MachineID]*machine
	// pendingCount counts the missing grants during setup, and then the missing acknowledgements.
	pendingCount atomic.Int64

	mutex     sync.Mutex
	startTime clock.Instant
	samples   samples
}

// RunWorker runs some of the agents of a Run, which is at the other end of input and output.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer, logger *slog.Logger) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	var config workerConfig
	if err := decoder.Decode(&config); err != nil {
		return err
	}
	w, err := startAgents(ctx, cancel, config, logger)
	if err != nil {
		return err
	}
	if err := waitUntil(ctx, w.hasNothingPending); err != nil {
		return err
	}
	if err := encoder.Encode(true); err != nil {
		return err
	}
	if err := decoder.Decode(&w.startTime); err != nil {
		return err
	}
	w.offerLoad(ctx)
	w.mutex.Lock()
	collected := w.samples
	w.mutex.Unlock()
	if err := cmp.Or(context.Cause(ctx), encoder.Encode(collected)); err != nil {
		return err
	}
	// The other workers still need these relays and machines.
	_, err = io.Copy(io.Discard, input)
	return err
}

func startAgents(ctx context.Context, abort context.CancelCauseFunc, config workerConfig, logger *slog.Logger) (*worker, error) {
	layout := datadir.Layout{Root: config.Root}
	directory, err := datadir.Open(layout.GetNodeDirectory(formatNodeName(0)))
	if err != nil {
		return nil, err
	}
	compiled, _, err := directory.ReadPlan()
	if err != nil {
		return nil, err
	}
	plans := agent.NewSharedPlans(compiled)
	w := &worker{schedule: newSchedule(compiled, config.Config), config: config.Config, machines: map[region.MachineID]*machine{}}
	for _, id := range config.Machines {
		declared, store := &compiled.Machines[id], discovery.NewStore()
		m := &machine{worker: w, lookUpInProcess: discovery.NewLookupFunc(store, id), grants: map[region.InstanceID]region.Grant{}}
		if m.discovery, err = client.NewDiscovery("http://" + netip.AddrPortFrom(declared.Address, discovery.DefaultHTTPPort).String()); err != nil {
			return nil, err
		}
		w.machines[id] = m
		w.pendingCount.Add(int64(len(declared.Instances)))
		go func() {
			abort(agent.Run(ctx, agent.Config{
				Directory: layout.GetMachineDirectory(declared.Name), BootID: "bench", DiscoveryAddress: declared.Address,
				OpenRunner: m.openRunner, Recorder: m.recordEvent, Logger: logger,
				Plans: plans, Store: store, DuplicateCount: w.config.CopyCount - 1,
			}))
		}()
	}
	return w, nil
}

func (w *worker) hasNothingPending() bool { return w.pendingCount.Load() == 0 }

func (w *worker) getOffset() time.Duration { return clock.Now().Sub(w.startTime) }

// offerLoad is an open loop: no report or instance waits for an earlier one.
func (w *worker) offerLoad(ctx context.Context) {
	var instances []region.InstanceID
	for id := range w.machines {
		instances = append(instances, w.plan.Machines[id].Instances...)
	}
	instances = slices.DeleteFunc(instances, func(id region.InstanceID) bool { return w.offsets[id] >= w.duration })
	slices.SortFunc(instances, func(a, b region.InstanceID) int { return cmp.Compare(w.offsets[a], w.offsets[b]) })
	w.samples.OfferedCount = len(instances)
	w.pendingCount.Store(int64(len(instances)))

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lookups sync.WaitGroup
	for position, instance := range instances {
		time.Sleep(w.offsets[instance] - w.getOffset())
		w.machines[w.plan.Instances[instance].Machine].reportReady(instance)
		if w.config.LookupCount > 0 {
			lookups.Go(func() { w.lookUpDependencies(ctx, instance, position) })
		}
	}
	defer time.AfterFunc(drainTimeout, cancel).Stop()
	lookups.Wait()
	_ = waitUntil(ctx, w.hasNothingPending) // the samples show what is missing
}

func (w *worker) lookUpDependencies(ctx context.Context, instance region.InstanceID, position int) {
	placement := w.plan.Instances[instance]
	m, targets := w.machines[placement.Machine], w.dependencies[placement.Service]
	var counts LookupCounts
	lookupCount := len(targets) * w.config.CopyCount
	sent := w.getOffset()
	for i := range lookupCount {
		target, lookUp := targets[i/w.config.CopyCount], m.lookUpInProcess
		if (position*lookupCount+i)%socketInterval == 0 {
			lookUp = m.lookUpOverSocket
			counts.OverSockets++
		}
		answer, err := lookUp(ctx, w.plan.Services[target].Name)
		received := w.getOffset()
		if err == nil {
			err = w.checkAnswer(target, answer, sent, received)
		}
		counts.countLookup(answer.Age, err)
		sent = received
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples.Lookups.addCounts(counts)
	w.samples.Resolutions = append(w.samples.Resolutions, sent-w.offsets[instance])
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if time.Sleep(pollInterval); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
