package simulation

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

// tableHeaders has the header of each CSV file of a scenario.
var tableHeaders = map[string]string{
	"boot":         "machine,boot_seconds,domain",
	"durations":    "service,index,seconds,failures",
	"dependencies": "service,dependency,behavior,evidence",
	"capacities":   "service,capacity,collapse_ratio,recovery_seconds,probe_fails",
	"watts":        "service,start_watts,run_watts",
	"domains":      "domain,rating_watts,extra_watts,extra_seconds",
}

// tables has the rows of a scenario by file, separated by semicolons, and its faults under that key.
type tables map[string]string

func loadTables(t *testing.T, body string, rows tables) Config {
	t.Helper()
	directory, document := t.TempDir(), "version: 1\nfaults: ["+rows["faults"]+"]\n"
	for name, header := range tableHeaders {
		if text, exists := rows[name]; exists {
			document += name + "_file: " + inputtest.WriteFile(t, directory, name+".csv", header+"\n"+strings.ReplaceAll(text, ";", "\n")+"\n") + "\n"
		}
	}
	declared, err := manifest.Load(inputtest.WriteFile(t, directory, "region.yaml", manifestPrefix+body))
	inputtest.CheckErrors(t, err)
	played, err := scenario.Load(inputtest.WriteFile(t, directory, "scenario.yaml", document), declared)
	inputtest.CheckErrors(t, err)
	return NewConfig(declared, played)
}

// disableInference is for tests of the scenario's model, whose effects the scheduler would otherwise avoid.
func disableInference(config Config) Config {
	config.Coordinator.Scheduler.DisabledInferences = ledger.AllInferences
	return config
}

func expectSeconds(t *testing.T, name string, actual *float64, earliest float64) {
	t.Helper()
	if actual == nil {
		t.Errorf("%s = nil, expected within 3 s after %v", name, earliest)
	} else if *actual < earliest || *actual >= earliest+3 {
		t.Errorf("%s = %v, expected within 3 s after %v", name, *actual, earliest)
	}
}

func TestUndeclaredDependencyBehaviors(t *testing.T) {
	for name, test := range map[string]struct {
		app, rows, faults    string
		starts, ready, exits []float64
		lookupCount          int
	}{
		"wait":             {rows: "app,db,,", starts: []float64{0}, ready: []float64{62}, lookupCount: 9},
		"without evidence": {rows: "app,db,wait,none", starts: []float64{0}, ready: []float64{62}},
		"none":             {rows: "app,db,none,lookup", starts: []float64{0}, ready: []float64{20}, lookupCount: 1},
		"declared":         {app: "depends_on: [db]", rows: "app,db,hang,", starts: []float64{42}, ready: []float64{62}},
		// The backoffs are 1, 2, 4 and 8 s, and 4 s of jitter. The fourth attempt fails although db is ready during it.
		"exit": {rows: "app,db,exit,", starts: []float64{0, 11, 23, 37, 55}, ready: []float64{79}, exits: []float64{10, 21, 33, 47}, lookupCount: 5},
		"hang": {app: "start_timeout: 58s", rows: "app,db,hang,", starts: []float64{0, 59}, ready: []float64{79}, exits: []float64{58}, lookupCount: 13},
		// app has done 8 s of work when db exits, and does 12 s more after 50 + 42 s.
		"wait again": {rows: "app,db,wait,", faults: "{at: 50s, action: kill_instance, service: db}", starts: []float64{0}, ready: []float64{104}, lookupCount: 17},
	} {
		t.Run(name, func(t *testing.T) {
			config := loadTables(t, twoMachines+"services:\n- {name: db, machines: [m1], start_estimate: 42s}\n- {name: app, machines: [m2], start_estimate: 20s, "+test.app+"}",
				tables{"dependencies": test.rows, "faults": test.faults})
			lookupCount := 0
			config.Recorder = func(event history.Event) {
				if event.Kind == history.DependencyLookup && event.Service == 1 && event.Machine == 1 && event.Digest == 0 {
					lookupCount++
				}
			}
			run := runTraced(t, disableInference(config))
			run.expectTimes("ready app/0", test.ready...)
			if len(run.times["start app/0"]) != len(test.starts) || len(run.times["exit app/0"]) != len(test.exits) {
				t.Fatalf("times = %v, expected starts at %v and exits at %v", run.times, test.starts, test.exits)
			}
			for index, exit := range run.times["exit app/0"] {
				if actual, expected := exit-run.times["start app/0"][index], test.exits[index]-test.starts[index]; math.Abs(actual-expected) > 0.01 {
					t.Errorf("attempt %d took %v s, expected %v", index, actual, expected)
				}
			}
			if lookupCount != test.lookupCount || run.HasFindings() || run.AttemptCount != len(test.starts)+len(run.times["start db/0"]) {
				t.Errorf("%d lookups, expected %d, no findings and all attempts counted:\n%s", lookupCount, test.lookupCount, formatResult(run.Result))
			}
		})
	}
}

