package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	// cycleTimeout exceeds the longest retry backoff, and leaves room for a loaded host.
	cycleTimeout = 5 * time.Minute
	pollInterval = 20 * time.Millisecond
)

func (s *soak) runCycles(ctx context.Context) error {
	stopLoad := s.startLoad(ctx)
	defer stopLoad()
	if s.keepsSurvivors {
		if err := s.electEveryNode(ctx); err != nil {
			return err
		}
	}
	for cycle := 1; cycle <= s.cycleCount; cycle++ {
		if err := s.runCycle(ctx, cycle); err != nil {
			return fmt.Errorf("cycle %d: %w", cycle, err)
		}
	}
	return s.checkAcknowledgedActions(ctx)
}

// electEveryNode pauses the leader until each node has led. A former leader keeps its connections to the
// witness candidates, and that single step would look like growth if it came late in the run.
func (s *soak) electEveryNode(ctx context.Context) error {
	for hasLed := map[region.NodeID]bool{}; len(hasLed) < nodeCount; {
		leader, err := s.cluster.FindLeader(ctx)
		if err != nil {
			return err
		}
		hasLed[leader] = true
		s.playFault(ctx, fault{action: scenario.PauseLeader, nodes: []region.NodeID{leader}, duration: 2 * time.Second})
	}
	return nil
}

// runCycle has two recoveries. The first is disturbed, and the second is timed, because random faults
// would hide a trend in the recovery time.
func (s *soak) runCycle(ctx context.Context, cycle int) error {
	ctx, cancel := context.WithTimeout(ctx, cycleTimeout)
	defer cancel()
	s.logAction(fmt.Sprint("cycle ", cycle))
	random := s.newRandom(cycle, powerStream)
	// A survivor's gate would stay open for the rest of the run.
	if random.IntN(8) == 0 && cycle > 1 && !s.keepsSurvivors {
		if err := s.submitControl(ctx, client.Control{Action: client.ActionHandover, Target: "region"}); err != nil {
			return err
		}
	}
	powerTime := s.cyclePower(ctx, random)
	var disturbances errgroup.Group
	disturbances.Go(func() error { return s.playFaults(ctx, s.newRandom(cycle, faultStream)) })
	disturbances.Go(func() error { return s.playControl(ctx, s.newRandom(cycle, controlStream)) })
	disturbances.Go(func() error { return s.playPlanChanges(ctx, cycle, s.newRandom(cycle, planStream)) })
	if err := disturbances.Wait(); err != nil {
		return err
	}
	disturbedDuration, err := s.waitForRecovery(ctx, powerTime)
	if err != nil {
		return fmt.Errorf("disturbed recovery: %w", err)
	}
	duration, err := s.waitForRecovery(ctx, s.cyclePower(ctx, random))
	if err != nil {
		return fmt.Errorf("undisturbed recovery: %w", err)
	}
	fmt.Printf("cycle %d: recovered in %.1f s with faults and %.1f s without; %d violations\n",
		cycle, disturbedDuration.Seconds(), duration.Seconds(), s.cluster.GetProgress().Violations)
	s.addSamples(cycle, "region", map[string]sample{"region": {recoverySeconds: duration.Seconds()}})
	return s.sampleHosts(ctx, cycle)
}

// cyclePower returns the time at which the power returned.
func (s *soak) cyclePower(ctx context.Context, random *rand.Rand) time.Time {
	s.incrementCount("power cuts of all killable hosts")
	s.playFault(ctx, fault{action: scenario.PowerCut, nodes: s.killableNodes, machines: s.killableMachines, duration: drawDuration(random, 500*time.Millisecond)})
	return time.Now()
}

// waitForRecovery returns the time from powerTime until every startable process was ready. It also
// waits until the ledger says the same, and every node has caught up.
func (s *soak) waitForRecovery(ctx context.Context, powerTime time.Time) (time.Duration, error) {
	expected := len(s.cluster.GetPlan().Instances) - refusedInstanceCount
	for s.cluster.GetProgress().InstancesReady != expected {
		if !clock.Sleep(ctx, pollInterval) {
			return 0, s.describeStall(ctx, expected)
		}
	}
	duration := time.Since(powerTime)
	for {
		status, err := s.cluster.GetOperator().GetStatus(ctx)
		if err == nil && status.Progress != nil && status.Progress.AgeSeconds < time.Since(powerTime).Seconds() &&
			status.Progress.Instances.Ready == expected && status.Progress.Machines.Confirmed == s.machineCount &&
			!slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool { return node.CommitIndex < status.Progress.LedgerIndex }) {
			return duration, nil
		}
		if !clock.Sleep(ctx, 5*pollInterval) {
			return 0, s.describeStall(ctx, expected)
		}
	}
}

func (s *soak) describeStall(ctx context.Context, expected int) error {
	status, err := s.cluster.GetOperator().GetStatus(context.WithoutCancel(ctx))
	if err != nil {
		return err
	}
	return fmt.Errorf("wait for %d ready instances: %w; processes: %v; nodes: %+v; ledger: %+v",
		expected, ctx.Err(), s.cluster.GetProgress(), status.Nodes, status.Progress)
}

// checkAcknowledgedActions checks that each accepted control and plan change took effect once, and survived all later faults (P3).
func (s *soak) checkAcknowledgedActions(ctx context.Context) error {
	const retainedActionCount = 5000 // the ledger keeps 10,000 events, alarms included
	list, err := s.cluster.GetOperator().ListEvents(ctx, 0)
	if err != nil {
		return err
	}
	eventCounts := map[string]int{}
	for _, event := range list.Events {
		eventCounts[event.Reason]++
	}
	for _, reason := range s.acknowledgedReasons[max(0, len(s.acknowledgedReasons)-retainedActionCount):] {
		if eventCounts[reason] != 1 {
			return fmt.Errorf("the ledger has %d events with the acknowledged reason %q, expected 1", eventCounts[reason], reason)
		}
	}
	return nil
}

func (s *soak) logAction(line string) {
	fmt.Fprintln(s.actionFile, time.Now().Format("15:04:05.000"), line)
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit))).Round(time.Millisecond)
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
