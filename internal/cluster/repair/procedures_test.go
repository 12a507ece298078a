package repair_test

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

// These tests follow docs/ledger-repair.md.

const (
	oldNodes       = "cluster/nodes"
	recoverCommand = "recover --ca cluster/ca --output recovered --from cluster/nodes/ledger-1"
)

func (r *testRegion) formatAddCommand(node int) string {
	return "member add --ca cluster/ca --output " + formatNodeDirectory("new", node) + r.formatNodes(node)
}

func (r *testRegion) lowerBudget(watts int64) {
	_, err := r.openOperator("operator.yaml").SetBudget(r.t.Context(), "site", watts*1000, "test")
	r.requireNoError(err)
}

// readTree returns the content of each file under directory, by path.
func (r *testRegion) readTree(directory string) map[string]string {
	files := map[string]string{}
	r.requireNoError(fs.WalkDir(os.DirFS(r.directory), directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path] = r.readFile(path)
		}
		return err
	}))
	return files
}

func (r *testRegion) waitUntilLogged(text string, count int) {
	r.t.Helper()
	testsupport.WaitUntil(r.t, testTimeout, func() bool { return strings.Count(r.readFile("log"), text) >= count })
}

func (r *testRegion) waitUntilEpoch(expected region.Epoch, machines ...int) {
	r.t.Helper()
	for _, machine := range machines {
		testsupport.WaitUntil(r.t, testTimeout, func() bool { return region.LedgerIndex(r.lookUpApp(machine).LedgerIndex).Epoch() == expected })
	}
	r.waitUntilServed(machines...)
}

// P3, P6: m3 is off while every node that it knows is replaced.
func TestRegionBootsAfterEveryNodeIsReplaced(t *testing.T) {
	r := startRegion(t)
	r.cutMachinePower(3)
	for node := 1; node <= 3; node++ {
		for range 2 {
			r.expectSuccess(r.formatAddCommand(node+3), fmt.Sprintf("has ID %d:", node+3))
		}
		r.startNodes("new", node+3)
		r.waitUntilMembers(func(list client.MemberList) bool { return len(list.Members) == 4 && !list.Members[3].IsLearner })
		r.expectSuccess(fmt.Sprintf("member remove ledger-%d", node), "is removed")
		r.killNodes(oldNodes, node)
		r.expectSuccess("member list --config cluster/original.yaml", fmt.Sprintf("ledger-%d", node+3))
	}
	r.waitUntilMembers(func(list client.MemberList) bool { return slices.Equal(list.UninformedMachines, []string{"m3"}) })
	r.waitUntilServed(1, 2)
	r.expectOriginalProcesses(1, 2)
	if actual, expected := r.readFile("cluster/original.yaml"), r.readFile("cluster/operator.yaml"); actual != expected {
		t.Errorf("a second operator configuration holds:\n%s\nexpected:\n%s", actual, expected)
	}

	r.cutPower()
	r.writeFile("cluster/machines/m2/members.json", "\x00\x00")
	r.startNodes(oldNodes, 1, 2, 3)
	r.startNodes("new", 4, 5, 6)
	r.startAgents(1, 2, 3)
	r.waitUntilServed(1, 2, 3)
}

func TestMemberCommandsRefuseUnsafeChanges(t *testing.T) {
	r := startRegion(t)
	r.expectSuccess("init region.yaml --output other")
	r.expectRefusal("member add --ca other/ca --output new/ledger-4"+r.formatNodes(4), "has not shown the key of this cluster's CA")
	r.expectRefusal("member add --ca cluster/ca --output cluster/nodes/ledger-1"+r.formatNodes(4), "overwritten")
	r.expectRefusal(r.formatAddCommand(1), "already votes")
	r.expectRefusal("member add --ca cluster/ca --output new/x ../x="+r.block.GetAddress(4).String(), "node name")
	r.expectRefusal("member add --ca cluster/ca --output new/x x="+r.block.GetEndpoint(1, 7401).String(), "belongs to another node")
	r.expectRefusal("member remove ledger-9", "ledger-1, ledger-2, ledger-3")
	r.expectRefusal(recoverCommand+" --confirm test"+r.formatNodes(4), "working quorum")
	r.expectRefusal(recoverCommand+" --confirm test --config other/operator.yaml"+r.formatNodes(4), "another cluster")
	r.expectRefusal(recoverCommand+" --from cluster/nodes/mistyped"+r.formatNodes(4), "mistyped")

	r.killNodes(oldNodes, 3)
	r.expectRefusal("member remove ledger-2", "no majority would be reachable")
	r.waitUntilServed(1, 2, 3)
	r.expectRefusal("member remove ledger-2", "no majority would be reachable")
	r.expectSuccess("member remove ledger-3", "is removed")

	// An interruption between the commit and the directory leaves just the learner.
	r.expectSuccess(r.formatAddCommand(3), "has ID 4:")
	r.requireNoError(os.RemoveAll(r.getPath("new/ledger-3")))
	r.expectSuccess(r.formatAddCommand(3), "has ID 4:")
	r.startNodes("new", 3)
	r.waitUntilMembers(func(list client.MemberList) bool { return len(list.Members) == 3 && !list.Members[2].IsLearner })
	r.expectOriginalProcesses(1, 2, 3)
}

