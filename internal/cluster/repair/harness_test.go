package repair_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cli"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/testsupport"
)

const (
	testTimeout  = 60 * time.Second
	machineCount = 3
)

// manifestTemplate takes the address prefix and the test's directory. Each start of db and app appends
// its PID to starts-MACHINE. churn is the load: it exits after a second and is granted again.
const manifestTemplate = `version: 1
region: test
orchestrator:
  nodes: [{name: ledger-1, address: %[1]s1}, {name: ledger-2, address: %[1]s2}, {name: ledger-3, address: %[1]s3}]
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: %[1]s101, domain: site}, {name: m2, address: %[1]s102, domain: site}, {name: m3, address: %[1]s103, domain: site}]
services:
  - {name: db, machines: [m1, m2, m3], min_ready: 1, start_watts: 100, probe: {running: 100ms},
     command: [/bin/sh, '%[2]s/instance.sh', '%[2]s/starts', '600']}
  - {name: app, machines: [m1, m2, m3], depends_on: [db], start_watts: 100, probe: {running: 100ms},
     command: [/bin/sh, '%[2]s/instance.sh', '%[2]s/starts', '600']}
  - {name: churn, machines: [m1, m2, m3], probe: {running: 100ms}, command: [/bin/sh, '%[2]s/instance.sh', '%[2]s/churn', '1']}
`

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"lumen": func() { os.Exit(cli.Run(os.Args[1:])) }})
}

// testRegion runs lumen server and lumen agent as real processes. Paths are relative to directory.
type testRegion struct {
	t         *testing.T
	directory string
	block     testsupport.LoopbackBlock
	daemons   localcluster.Daemons
}

// startRegion returns a region in which every instance is ready.
func startRegion(t *testing.T) *testRegion {
	testsupport.SkipIfShort(t)
	t.Parallel()
	r := &testRegion{t: t, directory: t.TempDir(), block: testsupport.NewLoopbackBlock(t)}
	r.daemons = localcluster.Daemons{Program: []string{"lumen"}, WorkingDirectory: r.directory, SharedLogPath: r.getPath("log")}
	t.Cleanup(func() {
		r.cutPower()
		if t.Failed() || strings.Contains(r.readFile("log"), "DATA RACE") {
			t.Errorf("log of the nodes and agents:\n%s", r.readFile("log"))
		}
	})
	r.writeFile("region.yaml", fmt.Sprintf(manifestTemplate, strings.TrimSuffix(r.block.GetAddress(0).String(), "0"), r.directory))
	r.writeFile("instance.sh", `echo $$ >> "$1-$LUMEN_MACHINE"; exec /bin/sleep "$2"`)
	r.expectSuccess("init region.yaml --output cluster")
	r.writeFile("cluster/original.yaml", r.readFile("cluster/operator.yaml"))
	r.requireNoError(os.CopyFS(r.getPath("unused"), os.DirFS(r.getPath("cluster/nodes/ledger-1"))))
	r.startNodes("cluster/nodes", 1, 2, 3)
	r.startAgents(1, 2, 3)
	r.waitUntilServed(1, 2, 3)
	return r
}

func (r *testRegion) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *testRegion) getPath(name string) string { return filepath.Join(r.directory, name) }

func (r *testRegion) readFile(name string) string {
	content, _ := os.ReadFile(r.getPath(name)) // A missing file is empty.
	return string(content)
}

func (r *testRegion) writeFile(name, content string) {
	r.requireNoError(os.WriteFile(r.getPath(name), []byte(content), 0o600))
}

func (r *testRegion) buildCommand(line string) *exec.Cmd {
	command := exec.CommandContext(r.t.Context(), "lumen", strings.Fields(line)...)
	command.Dir, command.Env = r.directory, append(os.Environ(), "LUMEN_CONFIG=cluster/operator.yaml")
	return command
}

func (r *testRegion) expectExit(expectedStatus int, line, input string, expectedTexts ...string) string {
	r.t.Helper()
	command := r.buildCommand(line)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	isMissing := func(text string) bool { return !strings.Contains(string(output), text) }
	if command.ProcessState.ExitCode() != expectedStatus || slices.ContainsFunc(expectedTexts, isMissing) {
		r.t.Fatalf("lumen %s: %v\n%s\nexpected status %d and %q", line, err, output, expectedStatus, expectedTexts)
	}
	if len(expectedTexts) > 0 {
		r.t.Logf("lumen %s\n%s", line, output)
	}
	return string(output)
}

func (r *testRegion) expectSuccess(line string, expectedTexts ...string) string {
	r.t.Helper()
	return r.expectExit(0, line, "", expectedTexts...)
}

func (r *testRegion) expectRefusal(line string, expectedTexts ...string) {
	r.t.Helper()
	r.expectExit(2, line, "", expectedTexts...)
}

func (r *testRegion) startDaemon(directory, subcommand string, flags ...string) {
	r.requireNoError(r.daemons.Start(subcommand, directory, flags...))
}

func (r *testRegion) killDaemon(directory string) { r.daemons.Kill(directory) }

func formatNodeDirectory(parent string, node int) string {
	return fmt.Sprintf("%s/ledger-%d", parent, node)
}

