package casetest

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// formatListenCommand returns the shell command of an HTTP server on the instance's port.
func formatListenCommand(t *testing.T) string {
	return "exec " + newSelfCommand(t).Path + " listen ${LUMEN_ADDRESS}:${LUMEN_PORT}"
}

func TestC2StoppedDaemonIsRestartedWhateverItsProbe(t *testing.T) {
	t.Parallel()
	// The kernel accepts the connections of a stopped process.
	cluster, shared := startRealServices(t, formatRegion(fmt.Sprintf(`
- {name: web, machines: [m1], port: 8080, unready_timeout: 1s, probe: {interval: 200ms}, command: [sh, -c, 'echo $$ >> SHARED/pids; %s']}
- {name: worker, machines: [m2], unready_timeout: 1s, probe: {interval: 200ms}, command: [sh, -c, 'echo $$ >> SHARED/pids; exec sleep 600']}`,
		formatListenCommand(t))))
	waitForReadyCount(cluster, 2)
	for _, pid := range readPIDs(shared, "pids") {
		cluster.SignalProcess(pid, syscall.SIGSTOP)
	}
	cluster.WaitForEvent("web/0", history.ProcessReady, 2)
	cluster.WaitForEvent("worker/0", history.ProcessReady, 2)
	cluster.ExpectRecovery()
}

// 12 probes of 0.2 s share one core, with a timeout of 0.5 s: nearly the ratio of 52 probes with the default timeout.
func TestB6ExecProbesOnOneCoreDoNotStarveEachOther(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	const instanceCount = 12
	var cores unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(0, &cores))
	core := 0
	for !cores.IsSet(core) {
		core++
	}
	// Fields 14 and 15 of /proc/self/stat are the CPU time in ticks of 10 ms.
	const script = `echo >> SHARED/probes; while read -r line < /proc/self/stat; set -- $line; [ $((${14} + ${15})) -lt 20 ]; do :; done`
	cluster, shared := startRealServices(t, formatRegion(fmt.Sprintf(`
- {name: db, machines: [%sm1], command: [sleep, "600"], probe: {exec: [taskset, -c, "%d", sh, -c, '%s'], timeout: 500ms}}`,
		strings.Repeat("m1, ", instanceCount-1), core, script)))
	waitForProgress(cluster, func(progress *client.Progress) bool {
		if probeCount := len(readText(shared, "probes")); probeCount > 10*instanceCount {
			t.Fatalf("%d of %d instances are ready after %d probes", progress.Instances.Ready, instanceCount, probeCount)
		}
		return progress.Instances.Ready == instanceCount
	})
}

// listSourcePorts returns the local ports of the connections that a process has, from the kernel's table.
func listSourcePorts(t *testing.T, pid int) (ports []int) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	isOwned := map[string]bool{}
	for _, path := range descriptors {
		target, _ := os.Readlink(path)
		isOwned[target] = true
	}
	for line := range strings.Lines(readText("/proc/net/tcp")) {
		if fields := strings.Fields(line); isOwned["socket:["+fields[9]+"]"] {
			port, err := strconv.ParseUint(fields[1][len("0100007F:"):], 16, 16)
			requireNoError(t, err)
			ports = append(ports, int(port))
		}
	}
	return ports
}

// Each 50th ephemeral port is declared, so that 300 probes would meet one with a probability of 99.8%.
func TestB7ProbesAndStreamsUseNoDeclaredPort(t *testing.T) {
	t.Parallel()
	const portStep, probeCount = 50, 300
	var firstPort, lastPort int
	_, err := fmt.Sscan(readText("/proc/sys/net/ipv4/ip_local_port_range"), &firstPort, &lastPort)
	requireNoError(t, err)
	isDeclared, rows := map[int]bool{}, "service,machine,port\n"
	for port := firstPort; port <= lastPort; port += portStep {
		isDeclared[port], rows = true, rows+fmt.Sprintf("waiting,m1,%d\n", port)
	}
	config := drilltest.LoadConfig(t, map[string]string{"instances.csv": rows, "region.yaml": formatRegion(`
- {name: probed, type: external, machines: [m1], port: 8080, probe: {http: /, interval: 10ms}}
- {name: waiting, depends_on: [probed], command: [sleep, "600"]}`) + "instances_file: instances.csv\n"})
	config.Services, config.Speed, config.EmptyLedger = child.RealServices, 1, true
	cluster := drilltest.Start(t, config)

	listener, err := net.Listen("tcp", netip.AddrPortFrom(cluster.GetPlan().Machines[0].Address, 8080).String())
	requireNoError(t, err)
	defer listener.Close()
	var sourcePorts []int
	for range probeCount { // None gets a response, so the other service never starts.
		connection, err := listener.Accept()
		requireNoError(t, err)
		connection.Close()
		sourcePorts = append(sourcePorts, connection.RemoteAddr().(*net.TCPAddr).Port)
	}
	for _, port := range append(sourcePorts, listSourcePorts(t, cluster.GetAgentPID(0))...) {
		if isDeclared[port] {
			t.Errorf("the agent has connected from the declared port %d", port)
		}
	}
}

