package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestLivenessWithABrokenService(t *testing.T) {
	searchLiveness(t, checkLivenessWithBrokenService, *firstRegion, *regionCount/10)
}

func TestLivenessWithAFaultInAnotherDomain(t *testing.T) {
	searchLiveness(t, checkLivenessWithFaultElsewhere, *firstRegion, *regionCount/10)
}

// m2 is down for 53 s under a replace_after of 44 s, in a domain without room for a restart.
func TestKnownStallWithAFaultInAnotherDomain(t *testing.T) {
	failure := checkLivenessWithFaultElsewhere(3286).failure
	testsupport.ExpectKnownIssue(t, failure != "", failure)
}

// checkExpected requires the instances of the services for which isExpected holds. The budgets admit an order of all of them.
func (g regionGenerator) checkExpected(seed uint64, played *scenario.Scenario, isExpected func(region.ServiceID) bool) livenessResult {
	slices.SortStableFunc(played.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	config := NewConfig(g.declared, played)
	config.Seed, config.EmptyLedger = seed, g.IntN(4) == 0
	var expected []region.InstanceID
	for id, placement := range config.Plan.Instances {
		if isExpected(placement.Service) {
			expected = append(expected, region.InstanceID(id))
		}
	}
	run, missing := runUntilReady(config, expected)
	return livenessResult{config: config, kind: oneOrder, isComplete: true, duration: run.lastEventTime.Sub(0), failure: run.describeFailure(missing)}
}

// checkLivenessWithBrokenService requires every service without a hard dependency on one that fails at each attempt, or
// on a group above its max_starts. Those have the lowest priority, since a crash loop keeps its reservation from lower ones.
func checkLivenessWithBrokenService(seed uint64) livenessResult {
	g := regionGenerator{rand.New(rand.NewPCG(seed, 3)), &manifest.Manifest{}}
	g.generateManifest(oneOrder)
	played, brokenID := g.generateScenario(), g.IntN(len(g.declared.Services))
	if broken := &g.declared.Services[brokenID]; broken.StartTogether != manifest.TogetherNone && broken.MinReady > 1 {
		broken.MaxStarts = broken.MinReady - 1
	} else {
		broken.MaxAttempts = chooseOneOf(g, 0, 0, 1, 2, 3)
		for index := range played.Starts[brokenID] {
			played.Starts[brokenID][index].Failures = scenario.Always
		}
	}
	isBlocked, isDelayed := make([]bool, len(g.declared.Services)), make([]bool, len(g.declared.Services))
	isBlocked[brokenID], isDelayed[brokenID] = true, true
	for id := range g.declared.Services {
		service := &g.declared.Services[id]
		for _, edge := range service.DependsOn {
			isBlocked[id], isDelayed[id] = isBlocked[id] || !edge.Soft && isBlocked[edge.Service], isDelayed[id] || isDelayed[edge.Service]
		}
		if isDelayed[id] {
			service.Priority = 4
		}
	}
	played.Faults = g.generateFaults(oneOrder, 5*time.Minute)
	return g.checkExpected(seed, played, func(id region.ServiceID) bool { return !isBlocked[id] })
}

// checkLivenessWithFaultElsewhere adds a domain with a dead machine, a shortage or both. Later the site may lose power
// as a whole, and its machines then boot at different times.
func checkLivenessWithFaultElsewhere(seed uint64) livenessResult {
	const otherMachineCount, maxBootDelay = 7, 30
	g := regionGenerator{rand.New(rand.NewPCG(seed, 4)), &manifest.Manifest{}}
	g.generateManifest(oneOrder)
	declared := g.declared
	siteMachineCount, siteServiceCount, other := len(declared.Machines), len(declared.Services), region.DomainID(len(declared.Domains))
	declared.Orchestrator.ReplaceAfter = (maxBootDelay+10)*time.Second + g.drawSeconds(60)
	declared.Domains = append(declared.Domains, manifest.Domain{Name: "other", Parent: region.NoDomain, Budget: chooseOneOf[region.Milliwatts](g, 15, 1000) * region.Watt})
	for range otherMachineCount {
		id := len(declared.Machines)
		declared.Machines = append(declared.Machines, manifest.Machine{Name: fmt.Sprint("m", id), Address: netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + id)}), Domain: other})
	}
	extra := manifest.Service{Name: "extra", Policy: manifest.NewPolicy(), Instances: slices.Repeat([]manifest.Instance{{Machine: region.MachineID(siteMachineCount)}}, 2)}
	extra.Launch.Probe, extra.MinReady, extra.StartWatts, extra.RunWatts = manifest.NewProbe(manifest.ProbeDefault), 1, 10*region.Watt, 10*region.Watt
	declared.Services = append(declared.Services, extra)

	played := g.generateScenario()
	played.Boot[len(played.Boot)-1] = chooseOneOf(g, 0, scenario.Never, scenario.Never)
	if g.IntN(2) == 0 {
		cutTime := time.Minute + g.drawSeconds(900)
		for id := range region.MachineID(siteMachineCount) {
			played.Faults = append(played.Faults, scenario.Fault{At: cutTime, For: g.drawSeconds(maxBootDelay), Action: scenario.PowerCut, Target: scenario.TargetMachine, Machine: id})
		}
	}
	return g.checkExpected(seed, played, func(id region.ServiceID) bool { return int(id) < siteServiceCount })
}
