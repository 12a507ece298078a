// Package bench offers an open-loop load of ready records and lookups to real ledger nodes, relays
// and agents, and checks every answer. docs/bench.md describes the method.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

const (
	directoryPattern = "lumen-bench-"
	setupTimeout     = 10 * time.Minute
	leaderTimeout    = 5 * time.Minute
	// settleTime separates the last grant from the load.
	settleTime = 2 * time.Second
	// maxMultiplier limits Config.LookupCount and Config.CopyCount.
	maxMultiplier = 100
	maxHostCount  = 1000
)

// Config describes one run.
type Config struct {
	Region workload.Options
	// Rate is in ready records per second; 0 spreads all instances over Duration. The load ends after
	// Duration, or when every instance has reported.
	Rate        float64
	Duration    time.Duration
	LookupCount int    // the services that each instance looks up
	CopyCount   int    // how often each lookup, and each request on each upstream hop, is sent
	Directory   string // receives the cluster and is kept; "" means a temporary one
	Executable  string // the lumen binary
	// DependentCount is the number of added services whose launches are timed.
	DependentCount int
	// HasUndeclaredLookups leaves the dependencies out of the plan, so that a machine's first lookup of each asks its relay.
	HasUndeclaredLookups bool
	// HasEmbeddedAgents runs each agent's logic inside its relay, without a connection between them.
	HasEmbeddedAgents bool
	// With HostCount above 0, that many hosts join at Endpoint and run the machines. The ledger nodes use the ports above it.
	HostCount int
	Endpoint  netip.AddrPort
	// NodeHosts, if set, has one address per ledger node. The host that joins from it runs that node.
	NodeHosts []netip.Addr
	Kill      KillTarget
	// KilledMachine is set by Run.
	KilledMachine region.MachineID
	// IsProfiled writes each process's CPU profile of the load to Directory.
	IsProfiled bool
}

func (c Config) checkRanges() error {
	switch {
	case c.Rate != 0 && !(c.Rate >= 1 && c.Rate <= 1e9):
		return fmt.Errorf("rate %v is outside the range 1 to 1e9", c.Rate)
	case c.Duration <= 0:
		return fmt.Errorf("duration %v is not positive", c.Duration)
	case c.LookupCount < 0 || c.LookupCount > maxMultiplier:
		return fmt.Errorf("lookups %d is outside the range 0 to %d", c.LookupCount, maxMultiplier)
	case c.CopyCount < 1 || c.CopyCount > maxMultiplier:
		return fmt.Errorf("copies %d is outside the range 1 to %d", c.CopyCount, maxMultiplier)
	case c.DependentCount < 0:
		return fmt.Errorf("dependents %d is negative", c.DependentCount)
	case c.HasEmbeddedAgents && c.HasUndeclaredLookups:
		return errors.New("--embedded-agents excludes --undeclared-lookups")
	case c.HostCount < 0 || c.HostCount > maxHostCount || c.HostCount > 0 != c.Endpoint.IsValid():
		return fmt.Errorf("hosts is %d, expected 1 to %d with --listen and 0 without", c.HostCount, maxHostCount)
	case len(c.NodeHosts) > 0 && c.HostCount == 0:
		return errors.New("--node-hosts needs --hosts")
	case !slices.Contains([]KillTarget{"", KillLeader, KillRelay, KillMachine}, c.Kill):
		return fmt.Errorf("--kill is %q, expected leader, relay or machine", c.Kill)
	case c.Kill == KillRelay && c.HasEmbeddedAgents:
		return errors.New("--embedded-agents excludes --kill relay")
	case c.IsProfiled && c.Directory == "":
		return errors.New("--profile needs --dir")
	}
	return nil
}