func TestB8CheckRefusesWhatTheKernelCannotLaunch(t *testing.T) {
	t.Parallel()
	formatGroup := func(memberCount int, argument string) string {
		return formatRegion(fmt.Sprintf("- {name: quorum, start_together: true, start_watts: 0, port: 12345, command: [sh, -c, 'exec sleep 600', '%s'], machines: [%sm1]}",
			argument, strings.Repeat("m1, ", memberCount-1)))
	}
	const maxMemberCount = (128<<10 - len("LUMEN_PEERS=")) / len("127.1.0.1:12345,")
	runOnManifest(t, formatGroup(maxMemberCount, "${LUMEN_PEERS}"), 0, "check")
	expectSubstrings(t, runOnManifest(t, formatGroup(maxMemberCount+1, ""), 2, "check"), "region.yaml:", "has 8192 members", "LUMEN_PEERS")
	expectSubstrings(t, runOnManifest(t, formatGroup(5000, "${LUMEN_PEERS} ${LUMEN_PEERS}"), 2, "check"), "an entry of command takes 160000 bytes")

	// The largest group that passes is the largest that the kernel accepts.
	for memberCount, expected := range map[int]bool{maxMemberCount: true, maxMemberCount + 1: os.Getpagesize() > 4096} {
		command := exec.Command("/bin/sh", "-c", "")
		command.Env = []string{"LUMEN_PEERS=" + strings.Repeat(",127.1.0.1:12345", memberCount)[1:]}
		if err := command.Run(); (err == nil) != expected {
			t.Errorf("the launch with %d members = %v, expected success to be %t", memberCount, err, expected)
		}
	}
}

func TestD6ListenerFromBeforeTheLaunchPassesNoProbe(t *testing.T) {
	t.Parallel()
	cluster, shared := startRealServices(t, formatRegion(fmt.Sprintf(`
- {name: disk, machines: [m1], command: [sleep, "600"], probe: {exec: [test, -e, SHARED/disk]}}
- {name: db, machines: [m1], port: 5432, depends_on: [disk], command: [sh, -c, 'until test -e SHARED/bind; do sleep 0.1; done; %s']}
- {name: api, machines: [m2], depends_on: [db], command: [sleep, "600"]}`, formatListenCommand(t))))
	listener, err := net.Listen("tcp", netip.AddrPortFrom(cluster.GetPlan().Machines[0].Address, 5432).String())
	requireNoError(t, err)
	defer listener.Close()
	requireNoError(t, os.WriteFile(filepath.Join(shared, "disk"), nil, 0o600))
	waitForOwner := func() {
		cluster.WaitUntil(func() bool {
			if len(cluster.ListInstanceEvents("db/0", history.ProcessReady)) > 0 {
				t.Fatal("db/0 is ready, although another process holds its port")
			}
			output, _ := runInShell(t, cluster, "lumen explain db/0")
			return strings.Contains(output, fmt.Sprintf("process %d (", os.Getpid()))
		})
	}
	waitForOwner()
	endAgentFault(cluster, cluster.BeginMachineFault(scenario.KillAgent, "m1"))
	waitForOwner()
	expectEventCount(t, cluster, "api/0", history.ProcessStart, 0)

	requireNoError(t, listener.Close())
	requireNoError(t, os.WriteFile(filepath.Join(shared, "bind"), nil, 0o600))
	waitForReadyCount(cluster, 3)
}
