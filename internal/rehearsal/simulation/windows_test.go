package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// windowRun is a run with the records of its windows, in the order in which they were stored.
type windowRun struct {
	tracedRun
	records []string
	names   []string // of the services with a window other than a precaution, once each
	final   []ledger.Window
}

func runWithWindows(t *testing.T, config Config) (run windowRun) {
	t.Helper()
	config.TimeLimit = 3 * time.Hour
	config.ObserveEntry = func(now clock.Instant, applier *coordinator.Coordinator, changes *ledger.Changes) {
		run.final = applier.State().ListWindows()
		for _, window := range changes.Windows {
			run.records = append(run.records, fmt.Sprint(now.Sub(0).Round(time.Second), " ", window.WindowKey, " ", window.State, " ", window.Limit, ": ", window.Overload))
			if name := config.Plan.Services[window.Service].Name; window.Overload.Signal != ledger.SignalPrecaution && !slices.Contains(run.names, name) {
				run.names = append(run.names, name)
			}
		}
	}
	run.tracedRun = runTraced(t, config)
	return run
}

// expectRecovery also requires that no collapse lasts over 5 minutes, and that only the given services have had a window.
func (r windowRun) expectRecovery(maxSeconds float64, names ...string) {
	r.t.Helper()
	isLong := slices.ContainsFunc(r.Collapses, func(c measure.Collapse) bool { return c.EndSeconds == nil || *c.EndSeconds-c.BeginSeconds > 300 })
	if r.HasFindings() || isLong || r.CompleteSeconds == nil || *r.CompleteSeconds > maxSeconds || !slices.Equal(r.names, names) {
		r.t.Fatalf("windows of %q:\n%s\n%sexpected windows of %q and a recovery within %v s", r.names, strings.Join(r.records, "\n"), formatResult(r.Result), names, maxSeconds)
	}
}

const overloadedServices = twoMachines + `
services:
- {name: db, start_estimate: 10s, machines: [m1]}
- {name: dns, start_estimate: 10s, machines: [m1]}
`

// formatClients returns serviceCount services of instanceCount instances each.
func formatClients(prefix string, serviceCount, instanceCount int, keys string) string {
	var text strings.Builder
	for index := range serviceCount {
		fmt.Fprintf(&text, "- {name: %s-%d, start_estimate: 20s, machines: %s, %s}\n", prefix, index, repeatMachines("m2", instanceCount), keys)
	}
	return text.String()
}

func formatDurations(service string, instanceCount int, seconds string) (rows string) {
	for index := range instanceCount {
		rows += fmt.Sprintf("%s,%d,%s;", service, index, seconds)
	}
	return rows
}

// With max_dependent_starts: 40 these 200 clients are ready after 110 s. Without windows they take 14 hours in a collapse.
func TestWindowEndsAnOverload(t *testing.T) {
	herd := formatClients("app", 10, 20, "depends_on: [db]")
	for name, test := range map[string]struct {
		clients, capacities, faults string
		curve                       func(ratio float64) float64
		maxSeconds                  float64
	}{
		"passing probes":    {clients: herd, capacities: "db,40,1.5,60,false", maxSeconds: 330},
		"failing probes":    {clients: herd, capacities: "db,40,1.5,60,true", maxSeconds: 330},
		"no collapse":       {clients: herd, capacities: "db,40", maxSeconds: 330},
		"one service":       {clients: formatClients("app", 1, 200, "depends_on: [db]"), capacities: "db,40,1.5,60,false", maxSeconds: 420},
		"linear curve":      {clients: herd, capacities: "db,40,1.5", curve: func(ratio float64) float64 { return 1 / ratio }, maxSeconds: 330},
		"step curve":        {clients: herd, capacities: "db,40", curve: func(float64) float64 { return 0.01 }, maxSeconds: 700},
		"small capacity":    {clients: herd, capacities: "db,15,1.5", maxSeconds: 800},
		"long recovery":     {clients: herd, capacities: "db,40,1.5,150,true", maxSeconds: 400},
		"start_timeout":     {clients: formatClients("app", 10, 20, "depends_on: [db], start_timeout: 30s"), capacities: "db,40,1.5", maxSeconds: 400},
		"max_attempts":      {clients: formatClients("app", 10, 20, "depends_on: [db], start_timeout: 25s, max_attempts: 2"), capacities: "db,40,1.5", maxSeconds: 480},
		"groups":            {clients: herd + formatClients("quorum", 1, 3, "depends_on: [db], start_together: true"), capacities: "db,40,1.5", maxSeconds: 400},
		"early failover":    {clients: herd, capacities: "db,40,1.5", faults: "{at: 40s, action: kill_leader}", maxSeconds: 330},
		"failover drains":   {clients: herd, capacities: "db,40,1.5", faults: "{at: 100s, action: kill_leader}", maxSeconds: 330},
		"late failover":     {clients: herd, capacities: "db,40,1.5", faults: "{at: 190s, action: kill_leader}", maxSeconds: 330},
		"lost quorum":       {clients: herd, capacities: "db,40,1.5", faults: "{at: 100s, action: kill_majority, for: 30s}", maxSeconds: 360},
		"early lost quorum": {clients: herd, capacities: "db,40,1.5", faults: "{at: 20s, action: kill_majority, for: 30s}", maxSeconds: 400},
		"agent's restart":   {clients: herd, capacities: "db,40,1.5", faults: "{at: 55s, action: kill_agent, machine: m2, for: 20s}", maxSeconds: 400},
		"power cut":         {clients: herd, capacities: "db,40,1.5", faults: "{at: 100s, action: power_cut, for: 30s}", maxSeconds: 600},
	} {
		t.Run(name, func(t *testing.T) {
			config := loadTables(t, overloadedServices+test.clients, tables{"capacities": test.capacities, "faults": test.faults})
			config.Scenario.SlowdownCurve = test.curve
			runWithWindows(t, config).expectRecovery(test.maxSeconds, "db")
		})
	}
}

