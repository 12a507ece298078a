package workload

import (
	"maps"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// ShortageProfile names the profile whose site budget cannot hold every instance.
const ShortageProfile = "power-shortage"

// unconstrainedBudget, per machine, exceeds the draw of all instances starting at once.
const unconstrainedBudget = 5000 * region.Watt

// profileAdjustments derive each profile from the default one.
var profileAdjustments = map[string]func(*profile){
	DefaultProfile: func(*profile) {},

	"long-chain":      adjustLongChain,
	"soft-cycles":     adjustSoftCycles,
	"disk-domains":    adjustDiskDomains,
	"late-dependency": adjustLateDependency,

	// A web region of JIT-compiled services, whose starts draw far more than the utility feed supplies.
	"site-power": func(p *profile) {
		p.removeConstraints()
		p.siteBudget, p.runWatts = 240*region.Watt, 60*region.Watt
		p.scaleSurges(4.5)
	},

	// A site on generators that barely hold its steady state, so the headroom shrinks to 7%.
	"steady-draw": func(p *profile) {
		p.removeConstraints()
		p.siteBudget, p.estimateSigma = 272*region.Watt, 0.2
		p.scaleSurges(1.2)
	},

	// A flat compute region in which some rows have lost one of their two feeds.
	"leaf-power": func(p *profile) {
		p.removeConstraints()
		p.setLayerCounts(3, 1, 1, 1, 2, 1, 1)
		p.leafBudget, p.deratedLeafBudget = 450*region.Watt, 280*region.Watt
		p.scaleSurges(1.8)
	},

	// Virtual machine hosts that boot 2 to 4 guests at once, with few dependencies between guests.
	"machine-limits": func(p *profile) {
		p.removeConstraints()
		p.setLayerCounts(2, 1, 1, 1, 1, 1, 1)
		p.machineStartLimits = []int{2, 2, 3, 4}
		for index := range p.tiers {
			p.tiers[index].needsDisks = false
		}
	},

	// Sharded stateful services that admit few joining members at once.
	"service-limits": func(p *profile) {
		p.removeConstraints()
		p.setLayerCounts(3, 1, 1, 1, 2, 1, 1)
		p.limitedShare, p.maxStartsShare, p.estimateSigma = 0.9, 0.12, 0.2
	},

	// A container region in which most starts pull from one registry and one configuration store.
	"dependent-limits": func(p *profile) {
		p.removeConstraints()
		p.maxDependentStartsShare, p.softEdgeShare = 0.03, 0.05
	},

	// Microservices in long call chains, with stale estimates and no binding budget or limit.
	"deep-graph": func(p *profile) {
		p.removeConstraints()
		p.setLayerCounts(3, 2, 3, 1, 16, 2, 1)
		p.chainShare, p.estimateSigma, p.softEdgeShare, p.cycleEdgeShare = 0.8, 0.7, 0.35, 0.03
		p.scaleStartEstimates(0.5)
	},

	// A region after an unclean shutdown: log replays, failing starts, damaged machines and faults.
	"unreliable": func(p *profile) {
		p.minHeadCount = variantHeadCount
		p.scaleStartEstimates(0.4)
		p.siteBudget, p.maxDependentStartsShare = 275*region.Watt, 1
		p.estimateSigma, p.instanceSigma = 0.8, 0.35
		p.lateShare, p.deadShare, p.stragglerShare, p.failingShare, p.brokenShare = 0.08, 0.02, 0.03, 0.04, 0.0001
		p.faultCount = len(faultKinds) - 1 // all but the region-wide power cut
	},

	// A region after a real power loss: 1% of the machines and one leaf domain never return.
	LostMachinesProfile: func(p *profile) { p.losesServices, p.deadShare = true, 0.01 },

	// A site that has lost part of its supply: 70% of the instances' steady draw fits.
	ShortageProfile: func(p *profile) {
		p.removeConstraints()
		p.siteBudget, p.allowsShortage = 215*region.Watt, true
	},
}

// variantHeadCount keeps single services from deciding which constraint binds in a small region.
const variantHeadCount = 80

// removeConstraints makes every budget and start limit too large to bind.
func (p *profile) removeConstraints() {
	p.minHeadCount = variantHeadCount
	p.siteBudget, p.hallBudget, p.leafBudget = unconstrainedBudget, unconstrainedBudget, unconstrainedBudget
	p.machineStartLimits, p.limitedShare, p.maxDependentStartsShare = []int{0}, 0, 1
}

// setLayerCounts takes one count per tier.
func (p *profile) setLayerCounts(counts ...int) {
	for index, count := range counts {
		p.tiers[index].layerCount = count
	}
}

func (p *profile) scaleStartEstimates(factor float64) {
	for index := range p.tiers {
		p.tiers[index].medianStart = time.Duration(float64(p.tiers[index].medianStart) * factor)
	}
}

func (p *profile) scaleSurges(factor float64) {
	for index := range p.tiers {
		p.tiers[index].surgeFactor *= factor
	}
}

// ListProfiles returns the valid values of Options.Profile, sorted.
func ListProfiles() []string { return slices.Sorted(maps.Keys(profileAdjustments)) }
