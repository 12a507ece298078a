package bench

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// KillTarget names what stops in the middle of the load, without notice to its peers. "" means nothing.
type KillTarget string

// KillRelay stops the whole machine of an active relay.
const (
	KillLeader  KillTarget = "leader"
	KillRelay   KillTarget = "relay"
	KillMachine KillTarget = "machine"
)

const (
	// maxDeadListingTime is how long a dead machine may stay in answers (P5).
	maxDeadListingTime = coordinator.DefaultMachineTimeout + maxStaleness
	// firstWitnessPortOffset follows the ports of the ledger nodes.
	firstWitnessPortOffset = 16
)

// loadStart is the last message to a worker.
type loadStart struct {
	Time   clock.Instant
	Leader string
}

func (c Config) getKillOffset() time.Duration { return c.Duration / 2 }

func (c Config) countKilledMachines() int {
	if c.Kill == KillMachine || c.Kill == KillRelay {
		return 1
	}
	return 0
}

func (c Config) isKilled(machine region.MachineID) bool {
	return c.countKilledMachines() > 0 && machine == c.KilledMachine
}

// chooseKilledMachine prefers a host of the most popular service whose answers list all its instances, so that lookups see its death.
func chooseKilledMachine(compiled *plan.Plan, config Config) (region.MachineID, error) {
	targets, _ := drawLookupTargets(config, len(compiled.Services)-config.DependentCount)
	lookupCounts := make([]int, len(compiled.Services))
	for service, looked := range targets {
		for _, target := range looked {
			lookupCounts[target] += len(compiled.Services[service].Instances)
		}
	}
	hasDependent := map[region.MachineID]bool{}
	for _, placement := range compiled.Instances[len(compiled.Instances)-config.DependentCount:] {
		hasDependent[placement.Machine] = true
	}
	chosen, chosenCount := region.MachineID(0), -1
	for _, placement := range compiled.Instances {
		rank, count := slices.Index(compiled.GetRelayGroup(placement.Machine).Candidates, placement.Machine), lookupCounts[placement.Service]
		isEligible := config.Kill == KillRelay && rank == 0 || config.Kill == KillMachine && rank < 0
		if isEligible && count > chosenCount && !hasDependent[placement.Machine] && len(compiled.Services[placement.Service].Instances) <= discovery.DefaultLimit {
			chosen, chosenCount = placement.Machine, count
		}
	}
	if chosenCount < 0 {
		return 0, fmt.Errorf("--kill %s: no such machine hosts a service of at most %d instances", config.Kill, discovery.DefaultLimit)
	}
	return chosen, nil
}

// playFault runs in every worker. After a leader's death one machine returns a grant, to time the next.
func (w *worker) playFault(leader string, reports []scheduledReport) {
	time.Sleep(w.startTime.Add(w.config.getKillOffset()).Sub(clock.Now()))
	if w.kill != nil && (w.node == "" || w.config.Kill == KillLeader && w.node == leader) {
		w.kill()
	}
	if w.config.Kill != KillLeader || len(reports) == 0 {
		return
	}
	const killMargin = 50 * time.Millisecond // so that the old leader cannot answer
	time.Sleep(killMargin)
	if last := reports[len(reports)-1]; last.offset > w.config.getKillOffset()+maxStaleness {
		last.machine.reportState(region.InstanceState{Grant: last.machine.getGrant(last.instance), Phase: region.PhaseReturned})
	}
}

// makeKillable lets w.kill stop run without ending the worker.
func (w *worker) makeKillable(run func(context.Context) error) func(context.Context) error {
	killed, kill := context.WithCancel(context.Background())
	w.kill = kill
	return func(ctx context.Context) error {
		runCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(killed, cancel)
		if err := run(runCtx); killed.Err() == nil {
			return err
		}
		<-ctx.Done()
		return nil
	}
}

// needsOwnWitnesses reports whether a run with a fault would lack witnesses, because no reachable agent hosts them.
func (c Config) needsOwnWitnesses() bool {
	return c.Kill != "" && (c.HostCount > 0 || c.HasEmbeddedAgents)
}

func (c Config) getWitnessEndpoint(witnesses []consensus.Witness, index int) netip.AddrPort {
	if c.HostCount == 0 {
		return witnesses[index].Endpoint
	}
	return netip.AddrPortFrom(c.Endpoint.Addr(), c.Endpoint.Port()+firstWitnessPortOffset+uint16(index))
}

// startWitnesses runs the witnesses in this process until ctx ends.
func (c *cluster) startWitnesses(ctx context.Context, abort context.CancelCauseFunc) error {
	witnesses := c.layout.Cluster.Witnesses
	for index, witness := range witnesses {
		directory, err := datadir.Open(c.layout.GetMachineDirectory(witness.Name))
		if err != nil {
			return err
		}
		c.reapers.Go(func() {
			abort(consensus.RunWitness(ctx, consensus.WitnessConfig{Logger: slog.New(slog.DiscardHandler), ListenConfig: consensus.ListenConfig{
				Directory: directory.GetWitnessDirectory(), Credentials: directory.Credentials, Endpoint: c.config.getWitnessEndpoint(witnesses, index),
			}}))
		})
	}
	return nil
}

// witnessNetwork takes a ledger node to the witnesses of startWitnesses.
type witnessNetwork struct {
	transport.HostNetwork
	config    Config
	witnesses []consensus.Witness
}

func (n witnessNetwork) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	index := slices.IndexFunc(n.witnesses, func(witness consensus.Witness) bool { return witness.Endpoint == address })
	if index >= 0 && n.config.needsOwnWitnesses() {
		address = n.config.getWitnessEndpoint(n.witnesses, index)
	}
	return n.HostNetwork.Dial(ctx, address)
}
