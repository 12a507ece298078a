package analysis

import (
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

func BenchmarkAnalyzeFullRegion(b *testing.B) {
	declared, compiled := generateRegion(b, workload.Options{HardCycles: 10})
	inputtest.MeasureCPUTime(b, func() {
		AnalyzeManifest(declared, compiled)
	})
}

// BenchmarkOracleForOneMachine is the cost per machine of the alternative in journal/single-points.md.
func BenchmarkOracleForOneMachine(b *testing.B) {
	_, compiled := generateRegion(b, workload.Options{})
	inputtest.MeasureCPUTime(b, func() {
		countServedServices(compiled, func(machine plan.Machine) bool { return machine.Name == compiled.Machines[0].Name })
	})
}
