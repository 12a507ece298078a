// Command tuning compares variants of the default policy: tuning SCALE SEEDS PROFILES VARIANT...
// A variant is a list such as margin=0.1,observe=1. Each prints serving_seconds over the tight bound.
package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lumen/internal/scheduler"
	"lumen/internal/simulation"
	"lumen/internal/workload"
)

func main() {
	scale, _ := strconv.ParseFloat(os.Args[1], 64)
	seedCount, _ := strconv.Atoi(os.Args[2])
	profiles := strings.Split(os.Args[3], ",")
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(runtime.NumCPU())
	base := ""
	for _, variant := range os.Args[4:] {
		if rest, found := strings.CutPrefix(variant, "base:"); found {
			base, variant = rest, "base"
		}
		tuning := scheduler.Tuning{}
		for pair := range strings.SplitSeq(base+","+variant, ",") {
			key, value, found := strings.Cut(pair, "=")
			if tuning[key] = 1; found {
				tuning[key], _ = strconv.ParseFloat(value, 64)
			}
		}
		ratios, priority0, remaining := make([]float64, len(profiles)), 0.0, len(profiles)*seedCount
		for job := range remaining {
			group.Go(func() error {
				index := job / seedCount
				declared, played, err := workload.Generate(workload.Options{
					Seed: uint64(1 + job%seedCount), Scale: scale, Profile: profiles[index], UniformPriorities: tuning["P"] == 0,
				})
				if err != nil {
					return err
				}
				config := simulation.NewConfig(declared, played)
				config.Coordinator.Scheduler.Tuning, config.Coordinator.Scheduler.Policy = tuning, scheduler.Policy(tuning["policy"])
				result, err := simulation.Run(context.Background(), config)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil || result.ServingSeconds == nil {
					ratios[index] = math.NaN()
				} else {
					ratios[index] += *result.ServingSeconds / *result.TightBoundSeconds / float64(seedCount)
					if tuning["P"] > 0 {
						priority0 += *result.Priority0Seconds / *result.Priority0BoundSeconds / float64(seedCount*len(profiles))
					}
				}
				if remaining--; remaining == 0 {
					mean := 0.0
					for i := range ratios {
						ratios[i] = (ratios[i] - 1) * 1000
						mean += ratios[i] / float64(len(ratios))
					}
					fmt.Printf("%s %.0f %.0f %.3g\n", variant, ratios, mean, priority0)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		fmt.Println(err)
	}
}
