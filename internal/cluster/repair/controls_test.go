package repair_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/testsupport"
)

// A node can fail between the entry and its copy in revocations.json.
func TestRecoveryKeepsRevocationThatOnlyTheLogsHold(t *testing.T) {
	r := startRegion(t)
	r.expectSuccess("certificate revoke user/bob --reason test")
	r.killNodes(oldNodes, 1, 2, 3)
	for _, node := range []string{"ledger-1", "ledger-2", "ledger-3"} {
		r.requireNoError(os.RemoveAll(r.getPath("cluster/nodes/" + node + "/revocations.json")))
	}
	r.recoverFromAllNodes()
	r.expectSuccess("certificate list", "Revoked: user/bob")
}

func TestRevokedUserCannotMistakeAWorkingClusterForALostOne(t *testing.T) {
	r := startRegion(t)
	r.expectSuccess("certificate issue user/bob --role operator --ca cluster/ca --output cluster/bob --reason test")
	r.expectSuccess("certificate revoke user/bob --reason test")
	r.waitForStatus("bob/operator.yaml", func(status *client.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool { return !node.RefusesCertificate })
	})
	r.expectRefusal(recoverCommand+" --config cluster/bob/operator.yaml --confirm test"+r.formatNodes(4), "refuses your certificate")
}

func (r *testRegion) recoverFromAllNodes(expected ...string) {
	r.expectSuccess(recoverCommand+" --from cluster/nodes/ledger-2 --from cluster/nodes/ledger-3 --confirm test"+r.formatNodes(4), expected...)
	r.startNodes("recovered", 4)
}

func TestRecoveredRegionIsPausedAfterAPauseOrStop(t *testing.T) {
	for _, command := range []string{"pause", "stop churn"} {
		t.Run(command, func(t *testing.T) {
			r := startRegion(t)
			r.expectSuccess(command + " --reason test")
			r.killNodes(oldNodes, 1, 2, 3)
			r.recoverFromAllNodes("lumen resume")
			r.expectRefusal("handover --force --reason test", "paused")
		})
	}
}

// P3: the normal scheduler of a machine that does not wait at the gate may start the same instances.
func TestRecoveredLedgerClaimsOnlyRebootedMachinesAtTheGate(t *testing.T) {
	r := startRegion(t)
	r.killDaemon(formatMachineDirectory(1)) // Its gate stays closed, as after a reboot.
	r.expectSuccess("handover --force --reason test")
	r.expectSuccess("arm --reason test")
	r.killNodes(oldNodes, 1, 2, 3)
	r.recoverFromAllNodes()
	r.startAgents(1)
	testsupport.WaitUntil(t, testTimeout, func() bool { return !strings.Contains(r.expectSuccess("member list"), "worst case") })
	const unsupervised = "no instance on a machine that Lumen supervises"
	r.expectSuccess("retry m1 --dry-run", unsupervised)
	r.expectSuccess("stop m1 --dry-run", "holds 3 instances") // it may be booting, so a stop must hold what Lumen would start there
	r.startDaemon("./cluster/machines/m1", "gate")
	testsupport.WaitUntil(t, testTimeout, func() bool { return !strings.Contains(r.expectSuccess("retry m1 --dry-run"), unsupervised) })
}
