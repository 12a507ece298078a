package measure

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// BenchmarkTightBounds excludes the ideal schedule, which every run needs for its startable instances.
func BenchmarkTightBounds(b *testing.B) {
	for _, scale := range []float64{0.05, 1} {
		for _, profile := range workload.ListProfiles() {
			b.Run(fmt.Sprintf("scale=%v/%s", scale, profile), func(b *testing.B) {
				declared, played, err := workload.Generate(workload.Options{Seed: 1, Profile: profile, Scale: scale, HardCycles: 3})
				if err != nil {
					b.Fatal(err)
				}
				ideal := newIdealSchedule(topology.New(declared), played)
				var bounds Bounds
				for b.Loop() {
					bounds = ideal.computeBounds()
				}
				for unit, seconds := range map[string]*float64{"bound-s": bounds.BoundSeconds, "tight-s": bounds.TightBoundSeconds, "priority0-s": bounds.Priority0BoundSeconds} {
					if seconds != nil {
						b.ReportMetric(*seconds, unit)
					}
				}
			})
		}
	}
}
