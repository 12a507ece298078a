package casetest

import (
	"bytes"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const controllerPassword = "s3cret-bmc"

// controller is ipmi_sim on loopback. Its chassis is a file, and it logs each request about the power.
type controller struct {
	t         *testing.T
	directory string
	port      int
}

func startController(t *testing.T) *controller {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	c := &controller{t, t.TempDir(), socket.LocalAddr().(*net.UDPAddr).Port}
	c.writeFile("chassis", fmt.Sprintf("#!/bin/sh\necho \"$*\" >>%s/requests\necho power:$(cat %[1]s/power)\n", c.directory))
	c.writeFile("commands", "mc_setbmc 0x20\nmc_add 0x20 0 no-device-sdrs 0x23 9 8 0x9f 0x1291 0xf02\nmc_enable 0x20\n")
	c.writeFile("lan.conf", fmt.Sprintf(`name "test"
set_working_mc 0x20
startlan 1
addr 127.0.0.1 %d
priv_limit admin
allowed_auths_admin md5
guid 0123456789abcdef0123456789abcdef
endlan
chassis_control "%s/chassis"
user 2 true "admin" "%s" admin 10 md5
`, c.port, c.directory, controllerPassword))
	c.writeFile("power", "1")
	requireNoError(t, socket.Close())
	command := exec.CommandContext(t.Context(), "ipmi_sim", "-n", "-p", "-c", "lan.conf", "-f", "commands", "-s", ".")
	command.Dir, command.SysProcAttr = c.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the context has killed it
	return c
}

// writeFile replaces a file atomically.
func (c *controller) writeFile(name, content string) {
	path := filepath.Join(c.directory, name)
	requireNoError(c.t, os.WriteFile(path+".new", []byte(content), 0o700))
	requireNoError(c.t, os.Rename(path+".new", path))
}

func (c *controller) listRequests() []string {
	content, _ := os.ReadFile(filepath.Join(c.directory, "requests")) // it appears with the first request
	return slices.Collect(strings.Lines(string(content)))
}

// waitForQueries returns once the answer to a new query must have had its effect, because another has followed it.
func (c *controller) waitForQueries(cluster *drilltest.Cluster) {
	count := len(c.listRequests())
	cluster.WaitUntil(func() bool { return len(c.listRequests()) >= count+2 })
}

// P3: each phase could make a second process of lock.
func TestFenceAgentMovesAnAfterFenceServiceOnlyFromAMachineThatIsOff(t *testing.T) {
	t.Parallel()
	agentPath, agentErr := exec.LookPath("/usr/sbin/fence_ipmilan")
	if _, err := exec.LookPath("ipmi_sim"); err != nil || agentErr != nil || testing.Short() {
		t.Skip("needs Debian's fence-agents, ipmitool and openipmi, and no -short")
	}
	bmc := startController(t)
	workingAgent := "#!/bin/sh\nexec " + agentPath + "\n"
	bmc.writeFile("agent", workingAgent)
	region := strings.NewReplacer(
		"domains:", fmt.Sprintf("  replace_after: 10s\n  fence_command: %s/agent\ndomains:", bmc.directory),
		"{name: m3,", fmt.Sprintf("{name: m3, fence_options: {ip: 127.0.0.1, ipport: %d, username: admin, password: %s, lanplus: 1, cipher: 3},", bmc.port, controllerPassword),
	).Replace(drilltest.FormatRegion(3, 3, 1000, "- {name: lock, machines: [m3], replace: after_fence, start_estimate: 5s}"))
	config := loadConfig(t, region, "", "")
	config.RunsFenceCommand, config.KeepsChecking = true, true
	cluster := drilltest.Start(t, config)
	waitForReadyCount(cluster, 1)
	expectStartCount := func(expected int) {
		t.Helper()
		if starts := cluster.ListEvents(history.ProcessStart); len(starts) != expected {
			t.Fatalf("starts = %+v, expected %d", starts, expected)
		}
	}
	expectFenceCheck(t, cluster, client.CheckPassed, "1 of 1")
	bmc.writeFile("power", "0")
	expectFenceCheck(t, cluster, client.CheckFailed, "machine/m3: it reads as off")
	bmc.writeFile("power", "1")

	t.Log("the machine is only partitioned")
	reconnect := cluster.BeginMachineFault(scenario.Isolate, "m3")
	bmc.waitForQueries(cluster)
	t.Log("the agent is broken, and exits with the status of off")
	bmc.writeFile("agent", fmt.Sprintf("#!/bin/sh\necho 0x20 get power >>%s/requests\nexec %s --no-such-flag 2>&1 | (cat; exit 2)\n", bmc.directory, agentPath))
	bmc.waitForQueries(cluster)
	reconnect()
	waitForReadyCount(cluster, 1)
	expectFenceCheck(t, cluster, client.CheckFailed, "exit status 2")
	runControl(t, cluster, 0, "events", "No events")
	expectStartCount(1)

	t.Log("the machine is off")
	bmc.writeFile("agent", workingAgent)
	restorePower := cluster.BeginMachineFault(scenario.PowerCut, "m3")
	bmc.writeFile("power", "0")
	waitForProgress(cluster, func(progress *client.Progress) bool {
		return progress.Machines.Confirmed == 2 && progress.Services.Ready == 1
	})
	runControl(t, cluster, 0, "events", "fence machine/m3", "the fence agent reads the power as off")
	runControl(t, cluster, 0, "explain m3", "fenced by the fence agent")
	expectStartCount(2)

	t.Log("it returns late")
	bmc.writeFile("power", "1")
	restorePower()
	waitForProgress(cluster, func(progress *client.Progress) bool { return progress.Machines.Confirmed == 3 })
	expectFenceCheck(t, cluster, client.CheckPassed, "1 of 1")
	if result := cluster.Finish(); result.Violations > 0 || result.ServicesUnserved > 0 {
		t.Errorf("%d violations and %d unserved services, expected none", result.Violations, result.ServicesUnserved)
	}
	expectStartCount(2)
	if requests := bmc.listRequests(); slices.ContainsFunc(requests, func(request string) bool { return !strings.Contains(request, "get power") }) {
		t.Errorf("the controller got %q, expected only reads", requests)
	}
	expectSecretOnLedgerNodesOnly(t, cluster)
}

func expectFenceCheck(t *testing.T, cluster *drilltest.Cluster, expected client.CheckResult, expectedText string) {
	t.Helper()
	list, err := cluster.GetOperator().CheckRegion(t.Context(), cluster.GetStatus().Leader)
	requireNoError(t, err)
	index := slices.IndexFunc(list.Checks, func(check client.Check) bool { return check.Name == "fence_agent" })
	if text := fmt.Sprint(list.Checks); index < 0 || list.Checks[index].Result != expected || !strings.Contains(text, expectedText) || strings.Contains(text, controllerPassword) {
		t.Fatalf("checks = %s, expected fence_agent to be %s with %q", text, expected, expectedText)
	}
}

func expectSecretOnLedgerNodesOnly(t *testing.T, cluster *drilltest.Cluster) {
	layout := cluster.GetLayout()
	requireNoError(t, filepath.WalkDir(layout.Root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != datadir.LaunchFile && entry.Name() != drill.LogFile {
			return nil //nolint:nilerr // the running cluster replaces files
		}
		content, err := os.ReadFile(path)
		if entry.Name() == drill.LogFile && bytes.Contains(content, []byte(controllerPassword)) {
			t.Errorf("%s contains the password", path)
		} else if launches, _ := datadir.DecodeAnyLaunches(content); launches.GetFencing() != nil && strings.HasPrefix(path, layout.GetMachineDirectory("")) {
			t.Errorf("%s contains fence_options", path)
		}
		return err
	}))
}

