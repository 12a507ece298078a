package simulation

import (
	"fmt"
	"strings"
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

// runAsLargeRegion runs files under the rules of a region that is too large for rollouts.
func runAsLargeRegion(t *testing.T, files inputs) tracedRun {
	config := files.loadConfig(t)
	regionGenerator{declared: config.Manifest}.padRegion(&config)
	return runTraced(t, config)
}

// P4
func TestLargeRegionWithholdsASteadyDrawOnlyWhileAGateIsAboutToOpen(t *testing.T) {
	for name, test := range map[string]struct {
		services, boot, durations      string
		earliestSeconds, latestSeconds float64
	}{
		"on time":                {earliestSeconds: 21, latestSeconds: 21 + 15},
		"hung":                   {durations: "base,0,never,0\n", earliestSeconds: 21, latestSeconds: 17 + 30 + 15},
		"failed":                 {durations: "base,0,20,always\n", latestSeconds: 3*20 + 25},
		"dark":                   {boot: "m2,never\n", latestSeconds: 4 + 16 + 2},
		"awaited by a soft edge": {services: "\n  - {name: soft, depends_on: [{service: steady, kind: soft}], machines: [m2]}", latestSeconds: 20},
	} {
		t.Run(name, func(t *testing.T) {
			files := formatOneDomain(100, strings.Replace(withheldServices, "steady,", "steady, depends_on: [root],", 1)+`
  - {name: root, start_estimate: 16s, machines: [m1]}`+test.services)
			files.boot, files.durations = test.boot, test.durations
			if actual := runAsLargeRegion(t, files).times["start steady/0"]; len(actual) != 1 || actual[0] < test.earliestSeconds || actual[0] > test.latestSeconds {
				t.Errorf("steady starts at %v, expected once from %v to %v s", actual, test.earliestSeconds, test.latestSeconds)
			}
		})
	}
}

func TestOnlyAnOverloadedMachineLeavesItsLongestStartsToTheEnd(t *testing.T) {
	// The instances on m3 fill the quotas.
	run := runAsLargeRegion(t, inputs{boot: "m1,300\nm2,300\n", manifest: `
domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m3, address: 127.1.0.3, domain: site, max_starts: 0}
  - {name: m1, address: 127.1.0.1, domain: site, max_starts: 1}
  - {name: m2, address: 127.1.0.2, domain: site, max_starts: 1}
services:
  - {name: first, start_estimate: 20s, min_ready: 2, machines: [m1, m2]}
  - {name: long, start_estimate: 100s, min_ready: 1, machines: [m1, m2, m3, m3, m3]}
  - {name: short, start_estimate: 10s, min_ready: 1, machines: [m1, m2, m3, m3, m3]}
  - {name: load, start_estimate: 20s, min_ready: 1, machines: [m3, m3, m3` + strings.Repeat(", m1", 40) + `]}`})
	for index, expected := range []bool{false, true} {
		long, short := run.times[fmt.Sprint("start long/", index)], run.times[fmt.Sprint("start short/", index)]
		if actual := long[0] < short[0]; actual != expected {
			t.Errorf("instance %d: long starts at %v and short at %v, expected long first: %v", index, long, short, expected)
		}
	}
}

func TestTightBoundCountsPreparationsTowardAServiceLimit(t *testing.T) {
	run := runToRecovery(t, formatOneDomain(100, `
  - {name: db, max_starts: 2, min_ready: 6, start_estimate: 100s, prepare: {command: [/bin/true], estimate: 50s}, machines: `+repeatMachines("m1", 6)+`}
  - {name: app, depends_on: [db], start_estimate: 100s, machines: [m2]}`))
	if bound := *run.TightBoundSeconds; bound < 400 || bound > *run.ServingSeconds {
		t.Errorf("tight_bound_seconds = %v, expected from 400 to serving_seconds, %v", bound, *run.ServingSeconds)
	}
}

func TestDefaultOrderIsNeverFarBehindInSmallRandomRegions(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	seeds := []uint64{
		200522, // two machines are confirmed just after the first rollouts
		601117, // a service is the sole user of a machine, and not of its domain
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
