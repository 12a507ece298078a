// Command overload simulates generated regions whose dependencies behave otherwise than a scenario file can say, and
// prints one CSV row for each. The reference is the true manifest without inference (journal/windows.md).
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/server/coordinator"
)

const (
	recoveryTimeLimit = 90 * time.Minute
	// The second power cut begins this long after the first recovery, and lasts as long.
	cutTime = 2 * time.Minute
)

var (
	variantNames   = flag.String("variants", "generated", "any of "+strings.Join(slices.Sorted(maps.Keys(variants)), ","))
	profileNames   = flag.String("profiles", workload.DefaultProfile, "as for lumen generate, separated by commas")
	errorKinds     = flag.String("errors", workload.CapacityErrors, "as for lumen generate; may be empty")
	scale          = flag.Float64("scale", 0.1, "as for lumen generate")
	firstSeed      = flag.Uint64("first-seed", 1, "of the regions")
	seedCount      = flag.Uint64("seeds", 20, "regions for each variant and profile")
	jobCount       = flag.Int("jobs", 4, "concurrent simulations")
	hasSecondCut   = flag.Bool("second-recovery", false, "also cut the power after each recovery, and time the next")
	cacheDirectory = flag.String("cache", "", "an existing directory for the results of the references")
	isVerbose      = flag.Bool("verbose", false, "log each capacity, collapse and change of a window")
	disabled       ledger.Inferences
)

// outcome has 0 for a time that was not reached.
type outcome struct {
	Seconds, Priority0Seconds, SecondSeconds, LongestCollapseSeconds float64
	CollapseCount, SecondCollapseCount, PreemptionCount              int
}

func simulate(declared *manifest.Manifest, actual *scenario.Scenario, disabled ledger.Inferences, powerOnTime time.Duration) (measured outcome) {
	config := simulation.NewConfig(declared, actual)
	config.Coordinator.Scheduler.DisabledInferences, config.TimeLimit = disabled, powerOnTime+recoveryTimeLimit
	config.ObserveEntry = func(now clock.Instant, _ *coordinator.Coordinator, changes *ledger.Changes) {
		for _, w := range changes.Windows {
			if *isVerbose {
				log.Printf("%.0f s: window of %s (own: %v) is %v at %d: %v", now.Sub(0).Seconds(), declared.Services[w.Service].Name, w.IsOwn, w.State, w.Limit, w.Overload)
			}
		}
	}
	result, _ := simulation.Run(context.Background(), config) // the measures also hold at the time limit
	if result.Violations > 0 {
		log.Fatalf("region %s: %s", declared.Region, result.FormatViolations())
	}
	getSeconds := func(seconds *float64) float64 { return max(0, *cmp.Or(seconds, new(float64))-powerOnTime.Seconds()) }
	measured = outcome{Seconds: getSeconds(result.SettledSeconds), Priority0Seconds: getSeconds(result.Priority0Seconds), PreemptionCount: result.PreemptionCount}
	if result.ServicesUnserved > 0 && len(actual.Capacities) > 0 {
		measured.Seconds = 0
	}
	for _, collapse := range result.Collapses {
		if collapse.BeginSeconds >= powerOnTime.Seconds() {
			measured.CollapseCount++
			measured.LongestCollapseSeconds = max(measured.LongestCollapseSeconds, *cmp.Or(collapse.EndSeconds, new(config.TimeLimit.Seconds()))-collapse.BeginSeconds)
		}
		if *isVerbose {
			log.Printf("collapse of %s from %.0f to %.0f s", collapse.Service, collapse.BeginSeconds, *cmp.Or(collapse.EndSeconds, new(float64)))
		}
	}
	return measured
}

func simulateRecoveries(declared *manifest.Manifest, actual *scenario.Scenario, disabled ledger.Inferences) outcome {
	first := simulate(declared, actual, disabled, 0)
	if *hasSecondCut && first.Seconds > 0 {
		cut, repeated := scenario.Fault{At: time.Duration(first.Seconds)*time.Second + cutTime, For: cutTime, Action: scenario.PowerCut}, *actual
		repeated.Faults = append(slices.Clone(actual.Faults), cut)
		second := simulate(declared, &repeated, disabled, cut.At+cut.For)
		first.SecondSeconds, first.SecondCollapseCount = second.Seconds, second.CollapseCount
	}
	return first
}

func simulateReference(name string, declared *manifest.Manifest, actual *scenario.Scenario) (reference outcome, err error) {
	cachePath := filepath.Join(*cacheDirectory, fmt.Sprint(name, "-", *errorKinds, "-", *scale, "-", *hasSecondCut))
	if data, err := os.ReadFile(cachePath); *cacheDirectory != "" && err == nil {
		return reference, json.Unmarshal(data, &reference)
	}
	reference = simulateRecoveries(workload.CorrectManifest(declared, actual), actual, ledger.AllInferences)
	data, err := json.Marshal(reference)
	if err != nil || *cacheDirectory == "" {
		return reference, err
	}
	return reference, os.WriteFile(cachePath, data, 0o644)
}

func divideTimes(seconds, referenceSeconds float64) float64 {
	return cmp.Or(seconds, math.Inf(1)) / referenceSeconds
}

func measureRegion(variant, profile string, seed uint64) error {
	declared, actual, err := workload.Generate(workload.Options{
		Seed: seed, Profile: profile, Scale: *scale, Errors: strings.FieldsFunc(*errorKinds, func(r rune) bool { return r == ',' }),
	})
	if err != nil {
		return err
	}
	variants[variant](declared, actual)
	name := fmt.Sprint(variant, ",", profile, ",", seed)
	reference, err := simulateReference(name, declared, actual)
	if err != nil {
		return err
	}
	for _, row := range actual.Capacities {
		if *isVerbose {
			log.Printf("capacity of %s: %+v", declared.Services[row.Service].Name, row)
		}
	}
	measured := simulateRecoveries(declared, actual, disabled)
	_, err = fmt.Printf("%s,%.0f,%.0f,%.3f,%.3f,%d,%.0f,%d,%d,%.3f,%d\n", name, measured.Seconds, reference.Seconds, divideTimes(measured.Seconds, reference.Seconds),
		divideTimes(measured.Priority0Seconds, reference.Priority0Seconds), measured.CollapseCount, measured.LongestCollapseSeconds,
		measured.PreemptionCount, reference.PreemptionCount, divideTimes(measured.SecondSeconds, reference.SecondSeconds), measured.SecondCollapseCount)
	return err
}

func main() {
	flag.Var(&disabled, "disable-inference", "as for lumen simulate")
	flag.Parse()
	log.SetFlags(0)
	fmt.Println("variant,profile,seed,seconds,reference_seconds,ratio,priority0_ratio,collapses,longest_collapse_seconds,preemptions,reference_preemptions,second_ratio,second_collapses")
	var jobs errgroup.Group
	jobs.SetLimit(*jobCount)
	for variant := range strings.SplitSeq(*variantNames, ",") {
		if variants[variant] == nil {
			log.Fatalf("variant %q is unknown; see -help", variant)
		}
		for profile := range strings.SplitSeq(*profileNames, ",") {
			for index := range *seedCount {
				jobs.Go(func() error { return measureRegion(variant, profile, *firstSeed+index) })
			}
		}
	}
	if err := jobs.Wait(); err != nil {
		log.Fatal(err)
	}
}
