// Command tuning simulates one generated region under the switches in its environment.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/tuning"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/scheduler"
	"lumen.example/lumen.git/internal/server/coordinator"
)

func main() {
	begin := time.Now()
	declared, actual, err := workload.Generate(workload.Options{
		Profile: os.Getenv("PROFILE"), Seed: uint64(tuning.GetValue("SEED", 1)), Scale: tuning.GetValue("SCALE", 1),
		PreparedShare: tuning.GetValue("SHARE", 0), UniformPriorities: tuning.GetValue("UNIFORM", 1) > 0,
	})
	if err != nil {
		log.Fatal(err)
	}
	if file, err := os.Create(os.Getenv("CPU_PROFILE")); err == nil {
		_ = pprof.StartCPUProfile(file)
		defer pprof.StopCPUProfile()
	}
	if tuning.GetValue("FASTEST", 0) > 0 {
		declared.Orchestrator.BreakCycles = manifest.BreakFastest
	}
	if tuning.GetValue("FLAT", 0) > 0 { // every instance takes the mean of its service
		for _, starts := range actual.Starts {
			var total time.Duration
			for _, start := range starts {
				total += min(start.Duration, time.Hour)
			}
			for index := range starts {
				starts[index].Duration = total / time.Duration(len(starts))
			}
		}
	}
	if tuning.GetValue("DROPBROKEN", 0) > 0 { // the bounds then count every kept edge
		for _, edge := range plan.Compile(declared).BrokenEdges {
			service := &declared.Services[edge.From]
			service.DependsOn = slices.DeleteFunc(service.DependsOn, func(other manifest.Dependency) bool { return other.Soft && other.Service == edge.To })
		}
	}
	if tuning.GetValue("DROPFORCED", 0) > 0 { // the soft edges that close a cycle with hard edges alone
		closures, layout := make([]bitset.BitSet, len(declared.Services)), topology.New(declared)
		for _, id := range layout.Order {
			for _, edge := range layout.Hard[id] {
				closures[id].Set(uint(edge.Service)).InPlaceUnion(&closures[edge.Service])
			}
		}
		for id := range declared.Services {
			service := &declared.Services[id]
			service.DependsOn = slices.DeleteFunc(service.DependsOn, func(edge manifest.Dependency) bool { return closures[edge.Service].Test(uint(id)) })
		}
	}
	for id := 0; id < len(declared.Services) && os.Getenv("NOEDGES") != ""; id++ {
		declared.Services[id].DependsOn = nil
	}
	var result simulation.Result
	if tuning.GetValue("BOUNDS", 0) > 0 {
		result.Bounds = measure.ComputeBounds(topology.New(declared), actual)
	} else {
		config := simulation.NewConfig(declared, actual)
		config.Seed, config.EmptyLedger = 1, tuning.GetValue("EMPTY", 0) > 0
		config.Coordinator.Scheduler.Policy = scheduler.Policy(tuning.GetValue("POLICY", 0))
		if tuning.GetValue("TIMELINE", 0) > 0 {
			addTimeline(&config)
		}
		if result, err = simulation.Run(context.Background(), config); err != nil {
			log.Fatal(err)
		}
	}
	for _, seconds := range []*float64{result.BoundSeconds, result.TightBoundSeconds, result.SettledSeconds, result.CompleteSeconds, result.Priority0Seconds} {
		if seconds == nil {
			seconds = new(0.0)
		}
		fmt.Printf("%.0f ", *seconds)
	}
	fmt.Printf("%.1f %d\n", time.Since(begin).Seconds(), result.Violations)
}

// addTimeline prints the use of the leaf domains with the lowest budgets, or of the site.
func addTimeline(config *simulation.Config) {
	var state *ledger.State
	config.ObserveEntry = func(_ clock.Instant, applier *coordinator.Coordinator, _ *ledger.Changes) { state = applier.State() }
	wasSettled, wasFull := false, map[region.DomainID]bool{}
	config.ReportProgress = func(elapsed time.Duration, progress rehearsal.Progress) {
		if wasSettled || state == nil || elapsed%(150*time.Second) != 0 && !progress.Settled {
			return
		}
		wasSettled = progress.Settled
		compiled := state.Plan()
		steady, idleCounts := make([]float64, len(compiled.Domains)), make([]int, len(compiled.Domains))
		for id, placement := range compiled.Instances {
			for _, domain := range compiled.GetDomainPath(placement.Machine) {
				if state.GetInstance(region.InstanceID(id)).Phase == region.PhaseIdle {
					idleCounts[domain]++
				} else {
					steady[domain] += float64(compiled.Services[placement.Service].GetSteadyWatts())
				}
			}
		}
		var capacity, free, headroom float64
		var rows []string
		var idleCount int
		for id := range region.DomainID(len(compiled.Domains)) {
			own, unused := float64(state.GetBudget(id)-state.GetIdleDraw(id)), float64(state.GetBudget(id)-state.GetDraw(id))
			if wasFull[id] = wasFull[id] || unused < 0.02*own; wasFull[id] {
				capacity, free, headroom, idleCount = capacity+own, free+unused, headroom+own-steady[id], idleCount+idleCounts[id]
				rows = append(rows, fmt.Sprintf("%4d:%.0f%%", idleCounts[id], 100*(own-steady[id])/own))
			}
		}
		fmt.Printf("%5.0f full %d headroom %.2f unused %.2f idle %d preparing %d; %v\n", elapsed.Seconds(), len(rows), headroom/capacity, free/headroom, idleCount, state.CountOpenPreparations(), progress)
		if slices.Sort(rows); wasSettled {
			fmt.Println(rows)
		}
	}
}
