package inspect

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

var (
	benchmarkScale    = flag.Float64("scale", 0.05, "size of the benchmarks' regions")
	benchmarkSeeds    = flag.String("seeds", "101,102", "their seeds; the forecast was developed on 1 and 2")
	benchmarkJobs     = flag.Int("jobs", 1, "number of simulations at once")
	benchmarkProfiles = flag.String("profiles",
		"mixed,site-power,steady-draw,leaf-power,machine-limits,service-limits,dependent-limits,deep-graph", "their profiles")
)

// statusRun describes the answers of lumen status, taken once per simulated minute of a recovery.
type statusRun struct {
	servingSeconds float64
	// relativeErrors are those of the predicted serving_seconds, from a third of the way through.
	relativeErrors []float64
	maxLatency     time.Duration
}

func measureStatus(t testing.TB, options workload.Options) (run statusRun, err error) {
	var predictions []float64 // by minute, from 1
	servingMinutes := 0
	result, err := runGenerated(t, options, func(leader *observedLeader) bool {
		if leader.elapsed%time.Minute == 0 {
			start := time.Now()
			progress := leader.diagnoseLedger().GetProgress()
			run.maxLatency = max(run.maxLatency, time.Since(start))
			predictions = append(predictions, leader.elapsed.Seconds()+cmp.Or(progress.Forecast, &client.Forecast{}).ServingSeconds)
			servingMinutes++
			if progress.State != client.StateServing {
				servingMinutes = 0
			}
		}
		return servingMinutes < 3
	})
	if err != nil || result.ServingSeconds == nil {
		return run, fmt.Errorf("region %+v did not reach serving: %w", options, err)
	}
	run.servingSeconds = *result.ServingSeconds
	for index, predicted := range predictions {
		if elapsed := 60 * float64(index+1); elapsed >= run.servingSeconds/3 && elapsed < run.servingSeconds {
			run.relativeErrors = append(run.relativeErrors, predicted/run.servingSeconds-1)
		}
	}
	return run, nil
}

func TestForecastFollowsSimulatedRecovery(t *testing.T) {
	testsupport.SkipIfShort(t)
	run, err := measureStatus(t, workload.Options{Profile: "site-power", Scale: 0.02, Seed: 1})
	if err != nil || slices.Min(run.relativeErrors) < -0.15 || slices.Max(run.relativeErrors) > 0.15 {
		t.Errorf("relative errors = %.2f, error %v; expected all within 15%%", run.relativeErrors, err)
	}
}

func BenchmarkStatusThroughRecovery(b *testing.B) {
	fmt.Println("profile,seed,serving_seconds,forecasts,within_15_percent,lowest_error_percent,highest_error_percent,max_status_ms")
	var group errgroup.Group
	group.SetLimit(*benchmarkJobs)
	for seedText := range strings.SplitSeq(*benchmarkSeeds, ",") {
		seed, err := strconv.ParseUint(seedText, 10, 64)
		if err != nil {
			b.Fatal(err)
		}
		for profile := range strings.SplitSeq(*benchmarkProfiles, ",") {
			group.Go(func() error {
				run, err := measureStatus(b, workload.Options{Profile: profile, Scale: *benchmarkScale, Seed: seed})
				if all := run.relativeErrors; err == nil {
					accurate := slices.DeleteFunc(slices.Clone(all), func(relativeError float64) bool { return math.Abs(relativeError) > 0.15 })
					fmt.Printf("%s,%d,%.0f,%d,%d,%.1f,%.1f,%d\n", profile, seed, run.servingSeconds,
						len(all), len(accurate), 100*slices.Min(all), 100*slices.Max(all), run.maxLatency.Milliseconds())
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}
