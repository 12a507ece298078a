package casetest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/testsupport"
)

const namespaceVariable = "LUMEN_TEST_IN_NAMESPACE"

// runInNetworkNamespace runs the calling test again in a new network namespace, and there calls test.
// The namespace has no route out, so neither a DNS server nor the proxy of its variables is reachable.
func runInNetworkNamespace(t *testing.T, test func()) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	if os.Getenv(namespaceVariable) != "" {
		test()
		return
	}
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skipf("iproute2 is required: %v", err)
	}
	command := newSelfCommand(t, "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1", "NO_PROXY=", "no_proxy=")
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY", "http_proxy", "https_proxy", "all_proxy"} {
		command.Env = append(command.Env, name+"=http://127.0.0.1:9")
	}
	attributes := command.SysProcAttr
	attributes.Cloneflags = syscall.CLONE_NEWNET
	if os.Getuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		t.Skipf("this host does not permit a network namespace: %v", err)
	}
	if err := command.Wait(); err != nil {
		t.Fatalf("in the namespace: %v\n%s", err, &output)
	}
}

// daemonCluster is 3 lumen server and 2 lumen agent processes, at 192.0.2.1 to 192.0.2.5.
type daemonCluster struct {
	t        *testing.T
	layout   datadir.Layout
	operator *client.Operator
	daemons  localcluster.Daemons
}

func startDaemons(t *testing.T) *daemonCluster {
	c := &daemonCluster{t: t, layout: datadir.Layout{Root: t.TempDir()}, daemons: localcluster.Daemons{Program: []string{newSelfCommand(t).Path, "lumen"}}}
	c.runIP("link set lo up")
	launch := fmt.Sprintf(`port: 8080, probe: {http: /ready}, command: [sh, -c, "echo $$ >>%s/pids; exec %s listen ${LUMEN_ADDRESS}:8080"]`,
		c.layout.Root, newSelfCommand(t).Path)
	manifest := strings.NewReplacer("127.0.1.", "192.0.2.", "127.1.0.1", "192.0.2.4", "127.1.0.2", "192.0.2.5", "machines: [", launch+", machines: [").
		Replace(formatRegion(storeAndClient))
	runOnManifest(t, manifest, 0, "init", "--output", c.layout.Root)
	directory, err := datadir.Open(c.layout.GetMachineDirectory("m1"))
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, c.daemons.Close())
		for path := range c.daemons.Processes {
			if t.Failed() {
				t.Log(path, readText(c.daemons.GetLogPath(path)))
			}
		}
	})
	for _, node := range directory.Config.Nodes {
		c.startDaemon(c.layout.GetNodeDirectory(node.Name), "server")
	}
	c.startDaemon(c.layout.GetMachineDirectory("m1"), "agent")
	c.startDaemon(c.layout.GetMachineDirectory("m2"), "agent", "--discovery-address=127.0.0.2")
	c.operator, err = client.NewOperator(c.layout.GetOperatorConfigPath())
	requireNoError(t, err)
	return c
}

func (c *daemonCluster) startDaemon(directory, subcommand string, flags ...string) {
	requireNoError(c.t, c.daemons.Start(subcommand, directory, flags...))
}

func (c *daemonCluster) runIP(arguments string) {
	if output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
		c.t.Fatalf("ip %s: %v: %s", arguments, err, output)
	}
}

func (c *daemonCluster) assignAddresses() {
	c.runIP("link add lumen0 up type veth peer name lumen1")
	c.runIP("link set lumen1 up")
	for host := range len(c.daemons.Processes) {
		c.runIP(fmt.Sprintf("address add 192.0.2.%d/32 dev lumen0", host+1))
	}
}

// waitForRecovery waits until both instances are ready after launchCount launches in all, and every node has caught up.
func (c *daemonCluster) waitForRecovery(launchCount int) {
	testsupport.WaitUntil(c.t, drilltest.Timeout, func() bool {
		hasLaunched := len(readPIDs(c.layout.Root, "pids")) == launchCount
		status, err := c.operator.GetStatus(c.t.Context())
		requireNoError(c.t, err)
		isRecovered := hasLaunched && status.Progress != nil && status.Progress.Instances.Ready == 2
		for _, node := range status.Nodes {
			isRecovered = isRecovered && node.CommitIndex >= status.Progress.LedgerIndex
		}
		return isRecovered
	})
	for directory, daemon := range c.daemons.Processes {
		if !drill.IsProcessAlive(daemon.PID) {
			c.t.Fatalf("the process of %s has exited", directory)
		}
	}
}

