package supervisor

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// createSandbox uses a regular file in place of the mount.
func createSandbox(t *testing.T) Sandbox {
	path := filepath.Join(t.TempDir(), "cni-1")
	requireSuccess(t, os.WriteFile(path, nil, 0o600))
	var status unix.Stat_t
	requireSuccess(t, unix.Stat(path, &status))
	return Sandbox{path, status.Ino}
}

func (m *testMachine) grantCaller(t *testing.T, record CallerRecord) {
	caller, awaitRelease := newTestCaller(t)
	caller.CallerRecord = record
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
}

func TestSandboxIsTheShortestMountOfItsNamespace(t *testing.T) {
	t.Parallel()
	expected, mountTable := createSandbox(t), "21 1 0:20 / /run rw - tmpfs tmpfs rw\n"
	requireSuccess(t, os.Link(expected.Path, expected.Path+"-copy"))
	for _, path := range []string{expected.Path + "-copy", expected.Path, "/absent"} {
		mountTable += fmt.Sprintf("22 21 0:4 net:[%d] %s rw shared:2 - nsfs nsfs rw\n", expected.Inode, path)
	}
	for inode, expected := range map[uint64]Sandbox{expected.Inode: expected, expected.Inode + 1: {}} {
		if actual := selectSandbox(mountTable, inode); actual != expected {
			t.Errorf("sandbox of inode %d = %+v, expected %+v", inode, actual, expected)
		}
	}
}

// addCgroup uses ordinary files in place of the kernel's. pids are those of one container.
func addCgroup(t *testing.T, caller CallerRecord, pids ...int) CallerRecord {
	directory := t.TempDir()
	caller.UID, caller.Cgroup = filepath.Base(directory), PodCgroup(directory)
	requireSuccess(t, os.Mkdir(filepath.Join(directory, "container"), directoryMode))
	setCgroupProcesses(t, caller, pids...)
	return caller
}

func setCgroupProcesses(t *testing.T, caller CallerRecord, pids ...int) {
	path := filepath.Join(string(caller.Cgroup), "container", "cgroup.procs")
	requireSuccess(t, renameio.WriteFile(path, []byte(strings.Trim(fmt.Sprint(pids), "[]")), fileMode))
}

func removeCgroup(t *testing.T, caller CallerRecord) {
	requireSuccess(t, os.RemoveAll(string(caller.Cgroup)))
}

func identifyProcess(t *testing.T, pid int) Process {
	stat, err := readStat(pid)
	requireSuccess(t, err)
	return Process{pid, stat.Starttime}
}

// startSleep returns a process that holds files. The supervisor reaps it.
func startSleep(t *testing.T, files ...*os.File) *exec.Cmd {
	command := exec.Command("sleep", "1000")
	command.ExtraFiles = files
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	return command
}

func TestPodCgroupIsFoundInEachLayoutOfTheKubelet(t *testing.T) {
	t.Parallel()
	for _, path := range []string{
		"kubepods/pod12-ab", "kubepods/burstable/pod12-ab", "root/kubepods/besteffort/pod12-ab", "kubepods.slice/kubepods-pod12_ab.slice",
		"kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod12_ab.slice",
		"kubelet.slice/kubelet-kubepods.slice/kubelet-kubepods-besteffort.slice/kubelet-kubepods-besteffort-pod12_ab.slice",
	} {
		hierarchy := t.TempDir()
		if _, hasPodCgroups := findPodCgroup(hierarchy, "12-ab"); hasPodCgroups {
			t.Error("an empty hierarchy has pod cgroups")
		}
		requireSuccess(t, os.MkdirAll(filepath.Join(hierarchy, path, "container"), directoryMode))
		for uid, expected := range map[string]PodCgroup{"12-ab": PodCgroup(filepath.Join(hierarchy, path)), "12-ac": ""} {
			if actual, hasPodCgroups := findPodCgroup(hierarchy, uid); actual != expected || !hasPodCgroups {
				t.Errorf("findPodCgroup(%q) beside %s = %q, %t; expected %q, true", uid, path, actual, hasPodCgroups, expected)
			}
		}
	}
}

// P2, P5: the listener stays, as if another program had the endpoint. The agent restarts before the deletion.
func TestGrantClosesOnlyWhenItsPodIsDeleted(t *testing.T) {
	t.Parallel()
	for _, hasCgroup := range []bool{true, false} {
		pod, port := listenAsPod(t, "db-0")
		if hasCgroup {
			pod = addCgroup(t, pod, os.Getpid())
		} else {
			pod.Sandbox = createSandbox(t)
		}
		m := newTestMachine(t, newPodSpec(port))
		m.reopen()
		m.grantCaller(t, pod)
		m.expectPhases(region.PhaseRunning)
		m.reopenExpecting(region.PhaseRunning)
		m.CloseDepartedGrant(firstGrant)
		m.ClaimAddress(CallerRecord{ID: "web-0", Address: pod.Address, Port: port})
		if m.hasCallerExited() {
			t.Fatalf("with a cgroup: %t: the grant of an existing pod closes", hasCgroup)
		}
		requireSuccess(t, os.RemoveAll(string(pod.Cgroup)+pod.Sandbox.Path))
		m.waitForLastPhase(firstGrant, region.PhaseExited)
	}
}