func TestShortStartExitsAfterItsOwnDuration(t *testing.T) {
	runTraced(t, loadTables(t, twoMachines+"services:\n- {name: db, machines: [m1], start_estimate: 3s}\n- {name: app, machines: [m2], start_estimate: 4s}",
		tables{"dependencies": "app,db,exit,"})).expectTimes("exit app/0", 4)
}

func TestRunOutlastsAStartThatResumesAfterManyExits(t *testing.T) {
	for _, behavior := range []string{"wait", "exit"} {
		run := runTraced(t, loadTables(t, twoMachines+"services:\n- {name: db, machines: [m1], start_estimate: 20m}\n- {name: app, machines: [m2], start_estimate: 20m}",
			tables{"dependencies": "app,db," + behavior + ","}))
		if run.HasFindings() || *run.ServingSeconds < 2400 || *run.BoundSeconds != 2400 {
			t.Errorf("%s: expected a recovery after a bound of 2400 s:\n%s", behavior, formatResult(run.Result))
		}
	}
}

func TestRunOutlastsTheTimeoutOfAHungStart(t *testing.T) {
	runTraced(t, loadTables(t, twoMachines+"services:\n- {name: db, machines: [m1]}\n- {name: app, machines: [m2], start_timeout: 10m}",
		tables{"dependencies": "app,db,hang,none"})).expectTimes("ready app/0", 600+1+30)
}

// Members that wait count toward the quorum, a preparation waits for no undeclared dependency, and a power cut repeats the wait.
func TestWaitBesideGroupsPreparationsAndPowerCuts(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 100s}
- {name: group, machines: [m1, m2], start_together: true, min_ready: 2, start_estimate: 20s}
- {name: app, machines: [m2], start_estimate: 50s, depends_on: [group], prepare: {command: [x], estimate: 40s}}`,
		tables{"dependencies": "group,db,wait,;app,db,wait,", "faults": "{at: 200s, action: power_cut, for: 100s}"}))
	run.expectTimes("ready group/1", 120, 420)
	run.expectTimes("prepared app/0", 40, 340)
	run.expectTimes("ready app/0", 130, 430)
}

func TestHungStartIsAStall(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+"services:\n- {name: db, machines: [m1]}\n- {name: app, machines: [m2]}", tables{"dependencies": "app,db,hang,none"}))
	if run.InstancesStartable != 2 || len(run.Stalls) != 1 || !strings.Contains(run.Stalls[0].Cause, "undeclared dependency") {
		t.Errorf("expected app to be startable and stalled:\n%s", formatResult(run.Result))
	}
}

func TestUndeclaredCycleIsNotStartable(t *testing.T) {
	for _, behavior := range []string{"wait", "exit", "hang"} {
		run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: dns, machines: [m1]}
- {name: store, machines: [m1], depends_on: [dns]}
- {name: app, machines: [m2], depends_on: [store]}
- {name: other, machines: [m2], start_estimate: 45s}`, tables{"dependencies": "dns,store," + behavior + ","}))
		expectSeconds(t, "settled_seconds", run.SettledSeconds, 45)
		if run.ServingSeconds != nil || run.InstancesStartable != 1 || run.ServicesUnserved != 3 || len(run.Stalls) != 0 || !strings.Contains(run.RootCauses[0].Cause, "undeclared") {
			t.Errorf("%s: expected only other to be startable:\n%s", behavior, formatResult(run.Result))
		}
	}
}

// formatHerd returns db, which is ready after 10 s, and clients whose starts take 10 s.
func formatHerd(dbFields, appFields string, clientCount int) string {
	return twoMachines + fmt.Sprintf("services:\n- {name: db, start_estimate: 10s, %s}\n- {name: app, start_estimate: 10s, machines: %s, %s}\n",
		dbFields, repeatMachines("m2", clientCount), appFields)
}

