package measure

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

func TestTightBoundsAreCloseToKnownOptima(t *testing.T) {
	repeatMachine := func(name string, count int) string { return "[" + name + strings.Repeat(", "+name, count-1) + "]" }
	// Every start takes 30 s. An optimum of 0 stands for none.
	for _, test := range []struct {
		name, services, faults                 string
		optimum, priority0Optimum, minFraction float64
	}{
		{"budget", `{name: a, priority: 0, start_watts: 50, machines: ` + repeatMachine("m2", 20) + `}`, "", 300, 150, 0.97},
		{"parent budget", `{name: a, start_watts: 35, machines: ` + repeatMachine("m1, m2", 20) + `}`, "", 300, 0, 0.97},
		{"1% slack", `{name: a, start_watts: 100, machines: ` + repeatMachine("m2", 200) + `}`, "", 198 * 30, 0, 0.97},
		// The headroom holds 10 starts, then 5, then 2, 1 and 1.
		{"run_watts", `{name: a, start_watts: 10, run_watts: 5, machines: ` + repeatMachine("m2", 19) + `}`, "", 150, 0, 0.75},
		{"raised budget", `{name: a, start_watts: 40, machines: ` + repeatMachine("m2", 30) + `}`, `{at: 0s, action: set_budget, domain: right, budget_watts: 120}`, 300, 0, 0.97},
		{"machine limit", `{name: a, machines: [m3, m3]}, {name: b, machines: [m3]}`, "", 90, 0, 1},
		{"service limit", `{name: a, max_starts: 2, machines: ` + repeatMachine("m2", 10) + `}`, "", 150, 0, 1},
		{"dependent load", `{name: a, machines: [m1], max_dependent_load: 1}, {name: b, warmup: 10s, machines: [m1, m2], depends_on: [a]}, {name: c, warmup: 10s, machines: [m1, m2], depends_on: [a]}`, "", 180, 0, 0.9},
		{"dependent limit", `{name: a, machines: [m1], max_dependent_starts: 1}, {name: b, machines: [m1, m2], depends_on: [a]}, {name: c, machines: [m1, m2], depends_on: [a]}`, "", 150, 0, 0.97},
		{"tail", `{name: a, min_ready: 100%, start_watts: 100, machines: ` + repeatMachine("m2", 10) + `}, {name: b, start_estimate: 300s, machines: [m1], depends_on: [a]}`, "", 600, 0, 0.9},
		{"prepared budget", `{name: a, start_watts: 50, prepare: {}, machines: ` + repeatMachine("m2", 20) + `}`, "", 300, 0, 0.97},
		// 4 rounds of 5 preparations, and 10 rounds of 2 starts.
		{"light preparation", `{name: a, start_watts: 50, prepare: {watts: 20}, machines: ` + repeatMachine("m2", 20) + `}`, "", 14 * 15, 0, 0.97},
		{"heavy preparation", `{name: a, start_watts: 50, prepare: {watts: 100}, machines: ` + repeatMachine("m2", 20) + `}`, "", 300, 0, 0.97},
		{"prepared machine limit", `{name: a, machines: [m3, m3], prepare: {}}, {name: b, machines: [m3]}`, "", 90, 0, 1},
		{"unbreakable edge", `{name: a, machines: [m1], depends_on: [{service: c, kind: soft}]}, {name: b, machines: [m1], depends_on: [a]},
			{name: c, machines: [m1], depends_on: [a, {service: b, kind: soft}]}`, "", 90, 0, 1},
		{"breakable edge", `{name: a, machines: [m1], depends_on: [{service: c, kind: soft}], soft_timeout: 1s}, {name: b, machines: [m1], depends_on: [a]},
			{name: c, machines: [m1], depends_on: [{service: b, kind: soft}]}`, "", 61, 0, 0.97},
		{"shortage", `{name: a, start_watts: 60, run_watts: 60, machines: [m2, m2]}`, "", 0, 0, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			declared, played := historytest.LoadRegion(t, test.services, test.faults)
			bounds := ComputeBounds(topology.New(declared), played)
			for bound, optimum := range map[*float64]float64{bounds.TightBoundSeconds: test.optimum, bounds.Priority0BoundSeconds: test.priority0Optimum} {
				if bound == nil {
					bound = new(0.0)
				}
				if *bound > optimum || *bound < test.minFraction*optimum {
					t.Errorf("bound = %v, expected %v to %v", *bound, test.minFraction*optimum, optimum)
				}
			}
		})
	}
}

