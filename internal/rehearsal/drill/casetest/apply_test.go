package casetest

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

func writeServices(t *testing.T, services string) (path string) {
	path = filepath.Join(t.TempDir(), "region.yaml")
	requireNoError(t, os.WriteFile(path, []byte(formatRegion(services)), 0o600))
	return path
}

const (
	acyclicServices = `
- {name: base, depends_on: [resolver], machines: [m1], start_estimate: 1s}
- {name: resolver, machines: [m1], start_estimate: 1s}
- {name: web, depends_on: [base], machines: [m2], start_estimate: 1s}
- {name: solo, machines: [m2], start_estimate: 1s}`
	extraService = "\n- {name: extra, depends_on: [base], machines: [m2], start_estimate: 1s}"
)

var cyclicServices = strings.Replace(acyclicServices, "resolver, machines", "resolver, depends_on: [extra], machines", 1) + extraService

// P4
func TestCase2aApplyRejectsHardCycleAndTheEarlierPlanBoots(t *testing.T) {
	t.Parallel()
	cluster, path := drilltest.Start(t, loadConfig(t, formatRegion(acyclicServices), "", "")), writeServices(t, cyclicServices)
	waitForReadyCount(cluster, 4)
	output := runControl(t, cluster, 1, "apply --reason test "+path, "Nothing was changed")
	if !regexp.MustCompile(`(?s)base -> resolver.*resolver -> extra.*extra -> base`).MatchString(output) {
		t.Errorf("expected the cycle in path order:\n%s", output)
	}
	cutRegionPower(cluster)()
	cluster.WaitForEvent("web/0", history.ProcessReady, 2)

	runControl(t, cluster, 0, "apply --reason test --allow-refused "+path, "+ extra", "+ resolver needs extra: hard", "admitted -> blocked", "version 2 is active")
	expectEventCount(t, cluster, "web/0", history.ProcessExit, 1)
	cutRegionPower(cluster)()
	cluster.WaitForEvent("solo/0", history.ProcessReady, 3)
	cluster.ExpectRecovery()
	expected := client.ServiceCounts{Total: 5, Ready: 1, Refused: 3, Blocked: 1}
	if actual := waitForReadyCount(cluster, 1).Services; actual != expected {
		t.Errorf("services = %+v, expected %+v", actual, expected)
	}
	expectEventCount(t, cluster, "resolver/0", history.ProcessStart, 2)
}

// The drill has ended, as one with --keep has when an operator comes to it.
func TestApplyRepairsHardCycleInKeptDrill(t *testing.T) {
	runVariants(t, map[string]int{"fake": 0, "inline": 1, "shared": 2}, func(t *testing.T, agentsPerProcess int) {
		config := loadConfig(t, formatRegion(cyclicServices), "", "")
		config.AgentsPerProcess = agentsPerProcess
		if agentsPerProcess > 0 {
			config.Services = child.InlineServices
		}
		cluster := drilltest.Start(t, config)
		cluster.ExpectRecovery()
		path := writeServices(t, acyclicServices+"\n- {name: added, depends_on: [web], machines: [m1, m2], start_together: true, start_estimate: 1s}")
		runControl(t, cluster, 0, "apply --dry-run "+path, "- extra", "refused -> admitted", "Nothing was changed")
		runControl(t, cluster, 2, "apply "+path, "a reason is required")
		runControl(t, cluster, 0, "apply --reason repair --base-version 1 "+path)
		runControl(t, cluster, 2, "apply --reason repair --base-version 1 "+path, "active plan is version 2")
		runControl(t, cluster, 0, "apply --reason repair "+path, "No difference")
		if progress := waitForReadyCount(cluster, 6); progress.Instances.Total != 6 || progress.Services.Total != 5 {
			t.Errorf("status counts %+v and %+v, expected 6 instances of 5 services", progress.Instances, progress.Services)
		}
		cluster.BeginMachineFault(scenario.KillAgent, "m1")()
		cluster.WaitUntil(func() bool {
			lookup, _ := cluster.LookUpService("m1", "base", 0)
			return lookup.ReadyCount > 0
		})
		waitForReadyCount(cluster, 6)
		runControl(t, cluster, 2, "rollback 1 --reason test", "--allow-refused")
		runControl(t, cluster, 0, "plans", "active", "repair")
		runControl(t, cluster, 0, "events", "plan version 2")
	})
}