func TestLoadSlowsStarts(t *testing.T) {
	const db, app = "machines: [m1]", "depends_on: [db]"
	const cache = "- {name: cache, start_estimate: 10s, machines: [m1]}"
	for name, test := range map[string]struct {
		manifest string
		rows     tables
		expected float64
	}{
		"within the capacity":  {formatHerd(db, app, 4), tables{"capacities": "db,4"}, 10 + 10},
		"twice the capacity":   {formatHerd(db, app, 8), tables{"capacities": "db,4"}, 10 + 4*10},
		"beyond a stall":       {formatHerd(db, app, 20), tables{"capacities": "db,1"}, 10 + 400*10},
		"undeclared":           {formatHerd(db, "", 8), tables{"capacities": "db,4", "dependencies": "app,db,wait,"}, 10 + 4*10},
		"needless":             {formatHerd(db, "", 8), tables{"capacities": "db,4", "dependencies": "app,db,none,", "durations": "app,0,30"}, 30},
		"soft":                 {formatHerd(db, "depends_on: [{service: db, kind: soft}]", 8), tables{"capacities": "db,4"}, 10 + 10},
		"limited":              {formatHerd(db+", max_dependent_starts: 4", app, 8), tables{"capacities": "db,4"}, 10 + 10},
		"half is ready":        {formatHerd("machines: [m1, m1], min_ready: 1", app, 4), tables{"capacities": "db,4", "durations": "db,1,never"}, 10 + 4*10},
		"at least 1":           {formatHerd(db, app, 2), tables{"capacities": "db,0.5"}, 10 + 4*10},
		"slowest dependency":   {formatHerd(db, "depends_on: [db, cache]", 6) + cache, tables{"capacities": "db,3;cache,2"}, 10 + 9*10},
		"load falls":           {formatHerd(db, app, 2), tables{"capacities": "db,1", "durations": "app,0,25"}, 10 + 4*10 + 15},
		"capacity rises":       {formatHerd("machines: [m1, m1], min_ready: 1", app, 4), tables{"capacities": "db,4", "durations": "db,1,30"}, 30 + 5},
		"hung start is a load": {formatHerd(db, app+", min_ready: 1", 2), tables{"capacities": "db,1", "durations": "app,1,never"}, 10 + 4*10},
	} {
		t.Run(name, func(t *testing.T) {
			runTraced(t, disableInference(loadTables(t, test.manifest, test.rows))).expectTimes("ready app/0", test.expected)
		})
	}
}

func TestSlowdownCurveIsReplaceable(t *testing.T) {
	config := loadTables(t, formatHerd("machines: [m1]", "depends_on: [db]", 12), tables{"capacities": "db,4"})
	config.Scenario.SlowdownCurve = func(ratio float64) float64 { return 1 / ratio }
	runTraced(t, config).expectTimes("ready app/0", 10+3*10)
}

// 40 clients of a capacity of 20 have done 7.5 s of work at the collapse, and do the other 2.5 s at a rate of (2/40)².
func TestCollapse(t *testing.T) {
	for _, failsProbes := range []bool{false, true} {
		config := disableInference(loadTables(t, formatHerd("machines: [m1]", "depends_on: [db]", 40), tables{"capacities": fmt.Sprint("db,20,1.5,45,", failsProbes)}))
		unreadyCount := 0
		config.Recorder = func(event history.Event) {
			if event.Kind == history.ProcessUnready {
				unreadyCount++
			}
		}
		run := runTraced(t, config)
		run.expectTimes("ready app/39", 40+1000)
		if len(run.Collapses) != 1 || run.Collapses[0].Service != "db" || run.HasFindings() || unreadyCount == 1 != failsProbes {
			t.Fatalf("%d unready events with probe_fails %t; expected one collapse of db:\n%s", unreadyCount, failsProbes, formatResult(run.Result))
		}
		expectSeconds(t, "begin_seconds", &run.Collapses[0].BeginSeconds, 40)
		for name, seconds := range map[string]*float64{"end_seconds": run.Collapses[0].EndSeconds, "serving_seconds": run.ServingSeconds, "complete_seconds": run.CompleteSeconds} {
			expectSeconds(t, name, seconds, 1040+45)
		}
	}
}

func TestCollapseNeedsConsecutiveSecondsAboveItsRatio(t *testing.T) {
	for name, rows := range map[string]tables{
		"at the ratio":     {"capacities": "db,20,2"},
		"for 27.8 seconds": {"capacities": "db,24,1.5"},
		"before min_ready": {"capacities": "db,30,1.2", "dependencies": "app,db,wait,", "durations": "db,0,100"},
	} {
		edge := "depends_on: [db]"
		if rows["dependencies"] != "" {
			edge = ""
		}
		if run := runTraced(t, loadTables(t, formatHerd("machines: [m1]", edge, 40), rows)); len(run.Collapses) > 0 || run.HasFindings() {
			t.Errorf("%s: expected no collapse:\n%s", name, formatResult(run.Result))
		}
	}
}

