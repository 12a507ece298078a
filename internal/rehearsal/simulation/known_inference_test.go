package simulation

import (
	"fmt"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/testsupport"
)

// The manifests are true, but for start_estimate.
func TestKnownPreemptionOfHealthyStarts(t *testing.T) {
	for name, test := range map[string]struct {
		manifest string
		tables   tables
	}{
		"many slow replicas": {
			overloadedServices + formatClients("store", 1, 20, "depends_on: [dns]"), tables{"durations": formatSlowStarts("store-0", 20)},
		},
		"many slow replicas without a dependency": {
			overloadedServices + formatClients("store", 1, 100, "priority: 1"), tables{"durations": formatDurations("store-0", 100, "900")},
		},
		"a slow start with one needless lookup": {
			twoMachines + "services:\n- {name: db, machines: [m1]}\n- {name: metrics, machines: [m2], start_estimate: 200s}",
			tables{"durations": "db,0,600", "dependencies": "db,metrics,none,"},
		},
		"a slow start that holds max_starts": {
			singleStartMachine + "services:\n- {name: db, machines: [m1], priority: 0}\n- {name: web, machines: [m1]}", tables{"durations": "db,0,600"},
		},
		"a hung disk": {
			overloadedServices + formatClients("app", 1, 30, "depends_on: [db]"), tables{"faults": "{at: 5s, action: hang_disk, machine: m2, for: 180s}"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := runTraced(t, loadTables(t, test.manifest, test.tables))
			if run.HasFindings() {
				t.Fatalf("expected a full recovery:\n%s", formatResult(run.Result))
			}
			testsupport.ExpectKnownIssue(t, run.PreemptionCount > 0, "healthy starts are preempted")
		})
	}
}

func formatSlowStarts(service string, instanceCount int) (rows string) {
	for index := range instanceCount {
		rows += fmt.Sprintf("%s,%d,600;", service, index)
	}
	return rows
}

func TestKnownRepeatedCutsUnderHungStarts(t *testing.T) {
	run := runHungStartsAndStragglers(t, 800)
	isRepeated := slices.ContainsFunc(run.Windows, func(w measure.Window) bool { return w.DrainCount > 1 })
	testsupport.ExpectKnownIssue(t, isRepeated && len(run.Stalls) > 0, "hung starts cause repeated drains, and the stragglers end as stalls")
}

func TestKnownLongCollapse(t *testing.T) {
	for name, test := range map[string]struct {
		instanceCount int
		capacity      string
	}{
		"under a few starts":                {7, "db,2,2"},
		"that needs 5 minutes without load": {100, "db,10,2,300"},
	} {
		t.Run(name, func(t *testing.T) {
			run := runWithWindows(t, loadTables(t, overloadedServices+formatClients("app", 1, test.instanceCount, "depends_on: [db]"), tables{"capacities": test.capacity}))
			isLong := slices.ContainsFunc(run.Collapses, func(c measure.Collapse) bool { return c.EndSeconds == nil || *c.EndSeconds-c.BeginSeconds > 600 })
			testsupport.ExpectKnownIssue(t, isLong, "a collapse lasts over 10 minutes")
		})
	}
}

// app/0 uses its attempts while db is missing. The others boot later and succeed, so the service never fails.
func TestKnownExhaustedInstanceOfAServingService(t *testing.T) {
	run := runTraced(t, loadTables(t, twoMachines+`services:
- {name: db, machines: [m1], start_estimate: 100s}
- {name: app, machines: [m1, m2, m2], max_attempts: 3}`, tables{"dependencies": "app,db,exit,none", "boot": "m2,120"}))
	testsupport.ExpectKnownIssue(t, run.InstancesReady < run.InstancesDeclared, "app/0 gets no excused attempt")
}
