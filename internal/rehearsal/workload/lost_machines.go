package workload

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// LostMachinesProfile names the profile whose dead machines leave services below min_ready.
const LostMachinesProfile = "lost-machines"

// Shares of the services in LostMachinesProfile.
const (
	statelessShare = 0.7
	smallShare     = 0.2  // with 1 or 2 instances; never a core service
	strictShare    = 0.05 // with a min_ready of 90 to 100%
)

// minDarkDomainSiblings is the least number of leaf domains in a region that has a dark one.
const minDarkDomainSiblings = 4

// isSmall draws whether a layered service has 1 or 2 instances.
func (g *generator) isSmall(id int) bool {
	return g.profile.losesServices && g.roles[id].tier != &g.profile.tiers[0] && g.drawBool(smallShare)
}

// declareReplacements marks the stateless services, raises some min_ready, and gives each service its own ports.
func (g *generator) declareReplacements() {
	services := g.declared.Services[g.hostServiceCount:]
	var candidates []*manifest.Service
	for index := range services {
		if !g.roles[g.hostServiceCount+index].tier.needsDisks && services[index].StartTogether == manifest.TogetherNone {
			candidates = append(candidates, &services[index])
		}
	}
	g.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, service := range candidates[:min(len(candidates), scaleCount(len(g.declared.Services), statelessShare))] {
		service.SetReplace(manifest.ReplaceAlways)
	}
	for index := range services {
		service := &services[index]
		// A replacement needs a machine without its service's port.
		if service.StartTogether != manifest.TogetherNone || 2*len(service.Instances) > g.options.Machines || !g.drawBool(strictShare) {
			continue
		}
		percentage := 90 // whoever has state keeps some slack
		if service.Replace == manifest.ReplaceAlways {
			percentage = drawElement(g.random, []int{90, 95, 99, 100})
		}
		service.MinReady = (len(service.Instances)*percentage + 99) / 100
	}
	g.assignServicePorts(services)
}

// assignServicePorts replaces ports that count up on each machine, which would leave a replacement no machine.
func (g *generator) assignServicePorts(services []manifest.Service) {
	nextPort := firstPort
	for _, service := range services {
		localCounts, portCount := map[region.MachineID]int{}, 0
		for index, instance := range service.Instances {
			port := nextPort + localCounts[instance.Machine]
			if port > lastPort || instance.Port == 0 {
				port = 0
			}
			localCounts[instance.Machine]++
			service.Instances[index].Port, portCount = uint16(port), max(portCount, localCounts[instance.Machine])
		}
		nextPort += portCount
	}
}

// markLostMachines darkens one leaf domain, and machines at random, whatever they run.
func (g *generator) markLostMachines(boot []time.Duration) {
	for _, machine := range g.Perm(len(boot))[:int(math.Round(float64(len(boot))*g.profile.deadShare))] {
		boot[machine] = scenario.Never
	}
	dark := drawElement(g.random, g.declared.Machines).Domain
	for id, machine := range g.declared.Machines {
		if machine.Domain == dark && g.options.LeafDomains >= minDarkDomainSiblings {
			boot[id] = scenario.Never
		}
	}
}
