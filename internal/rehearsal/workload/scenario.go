package workload

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// Only a region and a service of at least this size have broken instances. In a smaller one, the
// watts and start limits that a hung start holds could keep other instances from starting.
const minBrokenSize = 1000

func (g *generator) drawScenario() *scenario.Scenario {
	actual := scenario.NewDefault(g.declared)
	// spareCounts has the number of instances that each service can lose and still reach min_ready.
	spareCounts := make([]int, len(g.declared.Services))
	for id := range spareCounts {
		spareCounts[id] = len(g.declared.Services[id].Instances) - g.declared.Services[id].MinReady
	}
	g.drawBootTimes(actual.Boot)
	if g.profile.losesServices {
		g.markLostMachines(actual.Boot)
	} else {
		g.markDeadMachines(actual.Boot, spareCounts)
	}
	for id, starts := range actual.Starts {
		g.drawStarts(starts, g.declared.Services[id].StartEstimate, spareCounts[id])
	}
	actual.Faults = g.drawFaults()
	return actual
}

// drawBootTimes correlates the machines of a leaf domain, which share hardware and a power feed.
func (g *generator) drawBootTimes(boot []time.Duration) {
	medians := make([]time.Duration, len(g.declared.Domains))
	for id := range medians {
		medians[id] = g.drawAround(g.profile.medianBoot, 0.2)
	}
	for id := range boot {
		boot[id] = g.drawAround(medians[g.declared.Machines[id].Domain], 0.15)
		if g.drawBool(g.profile.lateShare) {
			boot[id] = g.drawBetween(2*g.profile.medianBoot, g.profile.maxLateBoot)
		}
	}
}

// markDeadMachines skips a machine whose loss would leave a service below min_ready.
func (g *generator) markDeadMachines(boot []time.Duration, spareCounts []int) {
	hosted := make([][]region.ServiceID, len(boot))
	for id := range g.declared.Services {
		for _, instance := range g.declared.Services[id].Instances {
			hosted[instance.Machine] = append(hosted[instance.Machine], region.ServiceID(id))
		}
	}
	addSpares := func(machine, increment int) {
		for _, service := range hosted[machine] {
			spareCounts[service] += increment
		}
	}
	remaining := int(math.Round(float64(len(boot)) * g.profile.deadShare))
	for _, machine := range g.Perm(len(boot)) {
		if remaining == 0 {
			return
		}
		addSpares(machine, -1)
		if slices.ContainsFunc(hosted[machine], func(service region.ServiceID) bool { return spareCounts[service] < 0 }) {
			addSpares(machine, 1)
			continue
		}
		boot[machine] = scenario.Never
		remaining--
	}
}

func (g *generator) drawStarts(starts []scenario.Start, estimate time.Duration, spareCount int) {
	median := g.drawAround(estimate, g.profile.estimateSigma)
	mayBreak := min(len(starts), g.options.Machines) >= minBrokenSize
	for index := range starts {
		start := &starts[index]
		start.Duration = g.drawAround(median, g.profile.instanceSigma)
		switch {
		case g.drawBool(g.profile.stragglerShare):
			start.Duration = g.drawAround(3*start.Duration, 0.3)
		case g.drawBool(g.profile.failingShare):
			start.Failures = drawElement(g.random, []int32{1, 1, 1, 2})
		case mayBreak && spareCount > 0 && g.drawBool(g.profile.brokenShare):
			spareCount--
			if g.drawBool(0.5) {
				start.Duration = scenario.Never
			} else {
				start.Failures = scenario.Always
			}
		}
	}
}
