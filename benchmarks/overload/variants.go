package main

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// variants change a generated region in ways that lumen generate has no flag for.
var variants = map[string]func(*manifest.Manifest, *scenario.Scenario){
	"generated": func(*manifest.Manifest, *scenario.Scenario) {},

	"linear-curve": setCurve(func(ratio float64) float64 { return 1 / ratio }),
	"root-curve":   setCurve(func(ratio float64) float64 { return 1 / math.Sqrt(ratio) }),
	"cubic-curve":  setCurve(func(ratio float64) float64 { return math.Pow(ratio, -3) }),
	"step-curve":   setCurve(func(float64) float64 { return 0.02 }),

	"passing-probes": changeCapacities(func(row *scenario.Capacity) { row.FailsProbes = false }),
	"failing-probes": changeCapacities(func(row *scenario.Capacity) { row.FailsProbes = true }),
	"no-collapse":    changeCapacities(func(row *scenario.Capacity) { row.CollapseRatio = 0 }),
	"early-collapse": changeCapacities(func(row *scenario.Capacity) { row.CollapseRatio = 1.2 }),
	"long-recovery":  changeCapacities(func(row *scenario.Capacity) { row.Recovery = 150 * time.Second }),
	"small-capacity": changeCapacities(func(row *scenario.Capacity) { row.Starts = max(40, row.Starts/4) }),

	// Every estimate is a third of the truth, or those of the later half of the services are.
	"short-estimates":      scaleEstimates(0, 1.0/3),
	"late-short-estimates": scaleEstimates(0.5, 1.0/3),
	"long-estimates":       scaleEstimates(0, 3),
}

func setCurve(curve func(ratio float64) float64) func(*manifest.Manifest, *scenario.Scenario) {
	return func(_ *manifest.Manifest, actual *scenario.Scenario) { actual.SlowdownCurve = curve }
}

func changeCapacities(change func(*scenario.Capacity)) func(*manifest.Manifest, *scenario.Scenario) {
	return func(_ *manifest.Manifest, actual *scenario.Scenario) {
		for index := range actual.Capacities {
			change(&actual.Capacities[index])
		}
	}
}

func scaleEstimates(skippedShare, factor float64) func(*manifest.Manifest, *scenario.Scenario) {
	return func(declared *manifest.Manifest, _ *scenario.Scenario) {
		for id := int(skippedShare * float64(len(declared.Services))); id < len(declared.Services); id++ {
			service := &declared.Services[id]
			service.StartEstimate = time.Duration(factor * float64(service.StartEstimate)).Round(time.Second)
		}
	}
}
