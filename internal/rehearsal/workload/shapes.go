package workload

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// The indexes of profile.tiers.
const (
	coreTier = iota
	storageTier
	databaseTier
	cacheTier
	backendTier
	frontendTier
)

// adjustLongChain describes a region that is built on one chain of 21 small core services.
func adjustLongChain(p *profile) {
	p.minHeadCount = variantHeadCount
	p.setLayerCounts(21, 1, 1, 1, 2, 1, 1)
	core := &p.tiers[coreTier]
	core.serviceShare, core.sizeWeight, core.medianStart = 0.009, 0.05, 55*time.Second
	p.reshape = (*generator).addCoreChain
}

// addCoreChain links the first service of each core layer to that of the layer before, and every
// service of a later tier to the last link.
func (g *generator) addCoreChain() {
	link := g.hostServiceCount
	for id := link + 1; id < len(g.roles); id++ {
		if g.roles[id].layer == g.roles[link].layer {
			continue
		}
		g.addEdge(region.ServiceID(id), manifest.Dependency{Service: region.ServiceID(link)})
		if g.isInTier(id, coreTier) {
			link = id
		}
	}
}

// adjustSoftCycles describes 56 layers of short starts, in which most soft edges lie on cycles.
func adjustSoftCycles(p *profile) {
	p.removeConstraints()
	p.setLayerCounts(4, 3, 4, 2, 36, 4, 3)
	p.chainShare, p.softEdgeShare, p.cycleEdgeShare = 0.5, 0.5, 0.08
	p.scaleStartEstimates(0.3)
}

// adjustDiskDomains describes a region whose stateful services fill a quarter of the leaf domains,
// and warm up for minutes.
func adjustDiskDomains(p *profile) {
	p.removeConstraints()
	p.setLayerCounts(3, 1, 1, 1, 2, 1, 1)
	p.leafBudget, p.groupsDisks = 400*region.Watt, true
	p.tiers[storageTier].warmupShare, p.tiers[databaseTier].warmupShare = 0.8, 0.8
	p.reshape = func(g *generator) {
		for id := range g.declared.Services {
			g.declared.Services[id].Warmup *= 2
		}
	}
}

// adjustLateDependency describes a region whose largest surges wait for one slow service that admits
// few starts at once.
func adjustLateDependency(p *profile) {
	p.removeConstraints()
	p.setLayerCounts(3, 1, 2, 1, 2, 1, 1)
	p.siteBudget = 330 * region.Watt
	p.tiers[frontendTier].surgeFactor *= 3
	p.reshape = (*generator).addLateDependency
}

// addLateDependency makes the frontends depend on the largest database, which needs 4 rounds of its
// max_starts to reach min_ready.
func (g *generator) addLateDependency() {
	services := g.declared.Services
	late := slices.IndexFunc(g.roles, func(r role) bool { return r.tier == &g.profile.tiers[databaseTier] })
	if late < 0 {
		return
	}
	for id := late; id < len(services); id++ {
		if g.isInTier(id, databaseTier) && len(services[id].Instances) > len(services[late].Instances) {
			late = id
		}
		if g.isInTier(id, frontendTier) {
			g.addEdge(region.ServiceID(id), manifest.Dependency{Service: region.ServiceID(late)})
		}
	}
	services[late].StartEstimate = 2 * time.Minute
	services[late].MaxStarts = max(2*maxQuorumSize, (services[late].MinReady+3)/4)
}

func (g *generator) isInTier(id, tierIndex int) bool {
	return g.roles[id].tier == &g.profile.tiers[tierIndex]
}