// Run creates a cluster, waits until every instance is granted, measures the load, and kills the cluster.
func Run(ctx context.Context, config Config) (Result, error) {
	if err := config.checkRanges(); err != nil {
		return Result{}, err
	}
	declared, err := generateRegion(config)
	if err != nil {
		return Result{}, err
	}
	declared, reservation, err := localcluster.AssignAddresses(declared, localcluster.AddressOptions{MapAll: true})
	if err != nil {
		return Result{}, err
	}
	defer reservation.Release()
	distinctCount, nodeCount := len(slices.Compact(slices.SortedFunc(slices.Values(config.NodeHosts), netip.Addr.Compare))), len(declared.Orchestrator.Nodes)
	if count := len(config.NodeHosts); count > 0 && (count != nodeCount || distinctCount != count) {
		return Result{}, fmt.Errorf("--node-hosts is %v, expected %d distinct addresses", config.NodeHosts, nodeCount)
	}
	if config.HostCount > 0 {
		for i := range declared.Orchestrator.Nodes {
			node := &declared.Orchestrator.Nodes[i]
			node.Address, node.Port = config.Endpoint.Addr(), config.Endpoint.Port()+1+uint16(i)
			if len(config.NodeHosts) > 0 {
				node.Address = config.NodeHosts[i]
			}
		}
	}
	compiled := plan.Compile(declared)
	instanceCount := float64(len(compiled.Instances) - config.DependentCount)
	config.Rate = cmp.Or(config.Rate, instanceCount/config.Duration.Seconds())
	config.Duration = min(config.Duration, time.Duration(instanceCount/config.Rate*float64(time.Second)))
	if config.countKilledMachines() > 0 {
		if config.KilledMachine, err = chooseKilledMachine(compiled, config); err != nil {
			return Result{}, err
		}
	}
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", directoryPattern); err != nil {
			return Result{}, err
		}
		defer os.RemoveAll(config.Directory)
	}
	c := &cluster{config: config}
	if c.layout, err = datadir.CreateContext(ctx, config.Directory, declared, compiled); err != nil {
		return Result{}, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer c.reapers.Wait()
	defer cancel(nil)
	watchdog := time.AfterFunc(setupTimeout, func() { cancel(fmt.Errorf("timeout after %v", setupTimeout)) })
	setupTime := clock.Now()
	if config.needsOwnWitnesses() {
		if err := c.startWitnesses(ctx, cancel); err != nil {
			return Result{}, err
		}
	}
	if err := c.startProcesses(ctx, compiled); err != nil {
		return Result{}, fmt.Errorf("wait for all grants: %w; --dir keeps %s", cmp.Or(context.Cause(ctx), err), localcluster.LogFile)
	}
	watchdog.Stop()
	setupSeconds := clock.Now().Sub(setupTime).Seconds()
	result, err := c.measureLoad(ctx)
	if err != nil {
		return Result{}, fmt.Errorf("measure the load: %w; --dir keeps %s", cmp.Or(context.Cause(ctx), err), localcluster.LogFile)
	}
	result.SetupSeconds, result.Kill = setupSeconds, config.Kill
	if config.countKilledMachines() > 0 {
		result.KilledInstances = len(compiled.Machines[config.KilledMachine].Instances)
	}
	return result, nil
}

func (c *cluster) measureLoad(ctx context.Context) (Result, error) {
	before, err := c.readLeader(ctx, 0, 0)
	if err != nil {
		return Result{}, err
	}
	nodes, relays, agents, err := c.collectSamples(loadStart{clock.Now().Add(settleTime), before.Name})
	if err != nil {
		return Result{}, fmt.Errorf("read the samples of a worker: %w", err)
	}
	total := sumSamples([]samples{relays, agents})
	after, err := c.readLeader(ctx, total.AcknowledgedIndex, c.config.countKilledMachines())
	leader := nodes[after.position]
	var followerSent float64
	for position, node := range nodes {
		if position != after.position {
			followerSent = max(followerSent, node.Traffic.Sent)
		}
	}
	return Result{
		LeaderSent: leader.Traffic.Sent, LeaderReceived: leader.Traffic.Received, FollowerSent: followerSent,
		Visibility: computePercentiles(total.Visibilities), DeadListingSeconds: total.DeadListing.Seconds(), Regrant: computePercentiles(total.Regrants),
		Launch: computePercentiles(total.Launches), MissingLaunches: total.CertainLaunchCount - len(total.Launches), EarlyLaunches: total.EarlyLaunchCount,
		OfferedRate: c.config.Rate, AcknowledgedRate: float64(len(total.Acknowledgements)) / max(total.LastAcknowledgement, 1).Seconds(),
		Offered: total.OfferedCount, Acknowledged: len(total.Acknowledgements), ReadyInLedger: after.readyCount,
		Acknowledgement: computePercentiles(total.Acknowledgements), Lookups: total.Lookups, Resolution: computePercentiles(total.Resolutions),
		LedgerEntries: after.CommitIndex - before.CommitIndex, Elections: after.Term - before.Term, Suspensions: leader.SuspensionCount,
		LeaderCores: leader.Cores, LeaderMebibytes: leader.PeakMebibytes,
		CoresPerRelay: relays.Cores / float64(c.relayCount), AgentCores: agents.Cores,
	}, err
}

type leaderStatus struct {
	client.NodeStatus
	position   int
	readyCount int
}

// countsAllRecords reports whether a ready count includes every record up to acknowledgedIndex. A
// status may be cached, and its count omits the records of suspended machines.
func countsAllRecords(progress *client.Progress, acknowledgedIndex region.LedgerIndex, deadCount int) bool {
	return progress != nil && progress.LedgerIndex >= uint64(acknowledgedIndex) && progress.Machines.Confirmed == progress.Machines.Total-deadCount
}

func (c *cluster) readLeader(ctx context.Context, acknowledgedIndex region.LedgerIndex, deadCount int) (leader leaderStatus, err error) {
	operator, err := client.NewOperator(c.layout.GetOperatorConfigPath())
	if err != nil {
		return leader, err
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, leaderTimeout, fmt.Errorf("no leader had confirmed exactly the live machines within %v", leaderTimeout))
	defer cancel()
	err = waitUntil(ctx, func() bool {
		status, err := operator.GetStatus(ctx)
		if err != nil || !countsAllRecords(status.Progress, acknowledgedIndex, deadCount) {
			return false
		}
		position := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Name == status.Leader })
		leader = leaderStatus{status.Nodes[position], position, status.Progress.Instances.Ready}
		return true
	})
	return leader, err
}
