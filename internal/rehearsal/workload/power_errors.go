package workload

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	minWattsFactor, maxWattsFactor = 0.6, 1.5
	miswiredShare                  = 0.04 // of the machines
	// A leaf recharges with this range of its budget. In each domain above, the sum is within what the breaker
	// tolerates, so that the corrected manifest serves even without meters.
	minRechargeShare, maxRechargeShare, maxTotalRechargeShare = 0.05, 0.15, 0.0199
	faultyMeterShare                                          = 0.05 // of the leaves
	// A rating holds the true steady draw and the recharge, times this.
	ratingMargin = 1.1
	// One domain keeps this share of its rating for capacityLossDuration.
	remainingCapacityShare = 0.75
	capacityLossDuration   = 30 * time.Minute
)

// addPowerErrors draws the true watts, wiring, recharge and meters, raises the budgets that these need, and adds
// the loss of capacity.
func (g *generator) addPowerErrors(actual *scenario.Scenario) {
	power := scenario.NewPower()
	actual.Power = power
	drawWatts := func(declared region.Milliwatts) region.Milliwatts {
		return scaleWatts(declared, g.drawUniform(minWattsFactor, maxWattsFactor))
	}
	for id := range region.ServiceID(len(g.declared.Services)) {
		run := drawWatts(g.declared.Services[id].RunWatts)
		power.Watts[id] = scenario.Watts{Start: max(run, drawWatts(g.declared.Services[id].StartWatts)), Run: run}
	}
	var leaves []region.DomainID
	for id, demand := range sumDemands(g.declared) {
		row := scenario.NewDomain()
		row.Meter = g.drawMeter(demand.isLeaf)
		if demand.isLeaf {
			leaves = append(leaves, region.DomainID(id))
		}
		power.Domains[region.DomainID(id)] = row
	}
	for _, index := range g.Perm(len(leaves))[:int(math.Round(faultyMeterShare*float64(len(leaves))))] {
		row := power.Domains[leaves[index]]
		row.Meter.Fault = drawElement(g.random, []scenario.MeterFault{scenario.MeterSilent, scenario.MeterFrozen, scenario.MeterZero, scenario.MeterKilowatts})
		power.Domains[leaves[index]] = row
	}
	for _, id := range g.Perm(len(g.declared.Machines))[:int(math.Round(miswiredShare*float64(len(g.declared.Machines))))] {
		if len(leaves) > 1 {
			index := slices.Index(leaves, g.declared.Machines[id].Domain) + 1 + g.IntN(len(leaves)-1)
			power.Feeds[region.MachineID(id)] = leaves[index%len(leaves)]
		}
	}
	g.assignRatings(actual, g.addRecharges(power, leaves))
	g.addCapacityLoss(actual, leaves)
}

// drawMeter gives the meter of a leaf the larger errors.
func (g *generator) drawMeter(isLeaf bool) scenario.Meter {
	maxInterval, maxLag, maxBias := 5*time.Second, 10*time.Second, 0.02
	if isLeaf {
		maxInterval, maxLag, maxBias = 15*time.Second, time.Minute, 0.05
	}
	return scenario.Meter{
		Interval: g.drawBetween(time.Second, maxInterval), Lag: g.drawBetween(time.Second, maxLag), Boot: g.drawBetween(0, 2*time.Minute),
		Bias: math.Round(1000*g.drawUniform(-maxBias, maxBias)) / 1000,
	}
}

// addRecharges returns the sum of the extra watts below each domain.
func (g *generator) addRecharges(power *scenario.Power, leaves []region.DomainID) []region.Milliwatts {
	domains, recharges := g.declared.Domains, make([]region.Milliwatts, len(g.declared.Domains))
	for _, index := range g.Perm(len(leaves)) {
		leaf := leaves[index]
		watts := scaleWatts(domains[leaf].Budget, g.drawUniform(minRechargeShare, maxRechargeShare))
		for id := leaf; id != region.NoDomain; id = domains[id].Parent {
			if id != leaf || id == siteDomain {
				watts = min(watts, scaleWatts(domains[id].Budget, maxTotalRechargeShare)-recharges[id])
			}
		}
		if row := power.Domains[leaf]; watts >= region.Watt {
			row.ExtraWatts, row.ExtraDuration = watts/region.Watt*region.Watt, g.drawBetween(10*time.Minute, 45*time.Minute)
			power.Domains[leaf] = row
			for id := leaf; id != region.NoDomain; id = domains[id].Parent {
				recharges[id] += row.ExtraWatts
			}
		}
	}
	return recharges
}

// assignRatings raises each budget until the true region fits it, and makes it the rating.
func (g *generator) assignRatings(actual *scenario.Scenario, recharges []region.Milliwatts) {
	domains := g.declared.Domains
	for index, demand := range sumDemands(CorrectManifest(g.declared, actual)) {
		id := region.DomainID(index)
		needed := max(scaleWatts(demand.steadyWatts+recharges[id], ratingMargin), demand.steadyWatts+demand.largestStart)
		row := actual.Power.Domains[id]
		row.Rating = max(domains[id].Budget, (needed/region.Watt+1)*region.Watt)
		actual.Power.Domains[id] = row
		if !g.profile.allowsShortage || id != siteDomain {
			domains[id].Budget = row.Rating
		}
	}
}

// addCapacityLoss chooses a leaf or its parent.
func (g *generator) addCapacityLoss(actual *scenario.Scenario, leaves []region.DomainID) {
	domain := drawElement(g.random, leaves)
	if parent := g.declared.Domains[domain].Parent; parent != region.NoDomain && g.drawBool(0.5) {
		domain = parent
	}
	actual.Faults = append(actual.Faults, scenario.Fault{
		At: g.drawBetween(10*time.Minute, 30*time.Minute), For: capacityLossDuration, Notice: time.Minute,
		Action: scenario.SetCapacity, Target: scenario.TargetDomain, Domain: domain,
		Budget: scaleWatts(actual.Power.Domains[domain].Rating, remainingCapacityShare),
	})
}

func scaleWatts(watts region.Milliwatts, factor float64) region.Milliwatts {
	return region.Milliwatts(math.Round(float64(watts) * factor))
}
