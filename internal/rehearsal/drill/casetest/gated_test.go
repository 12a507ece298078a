package casetest

import (
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

// P1
func TestDrillRunsGatedServicesThroughAPowerCut(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(`
- {name: kubelet, machines: [m1, m2]}
- {name: db, type: gated, supervisor: kubelet, depends_on: [{service: kubelet, scope: machine}], machines: [m1]}
- {name: app, type: gated, supervisor: kubelet, depends_on: [{service: kubelet, scope: machine}, db], machines: [m2]}`), "", ""))
	waitForReadyCount(cluster, 4)
	cutRegionPower(cluster)()
	expectStartAfterReady(t, cluster, "app/0", "db/0", 2)
	cluster.ExpectRecovery()
}
