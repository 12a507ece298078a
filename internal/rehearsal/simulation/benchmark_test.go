package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/scheduler"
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

// BenchmarkCapacityChange times the admitted set of a paused region in a shortage, while one budget rises and falls by 1%.
func BenchmarkCapacityChange(b *testing.B) {
	declared, _ := generateRegion(b, workload.ShortageProfile)
	state := ledger.NewState(plan.Compile(declared))
	var planner *scheduler.Scheduler
	var now clock.Instant
	applyBatch := func(batch ledger.Batch) {
		now = now.Add(time.Second)
		if changes := state.Apply(state.Index()+1, 1, &batch); planner != nil {
			planner.Observe(now, changes)
			planner.FillBatch(now, &ledger.Batch{})
		}
	}
	applyBatch(ledger.Batch{TermStart: ledger.TermStartCold, Controls: []ledger.Control{{Action: ledger.ActionPause}}})
	for machine := range region.MachineID(len(declared.Machines)) {
		applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: machine, BootID: "boot", Nonce: 1}}})
		applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: machine, HeardIndex: state.Index()}}})
	}
	planner = scheduler.New(now, state, scheduler.Config{Speed: 1, Policy: scheduler.PolicyCriticalPath})
	leaf := declared.Machines[0].Domain
	for name, budget := range map[string]ledger.Control{
		"site": ledger.NewBudgetControl(0, state.GetBudget(0)), "leaf": ledger.NewBudgetControl(leaf, state.GetBudget(0)*98/100/320),
	} {
		b.Run(name, func(b *testing.B) {
			applyBatch(ledger.Batch{Controls: []ledger.Control{budget}})
			for step := budget.Budget / 100; b.Loop(); step = -step {
				budget.Budget -= step
				applyBatch(ledger.Batch{Controls: []ledger.Control{budget}})
			}
		})
	}
}
