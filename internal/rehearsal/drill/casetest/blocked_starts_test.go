package casetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// The dependents become ready only once a second process of db exists, which holds the recovery open for the kill.
func TestB1DependencyRestartsAlthoughItsDependentsHoldItsPower(t *testing.T) {
	t.Parallel()
	services := `
- {name: db, start_watts: 60, machines: [m1], command: [sh, -c, "echo $$ >>SHARED/db; exec sleep 600"], probe: {running: 100ms}}`
	for index := range 24 {
		services += fmt.Sprintf(`
- {name: app%d, depends_on: [db], start_watts: 20, max_attempts: 1, machines: [m2], probe: {exec: [test, -e, connected]},
   command: [sh, -c, "echo $$ >>SHARED/apps; until [ $(wc -l <SHARED/db) -gt 1 ]; do sleep 0.5; done; : >connected; exec sleep 600"]}`, index)
	}
	cluster, shared := startRealServices(t, drilltest.FormatRegion(3, 2, 300, services))
	// A start is recorded before its execve. Until that, the loss of db returns the grant without a stop.
	cluster.WaitUntil(func() bool { return len(readPIDs(shared, "apps")) == 15 })
	requireNoError(t, syscall.Kill(readPIDs(shared, "db")[0], syscall.SIGKILL))
	waitForReadyCount(cluster, 25)
	cluster.ExpectRecovery()
	if actual := len(cluster.ListEvents(history.StopReceived)); actual != 3 {
		t.Errorf("%d dependents were stopped, expected the 3 that hold 60 W", actual)
	}
}

// The members become ready only once the file "quorum" exists.
func TestB2DependencyRestartsAlthoughAWaitingMemberHoldsItsCapacity(t *testing.T) {
	const services = `
- {name: dns, start_watts: 990, run_watts: 1, machines: [m1, m2], min_ready: 2, command: [sleep, "600"], probe: {running: 100ms}}
- {name: zk, depends_on: [dns], start_together: true, min_ready: 2, start_watts: 40, run_watts: 1, machines: [m1, m2],
   command: [sleep, "600"], probe: {exec: [test, -e, SHARED/quorum]}}
- {name: app, depends_on: [zk], start_watts: 10, run_watts: 1, machines: [m3], command: [sleep, "600"], probe: {running: 100ms}}`
	cutPower := func(cluster *drilltest.Cluster, _ string) {
		cluster.BeginFault(scenario.PowerCut, nil, []region.MachineID{1})()
	}
	killDependency := func(cluster *drilltest.Cluster, shared string) {
		requireNoError(t, syscall.Kill(readPIDs(shared, "dns0")[0], syscall.SIGKILL))
	}
	recordingPIDs := strings.Replace(services, `[sleep, "600"]`, `[sh, -c, "echo $$ >>SHARED/dns${LUMEN_INDEX}; exec sleep 600"]`, 1)
	type variant struct {
		manifest    string
		injectFault func(cluster *drilltest.Cluster, sharedDirectory string)
	}
	runVariants(t, map[string]variant{
		"power":      {drilltest.FormatRegion(3, 3, 1000, services), cutPower},
		"max_starts": {limitMachineStarts(drilltest.FormatRegion(3, 3, 9000, recordingPIDs), 1), killDependency},
	}, func(t *testing.T, tested variant) {
		cluster, shared := startRealServices(t, tested.manifest)
		cluster.WaitForEvent("zk/0", history.ProcessStart, 1)
		cluster.WaitForEvent("zk/1", history.ProcessStart, 1)
		tested.injectFault(cluster, shared)
		cluster.WaitForEvent("zk/0", history.ProcessStart, 2)
		requireNoError(t, os.WriteFile(filepath.Join(shared, "quorum"), nil, 0o600))
		waitForReadyCount(cluster, 5)
		cluster.ExpectRecovery()
		expectEventCount(t, cluster, "zk/0", history.StopReceived, 1)
	})
}