func TestFailingProbesKeepWaitingStartsInACollapse(t *testing.T) {
	run := runTraced(t, disableInference(loadTables(t, formatHerd("machines: [m1]", "", 40), tables{"capacities": "db,20,1.5,,true", "dependencies": "app,db,wait,"})))
	if len(run.Collapses) != 1 || run.Collapses[0].EndSeconds != nil || run.ServicesUnserved != 2 || !strings.Contains(run.RootCauses[0].Cause, "collapsed") {
		t.Errorf("expected a collapse without an end:\n%s", formatResult(run.Result))
	}
}

// P1.
func TestFailingProbesCloseTheGate(t *testing.T) {
	const late = "- {name: late, start_estimate: 10s, machines: [m1], depends_on: [db, slow]}\n- {name: slow, start_estimate: 100s, machines: [m1]}"
	runTraced(t, disableInference(loadTables(t, formatHerd("machines: [m1]", "depends_on: [db]", 40)+late, tables{"capacities": "db,20,1.5,45,true"}))).expectTimes("start late/0", 1085)
}

// The starts that are the load need the new process, which cannot pass its probes while they last.
func TestInstanceThatStartsInACollapseAddsCapacity(t *testing.T) {
	const late = "- {name: late, start_estimate: 10s, machines: [m1], depends_on: [db, slow]}\n- {name: slow, start_estimate: 100s, machines: [m1]}"
	run := runTraced(t, disableInference(loadTables(t, formatHerd("machines: [m1], warmup: 20s", "depends_on: [db]", 40)+late, tables{
		"capacities": "db,20,1.5,45,true", "faults": "{at: 200s, action: kill_instance, service: db}",
	})))
	// For the 10 s of the restart the rate is a quarter of that in TestCollapse.
	run.expectTimes("ready app/0", 1040+7.5)
	run.expectTimes("start late/0", 1047.5+45)
}

func TestFailingProbesCauseARestartAfterUnreadyTimeout(t *testing.T) {
	run := runTraced(t, disableInference(loadTables(t, formatHerd("machines: [m1], unready_timeout: 10m", "depends_on: [db]", 40), tables{"capacities": "db,20,1.5,45,true"})))
	run.expectTimes("exit db/0", 40+15+600)
}

// twoFeeds has two leaves of 100 W, whose machines have 10 W of idle_watts.
const twoFeeds = `
domains: [{name: site, budget_watts: 1000}, {name: left, parent: site, budget_watts: 100}, {name: right, parent: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: left, idle_watts: 10}, {name: m2, address: 127.1.0.2, domain: right, idle_watts: 10}]
services:
- {name: a, machines: [m1], start_estimate: 60s, start_watts: 80, run_watts: 50}
- {name: b, machines: [m2], start_estimate: 60s, start_watts: 80, run_watts: 50}
`

