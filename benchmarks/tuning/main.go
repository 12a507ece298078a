// Command tuning simulates generated regions under the experimental switches of the environment.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"strings"

	"lumen.example/lumen.git/internal/base/hugepage"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"time"
)

func main() {
	profiles, scale, seed, count := flag.String("profiles", "mixed", ""), flag.Float64("scale", 0.05, ""), flag.Uint64("seed", 1, ""), flag.Uint64("count", 1, "")
	share, policy, oracle := flag.Float64("share", 0, ""), flag.String("policy", "default", ""), flag.Bool("oracle", false, "")
	attribute, boundOnly, profilePath := flag.Bool("attribute", false, ""), flag.Bool("bound", false, ""), flag.String("cpuprofile", "", "")
	label, priorities := flag.String("label", "-", ""), flag.Bool("priorities", false, "")
	flat, noEdges := flag.Bool("flat", false, ""), flag.Bool("noedges", false, "")
	flag.Parse()
	go hugepage.AdviseHeap(context.Background())
	if *profilePath != "" {
		file, _ := os.Create(*profilePath)
		_ = pprof.StartCPUProfile(file)
		defer pprof.StopCPUProfile()
	}
	for _, profile := range strings.Split(*profiles, ",") {
		for s := *seed; s < *seed+*count; s++ {
			declared, played, err := workload.Generate(workload.Options{Profile: profile, Seed: s, Scale: *scale, UniformPriorities: !*priorities, PreparedShare: *share})
			if err != nil {
				panic(err)
			}
			for id := range declared.Services {
				for index, start := range played.Starts[id] {
					if start.Duration == scenario.Never && os.Getenv("NOHANG") != "" {
						played.Starts[id][index].Duration = declared.Services[id].StartEstimate
					}
				}
				if *noEdges {
					declared.Services[id].DependsOn = nil
				}
				var total, n time.Duration
				for _, start := range played.Starts[id] {
					if start.Duration != scenario.Never {
						total, n = total+start.Duration, n+1
					}
				}
				for index := 0; *flat && n > 0 && index < len(played.Starts[id]); index++ {
					played.Starts[id][index] = scenario.Start{Duration: total / n, PrepareDuration: time.Duration(*share * float64(total/n))}
				}
			}
			layout := topology.New(declared)
			if *boundOnly {
				start := time.Now()
				bounds := measure.ComputeBounds(layout, played)
				fmt.Printf("%s %s %d %.0f %.0f %v\n", *label, profile, s, *bounds.TightBoundSeconds, *bounds.BoundSeconds, time.Since(start))
				continue
			}
			for id := range declared.Services {
				var total, n time.Duration
				for _, start := range played.Starts[id] {
					if start.Duration != scenario.Never {
						total, n = total+start.Duration, n+1
					}
				}
				if *oracle && n > 0 {
					declared.Services[id].StartEstimate = total / n
				}
			}
			config := simulation.NewConfig(declared, played)
			_ = config.Coordinator.Scheduler.Policy.Set(*policy)
			var events []history.Event
			if *attribute {
				config.Recorder = func(event history.Event) { events = append(events, event) }
			}
			if os.Getenv("LAST") != "" {
				config.Recorder = func(e history.Event) {
					if e.Kind == history.ProcessReady && e.Time.Sub(0) > 4300*time.Second {
						fmt.Println(e.Time.Sub(0).Seconds(), declared.Services[e.Service].Name, len(played.Starts[e.Service]), declared.Services[e.Service].StartEstimate, played.Starts[e.Service][0].Duration, played.Starts[e.Service][e.Index], played.Boot[e.Machine], declared.Machines[e.Machine].MaxStarts)
					}
				}
			}
			measure.SkipsBounds = *profilePath == ""
			result, err := simulation.Run(context.Background(), config)
			if err != nil || result.SettledSeconds == nil || result.CompleteSeconds == nil {
				fmt.Println("FAILED", *label, profile, s, err)
				continue
			}
			fmt.Printf("%s %s %d %.0f %.0f\n", *label, profile, s, *result.SettledSeconds, *result.CompleteSeconds)
			if *attribute {
				measure.Attribute(layout, played, events, *result.SettledSeconds)
			}
		}
	}
}
