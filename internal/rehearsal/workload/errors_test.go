package workload

import (
	"math"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

func TestErrorsHaveEveryPattern(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { checkErrorPatterns(t, seed) })
	}
}

// findDistance returns the fewest edges from one service to another, or 0 if there is no path.
func findDistance(services []manifest.Service, from, to region.ServiceID, includesSoft bool) int {
	distances := map[region.ServiceID]int{from: 0}
	for queue := []region.ServiceID{from}; len(queue) > 0; queue = queue[1:] {
		for _, edge := range services[queue[0]].DependsOn {
			if _, isVisited := distances[edge.Service]; !isVisited && (includesSoft || !edge.Soft) {
				distances[edge.Service], queue = distances[queue[0]]+1, append(queue, edge.Service)
			}
		}
	}
	return distances[to]
}

func checkErrorPatterns(t *testing.T, seed uint64) {
	declared, actual := generateOrFail(t, Options{Seed: seed, Scale: 0.1, HardCycles: 3, Errors: ListErrors()})
	_, plain := generateOrFail(t, Options{Seed: seed, Scale: 0.1, HardCycles: 3})
	corrected := CorrectManifest(declared, actual)
	declaredLayout, trueLayout := topology.New(declared), topology.New(corrected)
	counts := map[string]int{"hidden soft cycle of 2": 0, "hidden soft cycle of 4 or more": 0}
	count := func(pattern string, occurs bool) {
		counts[pattern] += 0
		if occurs {
			counts[pattern]++
		}
	}
	isOmitted := func(row scenario.Dependency) bool { return row.Behavior != scenario.BehaviorNone }
	for _, row := range actual.Dependencies {
		source, target := &declared.Services[row.Service], &declared.Services[row.Target]
		count("omitted", isOmitted(row))
		count("needless", !isOmitted(row))
		count("exit", row.Behavior == scenario.BehaviorExit)
		count("hang", row.Behavior == scenario.BehaviorHang)
		count("without evidence", !row.SendsLookups)
		count("priority 0 to 4", isOmitted(row) && source.Priority == 0 && target.Priority == 4)
		count("chain", isOmitted(row) && slices.ContainsFunc(actual.Dependencies, func(next scenario.Dependency) bool { return next.Service == row.Target && isOmitted(next) }))
		count("slow with a needless lookup", !isOmitted(row) && actual.Starts[row.Service][0].Duration > 2*plain.Starts[row.Service][0].Duration)
		count("hard cycle", isOmitted(row) && trueLayout.Refused[row.Service] && !declaredLayout.Excluded[row.Service])
		if row.Behavior == scenario.BehaviorHang && !row.SendsLookups && source.StartTimeout == 0 {
			t.Errorf("%s hangs without evidence and without a start_timeout", source.Name)
		}
	}
	for id := range region.ServiceID(len(declared.Services)) {
		for _, edge := range declared.Services[id].DependsOn {
			if edge.Soft && edge.Service > id && findDistance(declared.Services, edge.Service, id, true) == 0 {
				length := findDistance(corrected.Services, edge.Service, id, false)
				count("hidden soft cycle of 2", length == 1)
				count("hidden soft cycle of 4 or more", length >= 3)
			}
		}
		hangs := slices.ContainsFunc(actual.Starts[id], func(start scenario.Start) bool { return start.Duration == scenario.Never })
		count("hung start", hangs && declared.Services[id].StartTimeout == 0)
	}
	for _, row := range actual.Capacities {
		service := &corrected.Services[row.Service]
		count("failing probes", row.CollapseRatio > 0 && row.FailsProbes)
		count("passing probes", row.CollapseRatio > 0 && !row.FailsProbes)
		count("limited path", slices.ContainsFunc(actual.Capacities, func(other scenario.Capacity) bool {
			return slices.Contains(service.DependsOn, manifest.Dependency{Service: other.Service})
		}))
		if expected := int(math.Floor(row.Starts * float64(service.MinReady) / float64(len(service.Instances)))); service.MaxDependentStarts != expected {
			t.Errorf("max_dependent_starts of %s = %d, expected %d", service.Name, service.MaxDependentStarts, expected)
		}
	}
	for id, watts := range actual.Power.Watts {
		if factor := float64(watts.Start) / float64(declared.Services[id].StartWatts); factor < 0.599 || factor > 1.501 {
			t.Errorf("true start_watts of %s are %v times the declared ones", declared.Services[id].Name, factor)
		}
	}
	for id, demand := range sumDemands(corrected) {
		row := actual.Power.Domains[region.DomainID(id)]
		count("recharge", row.ExtraWatts > 0)
		count("faulty meter", row.Meter.Fault != scenario.MeterWorks)
		if row.Rating != declared.Domains[id].Budget || 10*row.Rating < 11*(demand.steadyWatts+row.ExtraWatts) {
			t.Errorf("domain %d has %+v for a steady draw of %s and a budget of %s", id, row, demand.steadyWatts, declared.Domains[id].Budget)
		}
	}
	for pattern, occurrenceCount := range counts {
		if occurrenceCount == 0 {
			t.Errorf("no error has the pattern %q", pattern)
		}
	}
	hardCount := len(slices.DeleteFunc(slices.Concat(trueLayout.Hard...), func(edge manifest.Dependency) bool { return edge.MachineScope }))
	if share := float64(counts["omitted"]) / float64(hardCount); share < 0.049 || share > 0.052 || len(actual.Power.Feeds) != 160 {
		t.Errorf("%v of the hard edges are omitted and %d machines miswired, expected 0.05 and 160", share, len(actual.Power.Feeds))
	}
	if loss := actual.Faults[0]; loss.Action != scenario.SetCapacity || 4*loss.Budget != 3*declared.Domains[loss.Domain].Budget {
		t.Errorf("fault = %+v, expected the loss of a quarter of a capacity", loss)
	}
}

// The errors alone make no service unreachable, at any size and in any profile.
func TestErrorsLeaveTheRegionStartable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := Options{
			Seed: rapid.Uint64().Draw(t, "seed"), Machines: rapid.IntRange(1, 100).Draw(t, "machines"),
			Profile: rapid.SampledFrom(ListProfiles()).Draw(t, "profile"), HardCycles: rapid.IntRange(0, 3).Draw(t, "hard cycles"),
		}
		plain, plainScenario := generateOrFail(t, options)
		options.Errors = rapid.SliceOfNDistinct(rapid.SampledFrom(ListErrors()), 1, 3, rapid.ID).Draw(t, "errors")
		declared, actual := generateOrFail(t, options)
		if _, repeated := generateOrFail(t, options); !reflect.DeepEqual(repeated, actual) {
			t.Fatal("equal options gave different scenarios")
		}
		expected := measure.Analyze(topology.New(plain), plainScenario).Reachable
		for _, region := range []*manifest.Manifest{declared, CorrectManifest(declared, actual)} {
			for id, isReachable := range measure.Analyze(topology.New(region), actual).Reachable {
				if expected[id] && !isReachable {
					t.Fatalf("service %s cannot reach min_ready", declared.Services[id].Name)
				}
			}
		}
	})
}
