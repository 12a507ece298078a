package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

func formatPreparedChain(prepare string) string {
	return twoMachines + `services:
- {name: disk, type: oneshot, machines: [m1], start_estimate: 10s}
- {name: auth, machines: [m2], start_estimate: 100s}
- {name: db, machines: [m1], start_estimate: 60s, depends_on: [auth, {service: disk, scope: machine}], prepare: ` + prepare + `}`
}

func TestPreparationOverlapsTheWaitForDependencies(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prepare, faults                  string
		prepareSeconds                   int
		prepareTimes, preparedTimes      []float64
		startTime, readyTime, boundValue float64
	}{
		"in time":   {"{estimate: 40s}", "", 40, []float64{10}, []float64{50}, 100, 120, 120},
		"late":      {"{estimate: 40s}", "", 150, []float64{10}, []float64{160}, 160, 160, 160},
		"timed out": {"{estimate: 40s, timeout: 20s}", "", 40, []float64{10}, []float64{30}, 100, 160, 160},
		"power cut": {"{estimate: 40s}", "{at: 20s, action: power_cut, machine: m1, for: 10s}", 40, []float64{10, 40}, []float64{20, 80}, 100, 120, 120},
	} {
		t.Run(name, func(t *testing.T) {
			config := inputs{manifest: formatPreparedChain(test.prepare), faults: test.faults}.loadConfig(t)
			config.Scenario.Starts[2][0].PrepareDuration = time.Duration(test.prepareSeconds) * time.Second
			run := runTraced(t, config)
			run.expectTimes("prepare db/0", test.prepareTimes...)
			run.expectTimes("prepared db/0", test.preparedTimes...)
			run.expectTimes("start db/0", test.startTime)
			run.expectTimes("ready db/0", test.readyTime)
			if *run.BoundSeconds != test.boundValue {
				t.Errorf("bound_seconds = %v, expected %v", *run.BoundSeconds, test.boundValue)
			}
		})
	}
}

// 4,000 starts shrink a headroom of 44 kW to 4 kW. That takes 22 rounds of 100 s, or 10 rounds of preparations and then 22 of starts, of 50 s each.
func TestPreparationsPrecedeStartsThatShrinkTheHeadroom(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prepare                string
		hangs                  bool
		minSeconds, maxSeconds float64
	}{
		"equal watts": {"watts: 100", false, 1500, 1850},
		"more watts":  {"watts: 400", false, 2100, 2600},
		// Only one round of preparations waits for the timeout.
		"hung": {"watts: 100", true, 3600, 3600 + 2600},
	} {
		t.Run(name, func(t *testing.T) {
			files := formatOneDomain(44_000, `
  - {name: web, min_ready: 1, start_watts: 100, run_watts: 10, start_estimate: 100s, machines: `+repeatMachines("m1, m2", 2000)+`,
     prepare: {estimate: 50s, timeout: 1h, `+test.prepare+`}}`)
			config := files.loadConfig(t)
			for index := 0; test.hangs && index < len(config.Scenario.Starts[0]); index++ {
				config.Scenario.Starts[0][index].PrepareDuration = scenario.Never
			}
			run := runTraced(t, config)
			if run.HasFindings() || *run.ServingSeconds < max(test.minSeconds, *run.TightBoundSeconds) || *run.ServingSeconds > test.maxSeconds {
				t.Errorf("expected serving_seconds of %v to %v:\n%s", test.minSeconds, test.maxSeconds, formatResult(run.Result))
			}
		})
	}
}

// Each case has room for the start of auth only if the preparations of db have left it.
func TestHungPreparationsLeaveRoomForOtherStarts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ budgetWatts, maxStarts int }{"budget": {75, 0}, "tight budget": {50, 0}, "max_starts": {1000, 3}, "one start": {1000, 1}} {
		t.Run(name, func(t *testing.T) {
			config := inputs{manifest: fmt.Sprintf(`
domains: [{name: site, budget_watts: %d}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: %d}, {name: m2, address: 127.1.0.2, domain: site}]
services:
- {name: dns, machines: [m2]}
- {name: auth, machines: [m1], depends_on: [dns], start_watts: 50}
- {name: db, machines: %s, depends_on: [auth], start_watts: 10, min_ready: 1, prepare: {}}`, test.budgetWatts, test.maxStarts, repeatMachines("m1", 8))}.loadConfig(t)
			for index := range config.Scenario.Starts[2] {
				config.Scenario.Starts[2][index].PrepareDuration = scenario.Never
			}
			run := runTraced(t, config)
			run.expectTimes("start auth/0", 30)
			if hasHung := len(run.times["prepare db/0"]) > 0; run.ServicesUnserved > 0 || hasHung != strings.Contains(formatResult(run.Result), "prepare command has not exited") {
				t.Errorf("expected every service, and a stall exactly if db/0 was prepared:\n%s", formatResult(run.Result))
			}
		})
	}
}

func TestPreparationShortensGeneratedRegionsAndKeepsTheBounds(t *testing.T) {
	t.Parallel()
	for _, profile := range []string{"long-chain", "late-dependency"} {
		var seconds []float64
		for _, share := range []float64{0, 0.5} {
			declared, played, err := workload.Generate(workload.Options{Seed: 3, Profile: profile, Machines: 200, Instances: 4000, PreparedShare: share})
			if err != nil {
				t.Fatal(err)
			}
			result, err := Run(t.Context(), NewConfig(declared, played))
			if err != nil || result.HasFindings() || *result.SettledSeconds < *result.TightBoundSeconds {
				t.Fatalf("%s with share %v: error %v\n%s", profile, share, err, formatResult(result))
			}
			seconds = append(seconds, *result.SettledSeconds)
		}
		if seconds[1] >= seconds[0] {
			t.Errorf("%s: settled_seconds without and with preparations = %v, expected a gain", profile, seconds)
		}
	}
}

// P4: early has used up its soft_timeout on cache, whose quorum waits only for a preparation that is on time.
func TestSoftTargetThatIsBeingPreparedSharesNoTimeout(t *testing.T) {
	run := runToRecovery(t, inputs{manifest: `
domains: [{name: site, budget_watts: 1000}]` + threeMachines + `services:
  - {name: base, machines: [m1]}
  - {name: cache, start_together: true, depends_on: [base], start_estimate: 6m, prepare: {estimate: 5m, timeout: 10m}, machines: [m2, m3]}
  - {name: early, soft_timeout: 10s, start_estimate: 1s, depends_on: [{service: cache, kind: soft}], machines: [m1]}
  - {name: late, soft_timeout: 10s, depends_on: [base, {service: cache, kind: soft}], machines: [m1]}`})
	run.expectTimes("start late/0", 40)
}
