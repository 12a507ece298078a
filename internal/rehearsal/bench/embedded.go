package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/agent/relay"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

// embeddedGroup is a relay with a real stream to the ledger, and the logic of its group's agents,
// which it reaches by function calls. One host holds five times the full region of these.
type embeddedGroup struct {
	worker    *worker
	relay     *relay.Core
	client    *link.Client
	states    chan region.InstanceState
	endpoints []discovery.Config

	// These are indexed by position in the group.
	machines    []region.MachineID
	agents      []*agent.Core
	subscribers []*feed.Subscriber
	deadlines   []clock.Instant // 0 after an input

	hasKilled atomic.Bool // Config.KilledMachine is in the group, and has stopped
	now       clock.Instant
	err       error
}

// prepareEmbeddedGroup returns the function that runs the group of a relay candidate.
func (w *worker) prepareEmbeddedGroup(candidate region.MachineID) (run func(context.Context) error, err error) {
	directory, err := datadir.Open(w.layout.GetMachineDirectory(w.plan.Machines[candidate].Name))
	if err != nil {
		return nil, err
	}
	membership, err := directory.ReadMembership()
	if err != nil {
		return nil, err
	}
	nodes := link.ListNodes(membership, directory.Credentials, localcluster.MachineNetwork{Source: w.plan.Machines[candidate].Address})
	g := &embeddedGroup{worker: w, client: link.NewClient(nodes, 0, w.logger), machines: w.plan.GetRelayGroup(candidate).Machines, now: clock.Now()}
	g.client.DuplicateCount = w.config.CopyCount - 1
	const nonce = 1
	g.relay = relay.NewCore(g.now, relay.CoreConfig{Plan: w.plan, Machine: candidate, Nonce: nonce, NodeCount: len(nodes)})
	instanceCount := 0
	for position, id := range g.machines {
		m := w.addMachine(id)
		if w.config.isKilled(id) {
			w.kill = func() { g.hasKilled.Store(true) }
		}
		m.reportState, instanceCount = func(state region.InstanceState) { g.states <- state }, instanceCount+len(m.offsets)
		core := agent.NewCore(g.now, agent.CoreConfig{Plan: w.plan, Machine: id, BootID: bootID, Nonce: nonce, Recorder: m.recordEvent})
		core.SetUpstreams(g.now, feed.Topology{RelayCount: 1}, 0)
		g.agents = append(g.agents, core)
		updateView := g.prepareLookups(id, core)
		g.subscribers = append(g.subscribers, feed.NewSubscriber(id, func(update *protocol.Update) {
			updateView(func() { g.err = errors.Join(g.err, core.ReceiveUpdate(g.now, 0, update)) })
			g.deadlines[position] = 0
		}))
	}
	g.states, g.deadlines = make(chan region.InstanceState, instanceCount), make([]clock.Instant, len(g.machines))
	return g.run, nil
}

// prepareLookups returns the function through which the agent's view must be changed.
func (g *embeddedGroup) prepareLookups(id region.MachineID, core *agent.Core) (updateView func(mutate func())) {
	w := g.worker
	if w.config.LookupCount == 0 {
		return func(mutate func()) { mutate() }
	}
	for _, instance := range w.listReporting(id) {
		for _, target := range w.dependencies[w.plan.Instances[instance].Service] {
			core.FollowService(target)
		}
	}
	store := w.machines[id].connectDiscovery(id)
	store.Attach(core.View())
	g.endpoints = append(g.endpoints, discovery.Config{Store: store, Machine: id, Address: w.plan.Machines[id].Address, Logger: w.logger})
	return store.Update
}

func (g *embeddedGroup) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, endpoint := range g.endpoints {
		group.Go(func() error { return discovery.Serve(ctx, endpoint) })
	}
	group.Go(func() error { return g.driveCores(ctx) })
	return group.Wait()
}

func (g *embeddedGroup) driveCores(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for g.err == nil {
		select {
		case delivery := <-g.client.Deliveries():
			g.err = g.relay.ReceiveUpdate(clock.Now(), delivery.From, delivery.Update)
		case state := <-g.states:
			g.reportState(state)
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		g.now = clock.Now()
		for range len(g.states) {
			g.reportState(<-g.states)
		}
		g.flushAgents()
		output := g.relay.Flush(g.now)
		if output.Request != nil {
			g.client.Send(ctx, output.Route, output.Request)
		}
		timer.Reset(min(output.Deadline, slices.Min(g.deadlines)).Sub(g.now))
	}
	return g.err
}

func (g *embeddedGroup) reportState(state region.InstanceState) {
	position, _ := slices.BinarySearch(g.machines, g.worker.plan.Instances[state.Instance].Machine)
	g.agents[position].ReportState(g.now, state)
	g.deadlines[position] = 0
}

func (g *embeddedGroup) flushAgents() {
	for position, deadline := range g.deadlines {
		if deadline > g.now {
			continue
		}
		output := g.agents[position].Flush(g.now)
		g.deadlines[position] = output.Deadline
		for _, grant := range output.Launches {
			g.worker.machines[g.machines[position]].Launch(grant)
		}
		if output.Request != nil && (!g.hasKilled.Load() || g.machines[position] != g.worker.config.KilledMachine) {
			g.err = errors.Join(g.err, g.relay.ReceiveRequest(g.now, g.subscribers[position], output.Request))
		}
	}
}
