package planning

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
)

// ResampledRuns summarizes the runs of --forecast, which have resampled durations and boot times.
type ResampledRuns struct {
	RunCount int `json:"run_count"`
	// A range is nil if no run has that measure.
	ServingSeconds      *Range `json:"serving_seconds"`
	SettledSeconds      *Range `json:"settled_seconds"`
	Priority0Seconds    *Range `json:"priority0_seconds"`
	MaxServicesUnserved int    `json:"max_services_unserved"`
	Violations          int    `json:"violations"`
}

// Range is the distribution of a measure over the RunCount runs that have it.
type Range struct {
	RunCount int     `json:"run_count"`
	Minimum  float64 `json:"minimum"`
	P10      float64 `json:"p10"`
	Median   float64 `json:"median"`
	P90      float64 `json:"p90"`
	Maximum  float64 `json:"maximum"`
}

func runResampled(ctx context.Context, config simulation.Config, options Options) (*ResampledRuns, error) {
	results, err := runVariants(ctx, config, options, "forecast", options.ForecastRuns, func(index int, variant *simulation.Config) {
		random := rand.New(rand.NewPCG(config.Seed, uint64(index)+1))
		variant.Seed, variant.Scenario = random.Uint64(), resampleScenario(config.Scenario, options.ForecastSigma, random)
	})
	if err != nil {
		return nil, err
	}
	summary := &ResampledRuns{RunCount: len(results)}
	var serving, settled, priority0 []*float64
	for _, result := range results {
		serving, priority0 = append(serving, result.ServingSeconds), append(priority0, result.Priority0Seconds)
		settled = append(settled, result.SettledSeconds)
		summary.MaxServicesUnserved = max(summary.MaxServicesUnserved, result.ServicesUnserved)
		summary.Violations += result.Violations
	}
	summary.ServingSeconds, summary.SettledSeconds, summary.Priority0Seconds = computeRange(serving), computeRange(settled), computeRange(priority0)
	return summary, nil
}

func computeRange(measures []*float64) *Range {
	var values []float64
	for _, value := range measures {
		if value != nil {
			values = append(values, *value)
		}
	}
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	getQuantile := func(fraction float64) float64 { return stat.Quantile(fraction, stat.Empirical, values, nil) }
	return &Range{len(values), getQuantile(0), getQuantile(0.1), getQuantile(0.5), getQuantile(0.9), getQuantile(1)}
}

// resampleScenario draws each boot time from those of all machines, and each start from those of its
// service, times one log-normal factor per service. Dead machines, broken starts and faults stay.
func resampleScenario(original *scenario.Scenario, sigma float64, random *rand.Rand) *scenario.Scenario {
	const maxDeviations = 3 // keeps the longest duration from overflowing
	resampled := *original
	resampled.Boot = resampleValues(original.Boot, random, func(boot time.Duration) bool { return boot == scenario.Never })
	resampled.Starts = nil
	for _, starts := range original.Starts {
		starts = resampleValues(starts, random, func(start scenario.Start) bool {
			return start.Duration == scenario.Never || start.Failures == scenario.Always || start.PrepareDuration == scenario.Never
		})
		factor := math.Exp(sigma * max(-maxDeviations, min(maxDeviations, random.NormFloat64())))
		for index := range starts {
			starts[index].Scale(factor)
		}
		resampled.Starts = append(resampled.Starts, starts)
	}
	return &resampled
}

// resampleValues replaces each value that is not fixed by a random one of those, with replacement.
func resampleValues[T any](values []T, random *rand.Rand, isFixed func(T) bool) []T {
	population, result := slices.DeleteFunc(slices.Clone(values), isFixed), slices.Clone(values)
	for index, value := range values {
		if !isFixed(value) {
			result[index] = population[random.IntN(len(population))]
		}
	}
	return result
}