// P6
func TestCase5cDaemonsWaitForTheirAddresses(t *testing.T) {
	runInNetworkNamespace(t, func() {
		cluster := startDaemons(t)
		time.Sleep(30 * time.Second)
		expectSubstrings(t, readText(cluster.daemons.GetLogPath(cluster.layout.GetNodeDirectory("ledger-1"))), "192.0.2.1", syscall.EADDRNOTAVAIL.Error())
		expectSubstrings(t, readText(cluster.daemons.GetLogPath(cluster.layout.GetMachineDirectory("m1"))), "192.0.2.4", syscall.ENETUNREACH.Error())
		cluster.assignAddresses()
		cluster.waitForRecovery(2)
	})
}

// P3. With KillMode=process, systemd sends SIGTERM and SIGCONT to the main process alone.
func TestCase7cInstancesOutliveTheStopOfTheAgentsUnit(t *testing.T) {
	runInNetworkNamespace(t, func() {
		unit := readText("../../../../deploy/systemd/lumen-agent.service")
		if actual := regexp.MustCompile(`(?m)^(Kill|ExecStop|SendSIG).*`).FindAllString(unit, -1); fmt.Sprint(actual) != "[KillMode=process]" {
			t.Fatalf("the unit stops the agent with %q, expected only KillMode=process", actual)
		}
		cluster := startDaemons(t)
		cluster.assignAddresses()
		cluster.waitForRecovery(2)
		waitForGeneration := func() uint32 {
			var detail client.InstanceDetail
			testsupport.WaitUntil(t, drilltest.Timeout, func() bool {
				detail, _ = cluster.operator.GetInstance(t.Context(), "store/0")
				return detail.Phase == region.PhaseRunning.String()
			})
			return detail.Generation
		}
		expected, directory := waitForGeneration(), cluster.layout.GetMachineDirectory("m1")
		stopped := cluster.daemons.Processes[directory]
		requireNoError(t, errors.Join(stopped.Signal(syscall.SIGTERM), stopped.Signal(syscall.SIGCONT), stopped.Wait()))
		cluster.startDaemon(directory, "agent")
		discovery, err := client.NewDiscovery("http://127.0.0.1:7480")
		requireNoError(t, err)
		_, err = discovery.LookUp(t.Context(), "store", 1) // waits for the new agent's view
		requireNoError(t, err)

		actual := waitForGeneration()
		cluster.waitForRecovery(2)
		if pids := readPIDs(cluster.layout.Root, "pids"); actual != expected || !drill.IsProcessAlive(pids[0]) || !drill.IsProcessAlive(pids[1]) {
			t.Errorf("store/0 has generation %d, expected %d with the processes %v alive", actual, expected, pids)
		}
	})
}

// P6
func TestColdStartNeedsNoDNSOrProxy(t *testing.T) {
	runInNetworkNamespace(t, func() {
		cluster := startDaemons(t)
		cluster.assignAddresses()
		cluster.waitForRecovery(2)
		_, err := http.Get("http://192.0.2.4:8080/ready") //nolint:bodyclose // the request must fail
		expectSubstrings(t, fmt.Sprint(err), "proxyconnect")
	})
}

// P6
func TestShutdownSignalsLeaveLumenRunning(t *testing.T) {
	runInNetworkNamespace(t, func() {
		cluster := startDaemons(t)
		cluster.assignAddresses()
		cluster.waitForRecovery(2)
		for _, daemon := range cluster.daemons.Processes {
			requireNoError(t, daemon.Signal(syscall.SIGHUP))
			requireNoError(t, daemon.Signal(syscall.SIGPWR))
		}
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGINT, syscall.SIGHUP, syscall.SIGKILL} {
			pids := readPIDs(cluster.layout.Root, "pids")
			for _, pid := range pids[len(pids)-2:] {
				requireNoError(t, syscall.Kill(-pid, signal)) // fails unless the instance leads its own group
			}
			cluster.waitForRecovery(len(pids) + 2)
		}
	})
}
