package analysis

import (
	"flag"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

var comparedMachineCount = flag.Int("machines", 100, "the size of the regions of TestLossModelMatchesSimulation")

// Each region loses its first random trial, and then its first leaf domain. All starts succeed.
func TestLossModelMatchesSimulation(t *testing.T) {
	t.Parallel()
	unservedCount := 0
	for seed := range uint64(3) {
		declared, played, err := workload.Generate(workload.Options{Profile: workload.LostMachinesProfile, Seed: seed, Machines: *comparedMachineCount})
		if err != nil {
			t.Fatal(err)
		}
		for _, starts := range played.Starts {
			for index := range starts {
				starts[index] = scenario.Start{Duration: min(starts[index].Duration, time.Minute)}
			}
		}
		losses := []Loss{drawLosses(len(declared.Machines), len(declared.Machines)/100)[seed], {}}
		for id, machine := range declared.Machines {
			if machine.Domain == declared.Machines[0].Domain {
				losses[1].machines = append(losses[1].machines, region.MachineID(id))
			}
		}
		newLossModel(plan.Compile(declared)).countUnserved(losses, nil)
		for _, loss := range losses {
			played.Faults, played.Boot = nil, slices.Repeat([]time.Duration{time.Minute}, len(played.Boot))
			for _, id := range loss.machines {
				played.Boot[id] = scenario.Never
			}
			result, err := simulation.Run(t.Context(), simulation.NewConfig(declared, played))
			t.Logf("seed %d without %d machines: %d unserved by check, %d by simulate", seed, len(loss.machines), loss.ServicesUnserved, result.ServicesUnserved)
			unservedCount += loss.ServicesUnserved
			if err != nil || result.ServicesUnserved != loss.ServicesUnserved {
				t.Errorf("expected equal counts; the error of the simulation is %v", err)
			}
		}
	}
	if unservedCount == 0 {
		t.Error("no loss left a service unserved")
	}
}

func TestAdviceRanksByExpectedLoss(t *testing.T) {
	declared, err := manifest.Load(inputtest.WriteFile(t, t.TempDir(), "region.yaml", regiontest.Header+`domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
  - {name: m3, address: 127.1.0.3, domain: site}
  - {name: gpu, address: 127.1.0.4, domain: site, pool: gpu}
services:
  - {name: keys, machines: [m1]}
  - {name: web, replace: always, depends_on: [keys], machines: [m2]}
  - {name: model, replace: always, machines: [gpu]}
  - {name: everywhere, replace: always, port: 80, min_ready: 3, machines: [m1, m2, m3]}`))
	if err != nil {
		t.Fatal(err)
	}
	loss := AnalyzeManifest(declared, plan.Compile(declared)).RandomLoss
	expected := []string{"everywhere: 58% risk, 1 unserved; its replacements find no machine", "keys: 25% risk, 2 unserved; declare replace: always", "model: 25% risk, 1 unserved"}
	if !slices.EqualFunc(loss.Advice, expected, func(advice Advice, prefix string) bool { return strings.HasPrefix(advice.String(), prefix) }) {
		t.Errorf("advice %v, expected %q", loss.Advice, expected)
	}
	// The four machines cost 3, 1, 1 and 1 services.
	if math.Abs(loss.Mean-1.5) > 0.2 || loss.Median != 1 || loss.Max != 3 || loss.MeanWithAdvice != 0 {
		t.Errorf("%+v, expected a mean near 1.5, a median of 1, a maximum of 3, and 0 with the advice", loss)
	}
}
