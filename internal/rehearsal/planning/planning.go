// Package planning explains a simulated recovery: its critical path, its range over resampled scenarios,
// and the changes that shorten it.
package planning

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/rehearsal/simulation"
)

// Limits of Options.
const (
	maxRuns          = 1000
	maxForecastSigma = 1
)

// The estimated peak memory of one run. A full region of 2.1M instances was measured at 1,029 MiB.
const baseRunMiB, instancesPerMiB = 32, 2000

// Options selects the analyses. The zero value selects none.
type Options struct {
	// RecordedDurations begins every run with the durations that an earlier recovery has recorded.
	RecordedDurations bool
	CriticalPath      bool
	ForecastRuns      int
	ForecastSigma     float64 // of the log-normal factor on each service's durations
	SuggestionRuns    int     // the most changes to try
	MemoryLimitMiB    int     // for parallel runs; one run is always allowed
	// ReportRun is optional. It is called after each additional run, never concurrently.
	ReportRun func(analysis string, finishedCount, totalCount int)
}

// Validate checks the limits of the options.
func (o Options) Validate() error {
	switch {
	case o.ForecastRuns < 0 || o.ForecastRuns > maxRuns:
		return fmt.Errorf("forecast run count %d is outside the range 0 to %d", o.ForecastRuns, maxRuns)
	case o.SuggestionRuns < 0 || o.SuggestionRuns > maxRuns:
		return fmt.Errorf("suggestion run count %d is outside the range 0 to %d", o.SuggestionRuns, maxRuns)
	case !(o.ForecastSigma >= 0 && o.ForecastSigma <= maxForecastSigma):
		return fmt.Errorf("forecast sigma %v is outside the range 0 to %d", o.ForecastSigma, maxForecastSigma)
	case o.MemoryLimitMiB < 0:
		return fmt.Errorf("memory limit %d MiB is negative", o.MemoryLimitMiB)
	}
	return nil
}

// Analyses has the results that Options selected.
type Analyses struct {
	CriticalPath *CriticalPath  `json:"critical_path,omitzero"`
	Forecast     *ResampledRuns `json:"forecast,omitzero"`
	Suggestions  []Change       `json:"suggestions,omitzero"`
}

// HasViolations reports whether one of the additional runs broke a promise.
func (a Analyses) HasViolations() bool {
	return a.Forecast != nil && a.Forecast.Violations > 0 || slices.ContainsFunc(a.Suggestions, func(change Change) bool { return change.Violations > 0 })
}

// Run simulates config and performs the analyses that the valid options select. The outputs of config
// receive the first run only, and its Recorder must be nil.
func Run(ctx context.Context, config simulation.Config, options Options) (result simulation.Result, analyses Analyses, err error) {
	if options.RecordedDurations {
		if config.RecordedDurations, err = recordDurations(ctx, config, options); err != nil {
			return result, analyses, err
		}
		config.Plan = compileWithRecords(config.Manifest, config.RecordedDurations)
	}
	var log *eventLog
	recorded := config
	if options.CriticalPath || options.SuggestionRuns > 0 {
		log = newEventLog(config.Plan)
		recorded.Recorder = log.recordEvent
	}
	if result, err = simulation.Run(ctx, recorded); err != nil {
		return result, analyses, err
	}
	if log != nil {
		steps := log.tracePath(findPathEnd(result.SettledSeconds))
		wasBinding := log.attributeTimes(steps, nil)
		analyses.CriticalPath = describePath(config.Plan, steps)
		if options.SuggestionRuns > 0 {
			candidates := listCandidates(config.Plan, steps, wasBinding)
			analyses.Suggestions, err = evaluateCandidates(ctx, config, options, candidates[:min(len(candidates), options.SuggestionRuns)], result.Measures)
		}
	}
	if err == nil && options.ForecastRuns > 0 {
		analyses.Forecast, err = runResampled(ctx, config, options)
	}
	return result, analyses, err
}

func countParallelRuns(instanceCount, memoryLimitMiB, coreCount int) int {
	return max(1, min(coreCount, memoryLimitMiB/(baseRunMiB+instanceCount/instancesPerMiB)))
}

// runVariants simulates count edited copies of config. It calls editConfig concurrently, just before
// each run, so that only the inputs of the running variants are in memory.
func runVariants(ctx context.Context, config simulation.Config, options Options, analysis string, count int,
	editConfig func(index int, variant *simulation.Config),
) ([]simulation.Result, error) {
	config.Trace, config.History, config.ReportProgress, config.ObserveEntry = nil, nil, nil, nil
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(countParallelRuns(len(config.Plan.Instances), options.MemoryLimitMiB, runtime.GOMAXPROCS(0)))
	results := make([]simulation.Result, count)
	var progressMutex sync.Mutex
	finishedCount := 0
	for index := range count {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			variant := config
			editConfig(index, &variant)
			if results[index], err = simulation.Run(ctx, variant); err != nil {
				return fmt.Errorf("%s run %d: %w", analysis, index+1, err)
			}
			progressMutex.Lock()
			defer progressMutex.Unlock()
			finishedCount++
			if options.ReportRun != nil {
				options.ReportRun(analysis, finishedCount, count)
			}
			return nil
		})
	}
	return results, group.Wait()
}
