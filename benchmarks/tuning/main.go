// Command tuning simulates one generated region with switches of the default policy.
//
// Usage: tuning PROFILE SEED SCALE NAME=VALUE,...
package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"lumen/internal/digraph"
	"lumen/internal/history"
	"lumen/internal/ledger"
	"lumen/internal/manifest"
	"lumen/internal/plan"
	"lumen/internal/region"
	"lumen/internal/rehearsal"
	"lumen/internal/scenario"
	"lumen/internal/scheduler"
	"lumen/internal/simulation"
	"lumen/internal/verify/topology"
	"lumen/internal/workload"
)

func main() {
	seed, _ := strconv.ParseUint(os.Args[2], 10, 64)
	scale, _ := strconv.ParseFloat(os.Args[3], 64)
	switches := scheduler.Tuning
	switches["cycles"] = 4
	for setting := range strings.SplitSeq(os.Args[4], ",") {
		name, value, _ := strings.Cut(setting, "=")
		switches[name], _ = strconv.ParseFloat(value, 64)
	}
	declared, played, err := workload.Generate(workload.Options{Profile: os.Args[1], Seed: seed, Scale: scale, UniformPriorities: switches["priorities"] == 0})
	if err != nil {
		log.Fatal(err)
	}
	editManifest(declared, switches)
	if switches["edges"] > 0 {
		printEdgeCounts(declared)
		return
	}
	digraph.Variant = int(switches["cycles"])
	config := simulation.NewConfig(declared, played)
	config.Coordinator.Scheduler.Policy = scheduler.Policy(switches["policy"])
	if sigma, isSet := switches["recorded"]; isSet {
		config.RecordedDurations = listMeans(declared, played, sigma)
	}
	var draw region.Milliwatts
	config.Recorder = func(event history.Event) {
		switch service := &declared.Services[event.Service]; {
		case event.Kind == history.ProcessStart && event.Generation > 0:
			if start := played.Starts[event.Service][event.Index]; start.Failures == 0 {
				draw += service.StartWatts
			}
		case event.Kind == history.ProcessWarm || event.Kind == history.ProcessReady && service.Warmup == 0:
			if draw += service.RunWatts; played.Starts[event.Service][event.Index].Failures == 0 {
				draw -= service.StartWatts
			}
		}
	}
	if switches["timeline"] == 0 {
		config.Recorder = nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var timeline []string
	config.ReportProgress = func(elapsed time.Duration, progress rehearsal.Progress) {
		if site := &config.Plan.Domains[0]; config.Recorder != nil && elapsed%(50*time.Second) == 0 {
			timeline = append(timeline, fmt.Sprintf("%.0f:%d/%.1f/%d", elapsed.Seconds(), int64(100*draw/(site.Budget-site.IdleWatts)),
				100*float64(progress.InstancesReady)/float64(progress.InstancesStartable), progress.ServicesReachable-progress.ServicesReady))
		}
		if progress.Serving && switches["complete"] == 0 {
			cancel()
		}
	}
	if file, err := os.Create(os.Getenv("CPU_PROFILE")); err == nil && pprof.StartCPUProfile(file) == nil {
		defer pprof.StopCPUProfile()
	}
	start := time.Now()
	result, _ := simulation.Run(ctx, config)
	fmt.Println(strings.Join(os.Args[1:], " "), *result.ServingSeconds, *result.TightBoundSeconds, time.Since(start).Seconds(), timeline)
}

func printEdgeCounts(declared *manifest.Manifest) {
	for digraph.Variant = range 8 {
		compiled := plan.Compile(declared)
		backward := slices.DeleteFunc(slices.Clone(compiled.Edges), func(edge plan.Edge) bool { return edge.To < edge.From })
		readyTimes, total := make([]time.Duration, len(compiled.Services)), 0.0
		for _, id := range compiled.Order {
			for _, edge := range compiled.Services[id].Dependencies {
				readyTimes[id] = max(readyTimes[id], readyTimes[compiled.Edges[edge].To])
			}
			readyTimes[id] += compiled.Services[id].StartEstimate
			total += readyTimes[id].Seconds()
		}
		fmt.Println("variant", digraph.Variant, "broken", len(compiled.BrokenEdges), "kept backward", len(backward),
			"longest", slices.Max(readyTimes).Seconds(), "mean", total/float64(len(readyTimes)))
	}
}

func editManifest(declared *manifest.Manifest, switches map[string]float64) {
	if switches["nocyclic"] > 0 {
		layout := topology.New(declared)
		for id := range declared.Services {
			declared.Services[id].DependsOn = slices.Concat(layout.Hard[id], layout.Soft[id])
		}
	}
	for id := range declared.Services {
		service := &declared.Services[id]
		if switches["nobackward"] > 0 {
			service.DependsOn = slices.DeleteFunc(service.DependsOn, func(edge manifest.Dependency) bool { return int(edge.Service) > id })
		}
		if switches["noestimates"] > 0 {
			service.StartEstimate = manifest.NewPolicy().StartEstimate
		}
	}
}

// listMeans returns the true mean durations, each times a log-normal factor.
func listMeans(declared *manifest.Manifest, played *scenario.Scenario, sigma float64) (means []ledger.StartDuration) {
	random := rand.New(rand.NewPCG(1, 1))
	for id, starts := range played.Starts {
		var total time.Duration
		for _, start := range starts {
			if start.Duration != scenario.Never {
				total += start.Duration
			}
		}
		mean := float64(total) / float64(len(starts)) * math.Exp(sigma*random.NormFloat64())
		means = append(means, ledger.StartDuration{Service: region.ServiceID(id), Estimate: declared.Services[id].StartEstimate, Mean: time.Duration(mean)})
	}
	return means
}
