package simulation

import (
	"fmt"
	"testing"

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