func TestThermalBreakers(t *testing.T) {
	for name, test := range map[string]struct {
		rows        tables
		domain      string
		tripSeconds []float64
	}{
		"within the tolerance": {rows: tables{"watts": "a,92,92"}},
		"short overload":       {rows: tables{"watts": "a,130,"}}, // 40% takes 63.75 s
		// After the 10 minutes the start repeats. The run waits for three trips.
		"leaf":               {tables{"watts": "a,,100"}, "left", []float64{60 + 1020, 2*1080 + 600, 3*1080 + 1200}},
		"heat persists":      {tables{"watts": "a,130,100"}, "left", []float64{60 + 1020*(1-60/63.75), 2*120 + 600, 3*120 + 1200}},
		"parent":             {tables{"domains": "site,100", "watts": "a,45,45;b,40,40"}, "site", []float64{120, 240 + 600, 360 + 1200}},
		"parent at 20%":      {tables{"domains": "site,150", "faults": "{at: 55s, action: power_cut}"}, "site", []float64{120 * math.Pow(4, -0.63)}},
		"idle from the boot": {tables{"domains": "left,5", "boot": "m1,100", "watts": "a,0,0", "faults": "{at: 2m, action: power_cut}"}, "left", []float64{100 + 10.2}},
		"extra": {
			tables{"domains": "left,,140,20", "boot": "m1,never", "faults": "{at: 1m, action: power_cut, domain: site, for: 1s}"}, "", nil,
		},
		// 20 s at 100% leave no room; the extra draw repeats after each trip.
		"extra repeats":       {tables{"domains": "left,,200,20", "boot": "m1,never"}, "left", []float64{10.2, 620.4, 1230.6}},
		"extra in the parent": {tables{"domains": "left,2000,1050,500", "boot": "m1,never;m2,never"}, "site", []float64{120, 840, 1560}},
		// 60 W on 40 W for 30 s add 30/40.8, 60 s of cooling remove 0.2, and the rest takes 0.4647 × 40.8 s.
		"cooling": {tables{"faults": "{at: 100s, action: set_capacity, domain: left, capacity_watts: 40, for: 30s}," +
			"{at: 190s, action: set_capacity, domain: left, capacity_watts: 40, notice: 1m, for: 1m}"}, "left", []float64{190 + 18.96}},
		"wiring": {tables{"boot": "m2,0,left", "faults": "{at: 1m, action: power_cut}"}, "left", []float64{1020 / 64.0}},
	} {
		t.Run(name, func(t *testing.T) {
			run := runTraced(t, loadTables(t, twoFeeds, test.rows))
			if len(run.BreakerTrips) < len(test.tripSeconds) || len(test.tripSeconds) < 3 && len(run.BreakerTrips) > len(test.tripSeconds) || len(test.tripSeconds) > 0 && !run.HasFindings() {
				t.Fatalf("expected trips at %v:\n%s", test.tripSeconds, formatResult(run.Result))
			}
			for index, expected := range test.tripSeconds {
				if trip := run.BreakerTrips[index]; trip.Domain != test.domain || trip.Seconds < expected-0.01 || trip.Seconds > expected+3 {
					t.Errorf("trip %d = %v, expected %s within 3 s after %v", index, trip, test.domain, expected)
				}
			}
		})
	}
}

func TestTripCutsTheTrueFeedForTenMinutes(t *testing.T) {
	run := runTraced(t, loadTables(t, twoFeeds, tables{
		"boot": "m1,5,right;m2,0,left", "faults": "{at: 100s, action: set_capacity, domain: right, capacity_watts: 30, for: 1m}",
	}))
	run.expectTimes("exit a/0", 110.2)
	run.expectTimes("exit b/0")
	run.expectTimes("start a/0", 5, 110.2+600+5)
	expectSeconds(t, "serving_seconds", run.ServingSeconds, 715.2+60)
}

func TestRunEndsWhenABreakerKeepsTripping(t *testing.T) {
	config := loadTables(t, twoFeeds, tables{"watts": "a,200,"})
	config.TimeLimit = 3 * time.Hour
	run := runTraced(t, config)
	if len(run.BreakerTrips) != 10 || run.ServingSeconds != nil || !slices.Equal(run.RootCauses[0].Unserved, []string{"a"}) || !strings.Contains(run.RootCauses[0].Cause, "breaker trip") {
		t.Errorf("expected 10 trips that leave a unserved:\n%s", formatResult(run.Result))
	}
}

// Every promise holds under each kind of error beside faults, preparations and replacements, and the corrected manifest serves.
func TestGeneratedErrors(t *testing.T) {
	for _, options := range []workload.Options{
		{Seed: 1}, {Seed: 2, HardCycles: 2}, {Seed: 3, Faults: 12}, {Seed: 4, PreparedShare: 0.3}, {Seed: 5, Profile: workload.LostMachinesProfile},
	} {
		t.Run(fmt.Sprint("seed ", options.Seed), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			options.Machines, options.Errors = 60, workload.ListErrors()
			_, scenarioPath, err := workload.WriteRegion(directory, options)
			inputtest.CheckErrors(t, err)
			for _, name := range []string{"region.yaml", "true-region.yaml"} {
				declared, err := manifest.Load(filepath.Join(directory, name))
				inputtest.CheckErrors(t, err)
				played, err := scenario.Load(scenarioPath, declared)
				inputtest.CheckErrors(t, err)
				config := NewConfig(declared, played)
				config.TimeLimit = 4 * time.Hour
				result, err := Run(t.Context(), config)
				if err != nil && !strings.Contains(err.Error(), "time limit") || result.Violations > 0 ||
					result.SettledSeconds != nil && *result.SettledSeconds < *result.TightBoundSeconds ||
					name == "true-region.yaml" && (result.SettledSeconds == nil || len(result.Collapses) > 0) {
					t.Errorf("%s: error %v\n%s", name, err, formatResult(result))
				}
			}
		})
	}
}
