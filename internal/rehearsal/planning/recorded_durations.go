package planning

import (
	"context"
	"math/rand/v2"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
)

// recordDurations returns what the ledger records in an earlier recovery. Its scenario is resampled as
// in a forecast, since no two recoveries are equal.
func recordDurations(ctx context.Context, config simulation.Config, options Options) ([]ledger.StartDuration, error) {
	results, err := runVariants(ctx, config, options, "earlier recovery", 1, func(_ int, variant *simulation.Config) {
		variant.Scenario = resampleScenario(config.Scenario, options.ForecastSigma, rand.New(rand.NewPCG(config.Seed, maxRuns+1)))
	})
	return results[0].RecordedDurations, err
}

// compileWithRecords returns the plan that lumen apply would activate on a ledger with records.
func compileWithRecords(declared *manifest.Manifest, records []ledger.StartDuration) *plan.Plan {
	durations := declared.ListStartEstimates()
	for _, record := range records {
		if record.Estimate == durations[record.Service] {
			durations[record.Service] = record.Mean
		}
	}
	return plan.CompileWithDurations(declared, durations)
}
