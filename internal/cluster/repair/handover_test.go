package repair_test

import (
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
	r.expectSuccess(recoverCommand + " --confirm test" + r.formatNodes(4))
	r.startNodes("recovered", 4)
	testsupport.WaitUntil(t, testTimeout, func() bool {
		return !strings.Contains(r.expectSuccess("member list"), "worst case") && r.lookUpApp(1).ReadyCount == machineCount
	})
	r.expectSuccess("retry region --dry-run", "no instance on a machine that Lumen supervises")
	r.expectOriginalProcesses(1, 2, 3)
	if actual := len(r.listStarts("churn", 1, 2, 3)); actual != startCount {
		t.Errorf("churn has %d starts, expected the %d from before the handover", actual, startCount)
	}
}
