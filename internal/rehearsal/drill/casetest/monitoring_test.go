package casetest

import (
	"encoding/json"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// runAsUser runs a lumen command with the operator.yaml in userDirectory, and returns its output.
func runAsUser(t *testing.T, userDirectory string, expectedStatus int, arguments ...string) string {
	t.Helper()
	command := newUserCommand(t, userDirectory, arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus {
		t.Fatalf("lumen %v = %v, expected exit status %d:\n%s", arguments, err, expectedStatus, output)
	}
	return string(output)
}

func newUserCommand(t *testing.T, userDirectory string, arguments ...string) *exec.Cmd {
	command := newSelfCommand(t, append([]string{"lumen"}, arguments...)...)
	command.Env = append(os.Environ(), "LUMEN_CONFIG="+filepath.Join(userDirectory, "operator.yaml"))
	return command
}

func getAgentEndpoint(cluster *drilltest.Cluster, machine string) netip.AddrPort {
	return netip.AddrPortFrom(cluster.GetPlan().Machines[cluster.FindMachine(machine)].Address, cluster.GetLayout().Cluster.AnnouncementPort)
}

// callRoute sends "METHOD PATH" with the credentials in a directory, and returns the status line and body, or the error.
func callRoute(t *testing.T, credentialsDirectory string, endpoint netip.AddrPort, route string) string {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, "https://"+endpoint.String()+path, strings.NewReader("{}"))
	requireNoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: loadClientConfig(t, credentialsDirectory), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return "error: " + err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.Status + "\n" + string(body)
}

func listFailedChecks(t *testing.T, cluster *drilltest.Cluster) (names []string) {
	var list client.CheckList
	requireNoError(t, json.Unmarshal([]byte(runAsUser(t, cluster.GetLayout().Root, 1, "doctor", "--json")), &list))
	for _, check := range list.Checks {
		// The test's directory may be on tmpfs.
		if check.Result == client.CheckFailed && check.Advice != "" && !strings.HasSuffix(check.Name, "_storage") {
			names = append(names, check.Name)
		}
	}
	return names
}

func TestOperatorSeesWhyInstancesFailAndNoCommand(t *testing.T) {
	t.Parallel()
	cluster, _ := startRealServices(t, formatRegion(`
- {name: crashing, command: [sh, -c, 'printf "disk \033[2Jfull\n"; exit 3', SECRET], env: {KEY: SECRET}, probe: {running: 1h}, machines: [m1]}
- {name: migration, type: oneshot, command: [sh, -c, 'exit 4', SECRET], machines: [m1]}
- {name: unready, command: [sleep, '600'], probe: {exec: [sh, -c, 'echo replaying; exit 5', SECRET]}, start_estimate: 2h, machines: [m2]}
- {name: missing, command: [/SECRET], machines: [m2]}`))
	root := cluster.GetLayout().Root
	var seen string
	for instance, expected := range map[string]string{
		"crashing/0": `"last_exit":"exit status 3","log_tail":"disk`, "migration/0": `"last_exit":"exit status 4"`,
		"unready/0": `"probe_error":"exit status 5","probe_output":"replaying\n"`, "missing/0": "names no executable file",
	} {
		cluster.WaitUntil(func() bool {
			detail, _ := cluster.GetOperator().GetInstance(t.Context(), instance)
			encoded, err := json.Marshal(detail)
			seen += string(encoded)
			return err == nil && strings.Contains(string(encoded), expected)
		})
	}
	if actual := runAsUser(t, root, 0, "logs", "crashing/0", "--tail", "1"); actual != `disk \x1b[2Jfull`+"\n" {
		t.Errorf("lumen logs printed %q, expected one line with the escape character as text", actual)
	}
	expectSubstrings(t, runAsUser(t, root, 0, "logs", "crashing"), "showing crashing/0", "full")
	expectSubstrings(t, runAsUser(t, root, 2, "logs", "crashing/1"), "names no instance")

	report := runAsUser(t, root, 1, "doctor")
	t.Log(report)
	expectSubstrings(t, report, "m2: missing/0: command: ", "above 90 minutes", "2 of 2 agents answer")
	if strings.Contains(seen+report, "SECRET") {
		t.Errorf("a command or env appears in:\n%s%s", seen, report)
	}
	cluster.BeginMachineFault(scenario.KillAgent, "m2")
	_, followers := cluster.WaitForLeader()
	if actual, expected := listFailedChecks(t, cluster), []string{"forecast", "agents"}; !slices.Equal(actual, expected) {
		t.Errorf("without the agent of m2, the failed checks are %v, expected %v", actual, expected)
	}
	expectSubstrings(t, runAsUser(t, root, 2, "logs", "unready/0"), "the agent of machine m2 does not answer")

	cluster.BeginNodeFault(scenario.KillMajority, followers...)
	cluster.WaitUntil(func() bool { return cluster.GetStatus().Leader == "" })
	if actual := listFailedChecks(t, cluster); !slices.Equal(actual, []string{"ledger"}) {
		t.Errorf("without a quorum, the failed checks are %v, expected only ledger", actual)
	}
	expectSubstrings(t, runAsUser(t, root, 0, "logs", "crashing/0"), "disk")
}

func TestLogsFollowFakeServiceAcrossAgentRestart(t *testing.T) {
	t.Parallel()
	cluster := drilltest.Start(t, loadConfig(t, formatRegion("- {name: store, start_estimate: 1s, machines: [m1]}"), "", "store,0,1,always"))
	cluster.WaitForEvent("store/0", history.ProcessExit, 1)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	follower := newUserCommand(t, cluster.GetLayout().Root, "logs", "store/0", "--follow")
	follower.Stdout, follower.Stderr = output, output
	requireNoError(t, follower.Start())
	waitForOutput := func(pattern string) {
		cluster.WaitUntil(func() bool { return regexp.MustCompile(pattern).MatchString(readText(output.Name())) })
	}
	waitForOutput("failing, as the scenario specifies")
	endFault := cluster.BeginMachineFault(scenario.KillAgent, "m1")
	waitForOutput("retrying")
	endFault()
	waitForOutput("(?s)retrying.*starting in generation")
	requireNoError(t, follower.Process.Signal(os.Interrupt))
	requireNoError(t, follower.Wait())
	if count := strings.Count(readText(output.Name()), "generation 1\n"); count != 1 {
		t.Errorf("the first line was printed %d times, expected once:\n%s", count, readText(output.Name()))
	}
}

func TestMetricsPassPromtoolAndReadinessFollowsQuorum(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool, of the Debian package prometheus, is not installed")
	}
	runPromtool := func(input string, arguments ...string) {
		command := exec.CommandContext(t.Context(), "promtool", arguments...)
		command.Stdin = strings.NewReader(input)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
	const ruleDirectory = "../../../../deploy/prometheus/"
	runPromtool("", "check", "rules", ruleDirectory+"alerts.yaml")
	runPromtool("", "test", "rules", ruleDirectory+"alerts_test.yaml")

	cluster := startReadyCluster(t)
	leader, followers := cluster.WaitForLeader()
	nodeEndpoint, agentEndpoint := cluster.GetLayout().Cluster.Nodes[leader-1].OperatorEndpoint, getAgentEndpoint(cluster, "m1")
	waitForAnswer := func(endpoint netip.AddrPort, path, expected string) (body string) {
		cluster.WaitUntil(func() bool {
			answer := callRoute(t, cluster.GetLayout().GetOperatorDirectory(), endpoint, "GET "+path)
			_, body, _ = strings.Cut(answer, "\n")
			return strings.Contains(answer, expected)
		})
		return body
	}
	requireNoError(t, cluster.GetOperator().ReportSync(t.Context(), client.SyncReport{ConfirmedVersion: 1, IntervalSeconds: 600}))
	waitForAnswer(nodeEndpoint, "/metrics", `lumen_sync_state{state="current"} 1`)
	nodeMetrics := waitForAnswer(nodeEndpoint, "/metrics", `lumen_region_instances{state="ready"} 2`)
	agentMetrics := waitForAnswer(agentEndpoint, "/metrics", `lumen_agent_instances{phase="running"} 1`)
	expectSubstrings(t, nodeMetrics, "lumen_ledger_grants_total 2\n", "lumen_ledger_leader 1\n", `lumen_domain_budget_watts{domain="pd-1"} 1000`)
	runPromtool(nodeMetrics, "check", "metrics")
	runPromtool(agentMetrics, "check", "metrics")
	metricName := regexp.MustCompile(`\blumen_\w+`)
	expectSubstrings(t, nodeMetrics, metricName.FindAllString(readText(ruleDirectory, "alerts.yaml"), -1)...)
	expectSubstrings(t, readText("../../../../docs/monitoring.md"), slices.Compact(metricName.FindAllString(nodeMetrics+agentMetrics, -1))...)

	for _, expected := range []string{"200 OK", "503 Service Unavailable"} {
		for _, endpoint := range []netip.AddrPort{nodeEndpoint, agentEndpoint} {
			waitForAnswer(endpoint, "/-/ready", expected)
			waitForAnswer(endpoint, "/-/healthy", "200 OK")
		}
		if expected == "200 OK" {
			cluster.BeginNodeFault(scenario.KillMajority, followers...)
		}
	}
}

func TestShellCompletesNamesFromCluster(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	for commandLine, expected := range map[string]string{"move st": "store/\n", "fence m": "m1\nm2\n", "budget set pd": "pd-1\npd-2\n", "waive client s": "store\n"} {
		cluster.WaitUntil(func() bool { // a loaded host may exceed the timeout of one completion
			return strings.HasPrefix(runAsUser(t, cluster.GetLayout().Root, 0, strings.Fields("__completeNoDesc "+commandLine)...), expected+":")
		})
	}
}
