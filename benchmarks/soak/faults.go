package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	faultsPerCycle = 3
	// maxActionDelay is about the length of an undisturbed recovery.
	maxActionDelay = 3 * time.Second
	// longFaultDuration outlasts the machine timeout and the staleness limit.
	longFaultDuration = 5500 * time.Millisecond
)

// fault applies action to its nodes and machines, or without any to the leader.
type fault struct {
	action   scenario.Action
	nodes    []region.NodeID
	machines []region.MachineID
	duration time.Duration
}

// playFaults returns when its faults, which may overlap, have ended.
func (s *soak) playFaults(ctx context.Context, random *rand.Rand) error {
	var faults errgroup.Group
	for range faultsPerCycle {
		delay, drawn := drawDuration(random, maxActionDelay), s.drawFault(random)
		faults.Go(func() error {
			clock.Sleep(ctx, delay)
			if len(drawn.nodes)+len(drawn.machines) == 0 {
				leader, err := s.cluster.FindLeader(ctx)
				if err != nil {
					return err
				}
				drawn.nodes = []region.NodeID{leader}
			}
			s.incrementCount("faults: " + string(drawn.action))
			s.playFault(ctx, drawn)
			return nil
		})
	}
	return faults.Wait()
}

func (s *soak) playFault(ctx context.Context, played fault) {
	s.logAction(fmt.Sprintf("%s for %v: nodes %v, machines %v", played.action, played.duration, played.nodes, played.machines))
	endFault := s.cluster.BeginFault(played.action, played.nodes, played.machines)
	clock.Sleep(ctx, played.duration)
	endFault()
}

func (s *soak) drawFault(random *rand.Rand) fault {
	declared := s.cluster.GetPlan().Machines
	target, coversDomain := drawElement(random, s.killableMachines), random.IntN(2) == 0
	var machines, killable []region.MachineID
	for machine := range region.MachineID(len(declared)) {
		if machine == target || coversDomain && declared[machine].Domain == declared[target].Domain || random.IntN(8) == 0 {
			machines = append(machines, machine)
			if slices.Contains(s.killableMachines, machine) {
				killable = append(killable, machine)
			}
		}
	}
	choices := []fault{
		{action: scenario.PauseLeader}, {action: scenario.IsolateLeader},
		{action: scenario.PauseAgent, machines: machines}, {action: scenario.Isolate, machines: machines},
		{action: scenario.KillAgent, machines: killable}, {action: scenario.PowerCut, machines: killable},
	}
	if !s.keepsSurvivors {
		// P3 covers old disks on a minority, so the first three nodes keep their logs for the whole run.
		diskTarget := []region.NodeID{drawElement(random, s.killableNodes[nodeCount/2+1:])}
		firstNode := random.IntN(nodeCount / 2)
		choices = append(choices,
			fault{action: scenario.KillLeader}, fault{action: scenario.KillMajority, nodes: s.killableNodes[firstNode : firstNode+nodeCount/2+1]},
			fault{action: scenario.WipeFollower, nodes: diskTarget}, fault{action: scenario.RollbackFollower, nodes: diskTarget},
			fault{action: scenario.PowerCut, nodes: s.killableNodes, machines: s.killableMachines})
	}
	drawn := drawElement(random, choices)
	drawn.duration = drawDuration(random, 2*time.Second)
	if random.IntN(5) == 0 {
		drawn.duration = longFaultDuration
	}
	return drawn
}
