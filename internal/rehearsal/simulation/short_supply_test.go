package simulation

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

var (
	supplyMachineCount = flag.Int("supply-machines", 120, "size of the regions of the tests with dark domains; the full one has 40000")
	supplySeedCount    = flag.Uint64("supply-seeds", 2, "number of those regions")
	supplyPercent      = flag.Int("supply-percent", 75, "the site's budget where it is short, in percent")
	supplyProfile      = flag.String("supply-profile", "", "their profile")
)

// newDarkQuarterConfig returns a generated region in which every fourth leaf domain boots after darkTime, and no start fails or hangs.
func newDarkQuarterConfig(t *testing.T, seed uint64, evidenceKind string, darkTime time.Duration) Config {
	declared, played, err := workload.Generate(workload.Options{Seed: seed, Machines: *supplyMachineCount, Profile: *supplyProfile})
	if err != nil {
		t.Fatal(err)
	}
	leafIndexes := map[region.DomainID]int{}
	for id, machine := range declared.Machines {
		if _, isKnown := leafIndexes[machine.Domain]; !isKnown {
			leafIndexes[machine.Domain] = len(leafIndexes)
		}
		played.Boot[id] = min(played.Boot[id], 5*time.Minute)
		if leafIndexes[machine.Domain]%4 == 3 {
			played.Boot[id] = darkTime
		}
	}
	for service, starts := range played.Starts {
		for index, start := range starts {
			if start.Failures != 0 || start.Duration == scenario.Never {
				starts[index] = scenario.Start{Duration: declared.Services[service].StartEstimate}
			}
		}
	}
	played.Faults, declared.Domains[0].HasSharedFeed = nil, evidenceKind == "shared_feed"
	if evidenceKind == "fence_command" {
		declared.Fencing.Command = []string{"fence_test"}
	}
	return NewConfig(declared, played)
}

// lowerMinReadyToLiveCounts leaves few services behind a dark machine, so that far more instances compete for the supply.
func lowerMinReadyToLiveCounts(config Config) Config {
	for id := range config.Manifest.Services {
		service := &config.Manifest.Services[id]
		live := slices.DeleteFunc(slices.Clone(service.Instances), func(row manifest.Instance) bool { return config.Scenario.Boot[row.Machine] == scenario.Never })
		service.MinReady = max(1, min(service.MinReady, len(live)))
	}
	return NewConfig(config.Manifest, config.Scenario)
}

// findLargestStart returns the highest start_watts of an instance, or of a whole group.
func findLargestStart(config Config) (largest region.Milliwatts) {
	for _, service := range config.Plan.Services {
		largest = max(largest, service.StartWatts)
		if service.StartTogether != manifest.TogetherNone {
			largest = max(largest, service.StartWatts*region.Milliwatts(len(service.Instances)))
		}
	}
	return largest
}

// tightenSiteBudget leaves 2% above the steady draw, and at least room for the largest start or group.
func tightenSiteBudget(config Config) Config {
	steady := config.Plan.Domains[0].IdleWatts
	for _, service := range config.Plan.Services {
		steady += service.RunWatts * region.Milliwatts(len(service.Instances))
	}
	config.Manifest.Domains[0].Budget = steady + max(steady/50, findLargestStart(config))
	return NewConfig(config.Manifest, config.Scenario)
}

// finalRegion is what runs at the end of a run, from the machines' events alone.
type finalRegion struct {
	config      Config
	isReady     map[history.Event]bool // by Service, Index and Machine
	readyCounts []int
	// By domain: what the budget leaves, and the run_watts of each effective priority.
	free  []region.Milliwatts
	draws [][5]region.Milliwatts
}

