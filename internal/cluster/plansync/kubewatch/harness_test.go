package kubewatch_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cli"
	"lumen.example/lumen.git/internal/cluster/plansync/kubewatch"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/testsupport"
)

const testTimeout = 3 * time.Minute

var nodeDirectories = []string{"cluster/nodes/ledger-1", "cluster/nodes/ledger-2", "cluster/nodes/ledger-3"}

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"lumen": func() { os.Exit(cli.Run(os.Args[1:], cli.NewSyncCommand(kubewatch.Start))) }})
}

// testRegion runs ledger nodes, agents and lumen sync as real processes. Paths are relative to its directory.
type testRegion struct {
	t        testing.TB
	block    testsupport.LoopbackBlock
	daemons  localcluster.Daemons
	operator *client.Operator
}

func newTestRegion(t testing.TB) *testRegion {
	r := &testRegion{t: t, block: testsupport.NewLoopbackBlock(t), daemons: localcluster.Daemons{Program: []string{"lumen"}, WorkingDirectory: t.TempDir()}}
	t.Cleanup(func() {
		r.daemons.KillAll()
		if t.Failed() || testing.Verbose() {
			t.Logf("log of lumen sync:\n%s", r.readFile("kubernetes.log"))
		}
	})
	return r
}

func (r *testRegion) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *testRegion) getPath(name string) string {
	return filepath.Join(r.daemons.WorkingDirectory, name)
}

func (r *testRegion) readFile(name string) string {
	content, _ := os.ReadFile(r.getPath(name)) // A missing file is empty.
	return string(content)
}

func (r *testRegion) writeFile(name, content string) {
	r.requireNoError(os.WriteFile(r.getPath(name), []byte(content), 0o600))
}

func (r *testRegion) writeBase(body string) {
	r.writeFile("base.yaml", fmt.Sprintf("version: 1\nregion: test\norchestrator:\n  nodes: [{name: ledger-1, address: %v}, {name: ledger-2, address: %v}, {name: ledger-3, address: %v}]\n%s",
		r.block.GetAddress(1), r.block.GetAddress(2), r.block.GetAddress(3), body))
}

func (r *testRegion) writeKubeconfig(cluster string) {
	r.writeFile("kubeconfig", fmt.Sprintf("clusters: [{name: c, cluster: {%s}}]\nusers: [{name: u, user: {token: sync-token}}]\n"+
		"contexts: [{name: x, context: {cluster: c, user: u}}]\ncurrent-context: x\n", cluster))
}

func (r *testRegion) runCommand(line string) (output string, status int) {
	command := exec.CommandContext(r.t.Context(), "lumen", strings.Fields(line)...)
	command.Dir, command.Env = r.getPath(""), append(os.Environ(), "LUMEN_CONFIG=cluster/operator.yaml")
	combined, _ := command.CombinedOutput()
	return string(combined), command.ProcessState.ExitCode()
}

func (r *testRegion) expectExit(expectedStatus int, line string, expectedTexts ...string) {
	r.t.Helper()
	output, status := r.runCommand(line)
	if status != expectedStatus || slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(output, text) }) {
		r.t.Fatalf("lumen %s exited with %d, expected %d and %q:\n%s", line, status, expectedStatus, expectedTexts, output)
	}
	if len(expectedTexts) > 0 {
		r.t.Logf("lumen %s\n%s", line, output)
	}
}

// startCluster takes its first plan from nodes.json and pods.json, and runs the agents of n1 to n3.
func (r *testRegion) startCluster() {
	r.expectExit(0, "import kubernetes nodes.json pods.json --base base.yaml --output region")
	r.expectExit(0, "init region/region.yaml --output cluster")
	r.startNodes()
	for _, machine := range []string{"n1", "n2", "n3"} {
		r.startAgent(machine)
	}
	var err error
	r.operator, err = client.NewOperator(r.getPath("cluster/operator.yaml"))
	r.requireNoError(err)
	r.waitForProgress(func(progress *client.Progress) bool { return progress.Machines.Confirmed == 3 })
}

func (r *testRegion) startNodes() {
	for _, directory := range nodeDirectories {
		r.requireNoError(r.daemons.Start("server", directory))
	}
}

