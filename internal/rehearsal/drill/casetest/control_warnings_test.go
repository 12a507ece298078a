package casetest

import (
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

func TestControlsWarnOfUnintendedEffects(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(`
- {name: db, start_estimate: 10ms, machines: [m1]}
- {name: web, depends_on: [db], start_estimate: 10ms, machines: [m1, m2]}`), "", ""))
	waitForReadyCount(cluster, 3)
	runControl(t, cluster, 0, "stop m1 --dry-run", "this leaves 1 service (db) below min_ready")
	runControl(t, cluster, 0, "start db --dry-run", "no stop order holds the target")
	runControl(t, cluster, 0, "retry db --dry-run", "no instance of the target has failed")
	runControl(t, cluster, 0, "stop db --reason test")
	waitForReadyCount(cluster, 0)
	runControl(t, cluster, 0, "start web --dry-run", "2 held instances of 1 service (web)", "still wait for 1 service (db)")
}
