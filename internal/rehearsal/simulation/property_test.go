package simulation

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/scheduler"
	"lumen.example/lumen.git/internal/testsupport"
)

// checkRecovery requires P1 to P4, that every startable instance becomes ready, and that the run
// does not beat the lower bound. After a failure, -artifacts keeps the inputs for lumen simulate.
func checkRecovery(t *rapid.T, artifactDirectory string, config Config) {
	config.Seed, config.EmptyLedger = rapid.Uint64().Draw(t, "runSeed"), rapid.Bool().Draw(t, "emptyLedger")
	result, err := Run(t.Context(), config)
	if err == nil && result.Violations == 0 && len(result.Stalls) == 0 && result.EventsChecked >= result.InstancesReady &&
		result.InstancesReady == result.InstancesStartable && respectsBounds(result) && hasServingTimes(config, result) {
		return
	}
	_, manifestErr := manifest.Write(artifactDirectory, config.Manifest)
	_, scenarioErr := scenario.Write(artifactDirectory, config.Manifest, config.Scenario)
	t.Fatalf("--seed=%d --empty-ledger=%v: error %v\n%s",
		config.Seed, config.EmptyLedger, cmp.Or(err, manifestErr, scenarioErr), formatResult(result))
}

func TestGeneratedRegionsRecover(t *testing.T) {
	testsupport.SkipIfShort(t)
	artifactDirectory := t.ArtifactDir()
	rapid.Check(t, func(t *rapid.T) {
		checkRecovery(t, artifactDirectory, newGeneratedConfig(t, workload.Options{
			Seed:       rapid.Uint64().Draw(t, "seed"),
			Machines:   rapid.IntRange(1, 120).Draw(t, "machines"),
			Instances:  rapid.IntRange(40, 800).Draw(t, "instances"),
			Services:   rapid.IntRange(1, 40).Draw(t, "services"),
			HardCycles: rapid.IntRange(0, 2).Draw(t, "hardCycles"),
			Faults:     rapid.IntRange(0, 60).Draw(t, "faults"),
		}))
	})
}

// These regions have arbitrary graphs, the tightest limits and budgets that are certain to be
// feasible, and faults that overlap each other and the protocol's timeouts.
func TestArbitraryRegionsRecover(t *testing.T) {
	testsupport.SkipIfShort(t)
	artifactDirectory := t.ArtifactDir()
	rapid.Check(t, func(t *rapid.T) {
		declared := drawManifest(t)
		checkRecovery(t, artifactDirectory, NewConfig(declared, drawScenario(t, declared)))
	})
}

func TestArbitraryRegionsRecoverUnderReferencePolicies(t *testing.T) {
	testsupport.SkipIfShort(t)
	artifactDirectory := t.ArtifactDir()
	rapid.Check(t, func(t *rapid.T) {
		declared := drawManifest(t)
		config := NewConfig(declared, drawScenario(t, declared))
		config.Coordinator.Scheduler.Policy = drawOneOf(t, "policy", scheduler.PolicyBarrier, scheduler.PolicyEager, scheduler.PolicyCriticalPath)
		checkRecovery(t, artifactDirectory, config)
	})
}

func drawOneOf[T any](t *rapid.T, label string, values ...T) T {
	return rapid.SampledFrom(values).Draw(t, label)
}

func drawDuration(t *rapid.T, label string, maxSeconds int) time.Duration {
	return time.Duration(rapid.IntRange(0, 4*maxSeconds).Draw(t, label)) * time.Second / 4
}

func drawManifest(t *rapid.T) *manifest.Manifest {
	declared := &manifest.Manifest{
		Region:  "test",
		Domains: []manifest.Domain{{Name: "site", Parent: region.NoDomain}, {Name: "pd-1"}, {Name: "pd-2"}},
	}
	for index := range drawOneOf(t, "nodeCount", 3, 5, 1) {
		declared.Orchestrator.Nodes = append(declared.Orchestrator.Nodes, manifest.Node{
			Name: fmt.Sprint("ledger-", index), Address: netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + index)}),
			Port: manifest.DefaultNodePort, Domain: drawOneOf(t, "nodeDomain", region.NoDomain, 1, 2),
		})
	}
	machineCount, serviceCount := rapid.IntRange(1, 5).Draw(t, "machineCount"), rapid.IntRange(1, 8).Draw(t, "serviceCount")
	var steadyWatts, largestStart region.Milliwatts
	largestGroup := 1
	for id := range serviceCount {
		service := drawService(t, id, serviceCount, machineCount)
		groupSize := 1
		if service.StartTogether != manifest.TogetherNone {
			groupSize = len(service.Instances)
		}
		service.MaxStarts = drawOneOf(t, "maxStarts", 0, groupSize)
		steadyWatts += service.RunWatts * region.Milliwatts(len(service.Instances))
		largestStart, largestGroup = max(largestStart, service.StartWatts*region.Milliwatts(groupSize)), max(largestGroup, groupSize)
		declared.Services = append(declared.Services, service)
	}
	for id := range declared.Services {
		declared.Services[id].MaxDependentStarts = drawOneOf(t, "maxDependentStarts", 0, largestGroup)
	}
	for id := range declared.Domains {
		declared.Domains[id].Budget = steadyWatts + largestStart*drawOneOf[region.Milliwatts](t, "concurrentStarts", 10, 1, 2)
	}
	for id := range machineCount {
		declared.Machines = append(declared.Machines, manifest.Machine{
			Name: fmt.Sprint("m", id), Address: netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + id)}),
			Domain: drawOneOf[region.DomainID](t, "domain", 1, 2, 0), MaxStarts: drawOneOf(t, "machineMaxStarts", 0, largestGroup),
		})
	}
	return declared
}