func runToFinalRegion(t *testing.T, config Config, siteBudget region.Milliwatts) (*finalRegion, Result) {
	declared := config.Manifest
	f := &finalRegion{config: config, isReady: map[history.Event]bool{}, readyCounts: make([]int, len(declared.Services)), draws: make([][5]region.Milliwatts, len(declared.Domains))}
	config.Recorder = func(event history.Event) {
		isFinished := event.Kind == history.ProcessExit && declared.Services[event.Service].Type == manifest.TypeOneshot
		if event.Kind == history.ProcessReady || event.Kind == history.ProcessExit && !isFinished {
			f.isReady[history.Event{Service: event.Service, Index: event.Index, Machine: event.Machine}] = event.Kind == history.ProcessReady
		}
	}
	result, err := Run(t.Context(), config)
	if err != nil || result.Violations > 0 {
		t.Fatalf("Run: error %v\n%s", err, formatResult(result))
	}
	for _, domain := range config.Plan.Domains {
		f.free = append(f.free, domain.Budget-domain.IdleWatts)
	}
	f.free[0] += siteBudget - declared.Domains[0].Budget
	for key, isReady := range f.isReady {
		if service := &config.Plan.Services[key.Service]; isReady {
			f.readyCounts[key.Service]++
			for _, domain := range config.Plan.GetDomainPath(key.Machine) {
				f.free[domain] -= service.GetSteadyWatts()
				f.draws[domain][service.EffectivePriority] += service.GetSteadyWatts()
			}
		}
	}
	return f, result
}

// listWaiting returns the instances of a service that lack only power.
func (f *finalRegion) listWaiting(id region.ServiceID) (waiting []region.InstanceID) {
	compiled := f.config.Plan
	isReady := func(instance region.InstanceID) bool {
		row := compiled.Instances[instance]
		return f.isReady[history.Event{Service: row.Service, Index: row.Index, Machine: row.Machine}]
	}
	for _, instance := range compiled.Services[id].Instances {
		machine := compiled.Instances[instance].Machine
		isWaiting := !isReady(instance) && f.config.Scenario.Boot[machine] != scenario.Never
		for _, edgeID := range compiled.Services[id].Dependencies {
			if edge := compiled.Edges[edgeID]; isWaiting && !edge.Soft && edge.MachineScope {
				isWaiting = !slices.ContainsFunc(compiled.ListLocalInstances(machine, edge.To), func(local region.InstanceID) bool { return !isReady(local) })
			} else if isWaiting && !edge.Soft {
				isWaiting = f.readyCounts[edge.To] >= compiled.Services[edge.To].MinReady
			}
		}
		if isWaiting {
			waiting = append(waiting, instance)
		}
	}
	if compiled.Services[id].StartTogether != manifest.TogetherNone && f.readyCounts[id]+len(waiting) < compiled.Services[id].MinReady {
		return nil
	}
	return waiting
}

// supplySummary is by effective priority.
type supplySummary struct {
	waitingCounts [5]int
	// These are the most that can be kept for the min_ready of services that wait for a dark machine.
	lateWatts, lateSurges [5]region.Milliwatts
}

// computeSurge returns what one start of a service, or of its group, draws above run_watts.
func (f *finalRegion) computeSurge(id region.ServiceID) region.Milliwatts {
	service := &f.config.Manifest.Services[id]
	return (service.StartWatts - getSteadyWatts(service)) * region.Milliwatts(countConcurrentStarts(service))
}

func (f *finalRegion) summarize() (summary supplySummary) {
	for _, id := range f.config.Plan.Order {
		service, waitingCount := &f.config.Plan.Services[id], len(f.listWaiting(id))
		summary.waitingCounts[service.EffectivePriority] += waitingCount
		if missingCount := service.MinReady - f.readyCounts[id]; missingCount > waitingCount {
			summary.lateWatts[service.EffectivePriority] += region.Milliwatts(missingCount) * service.GetSteadyWatts()
			summary.lateSurges[service.EffectivePriority] = max(summary.lateSurges[service.EffectivePriority], f.computeSurge(id))
		}
	}
	return summary
}

