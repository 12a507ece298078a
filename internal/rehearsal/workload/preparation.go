package workload

import (
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// addPreparations moves share of each start into a prepare. It draws no random number, so the region is otherwise
// that of the same seed without one.
func (g *generator) addPreparations(actual *scenario.Scenario, share float64) {
	takeShare := func(whole time.Duration) time.Duration {
		return min(whole, time.Duration(share*float64(whole)).Round(time.Millisecond))
	}
	for id := 0; id < len(g.declared.Services) && share > 0; id++ {
		service := &g.declared.Services[id]
		service.Prepare = manifest.Preparation{IsDeclared: true, Estimate: takeShare(service.StartEstimate), Watts: service.StartWatts, Timeout: time.Hour}
		for index := range actual.Starts[id] {
			start := &actual.Starts[id][index]
			start.PrepareDuration = service.Prepare.Estimate
			if start.Duration != scenario.Never {
				start.PrepareDuration = takeShare(start.Duration)
			}
		}
	}
}