func drawService(t *rapid.T, id, serviceCount, machineCount int) manifest.Service {
	service := manifest.Service{Name: fmt.Sprint("s", id), Policy: manifest.NewPolicy()}
	service.Launch.Probe = manifest.NewProbe(manifest.ProbeDefault)
	for _, machine := range rapid.SliceOfN(rapid.IntRange(0, machineCount-1), 1, 5).Draw(t, "machines") {
		service.Instances = append(service.Instances, manifest.Instance{Machine: region.MachineID(machine)})
	}
	service.MinReady = rapid.IntRange(1, len(service.Instances)).Draw(t, "minReady")
	service.Priority = drawOneOf(t, "priority", 2, 0, 4)
	service.Type = drawOneOf(t, "type", manifest.TypeDaemon, manifest.TypeDaemon, manifest.TypeOneshot, manifest.TypeExternal)
	service.StartTogether = drawOneOf(t, "startTogether", manifest.TogetherNone, manifest.TogetherNone, manifest.TogetherQuorum, manifest.TogetherAll)
	service.RunWatts = drawOneOf(t, "runWatts", 0, region.Watt, 5*region.Watt)
	service.StartWatts = service.RunWatts + drawOneOf(t, "surgeWatts", region.Watt, 10*region.Watt, 0)
	service.Warmup = drawOneOf(t, "warmup", 0, 5*time.Second)
	service.SoftTimeout = drawOneOf(t, "softTimeout", service.SoftTimeout, 10*time.Second)
	for _, target := range rapid.SliceOfNDistinct(rapid.IntRange(0, serviceCount-1), 0, 3, rapid.ID).Draw(t, "dependencies") {
		// Most edges to a later service are soft, so that few services are refused.
		service.DependsOn = append(service.DependsOn, manifest.Dependency{
			Service:      region.ServiceID(target),
			Soft:         (target >= id) != drawOneOf(t, "invertKind", false, false, false, false, true),
			MachineScope: drawOneOf(t, "machineScope", false, false, true),
		})
	}
	return service
}

func drawScenario(t *rapid.T, declared *manifest.Manifest) *scenario.Scenario {
	played := scenario.NewDefault(declared)
	for id := range played.Boot {
		played.Boot[id] = drawOneOf(t, "boot", 0, time.Second, 3*time.Second, 40*time.Second, scenario.Never)
	}
	for id, service := range declared.Services {
		for index := range service.Instances {
			duration, failures := drawDuration(t, "duration", 40), []int32{0, 0, 0, 0, 1, 4}
			// The attempts of crash-looping quorum members overlap only if they outlast the network latency.
			if service.StartTogether == manifest.TogetherNone || duration > 0 {
				failures = append(failures, scenario.Always)
			}
			played.Starts[id][index] = scenario.Start{Duration: duration, Failures: drawOneOf(t, "failures", failures...)}
		}
	}
	played.Faults = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) scenario.Fault { return drawFault(t, declared) }), 0, 10).Draw(t, "faults")
	slices.SortStableFunc(played.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	return played
}

func drawFault(t *rapid.T, declared *manifest.Manifest) scenario.Fault {
	fault := scenario.Fault{
		At: drawDuration(t, "at", 120), For: time.Millisecond + drawDuration(t, "for", 60),
		Action: drawOneOf(t, "action", scenario.PowerCut, scenario.Isolate, scenario.KillAgent, scenario.KillLeader,
			scenario.PauseAgent, scenario.KillMajority, scenario.SetBudget, scenario.PauseLeader, scenario.IsolateLeader,
			scenario.WipeFollower, scenario.RollbackFollower),
	}
	switch fault.Action {
	case scenario.PowerCut:
		fault.Target = drawOneOf(t, "target", scenario.TargetMachine, scenario.TargetDomain, scenario.TargetNone)
	case scenario.Isolate, scenario.PauseAgent, scenario.KillAgent:
		fault.Target = drawOneOf(t, "target", scenario.TargetMachine, scenario.TargetDomain)
	case scenario.SetBudget:
		fault.Target, fault.Budget = scenario.TargetDomain, region.Milliwatts(rapid.IntRange(0, 200).Draw(t, "budget"))*region.Watt
	}
	switch fault.Target {
	case scenario.TargetMachine:
		fault.Machine = region.MachineID(rapid.IntRange(0, len(declared.Machines)-1).Draw(t, "machine"))
	case scenario.TargetDomain:
		fault.Domain = region.DomainID(rapid.IntRange(0, len(declared.Domains)-1).Draw(t, "domain"))
	}
	return fault
}

// respectsBounds requires settled_seconds unless no service can start, and no time below its lower bound.
func respectsBounds(result Result) bool {
	if result.BoundSeconds == nil {
		return result.SettledSeconds == nil
	}
	return result.SettledSeconds != nil && *result.TightBoundSeconds >= *result.BoundSeconds && *result.SettledSeconds >= *result.TightBoundSeconds &&
		(result.Priority0Seconds == nil || *result.Priority0Seconds >= *result.Priority0BoundSeconds)
}

// hasServingTimes requires serving_seconds and priority0_seconds if every service is served.
func hasServingTimes(config Config, result Result) bool {
	if result.ServicesUnserved > 0 {
		return true
	}
	hasPriority0 := slices.ContainsFunc(config.Manifest.Services, func(service manifest.Service) bool { return service.Priority == 0 })
	return result.ServingSeconds != nil && *result.ServingSeconds == *result.SettledSeconds && (result.Priority0Seconds != nil) == hasPriority0
}
