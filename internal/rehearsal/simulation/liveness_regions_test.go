package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// tightness says what the budgets of a generated region only just admit, and so which faults it can survive.
type tightness uint8

const (
	// anyRestart admits any one instance or group beside all others running. It gets every fault.
	anyRestart tightness = iota
	// oneOrder admits one random order of starts. Its faults kill no process, or all of them.
	oneOrder
	// oneOrderWithKills gets every fault, so that a killed instance may be unable to fit again.
	oneOrderWithKills
	tightnessCount
)

func (t tightness) String() string {
	return [...]string{"any restart", "one order", "one order with kills"}[t]
}

// regionGenerator draws a small region whose budgets and start limits have no slack.
type regionGenerator struct {
	*rand.Rand
	declared *manifest.Manifest
}

func chooseOneOf[T any](g regionGenerator, values ...T) T { return values[g.IntN(len(values))] }

func (g regionGenerator) drawSeconds(maxSeconds float64) time.Duration {
	return time.Duration(1+g.Float64()*maxSeconds*1000) * time.Millisecond
}

func (g regionGenerator) generateManifest(kind tightness) {
	declared := g.declared
	declared.Region = "test"
	declared.Domains = []manifest.Domain{{Name: "site", Parent: region.NoDomain}, {Name: "hall"}, {Name: "rack", Parent: chooseOneOf[region.DomainID](g, 0, 1)}}[:1+g.IntN(3)]
	for index := range 3 {
		declared.Orchestrator.Nodes = append(declared.Orchestrator.Nodes, manifest.Node{
			Name: fmt.Sprint("ledger-", index), Address: netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + index)}), Port: manifest.DefaultNodePort, Domain: region.NoDomain,
		})
	}
	for id := range 2 + g.IntN(4) {
		declared.Machines = append(declared.Machines, manifest.Machine{
			Name: fmt.Sprint("m", id), Address: netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + id)}), Domain: region.DomainID(g.IntN(len(declared.Domains))),
		})
	}
	for id := range 2 + g.IntN(5) {
		declared.Services = append(declared.Services, g.generateService(id))
	}
	g.setStartLimits()
	g.setBudgets(kind)
}

// generateService draws edges to earlier services only.
func (g regionGenerator) generateService(id int) manifest.Service {
	service := manifest.Service{Name: fmt.Sprint("s", id), Policy: manifest.NewPolicy()}
	service.Launch.Probe = manifest.NewProbe(manifest.ProbeDefault)
	for range chooseOneOf(g, 1, 1, 2, 2, 3, 3, 5) {
		service.Instances = append(service.Instances, manifest.Instance{Machine: region.MachineID(g.IntN(len(g.declared.Machines)))})
	}
	service.MinReady, service.Priority = 1+g.IntN(len(service.Instances)), chooseOneOf(g, 2, 2, 0, 4)
	service.Type = chooseOneOf(g, manifest.TypeDaemon, manifest.TypeDaemon, manifest.TypeDaemon, manifest.TypeOneshot)
	service.StartTogether = chooseOneOf(g, manifest.TogetherNone, manifest.TogetherNone, manifest.TogetherNone, manifest.TogetherQuorum, manifest.TogetherAll)
	service.RunWatts = chooseOneOf[region.Milliwatts](g, 0, 1, 5, 15) * region.Watt
	service.StartWatts = service.RunWatts + chooseOneOf[region.Milliwatts](g, 0, 5, 15, 30, 60)*region.Watt
	service.StartEstimate, service.Warmup = g.drawSeconds(20), chooseOneOf(g, 0, 0, 5*time.Second, 30*time.Second)
	service.StartTimeout, service.SoftTimeout = chooseOneOf(g, 0, 0, 0, time.Minute), chooseOneOf(g, service.SoftTimeout, 10*time.Second)
	for _, target := range g.Perm(id)[:min(id, chooseOneOf(g, 0, 1, 1, 1, 2))] {
		edge := manifest.Dependency{Service: region.ServiceID(target), Soft: g.IntN(6) == 0, MachineScope: g.IntN(4) == 0}
		if hosts := g.declared.Services[target].Instances; edge.MachineScope {
			for index := range service.Instances {
				service.Instances[index].Machine = chooseOneOf(g, hosts...).Machine
			}
		}
		service.DependsOn = append(service.DependsOn, edge)
	}
	return service
}

