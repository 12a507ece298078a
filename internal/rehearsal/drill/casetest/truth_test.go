package casetest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// A loaded host delays every event, so these tests require the formulas' times as lower bounds, and exact times only
// between events that the model dates itself.

const truthSpeed = 20

var emulatedModes = map[string]child.ServiceMode{"fake": child.FakeServices, "inline": child.InlineServices}

// loadTables returns a drill whose scenario has faults, and the CSV file of each key of tables.
func loadTables(t *testing.T, mode child.ServiceMode, services, faults string, tables map[string]string) drill.Config {
	files := map[string]string{"region.yaml": formatRegion(services), "scenario.yaml": "version: 1\nfaults: [" + faults + "]\n"}
	for name, content := range tables {
		files[name+".csv"], files["scenario.yaml"] = content, files["scenario.yaml"]+name+"_file: "+name+".csv\n"
	}
	config := drilltest.LoadConfig(t, files)
	config.Speed, config.EmptyLedger, config.Services = truthSpeed, true, mode
	return config
}

func measureSeconds(from, to history.Event) float64 {
	return truthSpeed * to.Time.Sub(from.Time).Seconds()
}

func TestDrillPlaysUndeclaredDependencies(t *testing.T) {
	runVariants(t, emulatedModes, func(t *testing.T, mode child.ServiceMode) {
		config := loadTables(t, mode, `
- {name: db, start_estimate: 1s, machines: [m1]}
- {name: needless, start_estimate: 1s, machines: [m1]}
- {name: silent, start_estimate: 1s, machines: [m1]}
- {name: waiter, start_estimate: 20s, machines: [m2]}
- {name: exiter, start_estimate: 20s, machines: [m2]}
- {name: hanger, start_estimate: 1s, start_timeout: 100s, machines: [m2]}
- {name: curious, start_estimate: 20s, machines: [m2]}`, "", map[string]string{"dependencies": "service,dependency,behavior,evidence\n" +
			"waiter,db,wait,\nwaiter,silent,wait,none\nexiter,db,exit,none\nhanger,db,hang,none\ncurious,needless,none,\n"})
		config.HeldServices = append(config.HeldServices, 0)
		cluster := drilltest.Start(t, config)
		cluster.WaitForEvent("curious/0", history.ProcessReady, 1)
		cluster.WaitForEvent("hanger/0", history.ProcessStart, 1)
		exit := cluster.WaitForEvent("exiter/0", history.ProcessExit, 1)
		if seconds := measureSeconds(cluster.WaitForEvent("exiter/0", history.ProcessStart, 1), exit); seconds < 10 {
			t.Errorf("exiter failed after %v s, expected at least 10", seconds)
		}
		cluster.ReleaseStarts()
		cluster.ExpectRecovery()
		dbReady := cluster.WaitForEvent("db/0", history.ProcessReady, 1)
		if seconds := measureSeconds(dbReady, cluster.WaitForEvent("waiter/0", history.ProcessReady, 1)); seconds < 20 {
			t.Errorf("waiter was ready %v s after db, expected at least 20", seconds)
		}
		for _, instance := range []string{"exiter/0", "hanger/0"} {
			if starts := cluster.ListInstanceEvents(instance, history.ProcessStart); len(starts) < 2 || starts[len(starts)-1].Time < dbReady.Time {
				t.Errorf("%s has the starts %v, expected a last one after db was ready", instance, starts)
			}
		}
		expectEventCount(t, cluster, "waiter/0", history.ProcessStart, 1)
	})
}

func TestDrillInstancesAskTheirAgent(t *testing.T) {
	runVariants(t, emulatedModes, func(t *testing.T, mode child.ServiceMode) {
		config := loadTables(t, mode, `
- {name: db, start_estimate: 1s, machines: [m1]}
- {name: silent, start_estimate: 1s, machines: [m1]}
- {name: needless, start_estimate: 1s, machines: [m1]}
- {name: app, start_estimate: 1s, machines: [m2]}`, "", map[string]string{
			"dependencies": "service,dependency,behavior,evidence\napp,db,wait,\napp,silent,wait,none\napp,needless,none,\n",
		})
		config.HeldServices = append(config.HeldServices, 0, 1, 2)
		cluster := drilltest.Start(t, config)
		listLookups := func(service string) []history.Event {
			return slices.DeleteFunc(cluster.ListEvents(history.LookupCompleted), func(event history.Event) bool {
				return event.Generation == 0 || event.Service != cluster.FindService(service) || event.Machine != cluster.FindMachine("m2")
			})
		}
		cluster.WaitUntil(func() bool {
			lookups := listLookups("db")
			return len(lookups) >= 4 && lookups[len(lookups)-1].Lookup.Answered
		})
		cluster.ReleaseStarts()
		cluster.ExpectRecovery()
		start, lookups := cluster.WaitForEvent("app/0", history.ProcessStart, 1), listLookups("db")
		if seconds := measureSeconds(start, lookups[len(lookups)-1]); seconds < 5*float64(len(lookups)-1) {
			t.Errorf("app sent %d lookups of db within %v s, expected one each 5 s", len(lookups), seconds)
		}
		if silentCount, needlessCount := len(listLookups("silent")), len(listLookups("needless")); silentCount != 0 || needlessCount != 1 {
			t.Errorf("app looked up silent %d times and needless %d times, expected 0 and 1", silentCount, needlessCount)
		}
	})
}

