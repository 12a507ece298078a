package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func TestLivenessWithStopsAndChangingBudgets(t *testing.T) {
	searchLiveness(t, checkLivenessWithStops, *firstRegion, *regionCount/5)
}

// checkLivenessWithStops stops services and machines during the faults, and then starts the region. Either a rival of the lowest
// priority waits for any free power, or the stops may release their power and the budgets change every few seconds.
func checkLivenessWithStops(seed uint64) livenessResult {
	const period = 5 * time.Minute
	g := regionGenerator{rand.New(rand.NewPCG(seed, 6)), &manifest.Manifest{}}
	g.generateManifest(anyRestart)
	declared, serviceCount, hasRival := g.declared, len(g.declared.Services), seed%2 == 0
	faults := g.generateFaults(anyRestart, period)
	if hasRival {
		g.addRival()
	} else {
		for at := g.drawSeconds(60); at < period; at += g.drawSeconds(20) {
			domain := region.DomainID(g.IntN(len(declared.Domains)))
			budget := 1 + declared.Domains[domain].Budget*region.Milliwatts(g.IntN(120))/100
			faults = append(faults, scenario.Fault{At: at, For: scenario.Never, Action: scenario.SetBudget, Target: scenario.TargetDomain, Domain: domain, Budget: budget})
		}
		faults = append(faults, g.generateBudgetRises(2*period)...)
	}
	played := g.generateScenario()
	played.Faults = faults
	slices.SortStableFunc(played.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	config := NewConfig(declared, played)
	config.Seed = seed
	run := newLivenessRun(config)
	for range 1 + g.IntN(3) {
		stop := ledger.Control{Action: ledger.ActionStop, ReleasesPower: !hasRival && g.IntN(2) == 0, Target: chooseOneOf(g,
			target.Target{Kind: target.Service, ID: uint32(g.IntN(serviceCount))}, target.Target{Kind: target.Machine, ID: uint32(g.IntN(len(declared.Machines)))})}
		run.scheduleControl(g.drawSeconds(period.Seconds()), stop)
	}
	run.scheduleControl(2*period, ledger.Control{Action: ledger.ActionStart})
	var expected []region.InstanceID
	for _, service := range config.Plan.Services[:serviceCount] {
		expected = append(expected, service.Instances...)
	}
	for run.now.Sub(0) <= 2*period {
		run.advanceClock(run.now.Add(time.Second))
		for id := range region.InstanceID(len(config.Plan.Instances)) { // a simulated agent stops only processes that have been ready
			if process := run.emulator.GetState(id); process.Phase == region.PhaseStarting && run.cluster.primary.State().GetInstance(id).IsStopping() {
				run.emulator.Preempt(run.now, process.Grant, region.PhaseExited)
			}
		}
	}
	run.lastEventTime = run.now
	missing := run.waitUntilReady(expected)
	return livenessResult{config: config, isComplete: true, duration: run.lastEventTime.Sub(0), preemptionCount: run.preemptionCount, failure: run.describeFailure(missing)}
}

// addRival adds a service that does not fit the site beside the steady draw of the others, which all have a higher priority.
func (g regionGenerator) addRival() {
	rival := manifest.Service{Name: "rival", Policy: manifest.NewPolicy(), Instances: []manifest.Instance{{}}}
	rival.Launch.Probe, rival.MinReady, rival.Priority, rival.RunWatts = manifest.NewProbe(manifest.ProbeDefault), 1, 4, g.declared.Domains[0].Budget+region.Watt
	for id := range g.declared.Services {
		service := &g.declared.Services[id]
		service.Priority = min(service.Priority, 3)
		rival.RunWatts -= getSteadyWatts(service) * region.Milliwatts(len(service.Instances))
	}
	rival.StartWatts = rival.RunWatts
	g.declared.Services = append(g.declared.Services, rival)
}

func (r *livenessRun) scheduleControl(at time.Duration, control ledger.Control) {
	r.scheduleFaultStep(at, func() { r.getReceiver().QueueControl(control) })
}
