package supervisor

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

// testEndpoint stands for discovery.
type testEndpoint struct {
	address      net.Addr
	acceptClient func() net.Addr
}

func listenForClients(t testing.TB, protocol, host string) testEndpoint {
	address := net.JoinHostPort(host, "0")
	if protocol == "udp" {
		socket, err := net.ListenPacket(protocol, address)
		if err != nil {
			t.Skipf("the host lacks %s: %v", host, err)
		}
		t.Cleanup(func() { socket.Close() })
		return testEndpoint{socket.LocalAddr(), func() net.Addr {
			_, client, err := socket.ReadFrom(make([]byte, 1))
			requireSuccess(t, err)
			return client
		}}
	}
	listener, err := net.Listen(protocol, address)
	if err != nil {
		t.Skipf("the host lacks %s: %v", host, err)
	}
	t.Cleanup(func() { listener.Close() })
	return testEndpoint{listener.Addr(), func() net.Addr {
		connection, err := listener.Accept()
		requireSuccess(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection.RemoteAddr()
	}}
}

// formatClient returns a shell command that sends one line and keeps its socket.
func (e testEndpoint) formatClient() string {
	endpoint := convertAddress(e.address)
	return fmt.Sprintf("bash -c 'exec 3<>/dev/%s/%s/%d; echo >&3; exec sleep 600'", e.address.Network(), endpoint.Addr(), endpoint.Port())
}

func (m *testMachine) expectOwner(client, server net.Addr, expected region.Grant, suspects ...region.Grant) {
	m.Helper()
	// A search during the exit of a parent can miss its child.
	waitUntil(m, fmt.Sprintf("the owner %v of %v", expected, client), func() bool {
		owner, _ := m.FindSocketOwner(client, server, suspects)
		return owner == expected
	})
}

func (m *testMachine) expectCandidates(client, server net.Addr, expected ...region.Grant) {
	m.Helper()
	// A concurrent fork holds a closed socket until its execve.
	waitUntil(m, fmt.Sprintf("the candidates %v for %v", expected, client), func() bool {
		owner, candidates := m.FindSocketOwner(client, server, []region.Grant{firstGrant})
		return owner == region.Grant{} && slices.Equal(candidates, expected)
	})
}

func TestInstanceThatCallsDockerMayOwnAnySocket(t *testing.T) {
	m, endpoint := launchOne(t, newShellSpec(": docker run db; "+idleScript)), listenForClients(t, "tcp", "127.0.0.1")
	other, err := net.Dial("tcp", endpoint.address.String())
	requireSuccess(t, err)
	defer other.Close()
	m.expectCandidates(other.LocalAddr(), endpoint.address, firstGrant)
}

func TestSocketOwnerIsFoundAmongTheProcessesOfInstances(t *testing.T) {
	for _, protocol := range []string{"tcp", "udp"} {
		for _, host := range []string{"127.0.0.1", "127.0.0.2", "::1"} {
			t.Run(protocol+" "+host, func(t *testing.T) {
				endpoint := listenForClients(t, protocol, host)
				var specs []Spec
				for index, script := range []string{"exec %s", "(%s; :) & wait", "(setsid %s &); sleep 600"} { // a main process, a grandchild and an orphan
					specs = append(specs, newShellSpec(fmt.Sprintf(script, endpoint.formatClient())))
					specs[index].Index = region.InstanceIndex(index)
				}
				m := newTestMachine(t, specs...)
				m.reopen()
				var clients []net.Addr
				for instance := range region.InstanceID(len(specs)) {
					grant := region.Grant{Instance: instance, Generation: 1}
					m.Launch(grant)
					client := endpoint.acceptClient()
					clients = append(clients, client)
					m.expectOwner(client, endpoint.address, grant, firstGrant)
					m.expectOwner(client, &net.UDPAddr{IP: net.IPv6unspecified, Port: 7453}, grant, firstGrant) // redirected
				}
				m.reopen()
				for instance, client := range clients {
					m.expectOwner(client, endpoint.address, region.Grant{Instance: region.InstanceID(instance), Generation: 1})
				}
				other, err := net.Dial(protocol, endpoint.address.String())
				requireSuccess(t, err)
				m.expectCandidates(other.LocalAddr(), endpoint.address)
				other.Close()
				m.expectCandidates(other.LocalAddr(), endpoint.address, firstGrant)
			})
		}
	}
}

func TestReadyInstanceThatServesDNSOwnsNoLookup(t *testing.T) {
	listener, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(testsupport.NewLoopbackBlock(t).GetEndpoint(1, dnsPort)))
	if err != nil {
		t.Skipf("cannot bind port %d: %v", dnsPort, err)
	}
	defer listener.Close()
	client, err := net.Dial("udp", listener.LocalAddr().String())
	requireSuccess(t, err)
	defer client.Close()
	m, records := newTestMachine(t), []record{buildOwnRecord(t)}
	m.reopen()
	inode := diagnoseClient(clientEndpoints{isUDP: true, client: convertAddress(client.LocalAddr()), server: convertAddress(listener.LocalAddr())}).inode
	if starting, ready := m.findHolder(records, inode, []region.Grant{firstGrant}), m.findHolder(records, inode, nil); starting != firstGrant || ready != (region.Grant{}) {
		t.Errorf("the owner is %v during the start and %v after it, expected %v and none", starting, ready, firstGrant)
	}
}