// The clients of dns alone finish, which clears it.
func TestWindowBoundsOnlyTheSharedDependency(t *testing.T) {
	clients := formatClients("app", 10, 20, "depends_on: [dns, db]") + formatClients("other", 1, 100, "depends_on: [dns], max_starts: 10")
	run := runWithWindows(t, loadTables(t, overloadedServices+clients, tables{"capacities": "db,40,1.5"}))
	run.expectRecovery(400, "db")
	if actual := run.times["ready other-0/99"]; len(actual) != 1 || actual[0] > 220 {
		t.Errorf("other-0/99 was ready at %v, expected once and within 220 s", actual)
	}
}

func TestWindowBoundsAServiceWhoseOverloadedDependencyIsUndeclared(t *testing.T) {
	for _, keys := range []string{"depends_on: [dns]", "depends_on: [{service: db, kind: soft}]", "priority: 2"} {
		clients := formatClients("app", 1, 200, keys) + formatClients("other", 1, 100, "depends_on: [dns], max_starts: 10")
		rows := tables{"capacities": "db,40,1.5", "dependencies": "app-0,db,wait,none"}
		runWithWindows(t, loadTables(t, overloadedServices+clients, rows)).expectRecovery(450, "app-0")
	}
}

func TestNextRecoveryBeginsWithTheStoredWindow(t *testing.T) {
	run := runWithWindows(t, loadTables(t, overloadedServices+formatClients("app", 10, 20, "depends_on: [db]"), tables{
		"capacities": "db,40,1.5", "faults": "{at: 900s, action: power_cut, for: 100s}",
	}))
	run.expectRecovery(1000+160, "db")
	if len(run.Collapses) != 1 {
		t.Errorf("collapses %+v, expected one in the first recovery only", run.Collapses)
	}
}

// A collapse under 200 oneshots would last for hours.
func TestUnpreemptibleStartsRampUpAfterAnOverload(t *testing.T) {
	clients := formatClients("app", 10, 20, "depends_on: [db]") + formatClients("job", 1, 200, "depends_on: [dns, app-9], type: oneshot")
	runWithWindows(t, loadTables(t, overloadedServices+clients, tables{"capacities": "db,40,1.5;dns,50,1.5"})).expectRecovery(500, "db")
}

