package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func TestLivenessWithLoweredBudgets(t *testing.T) {
	searchLiveness(t, checkLivenessWithLoweredBudgets, *firstRegion, *regionCount/5)
}

// checkLivenessWithLoweredBudgets starts a region and one more service under ample budgets. Those then fall to the anyRestart budgets of
// the region without that service, and faults follow. The added service is stopped before that, or hangs in its start.
// It depends on every other instance, so it has no claim to the power of any.
func checkLivenessWithLoweredBudgets(seed uint64) livenessResult {
	const stopTime, loweringTime, ampleBudget = 9 * time.Minute, 10 * time.Minute, 10_000 * region.Watt
	g := regionGenerator{rand.New(rand.NewPCG(seed, 5)), &manifest.Manifest{}}
	g.generateManifest(anyRestart)
	declared, dependentID := g.declared, len(g.declared.Services)
	dependent := g.generateService(0)
	dependent.Name, dependent.Type, dependent.StartTimeout = "dependent", manifest.TypeDaemon, 0
	for id := range declared.Services {
		declared.Services[id].MinReady = len(declared.Services[id].Instances)
		dependent.DependsOn = append(dependent.DependsOn, manifest.Dependency{Service: region.ServiceID(id)})
	}
	g.setBudgets(anyRestart)
	faults := g.generateBudgetRises(loweringTime)
	for _, fault := range g.generateFaults(anyRestart, 5*time.Minute) {
		fault.At += loweringTime + time.Minute
		faults = append(faults, fault)
	}
	slices.SortStableFunc(faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	for id := range declared.Domains {
		declared.Domains[id].Budget = ampleBudget
	}
	declared.Services = append(declared.Services, dependent)
	g.setStartLimits()

	played := g.generateScenario()
	played.Faults = faults
	for index := range dependent.Instances {
		played.Starts[dependentID][index].Duration = scenario.Never
	}
	config := NewConfig(declared, played)
	config.Seed = seed
	run := newLivenessRun(config)
	if g.IntN(2) == 0 {
		run.scheduleFaultStep(stopTime, func() {
			run.getReceiver().QueueControl(ledger.Control{Action: ledger.ActionStop, Target: target.Target{Kind: target.Service, ID: uint32(dependentID)}})
		})
		run.scheduleFaultStep(stopTime+time.Second, func() { // a simulated agent stops only processes that have been ready
			for _, id := range config.Plan.Services[dependentID].Instances {
				if process := run.emulator.GetState(id); process.Phase == region.PhaseStarting {
					run.emulator.Preempt(run.now, process.Grant, region.PhaseExited)
				}
			}
		})
	}
	var expected []region.InstanceID
	for _, service := range config.Plan.Services[:dependentID] {
		expected = append(expected, service.Instances...)
	}
	missing := run.waitUntilReady(expected)
	return livenessResult{config: config, isComplete: true, duration: run.lastEventTime.Sub(0), preemptionCount: run.preemptionCount, failure: run.describeFailure(missing)}
}

// The sequence is rebuilt while m1 is silent, so api is not yet blocked. Only the reboot records the loss of db.
func TestBlockedStartIsPreemptedForADependencyThatWasSilentAtTheRebuild(t *testing.T) {
	expectReadyInstances(t, inputs{
		faults:    "{at: 1m, action: power_cut, machine: m1, for: 30s}, {at: 75s, action: set_budget, domain: site, budget_watts: 80}",
		durations: "api,0,never,0", manifest: `
domains: [{name: site, budget_watts: 1000}]` + threeMachines + `services:
  - {name: db, min_ready: 1, start_watts: 70, run_watts: 20, machines: [m1, m1]}
  - {name: api, start_watts: 20, run_watts: 20, depends_on: [db], machines: [m2]}`,
	}, "db/0")
}
