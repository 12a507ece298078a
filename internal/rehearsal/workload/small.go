package workload

import (
	"fmt"
	"math/rand/v2"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// GenerateSmall returns a region of up to 8 machines and 12 services with no typical shape: durations, watts and sizes each span
// two orders of magnitude. Every order of starts fits, and all machines boot at once. sigma is that of a service's true duration
// around its start_estimate, and twice that of an instance's around its service's.
func GenerateSmall(seed uint64, sigma float64) (*manifest.Manifest, *scenario.Scenario) {
	g := &generator{random: random{rand.New(rand.NewPCG(seed, 1))}, declared: &manifest.Manifest{Region: fmt.Sprint("small-", seed)}}
	g.options.Machines = 1 + g.IntN(8)
	g.options.LeafDomains = 1 + g.IntN(min(3, g.options.Machines))
	g.profile.machineStartLimits = drawElement(g.random, [][]int{{0}, {0}, {0, 4, 8}, {1, 2, 4}})
	g.addLedgerNodes()
	g.addMachines(g.addDomains())
	for range 2 + g.IntN(11) {
		g.addService(g.drawSmallService(), role{})
	}
	for id, demand := range sumDemands(g.declared) {
		surge := demand.largestStart * drawElement(g.random, []region.Milliwatts{1, 1, 2, 4, 8, 20})
		g.declared.Domains[id].Budget = demand.steadyWatts + surge + region.Watt
	}
	actual := scenario.NewDefault(g.declared)
	for id, starts := range actual.Starts {
		median := g.drawAround(g.declared.Services[id].StartEstimate, sigma)
		for index := range starts {
			starts[index].Duration = g.drawAround(median, sigma/2)
		}
	}
	return g.declared, actual
}

func (g *generator) drawSmallService() manifest.Service {
	id := len(g.declared.Services)
	service := manifest.Service{Name: fmt.Sprint("s", id), Policy: manifest.NewPolicy()}
	for range drawElement(g.random, []int{1, 1, 2, 3, 5, 12, 21, 40, 60}) {
		service.Instances = append(service.Instances, manifest.Instance{Machine: drawElement(g.random, g.allMachines)})
	}
	service.MinReady = (len(service.Instances)*drawElement(g.random, []int{1, 50, 100}) + 99) / 100
	service.StartEstimate = drawElement(g.random, []time.Duration{1, 5, 10, 30, 30, 60, 120, 400}) * time.Second
	service.Warmup = drawElement(g.random, []time.Duration{0, 0, 0, 30, 120}) * time.Second
	service.StartWatts = drawElement(g.random, []region.Milliwatts{1, 5, 10, 30, 60, 100}) * region.Watt
	service.RunWatts = service.StartWatts * drawElement(g.random, []region.Milliwatts{0, 10, 20, 50, 100}) / 100
	service.MaxStarts = drawElement(g.random, []int{0, 0, 0, 0, 2, 8})
	service.MaxDependentStarts = drawElement(g.random, []int{0, 0, 0, 0, 0, 6})
	for _, target := range g.Perm(id)[:min(id, g.IntN(3))] {
		service.DependsOn = append(service.DependsOn, manifest.Dependency{Service: region.ServiceID(target)})
	}
	return service
}
