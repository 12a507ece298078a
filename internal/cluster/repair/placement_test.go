package repair_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/testsupport"
)

// writeStoreManifest adds to region.yaml a service whose instances append their port to a file in their data
// directory, and copy that to seen-MACHINE. They end on SIGTERM only once the file "release" exists.
func (r *testRegion) writeStoreManifest(machines string, port int) {
	r.writeFile("store.sh", fmt.Sprintf(`echo $$ >>%[1]s/churn-$LUMEN_MACHINE
trap 'until [ -e %[1]s/release ] || [ ! -d %[1]s ]; do sleep 0.05; done; echo exit >>ports; exit' TERM
echo $LUMEN_PORT >>ports
cp ports %[1]s/seen-$LUMEN_MACHINE
while :; do sleep 0.1; done`, r.directory))
	r.writeFile("changed.yaml", r.readFile("region.yaml")+
		fmt.Sprintf("  - {name: store, machines: [%s], port: %d, probe: {running: 100ms}, command: [/bin/sh, '%s']}\n", machines, port, r.getPath("store.sh")))
}

func (r *testRegion) waitUntilSeen(machine, expected string) {
	r.t.Helper()
	testsupport.WaitUntil(r.t, testTimeout, func() bool {
		return slices.Equal(strings.Fields(r.readFile("seen-"+machine)), strings.Fields(expected))
	})
}

// P3.
func TestD2OnlyInstanceNeverRunsOnTwoMachines(t *testing.T) {
	r := startRegion(t)
	r.writeStoreManifest("m1", 5432)
	r.expectSuccess("apply changed.yaml --reason test")
	r.waitUntilSeen("m1", "5432")

	r.writeStoreManifest("m2", 5432)
	r.expectRefusal("apply changed.yaml --reason test", "store/0", "on m1", "--stop-removed")
	r.expectSuccess("apply changed.yaml --reason test --stop-removed")
	r.waitUntilServed(1, 2, 3)
	r.waitUntilServed(1, 2, 3)
	if r.readFile("seen-m2") != "" {
		t.Fatal("store/0 runs on m2, while its process on m1 has not ended")
	}
	r.expectSuccess("explain store", "starts once the removed store/1 on m1 has ended")
	r.writeFile("release", "")
	r.waitUntilSeen("m2", "5432")
}

func TestD3InstanceKeepsItsDataWhenItsPortChanges(t *testing.T) {
	r := startRegion(t)
	r.writeFile("release", "")
	r.writeStoreManifest("m1, m2", 5432)
	r.expectSuccess("apply changed.yaml --reason test")
	r.waitUntilSeen("m1", "5432")
	// This is where the first release put it.
	_, err := os.Stat(r.getPath(formatMachineDirectory(1) + "/instances/instances/store-5432-0/data/ports"))
	r.requireNoError(err)

	r.writeStoreManifest("m1, m2", 5433)
	r.expectSuccess("apply changed.yaml --reason test --stop-removed")
	r.waitUntilSeen("m1", "5432 exit 5433")
	r.cutPower()
	r.startNodes(oldNodes, 1, 2, 3)
	r.startAgents(1, 2, 3)
	r.waitUntilSeen("m1", "5432 exit 5433 5433")
	r.expectRefusal("rollback 2 --reason test", "--stop-removed")
	r.expectSuccess("rollback 2 --reason test --stop-removed")
	r.waitUntilSeen("m1", "5432 exit 5433 5433 exit 5432")
}

func TestD7TruncatedExportNeedsFlag(t *testing.T) {
	r := startRegion(t)
	truncated, _, _ := strings.Cut(r.readFile("region.yaml"), ", {name: m2")
	r.writeFile("truncated.yaml", truncated+"]\nservices: []\n")
	r.expectRefusal("apply truncated.yaml --reason test", "2 of 3 machines, 3 of 3 services, 9 of 9 instances", "--allow-removal")
	r.expectSuccess("apply truncated.yaml --dry-run", "needs --allow-removal")
	r.waitUntilServed(1, 2, 3)
	r.expectSuccess("apply truncated.yaml --reason test --allow-removal", "Plan version 2 is active")
	r.expectExit(1, "doctor", "", "the plan declares no instance")
}

func TestE7RemovedDeadMachineIsNamedWithItsFence(t *testing.T) {
	r := startRegion(t)
	r.cutMachinePower(3)
	r.waitForStatus("operator.yaml", func(status *client.Status) bool {
		return status.Progress != nil && status.Progress.Machines.Suspended == 1
	})
	r.writeFile("changed.yaml", strings.NewReplacer(fmt.Sprintf(", {name: m3, address: %s, domain: site}", r.block.GetAddress(103)), "", ", m3]", "]").Replace(r.readFile("region.yaml")))
	r.expectSuccess("apply changed.yaml --reason test --stop-removed")
	r.expectExit(1, "doctor", "", "lumen fence machine/m3")
	if output := r.expectSuccess("plans", "lumen fence machine/m3"); strings.Contains(output, "--stop-removed") {
		t.Error("lumen plans advises --stop-removed, which reaches no silent machine")
	}
	r.expectSuccess("fence machine/m3 --reason test")
	// m3 was one of three witnesses, and two machines can supply only one.
	testsupport.WaitUntil(t, testTimeout, func() bool { return len(r.listWitnesses()) == 1 })
	testsupport.WaitUntil(t, testTimeout, func() bool { // apply returns before the agents have activated its plan
		output, _ := r.buildCommand("doctor").Output()
		return strings.Contains(string(output), "ok    agent_plans")
	})
	r.expectSuccess("doctor", "ok    removed_machines", "ok    witnesses")
}