// The drill's own clients ask every agent for every service meanwhile.
func TestDrillObservesOnlyTheEdgeOfAnInstanceThatAsks(t *testing.T) {
	runVariants(t, emulatedModes, func(t *testing.T, mode child.ServiceMode) {
		config := loadTables(t, mode, `
- {name: db, start_estimate: 1s, machines: [m1]}
- {name: app, start_estimate: 1s, machines: [m2]}
- {name: bystander, start_estimate: 1s, machines: [m2]}`, "", map[string]string{
			"dependencies": "service,dependency,behavior,evidence\napp,db,wait,\nbystander,db,wait,none\n",
		})
		config.HeldServices = append(config.HeldServices, 0)
		cluster := drilltest.Start(t, config)
		cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.EdgeObserved)) > 0 })
		cluster.ReleaseStarts()
		expected := []measure.ObservedEdge{{Service: "app", Dependency: "db", Evidence: "1 start asked for it while it was not ready, and then took too long"}}
		if actual := cluster.ExpectRecovery().Observed; !slices.Equal(actual, expected) {
			t.Errorf("observed = %v, expected %v", actual, expected)
		}
	})
}

// 4 clients of a capacity of 2 have done at most 7.5 s of their 12 s of work 30 s after the last launch, and do the
// rest at 1/16. They wait for db, so that all load it from the same moment.
func TestDrillPlaysACollapse(t *testing.T) {
	runVariants(t, emulatedModes, func(t *testing.T, mode child.ServiceMode) {
		config := loadTables(t, mode, `
- {name: db, start_estimate: 1s, machines: [m1]}
- {name: app, start_estimate: 12s, machines: [m2, m2, m2, m2]}`, "", map[string]string{
			"dependencies": "service,dependency\napp,db\n", "capacities": "service,capacity,collapse_ratio,recovery_seconds\ndb,2,1.5,20\n",
		})
		config.HeldServices = append(config.HeldServices, 0)
		cluster := drilltest.Start(t, config)
		cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.ProcessStart)) == 5 })
		cluster.ReleaseStarts()
		result := cluster.ExpectRecovery()
		dbReady := cluster.WaitForEvent("db/0", history.ProcessReady, 1)
		if seconds := measureSeconds(dbReady, cluster.WaitForEvent("app/3", history.ProcessReady, 1)); seconds < 30+4.5*16-0.1 {
			t.Errorf("app was ready %v s after db, expected at least 102", seconds)
		}
		events := cluster.ListEvents(history.CollapseBegin, history.CollapseEnd)
		if len(events) != 2 || measureSeconds(dbReady, events[0]) < 29.9 || measureSeconds(dbReady, events[1]) < 102+19.9 || *result.ServingSeconds != *result.Collapses[0].EndSeconds {
			t.Errorf("collapses = %v and serving_seconds = %v; expected one from 30 s to 122 s after db was ready, whose end is serving_seconds", events, *result.ServingSeconds)
		}
		expectEventCount(t, cluster, "db/0", history.ProcessUnready, 0)
	})
}

// P1 and P5.
func TestDrillFailsProbesInACollapse(t *testing.T) {
	runVariants(t, emulatedModes, func(t *testing.T, mode child.ServiceMode) {
		config := loadTables(t, mode, `
- {name: db, start_estimate: 1s, machines: [m1]}
- {name: app, start_estimate: 100s, machines: [m2, m2], depends_on: [db]}`, "", map[string]string{
			"capacities": "service,capacity,collapse_ratio,recovery_seconds,probe_fails\ndb,1.5,1.2,20,true\n",
		})
		cluster := drilltest.Start(t, config)
		cluster.WaitForEvent("db/0", history.ProcessUnready, 1)
		waitForReadyCount(cluster, 0)
		// The starts that are the load need the next process, although it fails its probes too.
		cluster.PlayFault(scenario.Fault{Action: scenario.KillInstance, Target: scenario.TargetService, Service: cluster.FindService("db")})
		if result := cluster.ExpectRecovery(); len(result.Collapses) != 1 || result.Collapses[0].EndSeconds == nil {
			t.Errorf("collapses = %v, expected one that ends", result.Collapses)
		}
		expectEventCount(t, cluster, "db/0", history.ProcessUnready, 2)
		expectEventCount(t, cluster, "db/0", history.ProcessStart, 2)
	})
}

