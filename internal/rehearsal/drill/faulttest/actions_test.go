package faulttest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

const (
	mixSpeed               = clock.Speed(120)
	mixFaultCount          = 8
	mixInstancesPerMachine = 15
)

var (
	firstSeed       = flag.Uint64("first-seed", 1, "first seed of TestSeededFaultMix")
	seedCount       = flag.Uint64("seed-count", 2, "number of seeds of TestSeededFaultMix")
	mixMachineCount = flag.Int("machines", 8, "number of machines in each region of TestSeededFaultMix")
	mixServices     = flag.String("services", string(child.InlineServices), "instances of TestSeededFaultMix: inline or fake")
)

// faultKinds has every action, and a power cut both of a domain and of the region.
var faultKinds = []scenario.Fault{
	{Action: scenario.KillLeader},
	{Action: scenario.PauseLeader},
	{Action: scenario.IsolateLeader},
	{Action: scenario.KillMajority},
	{Action: scenario.WipeFollower},
	{Action: scenario.RollbackFollower},
	{Action: scenario.PowerCut},
	{Action: scenario.PowerCut, Target: scenario.TargetDomain},
	{Action: scenario.Isolate, Target: scenario.TargetDomain},
	{Action: scenario.PauseAgent, Target: scenario.TargetDomain},
	{Action: scenario.KillAgent, Target: scenario.TargetDomain},
	{Action: scenario.SetBudget, Target: scenario.TargetDomain},
}

var faultBeginKinds = []history.Kind{history.NodeFaultBegin, history.AgentFaultBegin, history.MachinePowerOff, history.BudgetCommitted}

// P1 to P3, P5: each fault outlasts the machine timeout and the staleness limit.
func TestFaultAtPeakOfRecovery(t *testing.T) {
	t.Parallel()
	for nodeCount, mode := range map[int]child.ServiceMode{3: child.FakeServices, 5: child.InlineServices} {
		for _, fault := range faultKinds {
			name := fmt.Sprintf("%d_nodes/%s", nodeCount, fault.Action)
			if fault.Target == scenario.TargetDomain {
				name += "_pd-1"
			}
			runParallel(t, name, func(t *testing.T) {
				c := holdAtPeak(t, nodeCount, mode)
				fault.Domain, fault.Budget, fault.For = c.GetPlan().Machines[0].Domain, 5*region.Watt, 5500*time.Millisecond
				requestTime := clock.Now()
				c.PlayFault(fault)
				begin := c.waitForEventAfter(requestTime, faultBeginKinds...)
				c.ReleaseStarts()
				result := c.ExpectRecovery()
				c.expectMidRecovery(begin.Time)
				t.Logf("complete_seconds=%.1f lookups=%d", *result.CompleteSeconds, result.LookupsChecked)
			})
		}
	}
}

// P1 to P5. A seed fixes the region and the faults, but not the interleaving of the processes.
func TestSeededFaultMix(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			t.Logf("to repeat: go test ./internal/rehearsal/drill/faulttest -run SeededFaultMix -first-seed %d -seed-count 1 -machines %d -services %s",
				seed, *mixMachineCount, *mixServices)
			runFaultMix(t, seed)
		})
	}
}

func runFaultMix(t *testing.T, seed uint64) {
	instanceCount := mixInstancesPerMachine * *mixMachineCount
	declared, actual, err := workload.Generate(workload.Options{Seed: seed, Machines: *mixMachineCount, Instances: instanceCount})
	requireNoError(t, err)
	declared.Orchestrator.Nodes = loadRegion(t, nodeCounts[seed%2], 1, 1, "- {name: unused, machines: [m1]}").Manifest.Orchestrator.Nodes
	c := startCluster(t, drill.Config{Manifest: declared, Scenario: actual, Speed: mixSpeed, Services: child.ServiceMode(*mixServices)})

	// The number of starts triggers each fault, so that it hits the recovery on a host of any speed.
	random := rand.New(rand.NewPCG(seed, 1))
	startCounts := random.Perm(instanceCount * 3 / 4)[:mixFaultCount]
	slices.Sort(startCounts)
	hitCount := 0
	for index, fault := range drawFaults(random, declared) {
		c.WaitUntil(func() bool { return len(c.ListEvents(history.ProcessStart)) > startCounts[index] })
		if c.countStartsInProgress(clock.Now()) > 0 {
			hitCount++
		}
		c.PlayFault(fault)
	}
	result := c.ExpectRecovery()
	t.Logf("faults=%d faults_during_starts=%d events=%d lookups=%d", mixFaultCount, hitCount, result.EventsChecked, result.LookupsChecked)
	if hitCount == 0 || result.LookupsChecked == 0 {
		t.Error("expected faults_during_starts and lookups to be above 0")
	}
}

// drawFaults leaves at most a minority of the disks old, which is all that P3 covers.
func drawFaults(random *rand.Rand, declared *manifest.Manifest) (faults []scenario.Fault) {
	oldDiskCount := 0
	for len(faults) < mixFaultCount {
		fault := faultKinds[random.IntN(len(faultKinds))]
		if fault.Action == scenario.WipeFollower || fault.Action == scenario.RollbackFollower {
			oldDiskCount++
			if 2*oldDiskCount > len(declared.Orchestrator.Nodes) {
				continue
			}
		}
		fault.For = mixSpeed.ToScenario(time.Duration(100+random.IntN(7000)) * time.Millisecond)
		fault.Machine = region.MachineID(random.IntN(len(declared.Machines)))
		fault.Domain = declared.Machines[fault.Machine].Domain
		if fault.Action == scenario.SetBudget {
			fault.Budget = declared.Domains[fault.Domain].Budget / 2
		} else if fault.Target == scenario.TargetDomain && random.IntN(3) == 0 {
			fault.Target = scenario.TargetMachine
		}
		faults = append(faults, fault)
	}
	return faults
}