func TestSocketOwnerIsFoundInAnotherNetworkNamespace(t *testing.T) {
	const enterNamespace = "unshare --map-root-user --net sh -c 'ip link set lo up && ip address add 192.0.2.7/32 dev lo && exec \"$@\"' sh "
	if output, err := exec.Command("sh", "-c", enterNamespace+"true").CombinedOutput(); err != nil {
		t.Skipf("cannot create a network namespace: %s", output)
	}
	m := launchOne(t, newShellSpec(enterNamespace+"bash -c 'exec 3<>/dev/udp/192.0.2.7/7453; tail -1 /proc/net/udp >socket; exec sleep 600'"))
	var port int
	_, err := fmt.Sscanf(strings.Fields(m.readFile("socket"))[1], "070200C0:%X", &port)
	requireSuccess(t, err)
	server := &net.UDPAddr{IP: net.IPv4(192, 0, 2, 7), Port: 7453}
	m.expectOwner(&net.UDPAddr{IP: server.IP, Port: port}, server, firstGrant)
	m.expectOwner(&net.UDPAddr{IP: net.IPv4(192, 0, 2, 8), Port: port}, server, region.Grant{})
}

func TestSocketOwnerOfACallerIsFoundByItsAddressOrCgroup(t *testing.T) {
	m, _ := newGatedMachine(t)
	caller, awaitRelease := newTestCaller(t)
	caller.ID, caller.Address = "db@1.service", netip.MustParseAddr("192.0.2.7")
	const podCgroup = "/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod0a1b2c3d_0001_4002_8003_0123456789ab.slice/"
	caller.Cgroup = PodCgroup(t.TempDir() + podCgroup)
	requireSuccess(t, os.MkdirAll(string(caller.Cgroup), directoryMode))
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	server := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7480}
	m.expectOwner(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 7), Port: 40000}, server, firstGrant)
	m.expectOwner(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 8), Port: 40000}, server, region.Grant{})
	for path, expected := range map[string]region.Grant{
		"/sys/fs/cgroup/system.slice/system-db.slice/db@1.service/worker": firstGrant,
		"/sys/fs/cgroup/system.slice/system-db.slice/db@2.service":        {},
		podCgroup + "cri-containerd-2.scope":                              firstGrant,
		strings.Replace(podCgroup, "0001", "0002", 1):                     {},
		"": {},
	} {
		if actual := m.findCgroupOwner(m.listOpenRecords(nil), func() string { return path }); actual != expected {
			t.Errorf("the owner of cgroup %q is %v, expected %v", path, actual, expected)
		}
	}
}

