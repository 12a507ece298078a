package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// The kinds of Options.Errors.
const (
	EdgeErrors     = "edges"
	CapacityErrors = "capacities"
	PowerErrors    = "power"
)

// A slow service takes slowFactor times its drawn duration, for no cause that a scheduler could remove.
const slowShare, slowFactor = 0.01, 3

// ListErrors returns the valid entries of Options.Errors.
func ListErrors() []string { return []string{EdgeErrors, CapacityErrors, PowerErrors} }

func validateErrors(kinds []string) error {
	for _, kind := range kinds {
		if !slices.Contains(ListErrors(), kind) {
			return fmt.Errorf("unknown error kind %q; valid kinds: %s", kind, strings.Join(ListErrors(), ", "))
		}
	}
	return nil
}

// addErrors adds to actual what the manifest does not say. Each step has a random stream of its own.
func (g *generator) addErrors(actual *scenario.Scenario) {
	hasEdges, hasCapacities := slices.Contains(g.options.Errors, EdgeErrors), slices.Contains(g.options.Errors, CapacityErrors)
	for index, step := range []struct {
		isSelected bool
		apply      func(*scenario.Scenario)
	}{
		{hasEdges || hasCapacities, g.slowServices},
		{hasEdges, g.addEdgeErrors},
		{hasCapacities, g.addCapacities},
		{slices.Contains(g.options.Errors, PowerErrors), g.addPowerErrors},
	} {
		if step.isSelected {
			g.random = random{rand.New(rand.NewPCG(g.options.Seed, uint64(index)+1))}
			step.apply(actual)
		}
	}
	slices.SortStableFunc(actual.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
}

func (g *generator) slowServices(actual *scenario.Scenario) {
	g.slowServiceIDs = g.Perm(len(actual.Starts))[:scaleCount(len(actual.Starts), slowShare)]
	for _, id := range g.slowServiceIDs {
		for index := range actual.Starts[id] {
			actual.Starts[id][index].Scale(slowFactor)
		}
	}
}

// CorrectManifest returns declared with the edges, watts and wiring of actual, and with limits that fit its capacities.
func CorrectManifest(declared *manifest.Manifest, actual *scenario.Scenario) *manifest.Manifest {
	corrected := *declared
	corrected.Services, corrected.Machines = slices.Clone(declared.Services), slices.Clone(declared.Machines)
	for _, row := range actual.Dependencies {
		if service := &corrected.Services[row.Service]; row.Behavior != scenario.BehaviorNone {
			service.DependsOn = append(slices.Clip(service.DependsOn), manifest.Dependency{Service: row.Target})
		}
	}
	for _, row := range actual.Capacities {
		service := &corrected.Services[row.Service]
		service.MaxDependentStarts = max(1, int(row.Starts)*service.MinReady/len(service.Instances))
	}
	if actual.Power != nil {
		for id, watts := range actual.Power.Watts {
			corrected.Services[id].StartWatts, corrected.Services[id].RunWatts = watts.Start, watts.Run
		}
		for id, feed := range actual.Power.Feeds {
			corrected.Machines[id].Domain = feed
		}
	}
	return &corrected
}