// getMachineAddress takes a name from n1 to n9.
func (r *testRegion) getMachineAddress(machine string) string {
	return r.block.GetAddress(100 + int(machine[1]-'0')).String()
}

func (r *testRegion) startAgent(machine string) {
	r.requireNoError(r.daemons.Start("agent", "cluster/machines/"+machine, "--discovery-address", r.getMachineAddress(machine), "--wait-directory", "wait-"+machine))
}

// restartSync kills the former process, if there is one.
func (r *testRegion) restartSync(interval string) {
	r.daemons.Kill("kubernetes")
	r.requireNoError(r.daemons.Start("sync", "kubernetes", "--config", "cluster/operator.yaml", "--kubeconfig", "kubeconfig", "--base", "base.yaml", "--ca", "issuer", "--interval", interval))
}

func (r *testRegion) waitForProgress(condition func(*client.Progress) bool) (progress *client.Progress) {
	r.t.Helper()
	testsupport.WaitUntil(r.t, testTimeout, func() bool {
		status, err := r.operator.GetStatus(r.t.Context())
		r.requireNoError(err)
		progress = status.Progress
		return progress != nil && condition(progress)
	})
	return progress
}

func (r *testRegion) waitForSync(condition func(*client.SyncStatus) bool) client.PlanStatus {
	r.t.Helper()
	return r.waitForProgress(func(progress *client.Progress) bool {
		return progress.Plan.Sync != nil && condition(progress.Plan.Sync)
	}).Plan
}

func (r *testRegion) waitForState(state client.SyncState, problem string) client.PlanStatus {
	r.t.Helper()
	return r.waitForSync(func(sync *client.SyncStatus) bool {
		return sync.State == state && strings.Contains(sync.Problem, problem)
	})
}

// waitForConfirmation returns once the sync has confirmed the plan since this call.
func (r *testRegion) waitForConfirmation() {
	callTime := time.Now()
	r.waitForProgress(func(progress *client.Progress) bool {
		return *progress.Plan.Sync.ConfirmationAgeSeconds+progress.AgeSeconds < time.Since(callTime).Seconds()/2
	})
}

// listPlacement returns the machines of a service in the active plan, by index.
func (r *testRegion) listPlacement(service string) (machines []string) {
	encoded, err := r.operator.GetActivePlan(r.t.Context())
	r.requireNoError(err)
	active, err := plan.Decode(encoded.Plan)
	r.requireNoError(err)
	if id, isDeclared := active.FindService(service); isDeclared {
		for _, instance := range active.Services[id].Instances {
			machines = append(machines, active.Machines[active.Instances[instance].Machine].Name)
		}
	}
	return machines
}

func (r *testRegion) waitForPlacement(service string, expected ...string) {
	r.t.Helper()
	testsupport.WaitUntil(r.t, testTimeout, func() bool { return slices.Equal(r.listPlacement(service), expected) })
}

func (r *testRegion) expectPlacement(service string, expected ...string) {
	r.t.Helper()
	if actual := r.listPlacement(service); !slices.Equal(actual, expected) {
		r.t.Fatalf("machines of %s = %v, expected %v", service, actual, expected)
	}
}

func formatNode(name, address, zone string) string {
	return fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"topology.kubernetes.io/zone": %q}}, "status": {"addresses": [{"type": "InternalIP", "address": %q}]}}`, name, zone, address)
}

// formatPod returns a pod of a ReplicaSet in the namespace shop. annotations and containerFields are members of JSON objects.
func formatPod(workload string, number int, node, annotations, containerFields string) string {
	return fmt.Sprintf(`{"metadata": {"name": "%s-%d", "namespace": "shop", "annotations": {%s},
		"ownerReferences": [{"apiVersion": "apps/v1", "kind": "ReplicaSet", "name": %[1]q, "uid": "1", "controller": true}]},
		"spec": {"nodeName": %[4]q, "terminationGracePeriodSeconds": 0, "containers": [{%[5]s"name": "main", "image": "none"}]}}`, workload, number, annotations, node, containerFields)
}