func TestTightBoundsNeverExceedExactOptima(t *testing.T) {
	var runCount, tighterCount int
	var fractionSum float64
	rapid.Check(t, func(t *rapid.T) {
		tiny := drawTinyRegion(t)
		bounds := ComputeBounds(tiny.layout, tiny.actual)
		serving, priority0 := tiny.findOptima()
		for name, pair := range map[string][2]*float64{
			"tight_bound_seconds": {bounds.TightBoundSeconds, &serving}, "priority0_bound_seconds": {bounds.Priority0BoundSeconds, &priority0},
		} {
			if pair[0] == nil {
				pair[0] = new(math.Inf(1))
			}
			if *pair[0] > *pair[1] {
				t.Fatalf("%s = %v, expected at most the optimum %v", name, *pair[0], *pair[1])
			}
		}
		if !math.IsInf(serving, 1) {
			runCount++
			fractionSum += *bounds.TightBoundSeconds / serving
			if *bounds.TightBoundSeconds > *bounds.BoundSeconds {
				tighterCount++
			}
		}
	})
	t.Logf("tighter than bound_seconds in %d of %d regions; mean fraction of the optimum %.3f", tighterCount, runCount, fractionSum/float64(runCount))
	if runCount >= 50 && tighterCount == 0 {
		t.Error("tight_bound_seconds never exceeded bound_seconds")
	}
}

const maxTinyInstances, maxTinyBootSeconds = 6, 3

// tinyRegion has whole seconds only. Its instances after instanceCount take no time and no power.
type tinyRegion struct {
	layout        *topology.Topology
	actual        *scenario.Scenario
	instanceCount int
}

func drawTinyRegion(t *rapid.T) tinyRegion {
	drawInt := func(label string, minimum, maximum int) int { return rapid.IntRange(minimum, maximum).Draw(t, label) }
	drawWatts := func(label string, minimum, maximum int) region.Milliwatts {
		return region.Milliwatts(drawInt(label, minimum, maximum)) * region.Watt
	}
	declared := &manifest.Manifest{Domains: []manifest.Domain{
		{Parent: region.NoDomain, Budget: drawWatts("site", 6, 14)}, {Budget: drawWatts("left", 6, 10)}, {Budget: drawWatts("right", 6, 10)},
	}}
	declared.Machines = []manifest.Machine{{Domain: 1, IdleWatts: drawWatts("idle", 0, 1)}, {Domain: 1, MaxStarts: drawInt("machineLimit", 0, 2)}, {Domain: 2}}
	instanceCount := 0
	for id := 0; instanceCount < maxTinyInstances-1; id++ {
		service := manifest.Service{Name: fmt.Sprint("s", id), Policy: manifest.NewPolicy()}
		for range drawInt("instanceCount", 1, min(4, maxTinyInstances-instanceCount)) {
			service.Instances = append(service.Instances, manifest.Instance{Machine: region.MachineID(drawInt("machine", 0, 2))})
		}
		service.MinReady, service.Priority = drawInt("minReady", 1, len(service.Instances)), drawInt("priority", 0, 1)
		service.RunWatts = drawWatts("runWatts", 0, 2)
		service.StartWatts = service.RunWatts + drawWatts("surge", 1, 4)
		service.Warmup = time.Duration(drawInt("warmup", 0, 2)) * time.Second
		service.MaxStarts, service.MaxDependentStarts = drawInt("maxStarts", 0, 2), drawInt("maxDependentStarts", 0, 2)
		service.MaxDependentLoad = drawInt("maxDependentLoad", 0, 2)
		if target := drawInt("dependency", 0, 2*id); target < id {
			service.DependsOn = []manifest.Dependency{{Service: region.ServiceID(target)}}
		}
		instanceCount += len(service.Instances)
		declared.Services = append(declared.Services, service)
	}
	if rapid.Bool().Draw(t, "hasSlack") {
		filler := manifest.Service{Name: "filler", Policy: manifest.Policy{MinReady: 1, Priority: 2}, Instances: make([]manifest.Instance, 100)}
		declared.Services = append(declared.Services, filler)
	}
	tiny := tinyRegion{topology.New(declared), scenario.NewDefault(declared), instanceCount}
	tiny.actual.Boot[2] = time.Duration(drawInt("boot", 0, maxTinyBootSeconds)) * time.Second
	for _, starts := range tiny.actual.Starts[:tiny.layout.ServiceOf[instanceCount-1]+1] {
		for index := range starts {
			starts[index].Duration = time.Duration(drawInt("duration", 1, 4)) * time.Second
		}
	}
	return tiny
}

