package repair_test

import (
	"os"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/testsupport"
)

// P3: a new ledger must start nothing beside the normal scheduler.
func TestGateOpensAtHandoverAndStaysOpenAcrossLossOfLedger(t *testing.T) {
	r := startRegion(t)
	r.expectRefusal("gate cluster/machines/m9", "m9")
	r.startDaemon("./cluster/machines/m1", "gate")
	r.waitUntilLogged("lumen status says why", 1)
	r.expectSuccess("handover --force --reason test", "standby")
	r.requireNoError(r.daemons.Processes["./cluster/machines/m1"].Wait())
	r.waitUntilLogged("gate open", machineCount)

	r.killNodes(oldNodes, 1, 2, 3)
	r.killDaemon(formatMachineDirectory(1))
	r.expectSuccess("gate cluster/machines/m1")
	r.startAgents(1)
	startCount := len(r.listStarts("churn", 1, 2, 3))
	r.expectSuccess(recoverCommand+" --confirm test"+r.formatNodes(4), "STANDBY")
	r.startNodes("recovered", 4)
	testsupport.WaitUntil(t, testTimeout, func() bool {
		return !strings.Contains(r.expectSuccess("member list"), "worst case") && r.lookUpApp(1).ReadyCount == machineCount
	})
	r.expectRefusal("retry region --dry-run", "standby")
	r.expectSuccess("arm --reason test")
	r.expectSuccess("retry region --dry-run", "no instance on a machine that Lumen supervises")
	r.expectOriginalProcesses(1, 2, 3)
	if actual := len(r.listStarts("churn", 1, 2, 3)); actual != startCount {
		t.Errorf("churn has %d starts, expected the %d from before the handover", actual, startCount)
	}
}

// P3
func TestAgentsShowAHandoverThatTheBackupLacks(t *testing.T) {
	r := startRegion(t)
	r.killNodes(oldNodes, 1)
	r.requireNoError(os.CopyFS(r.getPath("backup"), os.DirFS(r.getPath(formatNodeDirectory(oldNodes, 1)))))
	r.expectSuccess("handover --force --reason test", "standby")
	r.waitUntilLogged("gate open", machineCount)
	r.killNodes(oldNodes, 2, 3)
	r.expectSuccess("recover --ca cluster/ca --output recovered --from backup --confirm test"+r.formatNodes(4), "STANDBY")
	r.startNodes("recovered", 4)
	r.expectRefusal("retry region --dry-run", "standby")
}
