package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// declareReplacements makes services stateless. Their replacements have no steady draw, and every machine has slots
// for them, so those that passing faults leave behind cannot make a recovery impossible.
func (g regionGenerator) declareReplacements() {
	declared := g.declared
	declared.Orchestrator.ReplaceAfter = chooseOneOf(g, time.Second, 20*time.Second, time.Minute)
	var largestStart region.Milliwatts
	for id := range declared.Services {
		isNeededLocally := slices.ContainsFunc(declared.Services, func(dependent manifest.Service) bool {
			return slices.ContainsFunc(dependent.DependsOn, func(edge manifest.Dependency) bool { return edge.MachineScope && int(edge.Service) == id })
		})
		if service := &declared.Services[id]; service.StartTogether == manifest.TogetherNone && !isNeededLocally && g.IntN(5) > 0 {
			service.SetReplace(manifest.ReplaceAlways)
			service.RunWatts, largestStart = 0, max(largestStart, service.StartWatts)
		}
	}
	g.setBudgets(anyRestart)
	steadyDraws := make([]region.Milliwatts, len(declared.Domains))
	for _, service := range declared.Services {
		for _, instance := range service.Instances {
			for _, domain := range listDomains(declared, instance.Machine) {
				steadyDraws[domain] += getSteadyWatts(&service)
			}
		}
	}
	for id, steady := range steadyDraws {
		declared.Domains[id].Budget = max(declared.Domains[id].Budget, steady+largestStart)
	}
	for id := range declared.Machines {
		declared.Machines[id].SpareSlots = manifest.MaxSpareSlots
	}
}

// checkLivenessWithDeadMachine requires min_ready of every service that can reach it by the inputs alone.
func checkLivenessWithDeadMachine(seed uint64) livenessResult {
	g := regionGenerator{rand.New(rand.NewPCG(seed, 2)), &manifest.Manifest{}}
	g.generateManifest(anyRestart)
	played := g.generateScenario()
	if machineCount := len(g.declared.Machines); machineCount > 2 {
		played.Boot[g.IntN(machineCount)] = scenario.Never
	}
	for _, service := range g.declared.Services { // the start limits admit a group with its first members, so the dead ones go last
		slices.SortStableFunc(service.Instances, func(a, b manifest.Instance) int { return cmp.Compare(played.Boot[a.Machine], played.Boot[b.Machine]) })
	}
	g.setStartLimits()
	g.declareReplacements()
	config := NewConfig(g.declared, played)
	config.Seed, config.EmptyLedger = seed, g.IntN(4) == 0
	config.Scenario.Faults = append(g.generateFaults(anyRestart, 3*time.Minute), g.aimFaults(region.ServiceID(g.IntN(len(g.declared.Services))), g.drawSeconds(120))...)
	slices.SortStableFunc(config.Scenario.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })

	result := livenessResult{config: config, isComplete: true}
	config.Recorder = func(event history.Event) { result.duration = event.Time.Sub(0) }
	config.ObserveEntry = func(_ clock.Instant, _ *coordinator.Coordinator, changes *ledger.Changes) {
		result.preemptionCount += len(changes.Preempted)
	}
	run, isReachable := &livenessRun{simulator: newSimulator(config)}, measure.Analyze(topology.New(g.declared), config.Scenario).Reachable
	for {
		run.advanceClock(run.now.Add(time.Second))
		missing, elapsed := run.listUnserved(isReachable), run.now.Sub(0)
		if run.faults.scheduledCount+len(run.faults.waiting) > 0 || len(missing) > 0 && elapsed-result.duration <= quietTimeout && elapsed <= maxRecoveryTime {
			continue
		}
		if verdict, err := run.observer.Finish(run.now); err != nil || verdict.Violations > 0 {
			result.failure = fmt.Sprintf("error %v\n%s", err, verdict.FormatViolations())
		} else if settled, bound := verdict.SettledSeconds, verdict.TightBoundSeconds; settled != nil && bound != nil && *settled < *bound {
			result.failure = fmt.Sprintf("settled_seconds %v is below tight_bound_seconds %v", *settled, *bound)
		} else if len(missing) > 0 {
			run.lastEventTime = clock.Instant(result.duration)
			result.failure = run.describeInstances(append(missing, run.cluster.primary.State().ListReplacements()...))
		}
		return result
	}
}

// listUnserved returns the instances of the reachable services whose processes are short of min_ready.
func (r *livenessRun) listUnserved(isReachable []bool) (instances []region.InstanceID) {
	readyCounts := make([]int, len(isReachable))
	for machine := range region.MachineID(len(r.machines)) {
		for _, id := range r.emulator.ListHosted(machine) {
			if r.emulator.GetState(id).Phase.IsReady() {
				readyCounts[r.plan.GetServiceID(id)]++
			}
		}
	}
	for id, service := range r.plan.Services {
		if isReachable[id] && readyCounts[id] < service.MinReady {
			instances = append(instances, service.Instances...)
		}
	}
	return instances
}
