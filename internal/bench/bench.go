// Package bench offers an open-loop load of ready records and lookups to real ledger nodes, relays
// and agents on one host, and checks every answer. docs/bench.md describes the method.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lumen/client"
	"lumen/internal/clock"
	"lumen/internal/datadir"
	"lumen/internal/plan"
	"lumen/internal/workload"
)

const (
	setupTimeout  = 3 * time.Minute
	leaderTimeout = 15 * time.Second
	// settleTime separates the last grant from the load.
	settleTime = 2 * time.Second
	// maxMultiplier limits Config.LookupCount and Config.CopyCount.
	maxMultiplier = 100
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
	}
	return nil
}

// Run creates a cluster, waits until every instance is granted, measures the load, and kills the cluster.
func Run(ctx context.Context, config Config) (Result, error) {
	if err := config.checkRanges(); err != nil {
		return Result{}, err
	}
	declared, err := generateRegion(config.Region)
	if err != nil {
		return Result{}, err
	}
	compiled := plan.Compile(declared)
	config.Rate = cmp.Or(config.Rate, float64(len(compiled.Instances))/config.Duration.Seconds())
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", "lumen-bench-"); err != nil {
			return Result{}, err
		}
		defer os.RemoveAll(config.Directory)
	}
	c := &cluster{config: config}
	if c.layout, err = datadir.CreateContext(ctx, config.Directory, declared, compiled); err != nil {
		return Result{}, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer c.killProcesses()
	watchdog := time.AfterFunc(setupTimeout, func() { cancel(fmt.Errorf("timeout after %v", setupTimeout)) })
	if err := c.startProcesses(ctx, compiled); err != nil {
		return Result{}, fmt.Errorf("wait for all grants: %w; --dir keeps bench.log", cmp.Or(context.Cause(ctx), err))
	}
	watchdog.Stop()
	return c.measureLoad(ctx)
}

func (c *cluster) measureLoad(ctx context.Context) (Result, error) {
	startTime := clock.Now().Add(settleTime)
	for _, worker := range c.listWorkers() {
		if err := worker.encoder.Encode(startTime); err != nil {
			return Result{}, err
		}
	}
	before, err := c.readLeader(ctx)
	if err != nil {
		return Result{}, err
	}
	time.Sleep(startTime.Sub(clock.Now()))
	groups := [][]*process{{before.process}, c.relayWorkers, c.agentWorkers}
	cpuBefore, err := readCPUSeconds(groups...)
	if err != nil {
		return Result{}, err
	}
	var total samples
	for _, worker := range c.listWorkers() {
		var collected samples
		if err := worker.decoder.Decode(&collected); err != nil {
			return Result{}, fmt.Errorf("read the samples of a worker: %w; --dir keeps bench.log", cmp.Or(context.Cause(ctx), err))
		}
		total.addSamples(collected)
	}
	elapsed := clock.Now().Sub(startTime)
	cpuAfter, err := readCPUSeconds(groups...)
	if err != nil {
		return Result{}, err
	}
	getCores := func(group int) float64 { return (cpuAfter[group] - cpuBefore[group]) / elapsed.Seconds() }
	after, err := c.readLeader(ctx)
	return Result{
		OfferedRate: c.config.Rate, AcknowledgedRate: float64(len(total.Acknowledgements)) / max(total.LastAcknowledgement, 1).Seconds(),
		Offered: total.OfferedCount, Acknowledged: len(total.Acknowledgements), ReadyInLedger: after.readyCount,
		Acknowledgement: computePercentiles(total.Acknowledgements), Lookups: total.Lookups, Resolution: computePercentiles(total.Resolutions),
		LedgerEntries: after.CommitIndex - before.CommitIndex, Elections: after.Term - before.Term,
		LeaderCores: getCores(0), CoresPerRelay: getCores(1) / float64(c.relayCount), AgentCores: getCores(2),
	}, err
}

type leaderStatus struct {
	client.NodeStatus
	process    *process
	readyCount int
}

func (c *cluster) readLeader(ctx context.Context) (leader leaderStatus, err error) {
	operator, err := client.NewOperator(c.layout.GetOperatorConfigPath())
	if err != nil {
		return leader, err
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, leaderTimeout, fmt.Errorf("no leader had current data within %v", leaderTimeout))
	defer cancel()
	err = waitUntil(ctx, func() bool {
		status, err := operator.GetStatus(ctx)
		if err != nil || status.Progress == nil {
			return false
		}
		position := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Name == status.Leader })
		leader = leaderStatus{status.Nodes[position], c.nodes[position], status.Progress.Instances.Ready}
		return true
	})
	return leader, err
}
