package casetest

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// startHandedOverRegion returns 5 machines that have handed themselves over. Only m2 and m4 are in pd-2, and one start fits at a time.
func startHandedOverRegion(t *testing.T) *drilltest.Cluster {
	testsupport.SkipIfShort(t)
	manifest := drilltest.FormatRegion(3, 5, 1, `
- {name: db, type: gated, start_estimate: 4s, machines: [m4]}
- {name: web, type: gated, start_estimate: 4s, depends_on: [db], machines: [m2, m4]}`)
	cluster := drilltest.Start(t, loadConfig(t, strings.Replace(manifest, "orchestrator:", "orchestrator:\n  handover_after: 80s", 1), "", ""))
	waitForOpenGate(cluster, "m2", 1)
	waitForOpenGate(cluster, "m4", 1)
	return cluster
}

func TestRegionHandsItselfOverAfterEachPowerCut(t *testing.T) {
	t.Parallel()
	cluster := startHandedOverRegion(t)
	runControl(t, cluster, 0, "events", "handover region, by lumen")
	cutRegionPower(cluster)()
	expectStartAfterReady(t, cluster, "web/0", "db/0", 2)
	waitForOpenGate(cluster, "m2", 2)
	runControl(t, cluster, 0, "events", "arm region, by lumen")
	cluster.ExpectRecovery()
}

// P1, P2
func TestDomainThatLosesPowerInStandbyIsRecoveredUnderItsBudget(t *testing.T) {
	t.Parallel()
	cluster := startHandedOverRegion(t)
	cluster.BeginMachineFault(scenario.PowerCut, "m2", "m4")()
	expectStartAfterReady(t, cluster, "web/0", "db/0", 2)
	cluster.WaitForEvent("web/1", history.ProcessReady, 2)
	waitForOpenGate(cluster, "m2", 2)
	waitForOpenGate(cluster, "m4", 2)
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.State == client.StateStandby })
	if events := runControl(t, cluster, 0, "events"); strings.Contains(events, "arm region") {
		t.Errorf("the region has left standby:\n%s", events)
	}
	cluster.ExpectRecovery()
}
