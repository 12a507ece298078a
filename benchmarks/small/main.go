// Command small simulates small random regions, and reports how often the default policy is far behind a reference policy.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/scheduler"
)

func main() {
	firstSeed := flag.Uint64("seed", 1, "seed of the first region")
	regionCount := flag.Int("regions", 2000, "number of regions")
	sigma := flag.Float64("sigma", 0, "sigma of the log-normal error of each start_estimate; instances differ by half of it")
	outputDirectory := flag.String("output", "", "write the first region and its scenario to this directory, and simulate nothing")
	flag.Parse()
	if *outputDirectory != "" {
		declared, actual := workload.GenerateSmall(*firstSeed, *sigma)
		_, manifestErr := manifest.Write(*outputDirectory, declared)
		_, scenarioErr := scenario.Write(*outputDirectory, declared, actual)
		if err := errors.Join(manifestErr, scenarioErr); err != nil {
			log.Fatal(err)
		}
		return
	}

	ratios := make([]float64, *regionCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range ratios {
		group.Go(func() (err error) {
			ratios[index], err = comparePolicies(*firstSeed+uint64(index), *sigma)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	var logSum float64
	var over15Count, over50Count int
	for index, ratio := range ratios {
		logSum += math.Log(ratio)
		if ratio > 1.15 {
			over15Count++
			log.Printf("seed %d: %.2f", *firstSeed+uint64(index), ratio)
		}
		if ratio > 1.5 {
			over50Count++
		}
	}
	worst := slices.Max(ratios)
	fmt.Printf("%d regions against the best reference policy: %d over 15%% behind, %d over 50%%, worst ratio %.2f (seed %d), geometric mean %.3f\n",
		len(ratios), over15Count, over50Count, worst, *firstSeed+uint64(slices.Index(ratios, worst)), math.Exp(logSum/float64(len(ratios))))
}

// comparePolicies returns the default policy's serving_seconds divided by the least of the reference policies.
func comparePolicies(seed uint64, sigma float64) (ratio float64, err error) {
	config := simulation.NewConfig(workload.GenerateSmall(seed, sigma))
	var seconds []float64
	for _, policy := range []scheduler.Policy{scheduler.PolicyDefault, scheduler.PolicyEager, scheduler.PolicyCriticalPath, scheduler.PolicyBarrier} {
		config.Coordinator.Scheduler.Policy = policy
		result, err := simulation.Run(context.Background(), config)
		if err != nil || result.HasFindings() || result.ServingSeconds == nil {
			return 0, fmt.Errorf("seed %d under policy %v did not recover: %+v, error %w", seed, policy, result.Measures, err)
		}
		seconds = append(seconds, *result.ServingSeconds)
	}
	return seconds[0] / slices.Min(seconds[1:]), nil
}