// P3
func TestMoveOffDeadMachineNeedsFenceAndOutlastsTheOldManifest(t *testing.T) {
	t.Parallel()
	const services = "- {name: db, machines: [m1], start_estimate: 1s}\n- {name: api, machines: [m2], depends_on: [db], start_estimate: 1s}"
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(services), "", "db,0,never,0"))
	cluster.WaitForEvent("db/0", history.ProcessStart, 1)
	runControl(t, cluster, 2, "move db/0 m2 --reason test", "lumen stop db/0")
	restorePower := cluster.BeginMachineFault(scenario.PowerCut, "m1")
	waitForProgress(cluster, func(progress *client.Progress) bool {
		return progress.Machines.Suspended == 1 && progress.Machines.Confirmed == 1
	})
	runControl(t, cluster, 2, "move db/0 m2 --reason test", "lumen fence m1")
	runControl(t, cluster, 0, "fence m1 --reason test")
	runControl(t, cluster, 0, "move db/0 m2 --reason test", "+ db/0 on m2", "- db/0 on m1")
	waitForReadyCount(cluster, 2)
	runControl(t, cluster, 0, "apply --reason test "+writeServices(t, services+"\n- {name: late, machines: [m1], start_estimate: 1s}"), "db/0 on m2 instead of m1")
	runControl(t, cluster, 2, "apply --reason test --revert-moves "+writeServices(t, services), "open grant on m2")

	restorePower() // m1 has slept through two versions
	waitForReadyCount(cluster, 3)
	cluster.ExpectRecovery()
	expectEventCount(t, cluster, "db/0", history.ProcessStart, 1)
}

// P5
func TestLookupsAreAnsweredThroughoutPlanChanges(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(acyclicServices), "", ""))
	isAnswered := func(service string) bool {
		lookup, _ := cluster.LookUpService("m2", service, 0)
		return lookup.ReadyCount > 0
	}
	cluster.WaitUntil(func() bool { return isAnswered("web") && isAnswered("solo") })
	done, failureCounts := make(chan struct{}), make(chan int, 1)
	go func() {
		for count := 0; t.Context().Err() == nil; {
			select {
			case <-done:
				failureCounts <- count
				return
			case <-time.After(time.Millisecond):
				if !isAnswered("web") {
					count++
				}
			}
		}
	}()
	renumbered := strings.NewReplacer("[base], machines: [m2]", "[base], machines: [m1, m2]", "solo", "renamed").Replace(acyclicServices)
	runControl(t, cluster, 0, "apply --reason test "+writeServices(t, renumbered), "new index for 1", "keep running")
	cluster.WaitUntil(func() bool {
		_, status := cluster.LookUpService("m2", "solo", 0)
		return status == http.StatusNotFound
	})
	waitForReadyCount(cluster, 5)
	runControl(t, cluster, 0, "explain solo/0", "removed from the plan; open grants: 1")
	runControl(t, cluster, 0, "logs solo/0", "generation 1")
	runControl(t, cluster, 0, "rollback 1 --stop-removed --reason test")
	cluster.WaitUntil(func() bool { return isAnswered("solo") })
	close(done)
	if count := <-failureCounts; count > 0 {
		t.Errorf("%d lookups without a wait listed no instance of web", count)
	}
	cluster.ExpectRecovery()
	for _, name := range []string{"solo/0", "web/0"} {
		expectEventCount(t, cluster, name, history.ProcessExit, 0)
	}
}

func TestApplyWarnsOfGroupThatCannotForm(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(acyclicServices), "", ""))
	waitForReadyCount(cluster, 4)
	path := writeServices(t, `- {name: mon, start_together: true, start_watts: 600, machines: [m1, m1, m2]}`)
	runControl(t, cluster, 0, "apply --dry-run "+path, "Warning: infeasible")
}
