package repair_test

import (
	"os"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
)

// P3: the procedure "Dropping removed rows" of docs/apply.md starts no second process, and keeps the instances' data.
func TestNewClusterReplacesOneInStandbyWithoutRestarts(t *testing.T) {
	r := startRegion(t)
	const dataFile = "cluster/machines/m1/instances/instances/db-0-0/data/rows"
	r.writeFile(dataFile, "kept")
	r.expectSuccess("handover --force --reason test")
	for machine := 1; machine <= machineCount; machine++ {
		r.expectSuccess("gate " + formatMachineDirectory(machine))
	}

	r.expectSuccess("init region.yaml --output cluster/new")
	r.killNodes(oldNodes, 1, 2, 3)
	r.startNodes("cluster/new/nodes", 1, 2, 3)
	r.expectSuccess("handover --force --reason test --config cluster/new/operator.yaml")
	for machine := 1; machine <= machineCount; machine++ {
		directory := formatMachineDirectory(machine)
		replacement := strings.Replace(directory, "cluster", "cluster/new", 1)
		r.killDaemon(directory)
		r.requireNoError(os.RemoveAll(r.getPath(directory + "/instances/state")))
		for _, name := range []string{"/gate-open", "/instances"} {
			r.requireNoError(os.Rename(r.getPath(directory+name), r.getPath(replacement+name)))
		}
		r.requireNoError(os.RemoveAll(r.getPath(directory)))
		r.requireNoError(os.Rename(r.getPath(replacement), r.getPath(directory)))
		r.startAgents(machine)
	}
	status := r.waitForStatus("new/operator.yaml", func(status *client.Status) bool {
		return status.Progress != nil && status.Progress.Machines.Confirmed == machineCount
	})
	if status.Progress.State != client.StateStandby {
		t.Errorf("the new cluster is %s, expected standby", status.Progress.State)
	}
	r.expectSuccess("arm --reason test --config cluster/new/operator.yaml")
	// The exit status depends on the file system of the test.
	if output, _ := r.buildCommand("doctor --config cluster/new/operator.yaml").Output(); !strings.Contains(string(output), "no removed instance") {
		t.Errorf("doctor printed:\n%s\nexpected no removed instance", output)
	}
	r.expectOriginalProcesses(1, 2, 3)
	if actual := r.readFile(dataFile); actual != "kept" {
		t.Errorf("%s holds %q, expected its former content", dataFile, actual)
	}
}
