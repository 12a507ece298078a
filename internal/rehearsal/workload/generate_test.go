package workload

import (
	"math"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func generateOrFail(t rapid.TB, options Options) (*manifest.Manifest, *scenario.Scenario) {
	t.Helper()
	declared, actual, err := Generate(options)
	if err != nil {
		t.Fatalf("Generate(%+v): %v", options, err)
	}
	return declared, actual
}

func sumCounts(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

func TestFullRegionHasTargetSizeAndSkew(t *testing.T) {
	declared, actual := generateOrFail(t, Options{Seed: 1})
	sizes, fanIns := make([]int, len(declared.Services)), make([]int, len(declared.Services))
	featureCounts := map[string]int{}
	for id, service := range declared.Services {
		sizes[id] = len(service.Instances)
		for _, dependency := range service.DependsOn {
			fanIns[dependency.Service]++
		}
		for feature, present := range map[string]bool{
			"oneshot":              service.Type == manifest.TypeOneshot,
			"start_together":       service.StartTogether != manifest.TogetherNone,
			"warmup":               service.Warmup > 0,
			"max_starts":           service.MaxStarts > 0,
			"max_dependent_starts": service.MaxDependentStarts > 0,
			"priority 0":           service.Priority == 0,
		} {
			if present {
				featureCounts[feature]++
			}
		}
	}
	slices.Sort(sizes)
	slices.Sort(fanIns)
	childBudgets := map[region.DomainID]region.Milliwatts{}
	for _, domain := range declared.Domains[1:] {
		childBudgets[domain.Parent] += domain.Budget
	}
	for parent, sum := range childBudgets {
		if domain := declared.Domains[parent]; domain.Budget >= sum {
			t.Errorf("budget of %s = %v, expected less than its children's %v", domain.Name, domain.Budget, sum)
		}
	}
	dead := slices.DeleteFunc(actual.Boot, func(boot time.Duration) bool { return boot != scenario.Never })
	for _, check := range []struct {
		name                        string
		actual, expected, tolerance int
	}{
		{"machines", len(declared.Machines), 40_000, 0},
		{"dead machines", len(dead), 200, 0},
		{"services", len(sizes), 18_000, 0},
		{"instances", sumCounts(sizes), 2_100_000, 0},
		{"instances of the largest 1% of services", sumCounts(sizes[len(sizes)-180:]), 1_638_000, 10_000},
		{"edges", sumCounts(fanIns), 150_000, 500},
		{"median fan-in", fanIns[len(fanIns)/2], 2, 0},
		{"largest fan-in", slices.Max(fanIns), 14_000, 0},
		{"leaf domains", len(declared.Domains) - len(childBudgets), 320, 0},
		{"site watts", int(declared.Domains[0].Budget / region.Watt), 12_000_000, 0},
		{"features in use", len(featureCounts), 6, 0},
	} {
		if max(check.actual-check.expected, check.expected-check.actual) > check.tolerance {
			t.Errorf("%s = %d, expected %d within %d", check.name, check.actual, check.expected, check.tolerance)
		}
	}
}

func TestSmallRegionsHaveRequestedSizeAndAreFeasible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := Options{
			Seed:       rapid.Uint64().Draw(t, "seed"),
			Profile:    rapid.SampledFrom(ListProfiles()).Filter(func(name string) bool { return name != ShortageProfile }).Draw(t, "profile"),
			Machines:   rapid.IntRange(1, 400).Draw(t, "machines"),
			Services:   rapid.IntRange(1, 80).Draw(t, "services"),
			HardCycles: rapid.IntRange(0, 3).Draw(t, "hardCycles"),
			Faults:     rapid.IntRange(0, 14).Draw(t, "faults"),
		}
		options.Instances = options.Services + rapid.IntRange(0, 3000).Draw(t, "extraInstances")
		declared, actual := generateOrFail(t, options)

		draws := make([]region.Milliwatts, len(declared.Domains))
		addDraw := func(machine region.MachineID, watts region.Milliwatts) {
			for id := declared.Machines[machine].Domain; id != region.NoDomain; id = declared.Domains[id].Parent {
				draws[id] += watts
				if draws[id] > declared.Domains[id].Budget {
					t.Fatalf("draw %v exceeds the budget of %+v", draws[id], declared.Domains[id])
				}
			}
		}
		for id, machine := range declared.Machines {
			addDraw(region.MachineID(id), machine.IdleWatts)
		}
		instanceCount := 0
		endpoints := map[netip.AddrPort]bool{}
		for _, service := range declared.Services {
			instanceCount += len(service.Instances)
			bootingCount := 0
			for _, instance := range service.Instances {
				addDraw(instance.Machine, service.StartWatts)
				addDraw(instance.Machine, service.RunWatts-service.StartWatts)
				endpoint := netip.AddrPortFrom(declared.Machines[instance.Machine].Address, instance.Port)
				if !endpoint.Addr().IsLoopback() || instance.Port != 0 && endpoints[endpoint] {
					t.Fatalf("endpoint %v of %s is repeated or outside 127.0.0.0/8", endpoint, service.Name)
				}
				endpoints[endpoint] = true
				if actual.Boot[instance.Machine] != scenario.Never {
					bootingCount++
				}
			}
			if service.MinReady < 1 || bootingCount < service.MinReady && options.Profile != LostMachinesProfile {
				t.Fatalf("%s has min_ready %d and %d instances that boot", service.Name, service.MinReady, bootingCount)
			}
		}
		if options.Profile == "unreliable" && options.Faults == 0 {
			options.Faults = 11
		}
		sizes := []int{len(declared.Machines), len(declared.Services), instanceCount, len(actual.Faults)}
		if expected := []int{options.Machines, options.Services, options.Instances, options.Faults}; !slices.Equal(sizes, expected) {
			t.Fatalf("machines, services, instances and faults = %v, expected %v", sizes, expected)
		}
	})
}

func TestSeedDeterminesRegion(t *testing.T) {
	generate := func(seed uint64) []any {
		declared, actual := generateOrFail(t, Options{Seed: seed, Scale: 0.01, HardCycles: 2, Faults: 12})
		return []any{declared.Machines, declared.Domains, declared.Services, actual}
	}
	if !reflect.DeepEqual(generate(7), generate(7)) {
		t.Error("seed 7 gave two different regions")
	}
	if reflect.DeepEqual(generate(7), generate(8)) {
		t.Error("seeds 7 and 8 gave the same region")
	}
}

func TestGenerateRejectsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"scale 6 is outside":                         {Scale: 6},
		"scale NaN is outside":                       {Scale: math.NaN()},
		"machines -1 is outside":                     {Machines: -1},
		"services 11 is outside the range 1 to 10":   {Instances: 10, Services: 11},
		"leaf domains 3 is outside the range 1 to 2": {Machines: 2, LeafDomains: 3},
		`unknown profile "other"`:                    {Profile: "other"},
	} {
		if _, _, err := Generate(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Generate(%+v) = %v, expected an error containing %q", options, err, expected)
		}
	}
}

func TestUniformPrioritiesChangeNothingElse(t *testing.T) {
	expected, expectedScenario := generateOrFail(t, Options{Scale: 0.01})
	for id := range expected.Services {
		expected.Services[id].Priority = 2
	}
	actual, actualScenario := generateOrFail(t, Options{Scale: 0.01, UniformPriorities: true})
	if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(actualScenario, expectedScenario) {
		t.Error("UniformPriorities did not give the same region with priority 2 throughout")
	}
}