// buildOwnRecord returns one of firstGrant whose main process is the test.
func buildOwnRecord(t *testing.T) record {
	return record{Generation: firstGrant.Generation, PID: os.Getpid(), StartTicks: identifyProcess(t, os.Getpid()).StartTicks}
}

// The command of an external instance exits long before its grant closes.
func TestProcessWithAReusedPIDOwnsNoLookup(t *testing.T) {
	m, r := newTestMachine(t), buildOwnRecord(t)
	m.reopen()
	r.StartTicks--
	for pid := range m.listInstanceProcesses([]record{r}) {
		t.Errorf("process %d belongs to a grant whose main process began at another time", pid)
	}
}

// grantCallers gives instance i of a new machine callers[i], and returns the grants.
func grantCallers(t *testing.T, callers ...*Caller) (m *testMachine, grants []region.Grant) {
	m = newTestMachine(t, slices.Repeat([]Spec{newPodSpec(0)}, len(callers))...)
	m.reopen()
	for id, caller := range callers {
		released := newLatch()
		caller.Release = func() error { released.set(); return nil }
		grants = append(grants, region.Grant{Instance: region.InstanceID(id), Generation: 1})
		m.LaunchForCaller(grants[id], caller)
		waitUntil(t, "the release", func() bool { return hasFired(released) })
	}
	return m, grants
}

func TestAddressOfTwoCallersIdentifiesNeither(t *testing.T) {
	address := netip.MustParseAddr("192.0.2.7")
	m, grants := grantCallers(t, &Caller{CallerRecord: CallerRecord{ID: "a", Address: address}}, &Caller{CallerRecord: CallerRecord{ID: "b", Address: address}})
	client, server := &net.TCPAddr{IP: address.AsSlice(), Port: 40000}, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7480}
	if owner, candidates := m.FindSocketOwner(client, server, grants[:1]); owner != (region.Grant{}) || !slices.Equal(candidates, grants[:1]) {
		t.Errorf("FindSocketOwner() = %v, %v; expected no owner and the candidates %v", owner, candidates, grants[:1])
	}
}

// The pods of a cluster's DNS have no host port, so neither the call nor the plan names port 53.
func TestPodThatServesDNSOwnsNoLookup(t *testing.T) {
	server := &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7453}
	for port, isOwner := range map[int]bool{dnsPort: false, 8053: true} {
		probes := fmt.Sprintf(`{"containers": [{"ports": [{"containerPort": 8080}, {"containerPort": %d, "protocol": "UDP"}]}]}`, port)
		m, grants := grantCallers(t, &Caller{CallerRecord: CallerRecord{ID: "coredns", Address: netip.MustParseAddr("192.0.2.7"), Probes: probes}})
		if owner, _ := m.FindSocketOwner(&net.UDPAddr{IP: net.IPv4(192, 0, 2, 7), Port: 40000}, server, grants); (owner == grants[0]) != isOwner {
			t.Errorf("the owner of a query from a pod with UDP port %d is %v", port, owner)
		}
	}
}

// A supervisor that is a unit or a pod has its tasks in its own cgroup.
func TestTaskOwnsItsSocketInTheCgroupOfAnotherInstance(t *testing.T) {
	ownCgroup := findCgroupPath(getOwnCgroupID())
	if ownCgroup == "" {
		t.Skip("the host has no cgroups of version 2, or this process may not open their handles")
	}
	endpoint := listenForClients(t, "tcp", "127.0.0.1")
	command := exec.Command("sh", "-c", "exec "+endpoint.formatClient())
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	client, task := endpoint.acceptClient(), &Caller{CallerRecord: CallerRecord{ID: "task"}}
	requireSuccess(t, task.TrackProcess(command.Process.Pid))
	m, grants := grantCallers(t, &Caller{CallerRecord: CallerRecord{ID: "supervisor", Cgroup: PodCgroup(ownCgroup)}}, task)
	m.expectOwner(client, endpoint.address, grants[1], grants...)
}