// countConcurrentStarts returns how many of the first instances of a service must be able to start at once.
func countConcurrentStarts(service *manifest.Service) int {
	switch service.StartTogether {
	case manifest.TogetherAll:
		return len(service.Instances)
	case manifest.TogetherQuorum:
		return service.MinReady
	default:
		return 1
	}
}

// setStartLimits makes each limit absent, or the least that admits every group.
func (g regionGenerator) setStartLimits() {
	declared := g.declared
	machineLimits, dependentLimits := make([]int, len(declared.Machines)), make([]int, len(declared.Services))
	for id := range declared.Services {
		service, startCounts := &declared.Services[id], map[region.MachineID]int{}
		service.MaxStarts = chooseOneOf(g, 0, 0, countConcurrentStarts(service))
		for _, instance := range service.Instances[:countConcurrentStarts(service)] {
			startCounts[instance.Machine]++
			machineLimits[instance.Machine] = max(machineLimits[instance.Machine], startCounts[instance.Machine])
		}
		for _, edge := range service.DependsOn {
			dependentLimits[edge.Service] = max(dependentLimits[edge.Service], countConcurrentStarts(service))
		}
	}
	for id, limit := range machineLimits {
		declared.Machines[id].MaxStarts = chooseOneOf(g, 0, max(1, limit))
	}
	for id, limit := range dependentLimits {
		declared.Services[id].MaxDependentStarts = chooseOneOf(g, 0, limit)
	}
}

// listDomains returns the domain of a machine and its ancestors.
func listDomains(declared *manifest.Manifest, machine region.MachineID) (path []region.DomainID) {
	for domain := declared.Machines[machine].Domain; domain != region.NoDomain; domain = declared.Domains[domain].Parent {
		path = append(path, domain)
	}
	return path
}

func getSteadyWatts(service *manifest.Service) region.Milliwatts {
	if service.Type == manifest.TypeOneshot {
		return 0
	}
	return service.RunWatts
}

func (g regionGenerator) setBudgets(kind tightness) {
	for id := range region.DomainID(len(g.declared.Domains)) {
		g.declared.Domains[id].Budget = g.computeLeastBudget(id, kind) + chooseOneOf[region.Milliwatts](g, 0, 0, 0, 4, 20)*region.Watt
	}
}

// computeLeastBudget starts the services in the order of their IDs, which is random apart from the edges.
func (g regionGenerator) computeLeastBudget(id region.DomainID, kind tightness) region.Milliwatts {
	var steady, peak, maxSurge region.Milliwatts
	for _, service := range g.declared.Services {
		count := 0
		for _, instance := range service.Instances {
			if slices.Contains(listDomains(g.declared, instance.Machine), id) {
				count++
			}
		}
		surge := (service.StartWatts - getSteadyWatts(&service)) * region.Milliwatts(min(count, countConcurrentStarts(&service)))
		steady += getSteadyWatts(&service) * region.Milliwatts(count)
		peak, maxSurge = max(peak, steady+surge), max(maxSurge, surge)
	}
	if kind == anyRestart {
		peak = steady + maxSurge
	}
	return max(region.Watt, peak)
}

// generateBudgetRises returns the faults that give every domain the budget of anyRestart.
func (g regionGenerator) generateBudgetRises(at time.Duration) (faults []scenario.Fault) {
	for id := range region.DomainID(len(g.declared.Domains)) {
		budget := max(g.declared.Domains[id].Budget, g.computeLeastBudget(id, anyRestart))
		faults = append(faults, scenario.Fault{At: at, For: scenario.Never, Action: scenario.SetBudget, Target: scenario.TargetDomain, Domain: id, Budget: budget})
	}
	return faults
}

