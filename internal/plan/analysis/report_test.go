package analysis

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func generateRegion(t testing.TB, options workload.Options) (*manifest.Manifest, *plan.Plan) {
	declared, _, err := workload.Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	return declared, plan.Compile(declared)
}

func TestGeneratedRegionFailsOnlyWithHardCycles(t *testing.T) {
	for seed := range uint64(10) {
		for hardCycles, expected := range []Verdict{VerdictPassed, VerdictFailed} {
			report := AnalyzeManifest(generateRegion(t, workload.Options{Seed: seed, Machines: 200, HardCycles: hardCycles}))
			if report.Verdict != expected || len(report.Infeasible) > 0 {
				t.Errorf("seed %d with %d hard cycles: verdict %s and infeasible %v, expected %s and none",
					seed, hardCycles, report.Verdict, report.Infeasible, expected)
			}
		}
	}
}

// BenchmarkCheck shows how lumen check, less the reading of files, grows from the full region to 5 times that.
func BenchmarkCheck(b *testing.B) {
	for _, scale := range []float64{1, 5} {
		b.Run(fmt.Sprint("scale_", scale), func(b *testing.B) {
			declared, compiled := generateRegion(b, workload.Options{Profile: workload.LostMachinesProfile, Scale: scale, HardCycles: 10})
			b.Run("compile", func(b *testing.B) { inputtest.MeasureCPUTime(b, func() { plan.Compile(declared) }) })
			b.Run("analyze", func(b *testing.B) { inputtest.MeasureCPUTime(b, func() { AnalyzeManifest(declared, compiled) }) })
		})
	}
}

// BenchmarkOracleForOneMachine is the cost per machine of the alternative in journal/single-points.md.
func BenchmarkOracleForOneMachine(b *testing.B) {
	_, compiled := generateRegion(b, workload.Options{})
	inputtest.MeasureCPUTime(b, func() {
		countServedServices(compiled, func(machine plan.Machine) bool { return machine.Name == compiled.Machines[0].Name })
	})
}