func TestCgroupOfASocketIsThatOfItsProcess(t *testing.T) {
	endpoint := listenForClients(t, "tcp", "127.0.0.1")
	connection, err := net.Dial("tcp", endpoint.address.String())
	requireSuccess(t, err)
	defer connection.Close()
	socket := diagnoseClient(clientEndpoints{client: convertAddress(connection.LocalAddr()), server: convertAddress(endpoint.address)})
	path := findCgroupPath(socket.cgroupID)
	if path == "" {
		t.Skip("the host has no cgroups of version 2, or this process may not open their handles")
	}
	if socket.cgroupID != getOwnCgroupID() {
		t.Errorf("getOwnCgroupID() = %d, expected %d", getOwnCgroupID(), socket.cgroupID)
	}
	members, err := os.ReadFile(filepath.Join(path, "cgroup.procs"))
	if err != nil || !strings.Contains("\n"+string(members), fmt.Sprintf("\n%d\n", os.Getpid())) {
		t.Errorf("cgroup %s lacks this process: %v", path, err)
	}
}

// BenchmarkSocketOwner has 52 instances of 11 processes each, which hold 100 sockets for each instance. The host has 2,000 more processes with 10,000 sockets.
func BenchmarkSocketOwner(b *testing.B) {
	const instanceCount = 52
	formatLoad := func(processCount, socketCount int) string {
		return fmt.Sprintf("for p in {1..%d}; do (for s in {1..%d}; do exec {fd}<>/dev/udp/127.0.0.1/$1; done; exec sleep 600) & done; ", processCount, socketCount)
	}
	endpoints := map[string]testEndpoint{"udp": listenForClients(b, "udp", "127.0.0.1"), "tcp": listenForClients(b, "tcp", "127.0.0.1")}
	buildSpec := func(index int, script string) Spec {
		spec := newShellSpec("")
		spec.Index, spec.Probe = region.InstanceIndex(index), manifest.NewProbe(manifest.ProbeNotify)
		spec.Command = []string{"bash", "-c", script + "echo >loaded; wait", "bash", fmt.Sprint(convertAddress(endpoints["udp"].address).Port())}
		return spec
	}
	specs := []Spec{buildSpec(0, formatLoad(10, 10)+endpoints["udp"].formatClient()+" & "+endpoints["tcp"].formatClient()+" & ")}
	for index := 1; index < instanceCount; index++ {
		specs = append(specs, buildSpec(index, formatLoad(10, 10)))
	}
	m, others := newTestMachine(b, specs...), newTestMachine(b, buildSpec(0, formatLoad(2000, 5)))
	others.reopen()
	others.Launch(firstGrant)
	m.reopen()
	var starts []region.Grant
	for instance := range region.InstanceID(instanceCount) {
		starts = append(starts, region.Grant{Instance: instance, Generation: 1})
		m.Launch(starts[instance])
	}
	others.readFile("loaded")
	for protocol, endpoint := range endpoints {
		client := endpoint.acceptClient()
		forwarder, err := net.Dial(protocol, endpoint.address.String())
		requireSuccess(b, err)
		defer forwarder.Close()
		runSearches := func(name string, client, server net.Addr, suspects []region.Grant, expected region.Grant) {
			b.Run(protocol+"/"+name, func(b *testing.B) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				beginTime := clock.ReadCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
				for b.Loop() {
					if actual, _ := m.FindSocketOwner(client, server, suspects); actual != expected {
						b.Fatalf("FindSocketOwner() = %v, expected %v", actual, expected)
					}
				}
				b.ReportMetric((clock.ReadCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)-beginTime).Seconds()*1000/float64(b.N), "cpu-ms/op")
			})
		}
		runSearches("1 start", client, endpoint.address, starts[:1], firstGrant)
		runSearches("8 starts", client, endpoint.address, starts[:8], firstGrant)
		runSearches("redirected", client, &net.UDPAddr{IP: net.IPv4zero, Port: 7453}, starts[:1], firstGrant)
		runSearches("no instance", forwarder.LocalAddr(), endpoint.address, starts[:8], region.Grant{})
	}
}
