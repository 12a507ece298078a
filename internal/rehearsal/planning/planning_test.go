package planning

import (
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

func runOrFail(t *testing.T, config simulation.Config, options Options) (simulation.Result, Analyses) {
	t.Helper()
	result, analyses, err := Run(t.Context(), config, options)
	if err != nil || result.Violations > 0 || analyses.HasViolations() {
		t.Fatalf("Run(%+v): error %v, %d violations, analyses %+v", options, err, result.Violations, analyses)
	}
	return result, analyses
}

func newGeneratedConfig(t *testing.T, options workload.Options) simulation.Config {
	t.Helper()
	declared, played, err := workload.Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	return simulation.NewConfig(declared, played)
}

func TestCriticalPathAndBestChange(t *testing.T) {
	// Machines boot at 10 s, and a start takes 30 s by default.
	for _, test := range []struct {
		name, services, faults string
		expected               TimeSplit
		expectedChange         string
		expectedSaving         float64
	}{
		{"chain", `{name: db, machines: [m1], start_estimate: 40s}, {name: app, machines: [m2], depends_on: [db]}, {name: other, machines: [m1]}`, "",
			TimeSplit{Boot: 10, Dependencies: 40, Starting: 30}, "remove the dependency of app on db", 30},
		{"machine scope", `{name: db, machines: [m1], start_estimate: 200s}, {name: app, machines: [m1], depends_on: [{service: db, scope: machine}]}`, "",
			TimeSplit{Boot: 10, Dependencies: 200, Starting: 30}, "halve the start time of db", 100},
		{"soft_timeout", `{name: db, machines: [m1], start_estimate: 130s}, {name: app, machines: [m2], start_estimate: 100s, soft_timeout: 120s, depends_on: [{service: db, kind: soft}]}`, "",
			TimeSplit{Boot: 10, Dependencies: 120, Starting: 100}, "remove the dependency of app on db", 90},
		{"budget", `{name: a, machines: [m2], start_watts: 55}, {name: b, machines: [m2], start_watts: 55}`, "",
			TimeSplit{Boot: 10, Power: 30, Starting: 30}, "raise budget_watts of right by 10%", 30},
		{"machine limit", `{name: a, machines: [m3]}, {name: b, machines: [m3]}`, "",
			TimeSplit{Boot: 10, StartLimits: 30, Starting: 30}, "double max_starts of the machines where it is at most 1", 30},
		{"dependent limit", `{name: db, machines: [m1], max_dependent_starts: 1, start_estimate: 0s}, {name: a, machines: [m2], depends_on: [db]},
			{name: b, machines: [m2], depends_on: [db]}, {name: c, machines: [m2], depends_on: [db]}, {name: d, machines: [m2], depends_on: [db]}`, "",
			TimeSplit{Boot: 10, StartLimits: 90, Starting: 30}, "double max_dependent_starts of db", 60},
		{"second power cut", `{name: db, type: oneshot, machines: [m1]}`, `{at: 100s, action: power_cut, for: 20s}`,
			TimeSplit{Boot: 130, Starting: 30}, "halve the start time of db", 15},
	} {
		t.Run(test.name, func(t *testing.T) {
			declared, played := historytest.LoadRegion(t, test.services, test.faults)
			played.Boot = slices.Repeat([]time.Duration{10 * time.Second}, len(played.Boot))
			_, analyses := runOrFail(t, simulation.NewConfig(declared, played), Options{SuggestionRuns: 8})
			const latencySeconds = 3
			if diff := cmp.Diff(test.expected, analyses.CriticalPath.Total, cmpopts.EquateApprox(0, latencySeconds)); diff != "" {
				t.Errorf("critical path (-expected +actual):\n%s", diff)
			}
			if best := analyses.Suggestions[0]; best.Description != test.expectedChange || math.Abs(*best.SavedSeconds-test.expectedSaving) > latencySeconds {
				t.Errorf("best change %q saves %v s, expected %q and %v s", best.Description, *best.SavedSeconds, test.expectedChange, test.expectedSaving)
			}
		})
	}
}

func TestSuggestionsNameTheServicesThatGainFromAPrepare(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: dns, machines: [m1], start_estimate: 100s}, {name: other, machines: [m1], depends_on: [dns]},
		{name: db, machines: [m2], start_estimate: 80s, depends_on: [dns]}, {name: app, machines: [m2], start_estimate: 20s, depends_on: [db]}`, "")
	_, analyses := runOrFail(t, simulation.NewConfig(declared, played), Options{SuggestionRuns: 20})
	actual := map[string]float64{}
	for _, change := range analyses.Suggestions {
		if change.Kind == "prepare" {
			actual[strings.Join(change.Targets, " ")] = *change.SavedSeconds
		}
	}
	if diff := cmp.Diff(map[string]float64{"db app": 50, "db": 40, "app": 10}, actual, cmpopts.EquateApprox(0, 1)); diff != "" {
		t.Errorf("saved_seconds by the targets of a prepare (-expected +actual):\n%s", diff)
	}
}

func TestRetryThatWaitsForPowerIsNotCountedAsStarting(t *testing.T) {
	declared, played := historytest.LoadRegion(t, `{name: a, priority: 0, machines: [m2], start_watts: 60}, {name: b, machines: [m2], start_watts: 60, start_estimate: 100s}`, "")
	played.Starts[0][0].Failures = 1
	_, analyses := runOrFail(t, simulation.NewConfig(declared, played), Options{CriticalPath: true})
	if total := analyses.CriticalPath.Total; total.Power < 59 || total.Starting > 103 {
		t.Errorf("critical path = %+v, expected the other service's start to count as a wait for power", total)
	}
}

func TestProfilesRespectBoundsAndPathsCoverServingTime(t *testing.T) {
	testsupport.SkipIfShort(t)
	for _, profile := range workload.ListProfiles() {
		t.Run(profile, func(t *testing.T) {
			result, analyses := runOrFail(t, newGeneratedConfig(t, workload.Options{Seed: 3, Profile: profile, Scale: 0.005}), Options{CriticalPath: true})
			losesPriority0 := profile == workload.LostMachinesProfile && result.Priority0Seconds == nil
			if !losesPriority0 && *result.Priority0Seconds < *result.Priority0BoundSeconds {
				t.Errorf("priority0_seconds = %v, expected at least %v", *result.Priority0Seconds, *result.Priority0BoundSeconds)
			}
			if profile == workload.ShortageProfile {
				leftOutCount := 0
				for _, entry := range result.LeftOut {
					leftOutCount += entry.InstanceCount
				}
				if expected := result.InstancesStartable - result.InstancesReady; expected == 0 || leftOutCount != expected || result.TightBoundSeconds != nil {
					t.Errorf("%d instances left out and tight bound %v, expected %d and none", leftOutCount, result.TightBoundSeconds, expected)
				}
				return
			}
			total := analyses.CriticalPath.Total
			sum := total.Boot + total.Dependencies + total.Power + total.StartLimits + total.Starting + total.Other
			if serving := *result.SettledSeconds; math.Abs(sum-serving) > 0.01 || serving < *result.TightBoundSeconds {
				t.Errorf("serving_seconds = %v, expected the sum of %+v and at least %v", serving, total, *result.TightBoundSeconds)
			}
			isLimitProfile, isPowerProfile := strings.HasSuffix(profile, "-limits"), strings.HasSuffix(profile, "-power") || profile == "steady-draw"
			if isLimitProfile && total.StartLimits <= total.Power || isPowerProfile && total.Power <= total.StartLimits {
				t.Errorf("critical path %+v does not wait for the profile's constraint", total)
			}
		})
	}
}

func TestAnalysesAreIndependentOfParallelismAndKeepInputs(t *testing.T) {
	testsupport.SkipIfShort(t)
	generated := workload.Options{Seed: 1, Machines: 20}
	config, options := newGeneratedConfig(t, generated), Options{ForecastRuns: 5, SuggestionRuns: 8}
	result, serial := runOrFail(t, config, options)
	options.MemoryLimitMiB = 4096
	if _, parallel := runOrFail(t, config, options); !cmp.Equal(serial, parallel) {
		t.Errorf("analyses (-serial +parallel):\n%s", cmp.Diff(serial, parallel))
	}
	if plain, _ := runOrFail(t, config, Options{}); !reflect.DeepEqual(plain, result) {
		t.Error("the analyses changed the result of the first run")
	}
	if fresh := newGeneratedConfig(t, generated); !reflect.DeepEqual(fresh.Manifest, config.Manifest) || !reflect.DeepEqual(fresh.Scenario, config.Scenario) {
		t.Error("the analyses modified their inputs")
	}
	if serving := serial.Forecast.ServingSeconds; serving.RunCount != 5 || serving.Minimum+1 >= serving.Median || serving.Median+1 >= serving.Maximum {
		t.Errorf("forecast = %+v, expected 5 runs that differ by more than latency", *serving)
	}
}

func TestCancellationStopsForecast(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := Options{ForecastRuns: maxRuns, ReportRun: func(string, int, int) { cancel() }}
	if _, _, err := Run(ctx, newGeneratedConfig(t, workload.Options{Machines: 2}), options); !errors.Is(err, context.Canceled) {
		t.Errorf("Run = %v, expected context.Canceled", err)
	}
}

func TestMemoryLimitCapsParallelRuns(t *testing.T) {
	for limitMiB, expected := range map[int]int{100: 1, 4096: 3, 1 << 20: 32} {
		if actual := countParallelRuns(2_100_000, limitMiB, 32); actual != expected {
			t.Errorf("countParallelRuns(2100000, %d, 32) = %d, expected %d", limitMiB, actual, expected)
		}
	}
}