// The extra 1,100 W trip the leaf pd-1 after 1020 × (1.2/0.1)^-2 s, once its capacity is 500 W. It feeds m2, and not m1.
func TestDrillTripsAThermalBreaker(t *testing.T) {
	runVariants(t, emulatedModes, func(t *testing.T, mode child.ServiceMode) {
		config := loadTables(t, mode, "- {name: app, start_estimate: 1s, machines: [m1, m2]}",
			"{at: 0s, action: set_capacity, domain: site, capacity_watts: 9000}, {at: 200s, action: set_capacity, domain: pd-1, capacity_watts: 500, for: 300s}",
			map[string]string{
				"boot": "machine,boot_seconds,domain\nm1,0,pd-2\nm2,0,pd-1\n", "watts": "service,start_watts,run_watts\napp,0,0\n",
				"domains": "domain,rating_watts,extra_watts,extra_seconds\npd-1,2000,1100,never\n",
			})
		var record bytes.Buffer
		config.Speed, config.History = 100, &record
		cluster := drilltest.Start(t, config)
		result := cluster.Finish()
		changes, trips := cluster.ListEvents(history.RatingChanged), cluster.ListEvents(history.ThermalTrip)
		if len(trips) != 1 || result.Violations > 0 || !result.HasFindings() || result.ServingSeconds == nil || *result.ServingSeconds < result.BreakerTrips[0].Seconds+600 {
			t.Fatalf("result = %+v, expected one trip, no violation, and a recovery 10 minutes later", result)
		}
		if seconds := 100 * trips[0].Time.Sub(changes[1].Time).Seconds(); seconds < 7 || seconds > 7.2 {
			t.Errorf("the breaker tripped after %v s, expected 7.083", seconds)
		}
		if cuts := cluster.ListEvents(history.MachinePowerOff); len(cuts) != 1 || cuts[0].Machine != cluster.FindMachine("m2") {
			t.Errorf("power cuts = %v, expected one of m2", cuts)
		}
		path := filepath.Join(t.TempDir(), "run.history")
		requireNoError(t, os.WriteFile(path, record.Bytes(), 0o600))
		stored, err := report.BuildFromHistory(config.Manifest, nil, path)
		requireNoError(t, err)
		if !reflect.DeepEqual(stored.Totals, result.Totals) || !strings.Contains(strings.Join(stored.Summary, " "), "Breaker trips: 1") {
			t.Errorf("the report has %+v and %q, expected %+v", stored.Totals, stored.Summary, result.Totals)
		}
	})
}

func TestDrillIgnoresARowOnceAPlanDeclaresItHard(t *testing.T) {
	runVariants(t, emulatedModes, func(t *testing.T, mode child.ServiceMode) {
		const services = "- {name: db, start_estimate: 1s, machines: [m1]}\n- {name: app, start_estimate: 1s, machines: [m2]%s}"
		config := loadTables(t, mode, fmt.Sprintf(services, ""), "", map[string]string{"dependencies": "service,dependency,behavior\napp,db,exit\n"})
		corrected := drilltest.LoadConfig(t, map[string]string{"region.yaml": formatRegion(fmt.Sprintf(services, ", depends_on: [db]"))}).Manifest
		config.HeldServices = append(config.HeldServices, 0)
		cluster := drilltest.Start(t, config)
		cluster.WaitForEvent("app/0", history.ProcessExit, 1)
		cluster.PlayFault(scenario.Fault{Action: scenario.Apply, Manifest: corrected})
		cluster.WaitUntil(func() bool { return len(cluster.ListEvents(history.PlanActivated)) > 0 })
		cluster.ReleaseStarts()
		result := cluster.ExpectRecovery()
		if startCount := len(cluster.ListEvents(history.ProcessStart)); result.AttemptCount != startCount {
			t.Errorf("attempt_count = %d, expected %d", result.AttemptCount, startCount)
		}
		for _, event := range cluster.ListEvents(history.LookupCompleted) {
			// A fake looks up its hard dependencies by itself.
			if mode == child.InlineServices && event.Generation == cluster.WaitForEvent("app/0", history.ProcessReady, 1).Generation {
				t.Errorf("the start under the corrected plan sent the lookup %+v", event)
			}
		}
	})
}