func TestHealthyStartsGetNoWindow(t *testing.T) {
	herd, fastRows := formatClients("app", 1, 100, "depends_on: [db]"), ""
	for index := range 30 {
		fastRows += formatDurations(fmt.Sprint("fast-", index), 1, "1")
	}
	for name, test := range map[string]struct {
		clients string
		rows    tables
	}{
		"three times the estimate": {herd, tables{"durations": formatDurations("app-0", 100, "60")}},
		"others are far faster":    {formatClients("fast", 30, 1, "priority: 1") + formatClients("app", 1, 100, "depends_on: [db]"), tables{"durations": fastRows + formatDurations("app-0", 100, "40")}},
		"stragglers":               {herd, tables{"durations": formatDurations("app-0", 5, "900")}},
		"replays within estimate":  {strings.Replace(herd, "20s", "10m", 1), tables{"durations": formatDurations("app-0", 60, "2")}},
		"pause of the dependency":  {strings.Replace(herd, "20s", "2m", 1), tables{"faults": "{at: 20s, action: hang_instance, service: db, for: 30s}"}},
		"small service":            {formatClients("app", 1, 15, "depends_on: [db]"), tables{"durations": formatDurations("app-0", 15, "900")}},
		"isolated machine":         {herd, tables{"faults": "{at: 15s, action: isolate, machine: m2, for: 300s}"}},
		"no leader":                {herd, tables{"faults": "{at: 15s, action: kill_majority, for: 300s}"}},
		"lost dependency":          {herd, tables{"faults": "{at: 15s, action: power_cut, machine: m1, for: 300s}"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithWindows(t, loadTables(t, overloadedServices+test.clients, test.rows)).expectRecovery(math.Inf(1))
		})
	}
}

func TestShortRecordedDurationsAreNoEvidence(t *testing.T) {
	config := loadTables(t, overloadedServices+formatClients("app", 10, 20, "depends_on: [db]"), nil)
	for _, id := range config.Plan.Order {
		estimate := config.Plan.Services[id].StartEstimate
		config.RecordedDurations = append(config.RecordedDurations, ledger.StartDuration{Service: id, Estimate: estimate, Mean: estimate / 100})
	}
	runWithWindows(t, config).expectRecovery(35)
}

// Invariant 2: wrong evidence costs a bounded time, here under twice the duration of the slow starts.
func TestWindowOfASlowServiceIsRemoved(t *testing.T) {
	for _, seconds := range []float64{300, 2000} {
		rows := tables{"durations": formatDurations("app-0", 100, fmt.Sprint(seconds))}
		run := runWithWindows(t, loadTables(t, overloadedServices+formatClients("app", 1, 100, "depends_on: [db]"), rows))
		run.expectRecovery(2*seconds, "db")
		if len(run.final) > 0 {
			t.Errorf("windows at the end with starts of %v s: %+v, expected none", seconds, run.final)
		}
	}
}

func TestBrokenServiceDelaysOtherDependentsForABoundedTime(t *testing.T) {
	for name, row := range map[string]string{"hangs": "never", "crashes": "5,always"} {
		t.Run(name, func(t *testing.T) {
			clients := formatClients("broken", 1, 50, "depends_on: [db]") + formatClients("app", 1, 50, "depends_on: [db, slow]") + "- {name: slow, start_estimate: 150s, machines: [m1]}\n"
			run := runWithWindows(t, loadTables(t, overloadedServices+clients, tables{"durations": formatDurations("broken-0", 50, row)}))
			if actual := run.times["ready app-0/49"]; len(actual) != 1 || actual[0] > 330 {
				t.Errorf("app-0/49 was ready at %v, expected once and within 330 s; windows: %+v", actual, run.records)
			}
		})
	}
}

func TestBrokenServiceLeavesRunningStartsOfOthersAlone(t *testing.T) {
	for name, row := range map[string]string{"hangs": "never", "crashes": "5,always"} {
		t.Run(name, func(t *testing.T) {
			clients := formatClients("broken", 1, 20, "depends_on: [db]") + strings.Replace(formatClients("app", 1, 20, "depends_on: [db]"), "20s", "400s", 1)
			run := runWithWindows(t, loadTables(t, overloadedServices+clients, tables{"durations": formatDurations("broken-0", 20, row)}))
			for index := range 20 {
				run.expectTimes(fmt.Sprint("ready app-0/", index), 410)
			}
		})
	}
}

// No preemption may end a oneshot, and nothing bounds those of the region's first overload.
func TestKnownStallInACollapseUnderOneshots(t *testing.T) {
	config := loadTables(t, overloadedServices+formatClients("job", 1, 200, "depends_on: [db], type: oneshot"), tables{"capacities": "db,40,1.5"})
	config.TimeLimit = 90 * time.Minute
	if result, err := Run(t.Context(), config); err != nil && len(result.Collapses) == 1 && result.Violations == 0 {
		t.Skipf("known stall: %v", err)
	}
	t.Error("the collapse has ended; remove it from the README's known issues")
}
