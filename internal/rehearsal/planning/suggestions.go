package planning

import (
	"cmp"
	"context"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats/scalar"

	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
)

// Change is one edit of the inputs, with the outcome of a run that has only that edit.
type Change struct {
	Kind        string   `json:"kind"`              // budget, start_limit, edge, duration or prepare
	Targets     []string `json:"targets,omitempty"` // domains or services; of an edge, the dependent first
	Description string   `json:"description"`

	ServingSeconds   *float64 `json:"serving_seconds"`
	SettledSeconds   *float64 `json:"settled_seconds"`
	ServicesUnserved int      `json:"services_unserved"`
	// SavedSeconds is the gain in settled_seconds. It is nil unless both runs have one, with equal services_unserved.
	SavedSeconds *float64 `json:"saved_seconds"`
	Violations   int      `json:"violations"`
}

// evaluateCandidates runs each candidate with the seed of config. It orders by services_unserved, then by settled_seconds.
func evaluateCandidates(ctx context.Context, config simulation.Config, options Options, candidates []candidate, baseline measure.Measures) ([]Change, error) {
	results, err := runVariants(ctx, config, options, "suggestion", len(candidates), func(index int, variant *simulation.Config) {
		declared, played := *config.Manifest, *config.Scenario
		declared.Domains, declared.Machines = slices.Clone(declared.Domains), slices.Clone(declared.Machines)
		declared.Services, played.Starts = slices.Clone(declared.Services), slices.Clone(played.Starts)
		candidates[index].applyTo(&declared, &played)
		variant.Manifest, variant.Plan, variant.Scenario = &declared, compileWithRecords(&declared, variant.RecordedDurations), &played
	})
	if err != nil {
		return nil, err
	}
	changes := make([]Change, len(results))
	for index, result := range results {
		change := candidates[index].Change
		change.ServingSeconds, change.Violations = result.ServingSeconds, result.Violations
		change.SettledSeconds, change.ServicesUnserved = result.SettledSeconds, result.ServicesUnserved
		if baseline.SettledSeconds != nil && change.SettledSeconds != nil && baseline.ServicesUnserved == change.ServicesUnserved {
			change.SavedSeconds = new(scalar.Round(*baseline.SettledSeconds-*change.SettledSeconds, 3))
		}
		changes[index] = change
	}
	last := new(math.Inf(1))
	slices.SortStableFunc(changes, func(a, b Change) int {
		return cmp.Or(a.ServicesUnserved-b.ServicesUnserved, cmp.Compare(*cmp.Or(a.SettledSeconds, last), *cmp.Or(b.SettledSeconds, last)))
	})
	return changes, nil
}
