package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lumen/internal/workload"
)

func BenchmarkGeneratedRegion(b *testing.B) {
	for _, scale := range []float64{0.1, 1} {
		b.Run(fmt.Sprintf("scale=%v", scale), func(b *testing.B) {
			declared, played, err := workload.Generate(workload.Options{Seed: 1, Scale: scale})
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				result, err := Run(b.Context(), NewConfig(declared, played))
				if err != nil || result.HasFindings() {
					b.Fatalf("Run: error %v, %d violations, %d stalls", err, result.Violations, len(result.Stalls))
				}
				b.ReportMetric(*result.ServingSeconds, "serving_seconds")
				b.ReportMetric(*result.BoundSeconds, "bound_seconds")
			}
		})
	}
}

// BenchmarkWaveChoice times each proposal of a full-size recovery that contains a wave.
func BenchmarkWaveChoice(b *testing.B) {
	declared, played, err := workload.Generate(workload.Options{Seed: 1, Scale: 1})
	if err != nil {
		b.Fatal(err)
	}
	var milliseconds []float64
	for b.Loop() {
		s := newSimulator(NewConfig(declared, played))
		for limit := s.now; !s.observer.IsComplete() && limit.Sub(0) < DefaultTimeLimit; limit = limit.Add(time.Second) {
			for hasEvent := true; hasEvent; {
				start, previous := time.Now(), s.cluster.inFlight
				hasEvent = s.runNextEvent(limit)
				if batch := s.cluster.inFlight; batch != nil && batch != previous && len(batch.Wave.Instances) > 0 {
					milliseconds = append(milliseconds, time.Since(start).Seconds()*1000)
				}
			}
		}
	}
	slices.Sort(milliseconds)
	for _, percentile := range []int{50, 99, 100} {
		b.ReportMetric(milliseconds[(len(milliseconds)-1)*percentile/100], fmt.Sprintf("p%d_ms", percentile))
	}
}