// generateScenario returns one without faults, in which every machine boots and every start succeeds in the end.
func (g regionGenerator) generateScenario() *scenario.Scenario {
	played := scenario.NewDefault(g.declared)
	for id := range played.Boot {
		played.Boot[id] = chooseOneOf(g, 0, 0, g.drawSeconds(5), g.drawSeconds(30))
	}
	for _, starts := range played.Starts {
		for index := range starts {
			starts[index].Duration = chooseOneOf(g, starts[index].Duration, g.drawSeconds(30))
			starts[index].Failures = chooseOneOf[int32](g, 0, 0, 0, 0, 0, 0, 0, 1, 3)
		}
	}
	return played
}

// generateFaults returns passing faults that begin within period.
func (g regionGenerator) generateFaults(kind tightness, period time.Duration) (faults []scenario.Fault) {
	actions := []scenario.Action{
		scenario.Isolate, scenario.Isolate, scenario.PauseAgent, scenario.KillAgent, scenario.PowerCut,
		chooseOneOf(g, scenario.KillLeader, scenario.PauseLeader, scenario.IsolateLeader, scenario.KillMajority),
	}
	if kind != oneOrder {
		actions = append(actions, scenario.PowerCut, scenario.PowerCut, scenario.KillInstance, scenario.KillInstance, scenario.KillInstance)
	}
	for range 1 + g.IntN(6) {
		fault := scenario.Fault{At: g.drawSeconds(period.Seconds()), For: g.drawSeconds(chooseOneOf(g, 10.0, 10, 45, 200)), Action: chooseOneOf(g, actions...)}
		switch fault.Action {
		case scenario.KillInstance:
			fault.For, fault.Target = scenario.Never, chooseOneOf(g, scenario.TargetInstance, scenario.TargetInstance, scenario.TargetService)
			fault.Service = region.ServiceID(g.IntN(len(g.declared.Services)))
			if fault.Target == scenario.TargetInstance {
				fault.Index = region.InstanceIndex(g.IntN(len(g.declared.Services[fault.Service].Instances)))
			}
		case scenario.PowerCut:
			if kind == oneOrder || g.IntN(8) == 0 {
				break // the whole region
			}
			fallthrough
		case scenario.Isolate, scenario.PauseAgent, scenario.KillAgent:
			fault.Target = chooseOneOf(g, scenario.TargetMachine, scenario.TargetMachine, scenario.TargetDomain)
			if fault.Target == scenario.TargetMachine {
				fault.Machine = region.MachineID(g.IntN(len(g.declared.Machines)))
			} else {
				fault.Domain = region.DomainID(g.IntN(len(g.declared.Domains)))
			}
		}
		faults = append(faults, fault)
	}
	return faults
}

// aimFaults returns kills of a dependency or a peer of one instance, which was launched at launchTime without
// faults. The first falls within that start, and the others may fall within its next attempts.
func (g regionGenerator) aimFaults(id region.ServiceID, launchTime time.Duration) (faults []scenario.Fault) {
	service := &g.declared.Services[id]
	for at := launchTime + g.drawSeconds(service.StartEstimate.Seconds()); len(faults) == 0 || g.IntN(2) == 0; at += g.drawSeconds(50) {
		target := id
		if len(service.DependsOn) > 0 && (service.StartTogether == manifest.TogetherNone || g.IntN(2) == 0) {
			target = chooseOneOf(g, service.DependsOn...).Service
		}
		instances := g.declared.Services[target].Instances
		index := g.IntN(len(instances))
		faults = append(faults, chooseOneOf(g,
			scenario.Fault{At: at, For: scenario.Never, Action: scenario.KillInstance, Target: scenario.TargetService, Service: target},
			scenario.Fault{At: at, For: scenario.Never, Action: scenario.KillInstance, Target: scenario.TargetInstance, Service: target, Index: region.InstanceIndex(index)},
			scenario.Fault{At: at, For: g.drawSeconds(20), Action: scenario.PowerCut, Target: scenario.TargetMachine, Machine: instances[index].Machine},
		))
	}
	return faults
}
