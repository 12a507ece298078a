package casetest

import (
	"testing"

	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

// P1
func TestKeptDrillCatchesViolationAfterItsResult(t *testing.T) {
	t.Parallel()
	const services = "\n- {name: db, start_estimate: 10ms, machines: [m1]}\n- {name: web, start_estimate: 10ms, machines: [m2]"
	config := loadConfig(t, formatRegion(services+", depends_on: [db]}"), "", "")
	config.LedgerManifest, config.KeepsChecking = loadConfig(t, formatRegion(services+"}"), "", "").Manifest, true
	cluster := drilltest.Start(t, config)
	result := cluster.Finish()
	runControl(t, cluster, 0, "stop region --reason test")
	waitForReadyCount(cluster, 0)
	runControl(t, cluster, 0, "start web --reason test")
	waitForReadyCount(cluster, 1)
	t.Log(cluster.GetVerdict().FormatViolations())
	const rule = "ready_record" // hard_dependency accepts any readiness since the boot
	if actual, expected := cluster.GetVerdict().ViolationsByRule[rule], result.ViolationsByRule[rule]+1; actual != expected {
		t.Errorf("%d violations of %s after web started without db, expected %d", actual, rule, expected)
	}
}
