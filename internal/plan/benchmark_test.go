package plan_test

import (
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func BenchmarkFullRegion(b *testing.B) {
	declared, _, err := workload.Generate(workload.Options{})
	if err != nil {
		b.Fatal(err)
	}
	compiled := plan.Compile(declared)
	encoded := compiled.Encode()
	b.Run("Compile", func(b *testing.B) {
		inputtest.MeasureCPUTime(b, func() {
			plan.Compile(declared)
		})
		b.ReportMetric(float64(len(compiled.BrokenEdges)), "broken")
	})
	b.Run("Encode", func(b *testing.B) {
		inputtest.MeasureCPUTime(b, func() {
			compiled.Encode()
		})
		b.ReportMetric(float64(len(encoded)), "encoded-bytes")
	})
	b.Run("Decode", func(b *testing.B) {
		inputtest.MeasureCPUTime(b, func() {
			if _, err := plan.Decode(encoded); err != nil {
				b.Fatal(err)
			}
		})
	})
}