// P2, P3, P5: two nodes are lost, and m3's agent misses the recovery. Then the whole old cluster returns.
func TestRecoveryKeepsInstancesAndLocksOutOldQuorum(t *testing.T) {
	r := startRegion(t)
	r.lowerBudget(700)
	r.waitUntilServed(1, 2, 3)
	r.killNodes(oldNodes, 2, 3)
	r.killDaemon(formatMachineDirectory(3))
	r.waitUntilLeaderless()
	r.killNodes(oldNodes, 1)

	oldFiles := r.readTree(oldNodes)
	r.expectExit(2, recoverCommand+r.formatNodes(4, 5, 6), "yes\n", "nothing was recovered")
	r.expectExit(0, recoverCommand+r.formatNodes(4, 5, 6), "test\n", "What may be lost", "site stays lowered to 700 W")
	if !maps.Equal(r.readTree(oldNodes), oldFiles) {
		t.Error("lumen recover changed the old nodes' files")
	}
	r.startNodes("recovered", 4, 5, 6)
	r.waitUntilEpoch(1, 1, 2)
	r.expectSuccess("member list", "worst case since the recovery (1): m3")
	if site := r.waitForProgress("operator.yaml").Domains[0]; site.DrawWatts < 201 || site.BudgetWatts != 700 {
		t.Errorf("site = %+v, expected a budget of 700 W and at least m3's 201 W", site)
	}

	// All three old nodes need no witness, so they do elect a leader.
	r.killNodes("recovered", 4, 5, 6)
	r.killDaemon(formatMachineDirectory(1))
	r.startNodes(oldNodes, 1, 2, 3)
	r.startAgents(1, 3)
	r.waitUntilServed(3)
	if actual := r.waitForProgress("original.yaml").Machines.Confirmed; actual != 1 || r.lookUpApp(1) != (discoveryAnswer{}) {
		t.Errorf("the old cluster has confirmed %d machines and m1 answers %+v, expected only m3 and no answer", actual, r.lookUpApp(1))
	}
	r.startNodes("recovered", 4, 5, 6)
	r.waitUntilEpoch(1, 1, 2, 3)
	r.expectOriginalProcesses(1, 2, 3)

	// The old nodes exit by themselves, and do not start again.
	r.waitUntilLogged("lumen recover has replaced this node's cluster", 3)
	r.killNodes(oldNodes, 1, 2, 3)
	r.expectRefusal("server "+formatNodeDirectory(oldNodes, 1), "disable this node")

	// The agents reveal the working quorum that this configuration does not list.
	r.expectRefusal(recoverCommand+" --output again --confirm test --config cluster/original.yaml"+r.formatNodes(7), "working quorum")
}

// P2, P6: after a power cut every node is corrupt, and two of the three witnesses stay off.
func TestRecoveryFromCorruptNodesWithoutWitnesses(t *testing.T) {
	r := startRegion(t)
	r.lowerBudget(450)
	r.waitUntilServed(1, 2, 3)
	r.cutPower()
	for path, content := range r.readTree(oldNodes) {
		if strings.Contains(path, "/raft/store/") && !strings.Contains(path, "ledger-2/raft/store/log/") {
			r.writeFile(path, strings.Repeat("x", len(content)))
		}
	}
	r.startNodes(oldNodes, 1, 2, 3)
	r.startAgents(1)
	r.waitUntilLogged("log store is damaged", 3)
	r.killNodes(oldNodes, 1, 2, 3)

	// The first result is abandoned, as after an interruption.
	command := recoverCommand + " --from cluster/nodes/ledger-2 --from cluster/nodes/ledger-3 --confirm test" + r.formatNodes(1, 2, 3)
	r.expectSuccess(command + " --output abandoned --config cluster/original.yaml")
	r.expectSuccess(command, "damaged:", "site stays lowered to 450 W")
	r.startNodes("recovered", 1, 2, 3)

	// The 402 W of m2 and m3 leave room for churn, but not for db.
	churnCount := len(r.listStarts("churn", 1))
	testsupport.WaitUntil(t, testTimeout, func() bool { return len(r.listStarts("churn", 1)) >= churnCount+2 })
	r.expectRefusal("fence m9 --reason off", `"m9" names no domain or machine`)
	r.expectSuccess("member list", "worst case since the recovery (2): m2 m3")
	if actual := r.listStarts("starts", 1); len(actual) != 2 {
		t.Errorf("m1 started the PIDs %v, expected only the 2 from before the power cut", actual)
	}
	r.expectSuccess("fence m2 --reason off", "Recorded")
	r.expectSuccess("fence m3 --reason off", "Recorded")
	r.waitUntilEpoch(2, 1)
	if first, _ := os.Readlink("/proc/" + r.listStarts("starts", 1)[2] + "/cwd"); !strings.Contains(first, "/db-") {
		t.Errorf("the first start after the recovery runs in %s, expected db before app (P1)", first)
	}
}

// P3: no log survives. The one recovered node then grows to three, and is itself lost.
func TestRecoveredClusterGrowsAndSurvivesFailover(t *testing.T) {
	r := startRegion(t)
	r.killNodes(oldNodes, 2, 3)
	r.waitUntilLeaderless()
	command := "recover --ca cluster/ca --output recovered --from unused --confirm test" + r.formatNodes(4)
	r.expectRefusal(command, `node "ledger-1" answers with a log`)
	r.killNodes(oldNodes, 1)
	r.expectSuccess(command, "no change from the manifest")
	r.startNodes("recovered", 4)
	r.waitUntilEpoch(1, 1, 2, 3)

	r.expectSuccess(r.formatAddCommand(5), "has ID 10002:")
	r.expectSuccess(r.formatAddCommand(6), "has ID 10003:")
	r.startNodes("new", 5, 6)
	r.waitUntilMembers(func(list client.MemberList) bool { return !list.Members[1].IsLearner && !list.Members[2].IsLearner })
	r.killNodes("recovered", 4)
	r.expectSuccess("member remove ledger-4", "is removed")
	r.waitUntilServed(1, 2, 3)
	r.expectOriginalProcesses(1, 2, 3)
}
