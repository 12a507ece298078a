package protocolsim

import (
	"fmt"
	"net/netip"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	minMachineCount, maxMachineCount = 3, 7
	maxStartDuration                 = 3 * time.Second
)

// drawManifest returns a region that is small enough for its budgets, limits and groups to interact.
func drawManifest(random randomSource, nodeCount int) *manifest.Manifest {
	declared := &manifest.Manifest{Region: "simulated"}
	for id := range random.drawInt(1, 4) {
		parent := region.NoDomain
		if id > 0 {
			parent = region.DomainID(random.IntN(id))
		}
		declared.Domains = append(declared.Domains, manifest.Domain{Name: fmt.Sprint("d", id), Parent: parent})
	}
	for index := range nodeCount {
		declared.Orchestrator.Nodes = append(declared.Orchestrator.Nodes, manifest.Node{
			Name: fmt.Sprint("n", index+1), Address: netip.AddrFrom4([4]byte{127, 0, 1, byte(index + 1)}), Port: manifest.DefaultNodePort,
			Domain: region.DomainID(random.drawInt(int(region.NoDomain), len(declared.Domains)-1)),
		})
	}
	for id := range random.drawInt(minMachineCount, maxMachineCount) {
		declared.Machines = append(declared.Machines, manifest.Machine{
			Name: fmt.Sprint("m", id), Address: netip.AddrFrom4([4]byte{127, 1, 0, byte(id + 1)}),
			Domain:    region.DomainID(random.IntN(len(declared.Domains))),
			IdleWatts: drawWatts(random, 0, 2), MaxStarts: drawOne(random, 0, 0, 0, 1, 2),
		})
	}
	serviceCount := random.drawInt(2, 8)
	for id := range serviceCount {
		service := drawService(random, len(declared.Machines))
		service.Name, service.DependsOn = fmt.Sprint("s", id), drawDependencies(random, id, serviceCount)
		declared.Services = append(declared.Services, service)
	}
	if random.drawChance(0.1) {
		declared.Orchestrator.DependsOn = []manifest.Dependency{{Service: region.ServiceID(serviceCount - 1), Soft: random.drawChance(0.5)}}
	}
	assignBudgets(random, declared)
	return declared
}

func drawWatts(random randomSource, low, high int) region.Milliwatts {
	return region.Milliwatts(random.drawInt(low, high)) * region.Watt
}

func drawService(random randomSource, machineCount int) manifest.Service {
	service := manifest.Service{Policy: manifest.NewPolicy(), Launch: manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeExec)}}
	for range random.drawInt(1, 5) {
		service.Instances = append(service.Instances, manifest.Instance{Machine: region.MachineID(random.IntN(machineCount))})
	}
	service.MinReady, service.Priority = random.drawInt(1, len(service.Instances)), random.IntN(4)
	service.StartEstimate = random.drawDuration(maxStartDuration)
	service.StartTimeout = drawOne(random, 0, 0, 2*maxStartDuration)
	service.SoftTimeout = drawOne(random, 2*time.Second, 10*time.Second, 30*time.Second)
	service.MaxStarts, service.MaxDependentStarts = drawOne(random, 0, 0, 0, 1, 2), drawOne(random, 0, 0, 0, 2, 3)
	switch {
	case random.drawChance(0.2):
		service.Type = manifest.TypeOneshot
	case random.drawChance(0.2):
		service.StartTogether, service.MaxStarts = manifest.TogetherQuorum, drawOne(random, 0, service.MinReady)
	case random.drawChance(0.1):
		service.StartTogether, service.MinReady, service.MaxStarts = manifest.TogetherAll, len(service.Instances), 0
	default:
		service.MaxAttempts = drawOne(random, 0, 0, 0, 2)
	}
	if service.Type == manifest.TypeDaemon {
		service.RunWatts, service.Warmup = drawWatts(random, 0, 3), drawOne(random, 0, 0, time.Second)
		service.UnreadyTimeout = drawOne(random, 0, 0, 2*time.Second, 10*time.Second)
	}
	service.StartWatts = service.RunWatts + drawWatts(random, 1, 12)
	return service
}

// drawDependencies returns edges to earlier services, and sometimes one that may close a cycle.
func drawDependencies(random randomSource, id, serviceCount int) (dependencies []manifest.Dependency) {
	for _, target := range random.Perm(id)[:min(id, random.IntN(3))] {
		dependencies = append(dependencies, manifest.Dependency{
			Service: region.ServiceID(target), Soft: random.drawChance(0.3), MachineScope: random.drawChance(0.15),
		})
	}
	if id+1 < serviceCount && random.drawChance(0.25) {
		target := region.ServiceID(random.drawInt(id+1, serviceCount-1))
		dependencies = append(dependencies, manifest.Dependency{Service: target, Soft: random.drawChance(0.7)})
	}
	return dependencies
}

// assignBudgets gives each domain its steady draw plus the largest surge of one start or group, and
// some slack. Every order of starts can then finish.
func assignBudgets(random randomSource, declared *manifest.Manifest) {
	for id := range declared.Domains {
		contains := func(machine region.MachineID) bool {
			return isWithinDomain(declared, declared.Machines[machine].Domain, region.DomainID(id))
		}
		var steadyDraw, largestSurge region.Milliwatts
		for machine := range region.MachineID(len(declared.Machines)) {
			if contains(machine) {
				steadyDraw += declared.Machines[machine].IdleWatts
			}
		}
		for _, service := range declared.Services {
			count := 0
			for _, instance := range service.Instances {
				if contains(instance.Machine) {
					count++
				}
			}
			groupSize := 1
			if service.StartTogether != manifest.TogetherNone {
				groupSize = service.MinReady
			}
			steadyDraw += service.RunWatts * region.Milliwatts(count)
			largestSurge = max(largestSurge, (service.StartWatts-service.RunWatts)*region.Milliwatts(min(count, groupSize)))
		}
		declared.Domains[id].Budget = max(region.Watt, steadyDraw+largestSurge+drawWatts(random, 0, drawOne(random, 0, 5, 50)))
	}
}

func isWithinDomain(declared *manifest.Manifest, domain, ancestor region.DomainID) bool {
	for domain != ancestor && domain != region.NoDomain {
		domain = declared.Domains[domain].Parent
	}
	return domain == ancestor
}

// drawScenario returns the boot times and the true behavior of the instances, without faults.
func drawScenario(random randomSource, declared *manifest.Manifest, mayLoseMachine bool) *scenario.Scenario {
	actual := scenario.NewDefault(declared)
	for id := range actual.Boot {
		actual.Boot[id] = random.drawDuration(drawOne(random, time.Second, 6*time.Second))
	}
	if mayLoseMachine && random.drawChance(0.1) {
		actual.Boot[random.IntN(len(actual.Boot))] = scenario.Never
	}
	failureRate, hangRate := drawOne(random, 0, 0.1, 0.3), drawOne(random, 0, 0, 0, 0.05)
	for _, starts := range actual.Starts {
		for index := range starts {
			starts[index].Duration = random.drawDuration(maxStartDuration)
			if random.drawChance(failureRate) {
				starts[index].Failures = drawOne[int32](random, 1, 1, 1, 2, 3, scenario.Always)
			} else if random.drawChance(hangRate) {
				starts[index].Duration = scenario.Never
			}
		}
	}
	return actual
}
