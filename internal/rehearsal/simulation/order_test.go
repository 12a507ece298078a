package simulation

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/scheduler"
	"lumen.example/lumen.git/internal/testsupport"
)

func formatOneDomain(budgetWatts int, services string) inputs {
	return inputs{manifest: fmt.Sprintf(`
domains: [{name: site, budget_watts: %d}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 0}, {name: m2, address: 127.1.0.2, domain: site, max_starts: 0}]
services:`, budgetWatts) + services}
}

// withheldServices take 380 s if steady waits until surge has started, and 630 s if it uses the idle power before that.
var withheldServices = `
  - {name: base, start_watts: 1, start_estimate: 20s, machines: [m2]}
  - {name: surge, depends_on: [base], start_watts: 50, start_estimate: 60s, machines: ` + repeatMachines("m1", 10) + `}
  - {name: steady, start_watts: 40, run_watts: 40, start_estimate: 10s, machines: [m1]}`

func TestDefaultOrderIsNearTheOptimumOfSmallRegions(t *testing.T) {
	for name, test := range map[string]struct {
		files          inputs
		optimumSeconds float64
	}{
		"a steady draw follows long starts": {formatOneDomain(32, `
  - {name: heavy, start_watts: 30, run_watts: 30, start_estimate: 10s, machines: [m1]}
  - {name: light, start_watts: 1, start_estimate: 400s, machines: `+repeatMachines("m1", 21)+`}`), 410},
		"long starts go first": {formatOneDomain(901, `
  - {name: a, start_watts: 60, run_watts: 12, start_estimate: 30s, machines: `+repeatMachines("m1", 40)+`}
  - {name: b, start_watts: 30, run_watts: 30, start_estimate: 1s, machines: `+repeatMachines("m1", 12)+`}
  - {name: slow, start_watts: 5, run_watts: 1, start_estimate: 400s, machines: `+repeatMachines("m1", 12)+`}`), 400},
		"the only service leaves no share": {formatOneDomain(1200, `
  - {name: db, start_watts: 100, start_estimate: 5m, machines: `+repeatMachines("m1", 12)+`}`), 300},
		"a steady draw leaves idle power unused": {formatOneDomain(100, withheldServices), 380},
	} {
		t.Run(name, func(t *testing.T) {
			if actual := *runToRecovery(t, test.files).ServingSeconds; actual > test.optimumSeconds+3 {
				t.Errorf("serving_seconds = %v, expected at most 3 s above %v", actual, test.optimumSeconds)
			}
		})
	}
}

// P4
func TestWithheldStartDoesNotWaitForADependencyThatIsNeverReady(t *testing.T) {
	for name, test := range map[string]struct {
		boot, durations string
		latestSeconds   float64
	}{
		"hung":   {durations: "base,0,never,0\n", latestSeconds: 20 + 30 + 5},
		"failed": {durations: "base,0,20,always\n", latestSeconds: 3*20 + 30 + 10},
		"dark":   {boot: "m2,never\n", latestSeconds: 30 + 5},
	} {
		t.Run(name, func(t *testing.T) {
			files := formatOneDomain(100, withheldServices)
			files.boot, files.durations = test.boot, test.durations
			if actual := runTraced(t, files.loadConfig(t)).times["start steady/0"]; len(actual) != 1 || actual[0] > test.latestSeconds {
				t.Errorf("steady starts at %v, expected once within %v s", actual, test.latestSeconds)
			}
		})
	}
}

func TestDefaultOrderIsNeverFarBehindInSmallRandomRegions(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	seeds := []uint64{
		200522, // two machines are confirmed just after the first rollouts
		300953, // a service becomes the sole user of a machine through a start on another
	}
	for seed := range uint64(60) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		config := NewConfig(workload.GenerateSmall(seed, 0))
		actual := *runTraced(t, config).ServingSeconds
		for _, policy := range []scheduler.Policy{scheduler.PolicyEager, scheduler.PolicyCriticalPath, scheduler.PolicyBarrier} {
			config.Coordinator.Scheduler.Policy = policy
			if reference := *runTraced(t, config).ServingSeconds; actual > 1.5*reference {
				t.Errorf("seed %d: serving_seconds = %v, expected at most 1.5 times the %v of %v", seed, actual, reference, policy)
			}
		}
	}
}
