package rehearsal

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// generateValidRun returns a generated region and a history in which each service starts after all of
// its dependencies. It removes the start limits and sets each budget to the domain's peak draw.
func generateValidRun(t testing.TB, options workload.Options) (Config, []history.Event) {
	declared, played, err := workload.Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	for id := range declared.Services {
		service := &declared.Services[id]
		service.MaxStarts, service.MaxDependentStarts, service.StartTogether = 0, 0, manifest.TogetherNone
		for index := range service.Instances {
			played.Starts[id][index].Failures = 0
		}
	}
	var events []history.Event
	for id, boot := range played.Boot {
		declared.Machines[id].MaxStarts = 0
		if boot != scenario.Never {
			events = append(events, history.Event{Time: clock.Instant(boot), Kind: history.MachineBoot, Machine: region.MachineID(id)})
		}
	}
	layout := topology.New(declared)
	startable, finished := measure.Analyze(layout, played).Startable, make([]clock.Instant, len(declared.Services))
	events = slices.Grow(events, 3*len(startable))
	for _, id := range layout.Order {
		for _, edge := range slices.Concat(layout.Hard[id], layout.Soft[id]) {
			finished[id] = max(finished[id], finished[edge.Service])
		}
		service := &declared.Services[id]
		gate := finished[id].Add(time.Duration(min(1, len(layout.Soft[id]))) * service.SoftTimeout)
		for index, instance := range service.Instances {
			event := history.Event{Service: id, Index: region.InstanceIndex(index), Machine: instance.Machine, Generation: 1}
			if !startable[layout.GetInstanceID(id, event.Index)] {
				continue
			}
			// Budget holds the change of the draw until setPeakBudgets clears it.
			addEvent := func(kind history.Kind, delay time.Duration, change region.Milliwatts) {
				event.Kind, event.Time, event.Budget = kind, event.Time.Add(delay), change
				events = append(events, event)
			}
			event.Time = max(gate, clock.Instant(played.Boot[instance.Machine]+service.SoftTimeout))
			addEvent(history.ProcessStart, 0, service.StartWatts)
			addEvent(history.ProcessReady, played.Starts[id][index].Duration, 0)
			if service.Warmup > 0 {
				addEvent(history.ProcessWarm, service.Warmup, 0)
			}
			events[len(events)-1].Budget = service.RunWatts - service.StartWatts
			finished[id] = max(finished[id], event.Time)
		}
	}
	slices.SortStableFunc(events, func(left, right history.Event) int { return cmp.Compare(left.Time, right.Time) })
	setPeakBudgets(layout, events)
	return Config{Manifest: declared, Scenario: played}, events
}

func setPeakBudgets(layout *topology.Topology, events []history.Event) {
	draw := slices.Clone(layout.IdleDraw)
	for id := range layout.Domains {
		layout.Domains[id].Budget = draw[id]
	}
	for index, event := range events {
		for _, domain := range layout.Ancestors[event.Machine] {
			draw[domain] += event.Budget
			layout.Domains[domain].Budget = max(layout.Domains[domain].Budget, draw[domain])
		}
		events[index].Budget = 0
	}
}

// P1, P2 and P3: the observer, the history file and the trace must each show every mutation.
func TestSeededMutationsAreCaught(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			config, valid := generateValidRun(t, workload.Options{Seed: seed, Machines: 20, Instances: 300, Services: 40, HardCycles: int(seed % 2)})
			result := expectRule(t, config, valid, "")
			if result.CompleteSeconds == nil || *result.ServingSeconds < *result.BoundSeconds {
				t.Errorf("the valid run is incomplete or beats its bound: %+v", result.Measures)
			}
			random, layout := rand.New(rand.NewPCG(seed, 0)), topology.New(config.Manifest)
			var gatedStarts []int
			for index, event := range valid {
				if event.Kind == history.ProcessStart && slices.ContainsFunc(layout.Hard[event.Service], func(edge manifest.Dependency) bool { return !edge.MachineScope }) {
					gatedStarts = append(gatedStarts, index)
				}
			}
			index := gatedStarts[random.IntN(len(gatedStarts))]
			early, second, exit := valid[index], valid[index], valid[index]
			early.Time, second.Generation, exit.Kind = 0, 2, history.ProcessExit
			expectRule(t, config, slices.Concat([]history.Event{early}, valid[:index], valid[index+1:]), "hard_dependency")
			expectRule(t, config, slices.Insert(slices.Clone(valid), index+1, second), "duplicate")
			expectRule(t, config, slices.Insert(slices.Clone(valid), index+1, exit, valid[index]), "generation")
			ancestors := layout.Ancestors[valid[index].Machine]
			config.Manifest.Domains[ancestors[random.IntN(len(ancestors))]].Budget--
			expectRule(t, config, valid, "budget")
		})
	}
}

// expectRule checks that the run breaks the named rule, or none if that is empty, in each form of its record.
func expectRule(t *testing.T, config Config, events []history.Event, rule string) Result {
	t.Helper()
	records := map[string]*bytes.Buffer{"trace": {}, "history": {}}
	config.Trace, config.History = records["trace"], records["history"]
	result, _ := observeEvents(t, config, events)
	reports := map[string]verify.Report{"observer": result.Report}
	for name, record := range records {
		path := filepath.Join(t.TempDir(), name)
		err := os.WriteFile(path, record.Bytes(), 0o600)
		if err == nil {
			reports[name], err = verify.CheckFile(config.Manifest, path, verify.FileOptions{Scenario: config.Scenario})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for name, report := range reports {
		if rule == "" && report.Violations > 0 || rule != "" && report.ViolationsByRule[rule] == 0 {
			t.Errorf("%s: expected broken rule %q, actual %s", name, rule, report.FormatViolations())
		}
	}
	return result
}

// BenchmarkFullRegion observes a cold start of 2.1M instances, with and without writing its records.
func BenchmarkFullRegion(b *testing.B) {
	config, events := generateValidRun(b, workload.Options{Seed: 1})
	readUsage := func() (cpuSeconds, allocatedMegabytes float64) {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9, float64(memory.TotalAlloc) / 1e6
	}
	for _, output := range []io.Writer{nil, io.Discard} {
		b.Run(fmt.Sprint("records=", output != nil), func(b *testing.B) {
			config.Trace, config.History = output, output
			cpuBefore, memoryBefore := readUsage()
			for b.Loop() {
				if result, _ := observeEvents(b, config, events); result.ServingSeconds == nil {
					b.Fatal(result.Reasons, result.FormatViolations())
				}
			}
			cpuAfter, memoryAfter := readUsage()
			b.ReportMetric((cpuAfter-cpuBefore)/float64(b.N), "cpu-s/op")
			b.ReportMetric((memoryAfter-memoryBefore)/float64(b.N), "allocated-MB/op")
			b.ReportMetric(float64(len(events)), "events/op")
		})
	}
}
