package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// generateRegion returns a region of full size.
func generateRegion(b *testing.B, profile string) (*manifest.Manifest, *scenario.Scenario) {
	declared, played, err := workload.Generate(workload.Options{Profile: profile, Seed: 1, Scale: 1})
	if err != nil {
		b.Fatal(err)
	}
	return declared, played
}

// runWithEachProfile omits the profile that never serves.
func runWithEachProfile(b *testing.B, benchmark func(*testing.B, Config)) {
	for _, profile := range workload.ListProfiles() {
		if profile != workload.ShortageProfile {
			b.Run(profile, func(b *testing.B) { benchmark(b, NewConfig(generateRegion(b, profile))) })
		}
	}
}

func BenchmarkGeneratedRegion(b *testing.B) {
	runWithEachProfile(b, func(b *testing.B, config Config) {
		for b.Loop() {
			result, err := Run(b.Context(), config)
			if err != nil || result.HasFindings() {
				b.Fatalf("Run: error %v, %d violations, %d stalls", err, result.Violations, len(result.Stalls))
			}
			b.ReportMetric(*result.ServingSeconds, "serving_seconds")
			b.ReportMetric(*result.BoundSeconds, "bound_seconds")
		}
	})
}

// BenchmarkWaveChoice times each proposal that contains a wave, until the region is serving.
func BenchmarkWaveChoice(b *testing.B) {
	runWithEachProfile(b, func(b *testing.B, config Config) {
		var milliseconds []float64
		for b.Loop() {
			for s := newSimulator(config); !s.observer.GetProgress().Settled && s.now.Sub(0) < DefaultTimeLimit; {
				start, previous := time.Now(), s.cluster.inFlight
				s.runNextEvent(s.now.Add(time.Second))
				if batch := s.cluster.inFlight; batch != nil && batch != previous && len(batch.Wave.Instances) > 0 {
					milliseconds = append(milliseconds, time.Since(start).Seconds()*1000)
				}
			}
		}
		slices.Sort(milliseconds)
		for _, percentile := range []int{50, 99, 100} {
			b.ReportMetric(milliseconds[(len(milliseconds)-1)*percentile/100], fmt.Sprintf("p%d_ms", percentile))
		}
	})
}