// P2, P5: the listener stays, and no call follows the restart of the agent.
func TestDeletedPodPassesNoProbeAndLosesItsAdoptedGrant(t *testing.T) {
	t.Parallel()
	pod, port := listenAsPod(t, "db-0")
	pod.Sandbox = createSandbox(t)
	m := newTestMachine(t, newPodSpec(port))
	m.reopen()
	m.grantCaller(t, pod)
	m.expectPhases(region.PhaseRunning)
	m.reopenExpecting(region.PhaseRunning)
	requireSuccess(t, os.Remove(pod.Sandbox.Path))
	if err := m.newAttempt(record{Caller: pod}).checkReadiness(t.Context(), &portGuard{}, 0); !errors.Is(err, errCallerEnded) {
		t.Errorf("checkReadiness() = %v, expected %v", err, errCallerEnded)
	}
	m.waitForLastPhase(firstGrant, region.PhaseExited)
}

// P5: another program has the port of a pod that has not called.
func TestInstanceOfAPodIsNotProbedWithoutACaller(t *testing.T) {
	t.Parallel()
	other, port := listenAsPod(t, "")
	for isFromPod, expected := range map[bool]region.Phase{false: region.PhaseObserved, true: region.PhaseUnobserved} {
		spec := newPodSpec(port)
		spec.Probe.IsFromPod = isFromPod
		m := newTestMachine(t, spec)
		m.settings.Address = other.Address
		m.reopen()
		m.Observe([]region.InstanceID{0})
		m.expectGrantPhases(region.Grant{}, expected)
	}
}

func (m *testMachine) hasCallerExited() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return hasFired(m.attempts[0].gated.exited)
}

// P5: the pod has the host's network. Its container restarts, and it is then deleted.
func TestPodIsReadyOnlyThroughAListenerInItsCgroup(t *testing.T) {
	t.Parallel()
	pod, port := listenAsPod(t, "db-0")
	pod = addCgroup(t, pod, os.Getpid())
	m := newTestMachine(t, newPodSpec(port))
	m.settings.Address = pod.Address
	m.reopen()
	isReady := func() bool {
		return m.newAttempt(record{Caller: pod}).checkReadiness(t.Context(), &portGuard{}, 0) == nil
	}
	for _, pids := range [][]int{nil, {startSleep(t).Process.Pid}, {os.Getpid()}} {
		setCgroupProcesses(t, pod, pids...)
		if actual := isReady(); actual != slices.Contains(pids, os.Getpid()) {
			t.Errorf("with the processes %v and a listener of %d, the pod is ready: %t", pids, os.Getpid(), actual)
		}
	}
	m.NotePassedCaller(pod)
	m.MatchCallers([]region.InstanceState{{}})
	m.Observe([]region.InstanceID{0})
	m.expectGrantPhases(region.Grant{}, region.PhaseObserved)
	removeCgroup(t, pod)
	m.expectGrantPhases(region.Grant{}, region.PhaseObserved, region.PhaseUnobserved)
	waitUntil(t, "the saved end of the caller", func() bool {
		content, _ := os.ReadFile(m.getObservedCallersPath())
		return strings.Contains(string(content), "called_targets") && !strings.Contains(string(content), pod.ID)
	})
	m.reopen()
	m.MatchCallers([]region.InstanceState{{}})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.bindings.isShadowed[0] {
		t.Error("after a restart of the agent, the instance is probed without a caller")
	}
}

// P5
func TestScriptThatBecomesTheServerEndsWithItsListener(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireSuccess(t, err)
	defer listener.Close()
	file, err := listener.File()
	requireSuccess(t, err)
	endpoint, script := listener.Addr().(*net.TCPAddr).AddrPort(), startSleep(t, file)
	file.Close()
	caller := CallerRecord{Service: "db", ID: "db-0", Address: endpoint.Addr().Unmap(), Parent: identifyProcess(t, script.Process.Pid)}
	m := newTestMachine(t, newPodSpec(endpoint.Port()))
	m.reopen()
	m.grantCaller(t, caller)
	m.expectPhases(region.PhaseRunning)
	requireSuccess(t, script.Process.Kill())
	waitUntil(t, "the exit of the script", caller.Parent.hasExited)
	if m.updateCallers(func() {}); m.hasCallerExited() {
		t.Fatal("the grant closes although a daemon has the script's listener")
	}
	listener.Close()
	m.waitForLastPhase(firstGrant, region.PhaseExited)
}

func TestFailingPodKeepsItsInstanceUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	for _, row := range []region.InstanceState{buildRow(0, region.PhaseUnobserved), {Grant: firstGrant, Phase: region.PhaseUnready}} {
		surplus, port := listenAsPod(t, "surplus")
		failing, deleted := addCgroup(t, newDeletedPod("failing")), addCgroup(t, newDeletedPod("deleted"))
		m := newTestMachine(t, newPodSpec(port))
		m.reopen()
		if row.Phase.IsOpen() {
			m.grantCaller(t, failing)
		} else {
			m.NotePassedCaller(failing)
		}
		m.MatchCallers([]region.InstanceState{row})
		m.NotePassedCaller(addCgroup(t, surplus, os.Getpid()))
		m.NotePassedCaller(deleted) // the newest is preferred
		if row.Phase.IsOpen() && m.hasCallerExited() || !row.Phase.IsOpen() && m.getObservedID(0) != "failing" {
			t.Fatalf("in phase %v, the failing pod has lost its instance", row.Phase)
		}
		removeCgroup(t, deleted)
		removeCgroup(t, failing)
		if row.Phase.IsOpen() {
			m.expectPhases(region.PhaseExited)
			m.MatchCallers([]region.InstanceState{{Grant: firstGrant, Phase: region.PhaseExited}})
		}
		waitUntil(t, "the surplus caller", func() bool { return m.getObservedID(0) == "surplus" })
	}
}

// P2, P3: a StatefulSet creates the next pod at once after a forced deletion.
func TestPodDoesNotJoinTheGrantOfItsLiveNamesake(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	first, second := addCgroup(t, newDeletedPod("db-0"), os.Getpid()), newRefusedCaller(t)
	second.CallerRecord = addCgroup(t, first)
	m.grantCaller(t, first)
	m.RepeatCall(firstGrant, second, true)
	m.NotePassedCaller(second.CallerRecord)
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	removeCgroup(t, first)
	m.waitForLastPhase(firstGrant, region.PhaseExited)
}

// P5
func TestCallerIsJudgedByItsOwnProbe(t *testing.T) {
	t.Parallel()
	const probes = `{"containers": [{"readinessProbe": {"httpGet": {"port": 9090, "path": "/own"}}}]}`
	for name, test := range map[string]struct {
		caller    CallerRecord
		isFromPod bool
		expected  string
	}{
		"pod":                      {CallerRecord{ID: "db-0", Probes: probes}, true, "http 9090"},
		"probe of the base file":   {CallerRecord{ID: "db-0", Probes: probes}, false, "grpc 7000"},
		"pod of the third release": {CallerRecord{ID: "db-0", Revision: "a"}, true, "grpc 7000"},
		"unit":                     {CallerRecord{ID: "db.service"}, true, "tcp 0"},
	} {
		spec := newPodSpec(5432)
		spec.Probe.Kind, spec.Probe.Port, spec.Probe.IsFromPod = manifest.ProbeGRPC, 7000, test.isFromPod
		m := newTestMachine(t, spec)
		m.reopen()
		launched := m.newAttempt(record{Caller: test.caller})
		for _, a := range []*attempt{launched, m.restoreAttempt(savedState{record: launched.record, spec: &launched.spec})} {
			if actual := fmt.Sprint(a.spec.Probe.Kind, " ", a.spec.Probe.Port); actual != test.expected {
				t.Errorf("%s: probe = %s, expected %s", name, actual, test.expected)
			}
		}
	}
}

func TestGrantOfAStaticPodClosesWithItsPortBehindOpenGate(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer listener.Close()
	endpoint := netip.MustParseAddrPort(listener.Addr().String())
	spec, isGateOpen := newPodSpec(endpoint.Port()), &atomic.Bool{}
	spec.Type = manifest.TypeExternal
	m := newTestMachine(t, spec)
	m.settings.Address, m.settings.IsGateOpen = endpoint.Addr(), isGateOpen.Load
	m.reopen()
	m.Launch(firstGrant)
	m.expectPhases(region.PhaseRunning)
	listener.Close()
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	<-m.Recheck()
	if m.hasCallerExited() {
		t.Fatal("the grant closes in a recovery")
	}
	isGateOpen.Store(true)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
}

// P2. The ledger releases the watts of a grant when it closes.
func TestHungUnitKeepsItsGrantUntilItsExit(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	m.grantCaller(t, CallerRecord{Service: "db", ID: "db.service"})
	m.mutex.Lock()
	a := m.attempts[0]
	m.mutex.Unlock()
	simulateSystemd(t)
	if m.CloseDepartedGrant(firstGrant); hasFired(a.gated.exited) {
		t.Fatal("the grant of a unit that the plan lacks closed before its exit")
	}
	m.NoteCallerExit(firstGrant)
	m.waitForLastPhase(firstGrant, region.PhaseExited)
}

// simulateSystemd makes isSystemdRunning true for the calling goroutine.
func simulateSystemd(t *testing.T) {
	unshareMounts(t)
	requireSuccess(t, unix.Mount("tmpfs", "/run", "tmpfs", 0, ""))
	requireSuccess(t, os.MkdirAll("/run/systemd/system", directoryMode))
}
