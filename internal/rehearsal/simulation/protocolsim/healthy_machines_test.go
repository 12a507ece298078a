package protocolsim

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// pathFaultDuration exceeds the longest time for which a dead machine may stay in answers.
const pathFaultDuration = 25 * time.Second

func (s *simulation) findLeader() *node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.replica.Coordinator().IsLeading() })]
}

// fillLink gives both directions of a host's link a standing queue, and lets its processes notice that.
func (s *simulation) fillLink(target *host) {
	full := linkQueue{bytesPerSecond: 1 << 20, standingDelay: 300 * time.Millisecond, limitedUntil: s.now.Add(time.Hour)}
	target.egress, target.ingress = full, full
	s.runUntil(s.now.Add(feed.MachineTimeout + s.random.drawDuration(time.Second)))
}

// P5
func TestFaultsOnThePathOfHeartbeatsSuspendNoHealthyMachine(t *testing.T) {
	testsupport.SkipIfShort(t)
	// Each fault returns the only machine that may be suspended.
	for name, injectFault := range map[string]func(s *simulation, relay, member *machine) *machine{
		"leader cut off from machines": func(s *simulation, _, _ *machine) *machine {
			s.cutOffMachines(s.findLeader().host, pathFaultDuration)
			return nil
		},
		"leader cut off beside a dead machine": func(s *simulation, _, member *machine) *machine {
			s.cutHostPower(member.host, scenario.Never)
			s.runUntil(s.now.Add(s.random.drawDuration(feed.MachineTimeout)))
			s.cutOffMachines(s.findLeader().host, pathFaultDuration)
			return member
		},
		"full link and a paused relay": func(s *simulation, relay, member *machine) *machine {
			s.fillLink(member.host)
			s.pauseProcess(relay.host, pathFaultDuration)
			return relay
		},
		"late agent and a paused relay": func(s *simulation, relay, member *machine) *machine {
			s.pauseProcess(member.host, 1500*time.Millisecond)
			s.runUntil(s.now.Add(1550 * time.Millisecond))
			s.pauseProcess(relay.host, pathFaultDuration)
			return relay
		},
		"full link and a relay without the ledger": func(s *simulation, relay, member *machine) *machine {
			s.fillLink(member.host)
			for _, n := range s.nodes {
				s.blockLink(relay.host, n.host, pathFaultDuration)
			}
			return nil
		},
		"full link of a relay and a paused leader": func(s *simulation, relay, _ *machine) *machine {
			s.fillLink(relay.host)
			s.pauseProcess(s.findLeader().host, pathFaultDuration)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount / 25 {
				checkPathFault(t, *firstSeed+seed, injectFault)
			}
		})
	}
}

// P5. With no other fault, the checker's bound is 9 s.
func TestDeadMachineLeavesAnswersWithinBound(t *testing.T) {
	for seed := range uint64(8) {
		checkPathFault(t, seed, func(s *simulation, _, member *machine) *machine {
			s.cutHostPower(member.host, scenario.Never)
			return member
		})
	}
}

func checkPathFault(t *testing.T, seed uint64, injectFault func(s *simulation, relay, member *machine) *machine) {
	s := newSimulation(seed, nil)
	s.settings = settings{nodeCount: 3, maxLatency: 5 * time.Millisecond, dialDelay: s.settings.dialDelay}
	s.manifest = drawManifest(s.random, s.settings.nodeCount)
	s.scenario = drawScenario(s.random, s.manifest, false)
	clear(s.scenario.Boot)
	s.buildRegion()
	s.runUntil(s.now.Add(feed.IdleTimeout + feed.MaxDelay + s.random.drawDuration(time.Second))) // the connections of the boot have ended

	group := s.plan.GetRelayGroup(0)
	members := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.id == group.Candidates[0] })
	entryCount := len(s.invariants.entries)
	failed := injectFault(s, s.machines[group.Candidates[0]], drawOne(s.random, members...))
	s.runUntil(s.now.Add(pathFaultDuration))
	for _, m := range s.machines {
		isSuspended := func(entry appliedEntry) bool { return !entry.state.ReadySet().IsConfirmed(m.id) }
		if actual := slices.ContainsFunc(s.invariants.entries[entryCount:], isSuspended); actual != (m == failed) {
			t.Errorf("seed %d: suspension of %s = %t, expected %t", seed, m.name, actual, m == failed)
		}
	}
	if verdict := requireValue(s.observer.Finish(s.now)); verdict.Violations > 0 || s.result.Failure != nil {
		t.Errorf("seed %d: failure %v; violations: %s", seed, s.result.Failure, verdict.FormatViolations())
	}
}