func formatMachineDirectory(machine int) string { return fmt.Sprintf("cluster/machines/m%d", machine) }

// formatNodes returns an argument NAME=ADDRESS for each node.
func (r *testRegion) formatNodes(nodes ...int) (arguments string) {
	for _, node := range nodes {
		arguments += fmt.Sprintf(" ledger-%d=%s", node, r.block.GetAddress(node))
	}
	return arguments
}

func (r *testRegion) startNodes(parent string, nodes ...int) {
	for _, node := range nodes {
		r.startDaemon(formatNodeDirectory(parent, node), "server")
	}
}

func (r *testRegion) killNodes(parent string, nodes ...int) {
	for _, node := range nodes {
		r.killDaemon(formatNodeDirectory(parent, node))
	}
}

func (r *testRegion) startAgents(machines ...int) {
	for _, machine := range machines {
		r.startDaemon(formatMachineDirectory(machine), "agent", "--discovery-address", r.block.GetAddress(100+machine).String())
	}
}

// cutMachinePower kills an agent and its instances. The working directory proves that a PID is still theirs.
func (r *testRegion) cutMachinePower(machine int) {
	r.killDaemon(formatMachineDirectory(machine))
	for _, text := range slices.Concat(r.listStarts("starts", machine), r.listStarts("churn", machine)) {
		if pid, err := strconv.Atoi(text); err == nil && r.isRunning(text) {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

func (r *testRegion) isRunning(pid string) bool {
	workingDirectory, _ := os.Readlink("/proc/" + pid + "/cwd")
	return strings.HasPrefix(workingDirectory, r.getPath("cluster/machines"))
}

func (r *testRegion) cutPower() {
	r.daemons.KillAll()
	for machine := range machineCount {
		r.cutMachinePower(machine + 1)
	}
}

func (r *testRegion) listStarts(prefix string, machines ...int) (pids []string) {
	for _, machine := range machines {
		pids = append(pids, strings.Fields(r.readFile(fmt.Sprintf("%s-m%d", prefix, machine)))...)
	}
	return pids
}

// expectOriginalProcesses checks that db and app were each started once on machines, and still run (P3).
func (r *testRegion) expectOriginalProcesses(machines ...int) {
	r.t.Helper()
	pids := r.listStarts("starts", machines...)
	if len(pids) != 2*len(machines) || slices.ContainsFunc(pids, func(pid string) bool { return !r.isRunning(pid) }) {
		r.t.Fatalf("machines %v started the PIDs %v, expected 2 each, all still running", machines, pids)
	}
}

// waitUntilServed waits for a new grant on each of machines, and for their discovery to list app on just them.
func (r *testRegion) waitUntilServed(machines ...int) {
	r.t.Helper()
	churnCounts := map[int]int{}
	for _, machine := range machines {
		churnCounts[machine] = len(r.listStarts("churn", machine))
	}
	for _, machine := range machines {
		testsupport.WaitUntil(r.t, testTimeout, func() bool {
			return len(r.listStarts("churn", machine)) > churnCounts[machine] && r.lookUpApp(machine).ReadyCount == len(machines)
		})
	}
}

type discoveryAnswer struct {
	LedgerIndex uint64 `json:"ledger_index"`
	ReadyCount  int    `json:"ready_count"`
}

// lookUpApp returns the zero value unless the machine has a fresh answer.
func (r *testRegion) lookUpApp(machine int) (answer discoveryAnswer) {
	url := fmt.Sprintf("http://%s/v1/services/app?wait=0s", r.block.GetEndpoint(100+machine, 7480))
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, url, nil)
	r.requireNoError(err)
	if response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request); err == nil {
		defer response.Body.Close()
		r.requireNoError(json.NewDecoder(response.Body).Decode(&answer))
	}
	return answer
}

func (r *testRegion) waitUntilMembers(condition func(client.MemberList) bool) {
	r.t.Helper()
	testsupport.WaitUntil(r.t, testTimeout, func() bool {
		var list client.MemberList
		r.requireNoError(json.Unmarshal([]byte(r.expectSuccess("member list --json")), &list))
		return condition(list)
	})
}

func (r *testRegion) openOperator(configName string) *client.Operator {
	operator, err := client.NewOperator(r.getPath("cluster/" + configName))
	r.requireNoError(err)
	r.t.Cleanup(operator.Close)
	return operator
}

func (r *testRegion) waitForStatus(configName string, condition func(*client.Status) bool) (status *client.Status) {
	r.t.Helper()
	operator := r.openOperator(configName)
	testsupport.WaitUntil(r.t, testTimeout, func() bool {
		var err error
		status, err = operator.GetStatus(r.t.Context())
		r.requireNoError(err)
		return condition(status)
	})
	return status
}

func (r *testRegion) waitForProgress(configName string) *client.Progress {
	return r.waitForStatus(configName, func(status *client.Status) bool { return status.Progress != nil }).Progress
}

func (r *testRegion) waitUntilLeaderless() {
	r.waitForStatus("operator.yaml", func(status *client.Status) bool { return status.Leader == "" })
}
