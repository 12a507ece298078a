package repair_test

import (
	"os"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport"
)

// expectStoredRevocation takes a directory that has never run: its host must refuse holder from its first connection.
func (r *testRegion) expectStoredRevocation(directory, holder string) {
	r.t.Helper()
	if stored := r.readFile(directory + "/revocations.json"); !strings.Contains(stored, holder) {
		r.t.Errorf("%s stores the revocations %q, expected %s among them", directory, stored, holder)
	}
}

func TestRecoveryAndNewNodeAfterRotationKeepRevocations(t *testing.T) {
	r := startRegion(t)
	const asAlice = " --ca ca-2 --config alice/operator.yaml"
	r.expectSuccess("certificate rotate-ca begin --ca cluster/ca --output ca-2 --reason test")
	r.expectSuccess("certificate issue user/alice --role operator --ca ca-2 --output alice --reason test")
	r.expectSuccess("certificate issue user/bob --ca ca-2 --output bob --reason test")
	r.expectSuccess("certificate revoke user/bob --reason test")
	r.expectSuccess("certificate rotate-ca finish --reason test" + asAlice)
	r.requireNoError(datadir.CheckAbsent(r.getPath("ca-2/former")))

	r.killNodes(oldNodes, 1, 2, 3)
	r.expectSuccess(recoverCommand + " --confirm test" + r.formatNodes(4) + asAlice)
	r.expectStoredRevocation("recovered/ledger-4", "bob")
	r.startNodes("recovered", 4)
	r.expectSuccess(r.formatAddCommand(5) + asAlice)
	r.expectStoredRevocation("new/ledger-5", "bob")
	r.startNodes("new", 5)
	testsupport.WaitUntil(t, testTimeout, func() bool { return r.waitForProgress("../alice/operator.yaml").Machines.Confirmed == 3 })
	r.expectSuccess("certificate list --config alice/operator.yaml", "Revoked: user/bob")
}

func TestMachineThatMissedARotationJoinsNewNodes(t *testing.T) {
	r := startRegion(t)
	const asAlice = " --ca ca-2 --config alice/operator.yaml"
	r.killDaemon(formatMachineDirectory(3))
	r.expectSuccess("certificate rotate-ca begin --ca cluster/ca --output ca-2 --reason test")
	r.expectSuccess("certificate issue user/alice --role operator --ca ca-2 --output alice --reason test")
	r.killNodes(oldNodes, 1, 2, 3)
	r.expectSuccess(recoverCommand + " --confirm test" + r.formatNodes(4) + asAlice)
	r.startNodes("recovered", 4)
	r.expectSuccess(r.formatAddCommand(5) + asAlice)
	for _, path := range []string{"recovered/ledger-4", "new/ledger-5"} {
		credentials, err := pki.LoadCredentials(r.getPath(path))
		r.requireNoError(err)
		if actual := credentials.Self().Authority; actual != "Lumen CA" {
			t.Fatalf("%s has a certificate of %q, which m3 does not trust", path, actual)
		}
	}
	r.startAgents(3)
	testsupport.WaitUntil(t, testTimeout, func() bool { return r.waitForProgress("../alice/operator.yaml").Machines.Confirmed == 3 })
}

func TestRevokedMachineReturnsWithProvisionedDirectory(t *testing.T) {
	r := startRegion(t)
	waitForConfirmedCount := func(expected int) {
		testsupport.WaitUntil(t, testTimeout, func() bool { return r.waitForProgress("operator.yaml").Machines.Confirmed == expected })
	}
	r.expectSuccess("certificate revoke machine/m3 --reason test")
	waitForConfirmedCount(2)
	r.killDaemon(formatMachineDirectory(3))
	r.requireNoError(os.RemoveAll(r.getPath(formatMachineDirectory(3))))
	r.expectSuccess("provision m3 --ca cluster/ca --output cluster/machines")
	r.expectStoredRevocation(formatMachineDirectory(3), "m3")
	r.startAgents(3)
	waitForConfirmedCount(3)
}
