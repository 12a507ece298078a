package casetest

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"strings"
)

func waitForOpenGate(cluster *drilltest.Cluster, machine string, count int) {
	cluster.WaitUntil(func() bool {
		return strings.Count(readText(cluster.GetLayout().GetMachineDirectory(machine), drill.LogFile), "gate open") == count
	})
}

func TestStandbyIgnoresOneRebootAndEndsWithPowerCut(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, drilltest.FormatRegion(3, 4, 1000, threeLayers), "", ""))
	waitForReadyCount(cluster, 3)
	runControl(t, cluster, 0, "handover --reason serving")
	waitForOpenGate(cluster, "m2", 1)

	// The ledger's own restart suspends every machine, which is no outage of the region.
	cluster.BeginFault(scenario.PowerCut, []region.NodeID{1, 2, 3}, []region.MachineID{cluster.FindMachine("m2")})()
	waitForOpenGate(cluster, "m2", 2)
	runControl(t, cluster, 2, "retry api --reason test", "in standby")
	expectEventCount(t, cluster, "api/0", history.ProcessStart, 1)

	cutRegionPower(cluster)()
	expectStartAfterReady(t, cluster, "web/0", "api/0", 2)
	runControl(t, cluster, 0, "events", "arm region, by lumen")
	cluster.ExpectRecovery()
	runControl(t, cluster, 0, "handover --reason serving")
	waitForOpenGate(cluster, "m2", 3)
}
