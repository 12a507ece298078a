package repair_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/testsupport"
)

// declareMachine adds a machine, which hosts every service, to region.yaml.
func (r *testRegion) declareMachine(machine int) {
	r.t.Cleanup(func() { r.cutMachinePower(machine) })
	r.writeFile("region.yaml", strings.NewReplacer(
		"domain: site}]", fmt.Sprintf("domain: site}, {name: m%d, address: %s, domain: site}]", machine, r.block.GetAddress(100+machine)),
		"[m1,", fmt.Sprintf("[m1, m%d,", machine),
	).Replace(r.readFile("region.yaml")))
}

func TestMachinesJoinThroughAnIssuerWhileTheAuthorityIsOffline(t *testing.T) {
	r := startRegion(t)
	r.expectSuccess("certificate issue issuer/sync --ca cluster/ca --output issuer --reason test")
	r.requireNoError(os.Rename(r.getPath("cluster/ca"), r.getPath("offline")))

	r.declareMachine(4)
	r.expectSuccess("apply region.yaml --reason test", "Plan version 2 is active", "lumen provision m4")
	r.expectRefusal("provision m1 m9 m4 --ca issuer", "m1: file already exists", `does not declare machine "m9"`)
	r.startAgents(4)
	r.waitUntilServed(1, 2, 3, 4)
	r.expectSuccess("logs db/1")

	r.expectRefusal("certificate issue user/second --role operator --ca issuer --output second --reason test", "is a machine issuer")
	r.expectRefusal(r.formatAddCommand(4)+" --ca issuer", "is a machine issuer")
	files, err := r.openOperator("operator.yaml").GetNodeFiles(t.Context(), client.NodeFilesRequest{OmitPlan: true})
	if err != nil || files.Launches != nil || files.AppliedPlan != nil {
		t.Errorf("node files without a proof: %+v, %v; expected no launch fields", files, err)
	}

	// A rotation gives m4 a certificate of the new CA. m5 joins through that CA's issuer, and is revoked with it.
	const asSecond = " --reason test --config second/operator.yaml"
	r.expectSuccess("certificate rotate-ca begin --ca offline --output ca-2 --reason test")
	r.expectSuccess("certificate issue user/second --role operator --ca ca-2 --output second --reason test")
	r.expectSuccess("certificate issue issuer/sync --ca ca-2 --output issuer-2" + asSecond)
	r.expectSuccess("certificate rotate-ca finish --ca ca-2" + asSecond)
	r.declareMachine(5)
	r.expectSuccess("apply region.yaml --ca issuer-2 --output cluster/machines"+asSecond, "cluster/machines/m5")
	r.startAgents(5)
	r.waitUntilServed(1, 2, 3, 4, 5)
	r.expectSuccess("certificate revoke issuer/sync" + asSecond)
	testsupport.WaitUntil(t, testTimeout, func() bool { return r.lookUpApp(5) == discoveryAnswer{} })
	r.waitUntilServed(1, 2, 3, 4)
	r.expectOriginalProcesses(1, 2, 3, 4, 5)
}
