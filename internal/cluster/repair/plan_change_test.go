package repair_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/testsupport"
)

// waitForLines waits until a file that instances append to has count lines.
func (r *testRegion) waitForLines(name string, count int) {
	r.t.Helper()
	testsupport.WaitUntil(r.t, testTimeout, func() bool { return len(strings.Fields(r.readFile(name))) >= count })
}

func (r *testRegion) holdsSecret(machine int) bool {
	bundle, err := (&datadir.Directory{Path: r.getPath(formatMachineDirectory(machine))}).ReadAppliedPlan()
	r.requireNoError(err)
	decompressor, err := zstd.NewReader(nil)
	r.requireNoError(err)
	defer decompressor.Close()
	content, err := decompressor.DecodeAll(bundle.Launches, nil)
	r.requireNoError(err)
	return strings.Contains(string(content), "hunter2")
}

// P6: m4 joins with a secret of its own, and churn gets another command. The region then boots from its disks.
func TestAppliedMachineAndCommandSurvivePowerCut(t *testing.T) {
	r := startRegion(t)
	t.Cleanup(func() { r.cutMachinePower(4) })
	r.writeFile("changed.yaml", strings.NewReplacer(
		"domain: site}]", fmt.Sprintf("domain: site}, {name: m4, address: %s, domain: site}]", r.block.GetAddress(104)),
		"m2, m3]", "m2, m3, m4]", "/churn', '1']}", "/churn', '1'], env: {MARK: "+r.getPath("mark")+"}}",
	).Replace(r.readFile("region.yaml"))+"  - {name: vault, type: oneshot, machines: [m4], command: [/bin/true], env: {TOKEN: hunter2}}\n")
	r.writeFile("instance.sh", `[ -z "$MARK" ] || echo 1 >> "$MARK-$LUMEN_MACHINE"; `+r.readFile("instance.sh"))

	if output := r.expectSuccess("apply changed.yaml --reason test", "+ m4", "new env", "cluster/machines/m4"); strings.Contains(output, "hunter2") {
		t.Error("the diff shows a value of env")
	}
	r.expectRefusal("provision m4", "file already exists")
	r.startAgents(4)
	r.waitUntilServed(1, 2, 3, 4)
	r.waitForLines("mark-m1", 1)
	r.expectOriginalProcesses(1, 2, 3, 4)
	if r.holdsSecret(1) || !r.holdsSecret(4) {
		t.Errorf("m1 holds the secret: %t, m4: %t; expected only m4", r.holdsSecret(1), r.holdsSecret(4))
	}

	// m4 has no other plan, and its instances are those of version 2.
	r.killDaemon(formatMachineDirectory(4))
	r.writeFile(formatMachineDirectory(4)+"/"+datadir.AppliedPlanFile, "")
	r.startAgents(4)
	r.waitUntilServed(1, 2, 3, 4)
	r.expectOriginalProcesses(4)

	r.cutPower()
	r.cutMachinePower(4)
	r.requireNoError(os.RemoveAll(r.getPath(formatNodeDirectory(oldNodes, 3) + "/" + datadir.RaftDirectory)))
	r.startNodes(oldNodes, 1, 2, 3)
	r.startAgents(1, 2, 3, 4)
	r.waitUntilServed(1, 2, 3, 4)

	r.expectSuccess("rollback 1 --stop-removed --reason test", "- m4")
	testsupport.WaitUntil(t, testTimeout, func() bool { return !strings.Contains(r.expectSuccess("plans"), "still running") })
	r.expectSuccess("apply region.yaml --reason test", "m4: revoked false -> true")
	testsupport.WaitUntil(t, testTimeout, func() bool { return r.lookUpApp(4) == discoveryAnswer{} })
	r.expectSuccess("rollback 2 --reason test", "+ m4")
	r.waitUntilServed(1, 2, 3, 4)
}

// P3: the agent's plan is older than its instances, and then the ledger's logs are lost.
func TestAppliedPlanSurvivesLostFilesAndRecovery(t *testing.T) {
	r := startRegion(t)
	r.writeFile("changed.yaml", strings.Replace(r.readFile("region.yaml"), "[m1, m2, m3]", "[m1, m1, m2, m3]", 1))
	r.expectSuccess("apply changed.yaml --reason test")
	r.waitForLines("starts-m1", 3)
	r.killDaemon(formatMachineDirectory(1))
	r.requireNoError(os.Remove(r.getPath(formatMachineDirectory(1) + "/" + datadir.AppliedPlanFile)))
	r.startAgents(1)
	r.waitUntilServed(1, 2, 3)

	for i, lostEntry := range []string{datadir.AppliedPlanFile, datadir.RaftDirectory} {
		parent, node := []string{oldNodes, "recovered-0"}[i], []int{1, 4}[i]
		directory := formatNodeDirectory(parent, node)
		testsupport.WaitUntil(t, testTimeout, func() bool { return r.readFile(directory+"/"+datadir.AppliedPlanFile) != "" })
		r.killNodes(parent, 1, 2, 3, 4)
		r.requireNoError(os.RemoveAll(r.getPath(directory + "/" + lostEntry)))
		r.expectSuccess(fmt.Sprintf("recover --ca cluster/ca --confirm test --from %s --output recovered-%d%s", directory, i, r.formatNodes(4+i)), "plan version 2")
		r.startNodes(fmt.Sprint("recovered-", i), 4+i)
		r.waitUntilEpoch(region.Epoch(i+1), 1, 2, 3)
		r.waitUntilServed(1, 2, 3)
	}
	if pids := r.listStarts("starts", 1); len(pids) != 3 {
		t.Errorf("m1 started the PIDs %v, expected 3", pids)
	}
}
