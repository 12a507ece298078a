package planning

import (
	"context"
	"math/rand/v2"

	"lumen.example/lumen.git/internal/ledger"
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