// A quarter of the domains is dark, and the site has a part of its budget.
func TestShortSupplyGoesToTheLiveMachinesInPriorityOrder(t *testing.T) {
	t.Parallel()
	for seed := range *supplySeedCount {
		for _, evidenceKind := range []string{"shared_feed", "fence_command"} {
			t.Run(fmt.Sprintf("%d/%s", seed+1, evidenceKind), func(t *testing.T) {
				t.Parallel()
				config := newDarkQuarterConfig(t, seed+1, evidenceKind, scenario.Never)
				if seed%2 == 0 {
					config = lowerMinReadyToLiveCounts(config)
				}
				budget := config.Manifest.Domains[0].Budget * region.Milliwatts(*supplyPercent) / 100
				config.Scenario.Faults = []scenario.Fault{{Action: scenario.SetBudget, Target: scenario.TargetDomain, Budget: budget, For: scenario.Never}}
				final, result := runToFinalRegion(t, config, budget)
				summary := final.summarize()
				t.Logf("%d of %d startable instances ready, %d services unserved; by priority, waiting %v and run_watts %v; %v of %v W free, at most %v W for late services",
					result.InstancesReady, result.InstancesStartable, result.ServicesUnserved, summary.waitingCounts, final.draws[0], final.free[0], budget, summary.lateWatts)
				final.expectPriorityOrder(t, summary)
				if text := formatResult(result); strings.Contains(text, "no progress") {
					t.Errorf("a stall has no cause:\n%s", text)
				}
			})
		}
	}
}

// expectPriorityOrder requires that no waiting instance, or missing part of min_ready, fits the site even in place of all lower priorities.
func (f *finalRegion) expectPriorityOrder(t *testing.T, summary supplySummary) {
	reportedCount := 0
	for _, id := range f.config.Plan.Order {
		service, waiting := &f.config.Plan.Services[id], f.listWaiting(id)
		missingCount := max(1, service.MinReady-f.readyCounts[id])
		available := f.free[0]
		for _, watts := range f.draws[0][service.EffectivePriority+1:] {
			available += watts
		}
		// What a late service needs yields only to the min_ready of its own priority or a higher one.
		surge := f.computeSurge(id)
		for other, higher := range f.config.Plan.Services { // the surge of a replacement is kept until it has started
			if higher.Replace != manifest.ReplaceNever && higher.EffectivePriority < service.EffectivePriority {
				surge = max(surge, f.computeSurge(region.ServiceID(other)))
			}
		}
		for other, higher := range f.config.Plan.Services { // and the room for the restart of what runs
			if f.readyCounts[other] > 0 && higher.EffectivePriority <= service.EffectivePriority {
				surge = max(surge, f.computeSurge(region.ServiceID(other)))
			}
		}
		if f.readyCounts[id] >= service.MinReady { // where all would fit, lower priorities start before the dark machines yield
			surge = service.StartWatts + findLargestStart(f.config)
		}
		for priority, watts := range summary.lateWatts {
			if priority < service.EffectivePriority || f.readyCounts[id] >= service.MinReady {
				available, surge = available-watts, max(surge, summary.lateSurges[priority])
			}
		}
		needed := region.Milliwatts(missingCount)*service.GetSteadyWatts() + surge
		if len(waiting) >= missingCount && needed <= available && reportedCount < 5 {
			reportedCount++
			t.Errorf("%s (priority %d) waits for %v W, and %v W are free or run lower priorities", f.config.Plan.FormatInstance(waiting[0]), service.EffectivePriority, needed, available)
		}
	}
}

func TestGeneratedRegionRecoversFromALateQuarterAndASecondPowerCut(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	for seed := range *supplySeedCount {
		for evidenceKind, cutTime := range map[string]time.Duration{"shared_feed": 15 * time.Minute, "fence_command": 25 * time.Minute} {
			t.Run(fmt.Sprintf("%d/%s", seed+1, evidenceKind), func(t *testing.T) {
				t.Parallel()
				config := tightenSiteBudget(newDarkQuarterConfig(t, seed+1, evidenceKind, 20*time.Minute))
				config.Scenario.Faults = []scenario.Fault{{At: cutTime, Action: scenario.PowerCut, For: time.Minute}}
				_, result := runToFinalRegion(t, config, config.Manifest.Domains[0].Budget)
				if result.CompleteSeconds == nil {
					t.Fatalf("expected a full recovery:\n%s", formatResult(result))
				}
				t.Logf("%d instances ready after %.0f s, %d services unserved", result.InstancesReady, *result.CompleteSeconds, result.ServicesUnserved)
			})
		}
	}
}
