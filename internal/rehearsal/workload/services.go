package workload

import (
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// The IDs of the per-machine services, if the region has them.
const (
	diskService region.ServiceID = iota
	tuneService
	proxyService
)

// coreServiceNames name the first layered services, which have the largest fan-in.
var coreServiceNames = []string{"dns", "config-store", "registry", "auth", "lock-service", "metrics"}

// addHostServices declares the per-machine services, unless they would dominate the region. All
// watts are relative until scaleWatts.
func (g *generator) addHostServices() {
	if g.options.Services < 10 || g.options.Instances < g.options.Services+6*g.options.Machines {
		return
	}
	for _, host := range []struct {
		name                 string
		serviceType          manifest.ServiceType
		startWatts, runWatts region.Milliwatts
		estimate             time.Duration
		machines             []region.MachineID
		port                 uint16
	}{
		diskService:  {"disk-spinup", manifest.TypeOneshot, 60 * region.Watt, 0, 25 * time.Second, g.diskMachines, 0},
		tuneService:  {"host-tune", manifest.TypeOneshot, 2 * region.Watt, 0, 5 * time.Second, g.allMachines, 0},
		proxyService: {"host-proxy", manifest.TypeDaemon, 2 * region.Watt, region.Watt / 2, 10 * time.Second, g.allMachines, 9000},
	} {
		service := manifest.Service{Name: host.name, Policy: manifest.NewPolicy()}
		service.Type, service.StartEstimate, service.Priority = host.serviceType, host.estimate, 1
		service.StartWatts, service.RunWatts = host.startWatts, host.runWatts
		service.MinReady = (len(host.machines) + 1) / 2
		for _, machine := range host.machines {
			service.Instances = append(service.Instances, manifest.Instance{Machine: machine, Port: host.port})
		}
		g.addService(service, role{})
	}
	g.hostServiceCount = len(g.declared.Services)
}

func (g *generator) addService(service manifest.Service, serviceRole role) {
	service.Launch.Probe = manifest.NewProbe(manifest.ProbeDefault)
	g.declared.Services = append(g.declared.Services, service)
	g.roles = append(g.roles, serviceRole)
}

// addLayeredServices declares all other services, without instances and dependencies.
func (g *generator) addLayeredServices() {
	var layers []role
	var weights []float64
	serviceCount := g.options.Services - g.hostServiceCount
	for index := range g.profile.tiers {
		tier := &g.profile.tiers[index]
		for range min(tier.layerCount, serviceCount-len(layers)) {
			layers = append(layers, role{tier: tier, layer: len(layers) + 1})
			weights = append(weights, tier.serviceShare/float64(tier.layerCount))
		}
	}
	for layerIndex, count := range apportionTotal(serviceCount, weights) {
		layer := layers[layerIndex]
		for range count {
			rank := len(g.declared.Services) - g.hostServiceCount
			name := fmt.Sprintf("%s-%d", layer.tier.name, rank+1)
			if layer.tier == layers[0].tier && rank < len(coreServiceNames) {
				name = coreServiceNames[rank]
			}
			g.addService(manifest.Service{Name: name, Policy: g.drawPolicy(layer.tier)}, layer)
		}
	}
}

// drawPolicy draws the fields that are independent of the instance count.
func (g *generator) drawPolicy(tier *tier) manifest.Policy {
	policy := manifest.NewPolicy()
	policy.Priority = drawElement(g.random, tier.priorities)
	policy.StartEstimate = g.drawAround(tier.medianStart, 0.4).Round(time.Second)
	policy.RunWatts = region.Milliwatts(float64(region.Watt) * g.drawFactor(0.5))
	policy.StartWatts = region.Milliwatts(float64(policy.RunWatts) * max(1, tier.surgeFactor*g.drawFactor(0.4)))
	switch {
	case g.drawBool(tier.quorumShare):
		policy.StartTogether = manifest.TogetherQuorum
	case g.drawBool(tier.oneshotShare):
		policy.Type, policy.RunWatts = manifest.TypeOneshot, 0
	case g.drawBool(tier.warmupShare):
		policy.Warmup = g.drawBetween(30*time.Second, 4*time.Minute)
	}
	return policy
}

// assignStartLimits sets max_starts and max_dependent_starts. Each limit admits two quorum groups.
func (g *generator) assignStartLimits() {
	const minLimit = 2 * maxQuorumSize
	services := g.declared.Services
	dependentCounts := make([]int, len(services))
	for id := range services {
		for _, dependency := range services[id].DependsOn {
			if !dependency.Soft {
				dependentCounts[dependency.Service] += len(services[id].Instances)
			}
		}
	}
	for id := g.hostServiceCount; id < len(services); id++ {
		service := &services[id]
		if len(service.Instances) > minLimit && g.drawBool(g.profile.limitedShare) {
			service.MaxStarts = max(minLimit, scaleCount(len(service.Instances), g.profile.maxStartsShare))
		}
		if service.Name == "config-store" || service.Name == "registry" {
			service.MaxDependentStarts = max(minLimit, scaleCount(dependentCounts[id], g.profile.maxDependentStartsShare))
		}
	}
}
