package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// wrongManifest says which errors a region has. They last for the whole run.
type wrongManifest struct{ hasEdges, hasCapacities bool }

func TestLivenessWithMaxDependentLoad(t *testing.T) {
	searchLiveness(t, wrongManifest{}.checkLiveness, *firstRegion, *regionCount/5)
}

func TestLivenessWithUndeclaredDependencies(t *testing.T) {
	searchLiveness(t, wrongManifest{hasEdges: true}.checkLiveness, *firstRegion, *regionCount/5)
}

func TestLivenessWithCapacities(t *testing.T) {
	searchLiveness(t, wrongManifest{hasCapacities: true}.checkLiveness, *firstRegion, *regionCount/5)
}

func TestLivenessWithBothErrors(t *testing.T) {
	searchLiveness(t, wrongManifest{true, true}.checkLiveness, *firstRegion, *regionCount/5)
}

// Each change of timing cures some of these regions by chance, so the issue lasts while any of them stalls.
func TestKnownStallsWithAWrongManifest(t *testing.T) {
	testsupport.SkipIfShort(t)
	var stalled []uint64
	for errors, seeds := range map[wrongManifest][]uint64{
		{hasEdges: true}:      {1074, 3790, 101_030},
		{hasCapacities: true}: {100_185},
		{true, true}:          {329, 483, 657, 100_537, 101_322, 101_783, 102_268, 102_302, 102_964},
	} {
		stalled = append(stalled, slices.DeleteFunc(seeds, func(seed uint64) bool { return errors.checkLiveness(seed).failure == "" })...)
	}
	testsupport.ExpectKnownIssue(t, len(stalled) > 0, fmt.Sprint("these regions stall: ", stalled))
}

// checkLiveness requires every instance to become ready, after faults and with inference turned off for a while.
func (w wrongManifest) checkLiveness(seed uint64) livenessResult {
	const period = 3 * time.Minute
	g := regionGenerator{rand.New(rand.NewPCG(seed, 7)), &manifest.Manifest{}}
	g.generateManifest(anyRestart)
	played := g.generateScenario()
	if w.hasEdges {
		g.addUndeclaredDependencies(played)
	}
	if w.hasCapacities {
		g.addCapacities(played)
	}
	for id := range g.declared.Services {
		g.declared.Services[id].MaxDependentLoad = chooseOneOf(g, 0, g.findLargestDependentGroup(region.ServiceID(id), nil))
	}
	if g.IntN(3) > 0 {
		played.Faults = g.generateFaults(anyRestart, period)
		slices.SortStableFunc(played.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	}
	config := NewConfig(g.declared, played)
	config.Seed = seed
	run := newLivenessRun(config)
	if w.hasEdges || w.hasCapacities {
		run.maxInferredWait = 4 * time.Minute
	}
	if g.IntN(4) == 0 {
		kinds := chooseOneOf(g, ledger.InferenceObservedEdges, ledger.InferenceWindows, ledger.AllInferences)
		run.scheduleControl(g.drawSeconds(period.Seconds()), ledger.Control{Action: ledger.ActionDisableInference, Inferences: kinds})
		run.scheduleControl(3*period, ledger.Control{Action: ledger.ActionEnableInference, Inferences: kinds})
		run.advanceClock(run.now.Add(3 * period))
		run.lastEventTime = run.now
	}
	var expected []region.InstanceID
	for id := range region.InstanceID(len(config.Plan.Instances)) {
		expected = append(expected, id)
	}
	missing := run.waitUntilReady(expected)
	return livenessResult{config: config, isComplete: true, duration: run.lastEventTime.Sub(0), preemptionCount: run.preemptionCount, failure: run.describeFailure(missing)}
}

// addUndeclaredDependencies draws edges to earlier services, so that an order exists. A declared soft edge may close a cycle.
// Only a start_timeout can end a start that Lumen must not preempt, or one that hangs without evidence.
func (g regionGenerator) addUndeclaredDependencies(played *scenario.Scenario) {
	services := g.declared.Services
	for id := range region.ServiceID(len(services)) {
		for target := range region.ServiceID(len(services)) {
			if target == id || g.IntN(3) > 0 {
				continue
			}
			row := scenario.Dependency{Service: id, Target: target, Behavior: scenario.BehaviorNone, SendsLookups: g.IntN(3) > 0}
			if target < id {
				row.Behavior = chooseOneOf(g, scenario.BehaviorWait, scenario.BehaviorExit, scenario.BehaviorHang, scenario.BehaviorNone)
			}
			played.Dependencies = append(played.Dependencies, row)
			isPreemptible := services[id].Type == manifest.TypeDaemon && services[id].StartTogether == manifest.TogetherNone
			if row.Behavior == scenario.BehaviorHang && !row.SendsLookups || !isPreemptible && (row.Behavior == scenario.BehaviorHang || row.Behavior == scenario.BehaviorWait) {
				services[id].StartTimeout = time.Minute
			}
			if target < id && g.IntN(6) == 0 {
				services[target].DependsOn = append(services[target].DependsOn, manifest.Dependency{Service: id, Soft: true})
			}
		}
	}
}

// addCapacities gives min_ready instances of a daemon the capacity for any one group of its dependents.
func (g regionGenerator) addCapacities(played *scenario.Scenario) {
	for id, service := range g.declared.Services {
		if service.Type == manifest.TypeDaemon && g.IntN(3) > 0 {
			load := max(1, g.findLargestDependentGroup(region.ServiceID(id), played.Dependencies))
			played.Capacities = append(played.Capacities, scenario.Capacity{
				Service: region.ServiceID(id), Starts: float64(load*len(service.Instances)) / float64(service.MinReady),
				CollapseRatio: chooseOneOf(g, 0, 1.5, 1.5, 3), Recovery: g.drawSeconds(60), FailsProbes: g.IntN(2) == 0,
			})
		}
	}
}

// findLargestDependentGroup returns the most instances of one dependent of target that must start at once, or 0 if it has none.
func (g regionGenerator) findLargestDependentGroup(target region.ServiceID, undeclared []scenario.Dependency) (count int) {
	for id := range region.ServiceID(len(g.declared.Services)) {
		service := &g.declared.Services[id]
		if slices.ContainsFunc(service.DependsOn, func(edge manifest.Dependency) bool { return edge.Service == target }) ||
			slices.ContainsFunc(undeclared, func(row scenario.Dependency) bool { return row.Service == id && row.Target == target }) {
			count = max(count, countConcurrentStarts(service))
		}
	}
	return count
}
