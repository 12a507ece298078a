package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// TestLivenessWithUndeclaredEdges requires that every instance becomes ready although hard edges are omitted, and services ask for what they do not need.
func TestLivenessWithUndeclaredEdges(t *testing.T) {
	searchLiveness(t, checkLivenessWithUndeclaredEdges, *firstRegion, *regionCount/3)
}

func checkLivenessWithUndeclaredEdges(seed uint64) livenessResult {
	g := regionGenerator{rand.New(rand.NewPCG(seed, 2)), &manifest.Manifest{}}
	result := livenessResult{kind: tightness(seed % uint64(oneOrderWithKills)), isComplete: true}
	g.generateManifest(result.kind)
	played := g.generateScenario()
	// A start that is ordered without one of its edges can leave no power for that edge's target. Lumen stops no ready instance.
	hidesSenders := g.IntN(4) == 0
	g.omitEdges(played, result.kind == anyRestart, hidesSenders)
	played.Faults = g.generateFaults(result.kind, 5*time.Minute)[:g.IntN(2)]
	result.config = NewConfig(g.declared, played)
	result.config.Seed, result.config.HidesLookupSenders = seed, hidesSenders
	var expected []region.InstanceID
	for id := range region.InstanceID(len(result.config.Plan.Instances)) {
		expected = append(expected, id)
	}
	run, missing := runUntilReady(result.config, expected)
	result.duration, result.failure = run.lastEventTime.Sub(0), run.describeFailure(missing)
	return result
}

func (g regionGenerator) omitEdges(played *scenario.Scenario, omitsHardEdges, hidesSenders bool) {
	for id := range region.ServiceID(len(g.declared.Services)) {
		service := &g.declared.Services[id]
		service.DependsOn = slices.DeleteFunc(service.DependsOn, func(edge manifest.Dependency) bool {
			if !omitsHardEdges || edge.Soft || edge.MachineScope || g.IntN(3) == 0 {
				return false
			}
			row := scenario.Dependency{
				Service: id, Target: edge.Service, Behavior: chooseOneOf(g, scenario.BehaviorWait, scenario.BehaviorExit, scenario.BehaviorHang), SendsLookups: g.IntN(4) > 0,
			}
			// Only a timeout ends a start that must not be preempted, or a hang whose evidence may be missing.
			isPreemptible := service.Type == manifest.TypeDaemon && service.StartTogether == manifest.TogetherNone
			if row.Behavior != scenario.BehaviorExit && !isPreemptible || row.Behavior == scenario.BehaviorHang && (!row.SendsLookups || hidesSenders) {
				service.StartTimeout = time.Minute
			}
			played.Dependencies = append(played.Dependencies, row)
			return true
		})
		target := region.ServiceID(g.IntN(len(g.declared.Services)))
		isRelated := func(row scenario.Dependency) bool { return row.Service == id && row.Target == target }
		if target != id && g.IntN(2) == 0 && !slices.ContainsFunc(played.Dependencies, isRelated) {
			played.Dependencies = append(played.Dependencies, scenario.Dependency{Service: id, Target: target, Behavior: scenario.BehaviorNone, SendsLookups: true})
		}
	}
}
