package simulation

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"gonum.org/v1/gonum/floats"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

func newGeneratedConfig(t interface{ Fatal(...any) }, options workload.Options) Config {
	declared, played, err := workload.Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	return NewConfig(declared, played)
}

func TestSeedDeterminesRun(t *testing.T) {
	testsupport.SkipIfShort(t)
	runWithSeed := func(seed uint64) tracedRun {
		config := newGeneratedConfig(t, workload.Options{Machines: 20, Faults: 12, HardCycles: 1})
		config.Seed = seed
		return runTraced(t, config)
	}
	first := runWithSeed(1)
	if !reflect.DeepEqual(first, runWithSeed(1)) {
		t.Error("seed 1 gave two different runs")
	}
	if reflect.DeepEqual(first.rows, runWithSeed(2).rows) {
		t.Error("seeds 1 and 2 gave the same trace")
	}
}

func TestRunningLedgerHasEveryInstanceReady(t *testing.T) {
	testsupport.SkipIfShort(t)
	config := newGeneratedConfig(t, workload.Options{Machines: 200})
	ready := buildRunningLedger(config.Plan).ReadySet()
	for id := range region.InstanceID(len(config.Plan.Instances)) {
		if !ready.IsReady(id) {
			t.Fatalf("%s is not ready", config.Plan.FormatInstance(id))
		}
	}
}

// P2: nothing proves that a machine that never reports again is powered off.
func TestDeadMachineKeepsChargeFromBeforePowerCut(t *testing.T) {
	config := inputs{
		manifest: twoMachines + `services:
  - {name: dead, machines: [m1], start_watts: 600, run_watts: 600}
  - {name: app, machines: [m2], start_watts: 600}`,
		boot: "m1,never",
	}.loadConfig(t)
	if stalls := runTraced(t, config).Stalls; len(stalls) != 1 || stalls[0].Service != "app" {
		t.Errorf("stalls = %+v, expected app", stalls)
	}
	config.EmptyLedger = true
	runTraced(t, config).expectTimes("start app/0", 0)
}

func TestWrongPlanIsReportedAsViolation(t *testing.T) {
	config := inputs{manifest: twoMachines + `services:
  - {name: db, machines: [m1], start_watts: 600}
  - {name: app, machines: [m2], start_watts: 600, depends_on: [db]}`}.loadConfig(t)
	config.Plan = inputs{manifest: twoMachines + "services: [{name: db, machines: [m1]}, {name: app, machines: [m2]}]"}.loadConfig(t).Plan
	result, err := Run(t.Context(), config)
	rules := result.ViolationsByRule
	if err != nil || rules["hard_dependency"] != 1 || rules["breaker_trip"] != 1 || result.InstancesReady != 0 {
		t.Errorf("error %v, expected a broken dependency and a breaker that cuts both instances:\n%s", err, formatResult(result))
	}
}

func TestRunStopsAtTimeLimitAndOnCancellation(t *testing.T) {
	config := inputs{manifest: dbAndApp}.loadConfig(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, config); !errors.Is(err, context.Canceled) {
		t.Errorf("Run with a canceled context = %v, expected context.Canceled", err)
	}
	config.TimeLimit = 10 * time.Second
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "time limit of 10s") {
		t.Errorf("Run with TimeLimit 10s = %v, expected an error that names the limit", err)
	}
}

// One late machine can pace a whole small region, so the test sums over several.
func TestGeneratedBudgetsBindDuringSurge(t *testing.T) {
	testsupport.SkipIfShort(t)
	computeMeanStart := func(config Config) float64 {
		var starts []float64
		for event, times := range runTraced(t, config).times {
			if strings.HasPrefix(event, "start ") {
				starts = append(starts, times[0])
			}
		}
		return floats.Sum(starts) / float64(len(starts))
	}
	var limited, unlimited float64
	for seed := range uint64(4) {
		config := newGeneratedConfig(t, workload.Options{Machines: 200, Seed: seed})
		limited += computeMeanStart(config)
		for id := range config.Manifest.Domains {
			config.Manifest.Domains[id].Budget *= 100
		}
		unlimited += computeMeanStart(NewConfig(config.Manifest, config.Scenario))
	}
	if limited < 1.05*unlimited {
		t.Errorf("sum of mean start times = %v s, expected at least 5%% above the %v s of unlimited power", limited, unlimited)
	}
}