// m4 is dark, and still charged 40 W of the 90 W that the budget leaves beside its idle_watts. The live machines need 120 W.
func TestShortSupplyGoesToTheLiveMachinesUnattended(t *testing.T) {
	region := drilltest.FormatRegion(3, 4, 200, `
- {name: top, priority: 0, machines: [m1, m2, m3, m4], start_watts: 10, run_watts: 10, start_estimate: 5s}
- {name: high, priority: 1, machines: [m1, m2, m3, m4], start_watts: 20, run_watts: 20, start_estimate: 5s, depends_on: [top]}
- {name: low, priority: 3, machines: [m1, m2, m3, m4], start_watts: 10, run_watts: 10, start_estimate: 5s}`)
	region = strings.Replace(region, "{name: m4,", "{name: m4, idle_watts: 30,", 1)
	runVariants(t, map[string]*strings.Replacer{
		"shared_feed":   strings.NewReplacer("domains:", "  replace_after: 5m\ndomains:", "{name: site,", "{name: site, shared_feed: true,"),
		"fence_command": strings.NewReplacer("domains:", "  replace_after: 5m\n  fence_command: fence_unused\ndomains:"),
	}, func(t *testing.T, addEvidence *strings.Replacer) {
		cluster := drilltest.Start(t, loadConfig(t, addEvidence.Replace(region), "", ""))
		waitForReadyCount(cluster, 12)
		runControl(t, cluster, 0, "budget set site 120 --reason test")
		restorePower := cutRegionPower(cluster)
		cluster.BeginMachineFault(scenario.PowerCut, "m4")
		restorePower()
		cluster.WaitForEvent("top/0", history.ProcessReady, 2)
		waitForReadyCount(cluster, 6)
		runControl(t, cluster, 0, "events", "by lumen")
		runControl(t, cluster, 1, "explain low", "the budget of site is too low", "lumen stay-off machine/m4")
		for index := range 3 {
			expectEventCount(t, cluster, fmt.Sprint("low/", index), history.ProcessStart, 1)
		}

		runControl(t, cluster, 2, "stay-off m1 --reason test", "m1 is not silent")
		runControl(t, cluster, 0, "stay-off m4 --reason test", "30 W of idle_watts", "needs 30 W of headroom")
		waitForReadyCount(cluster, 9)
		runControl(t, cluster, 0, "status", "switching on needs 30 W of headroom, and site lacks 30 W")
		runControl(t, cluster, 2, "allow-on m4 --reason test", "domain site lacks 30 W")
		runControl(t, cluster, 0, "budget set site 150 --reason test")
		runControl(t, cluster, 0, "allow-on m4 --reason test", "charges 30 W")
		if violations := cluster.GetProgress().Violations; violations > 0 {
			t.Errorf("%d violations, expected none", violations)
		}
	})
}
