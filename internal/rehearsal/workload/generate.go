// Package workload generates the manifest and scenario of a synthetic region from a seed.
package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// generator holds a region under construction.
type generator struct {
	random
	options  Options
	profile  profile
	declared *manifest.Manifest

	allMachines, diskMachines []region.MachineID // shuffled
	// The per-machine services come first. The others follow in the order of their layers.
	hostServiceCount int
	roles            []role // indexed by region.ServiceID
	edgeCount        int
	hardCycleEdges   []edge // one of each cycle
	slowServiceIDs   []int
}

// role is a service's position in the dependency graph. It is zero for a per-machine service.
type role struct {
	tier  *tier
	layer int
}

// Generate returns the region that options select. Equal options give equal results. Every service
// that no hard cycle refuses or blocks can reach min_ready within the budgets and start limits,
// except in ShortageProfile and LostMachinesProfile. With Options.Errors that holds for its corrected manifest.
func Generate(options Options) (*manifest.Manifest, *scenario.Scenario, error) {
	options, err := options.resolveSizes()
	if err != nil {
		return nil, nil, fmt.Errorf("generate region: %w", err)
	}
	profileName := cmp.Or(options.Profile, DefaultProfile)
	adjustProfile, found := profileAdjustments[profileName]
	if !found {
		return nil, nil, fmt.Errorf("generate region: unknown profile %q; valid profiles: %s",
			profileName, strings.Join(ListProfiles(), ", "))
	}
	selected := newMixedProfile()
	adjustProfile(&selected)
	options.Faults = cmp.Or(options.Faults, selected.faultCount)
	g := &generator{
		random:   random{rand.New(rand.NewPCG(options.Seed, 0))},
		options:  options,
		profile:  selected,
		declared: &manifest.Manifest{Region: fmt.Sprintf("%s-%d", profileName, options.Seed)},
	}
	g.addLedgerNodes()
	g.addMachines(g.addDomains())
	g.addHostServices()
	g.addLayeredServices()
	g.placeInstances(g.drawInstanceCounts())
	if selected.losesServices {
		g.declareReplacements()
	}
	g.addDependencies()
	g.assignStartLimits()
	if selected.reshape != nil {
		selected.reshape(g)
	}
	g.scaleWatts()
	g.assignBudgets()
	if options.UniformPriorities {
		for id := range g.declared.Services {
			g.declared.Services[id].Priority = manifest.NewPolicy().Priority
		}
	}
	actual := g.drawScenario()
	g.addPreparations(actual, options.PreparedShare)
	if len(options.Errors) > 0 {
		g.addErrors(actual)
	}
	return g.declared, actual, nil
}