// tinyState has 0 for an instance that has not started, and otherwise 1 plus its age in seconds,
// which stops at the end of its warmup.
type tinyState [maxTinyInstances]int

// findOptima searches all schedules breadth-first. An unreachable goal has an infinite optimum.
func (r tinyRegion) findOptima() (serving, priority0 float64) {
	serving, priority0 = math.Inf(1), math.Inf(1)
	visited := map[tinyState]bool{}
	for second, states := 0, []tinyState{{}}; len(states) > 0 && math.IsInf(serving, 1); second++ {
		if second <= maxTinyBootSeconds {
			clear(visited)
		}
		var successors []tinyState
		for index := 0; index < len(states); index++ {
			state := states[index]
			if visited[state] {
				continue
			}
			visited[state] = true
			readyCounts, successor, isValid := r.evaluateState(state)
			if !isValid {
				continue
			}
			successors = append(successors, successor)
			isUnready := func(id region.ServiceID) bool { return readyCounts[id] < r.layout.Services[id].MinReady }
			services := r.layout.ServiceOf[:r.instanceCount]
			if !slices.ContainsFunc(services, func(id region.ServiceID) bool { return isUnready(id) && r.layout.Services[id].Priority == 0 }) {
				priority0 = min(priority0, float64(second))
			}
			unreadyCount := r.instanceCount
			for _, count := range readyCounts {
				unreadyCount -= count
			}
			if !slices.ContainsFunc(services, isUnready) && unreadyCount <= len(r.layout.ServiceOf)/100 {
				serving = float64(second)
			}
			for id, service := range services {
				if state[id] == 0 && int(r.actual.Boot[r.layout.MachineOf[id]].Seconds()) <= second &&
					!slices.ContainsFunc(r.layout.Services[service].DependsOn, func(edge manifest.Dependency) bool { return isUnready(edge.Service) }) {
					states = append(states, state)
					states[len(states)-1][id] = 1
				}
			}
		}
		states = successors
	}
	return serving, priority0
}

// evaluateState returns the ready count of each service, the state one second later, and whether state
// is within all budgets and start limits.
func (r tinyRegion) evaluateState(state tinyState) (readyCounts [maxTinyInstances]int, successor tinyState, isValid bool) {
	var machineStarts, serviceStarts, dependentStarts, dependentLoads [maxTinyInstances]int
	draws, isValid := slices.Clone(r.layout.IdleDraw), true
	countStart := func(count *int, limit int) {
		*count++
		isValid = isValid && (limit == 0 || *count <= limit)
	}
	for id := range region.InstanceID(r.instanceCount) {
		successor[id] = state[id]
		if state[id] == 0 {
			continue
		}
		serviceID, machine := r.layout.ServiceOf[id], r.layout.MachineOf[id]
		service := &r.layout.Services[serviceID]
		sinceReady, watts := time.Duration(state[id]-1)*time.Second-getStart(r.layout, r.actual, id).Duration, service.RunWatts
		if sinceReady < service.Warmup {
			successor[id]++
			watts = service.StartWatts
			for _, edge := range service.DependsOn {
				countStart(&dependentLoads[edge.Service], r.layout.Services[edge.Service].MaxDependentLoad)
			}
		}
		for _, domain := range r.layout.Ancestors[machine] {
			draws[domain] += watts
			isValid = isValid && draws[domain] <= r.layout.Domains[domain].Budget
		}
		if sinceReady >= 0 {
			readyCounts[serviceID]++
			continue
		}
		countStart(&machineStarts[machine], r.layout.Machines[machine].MaxStarts)
		countStart(&serviceStarts[serviceID], service.MaxStarts)
		for _, edge := range service.DependsOn {
			countStart(&dependentStarts[edge.Service], r.layout.Services[edge.Service].MaxDependentStarts)
		}
	}
	return readyCounts, successor, isValid
}
