package supervisor

import (
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func getPort(listener net.Listener) uint16 { return uint16(listener.Addr().(*net.TCPAddr).Port) }

// newHTTPSpec returns an external instance that is ready when isReady returns true for a request.
func newHTTPSpec(t *testing.T, isReady func() bool) Spec {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/ready" || !isReady() {
			writer.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	spec := newShellSpec("exit 0")
	spec.Type, spec.Port = manifest.TypeExternal, getPort(server.Listener)
	spec.Probe.Kind, spec.Probe.Target = manifest.ProbeHTTP, "/ready"
	return spec
}

func TestHTTPProbeWaitsForServerBehindProxyAndCountsConsecutiveFailures(t *testing.T) {
	results := make(chan bool)
	m := launchOne(t, newHTTPSpec(t, func() bool { return <-results }))
	defer close(results)
	answer := func(sequence ...bool) {
		for _, result := range sequence {
			results <- result
		}
	}
	answer(false, false, false, false)
	m.expectPhases()
	answer(true, false, true, false, true, true)
	m.expectPhases(region.PhaseRunning)
	answer(false, false)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
}

func TestGRPCProbeFollowsHealthStatus(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	server, status := grpc.NewServer(), health.NewServer()
	grpc_health_v1.RegisterHealthServer(server, status)
	status.SetServingStatus("orders", grpc_health_v1.HealthCheckResponse_SERVING)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	spec := newShellSpec("exit 0")
	spec.Type = manifest.TypeExternal // its server listens before the launch
	spec.Port, spec.Probe.Kind, spec.Probe.Target = getPort(listener), manifest.ProbeGRPC, "orders"
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	status.SetServingStatus("orders", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
}

func TestDefaultProbeUsesPortAndNoOrphanKeepsIt(t *testing.T) {
	address := netip.AddrFrom4([4]byte{127, byte(100 + rand.IntN(100)), byte(rand.IntN(256)), 1})
	spec := newShellSpec(getTestExecutable(t) + " listen ${LUMEN_ADDRESS}:${LUMEN_PORT} & " + idleScript)
	spec.Port, spec.Probe.Kind = 15432, manifest.ProbeDefault
	m := newTestMachine(t, spec)
	m.settings.Address = address
	m.reopen()
	for _, grant := range []region.Grant{firstGrant, {Generation: 2}} {
		m.Launch(grant)
		m.expectGrantPhases(grant, region.PhaseRunning)
		killProcess(m.openPIDFile("pid"))
		m.expectGrantPhases(grant, region.PhaseRunning, region.PhaseUnready, region.PhaseExited)
		if probe.CheckTCP(t.Context(), netip.AddrPortFrom(address, spec.Port), time.Second) == nil {
			t.Fatalf("port %d accepts connections after the exit of %v", spec.Port, grant)
		}
		requireSuccess(t, os.Remove(m.getDataPath("pid")))
	}
}

func TestDefaultProbeWithoutPortWaitsOneSecond(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(idleScript)
	spec.Probe = manifest.NewProbe(manifest.ProbeDefault)
	start := time.Now()
	launchOne(t, spec).expectPhases(region.PhaseRunning)
	if elapsed := time.Since(start); elapsed < time.Second {
		t.Errorf("ready after %s, expected at least 1s", elapsed)
	}
}

func TestNotifyProbeAcceptsOnlyTheGrantsProcessesAcrossRestarts(t *testing.T) {
	notifyScript := getTestExecutable(t) + " notify"
	spec := newShellSpec("echo $$ >pid; " + waitScript + notifyScript)
	spec.Probe.Kind = manifest.ProbeNotify
	m := launchOne(t, spec)
	m.readFile("pid")

	// The same grant of another agent sends to this agent's socket.
	otherSpec := newShellSpec(notifyScript)
	otherSpec.Env = map[string]string{"NOTIFY_SOCKET": formatSocketName("notify", m.settings.Identity)}
	other := launchOne(t, otherSpec)
	for range 3 {
		other.readFile("sent")
		requireSuccess(t, os.Remove(other.getDataPath("sent")))
	}
	m.expectPhases()

	m.createFile("continue")
	m.expectPhases(region.PhaseRunning)
	m.reopenExpecting(region.PhaseRunning)
	m.closeSupervisor()
	stateLoss.apply(t, m.settings.Identity, m.settings.Directory)
	m.reopenExpecting(region.PhaseAdopted)
	m.expectPhases(region.PhaseRunning)
}

func TestBlockedOrDeletedExecProbeFailsAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	spec := newShellSpec(`ln -s "$(command -v sh)" probe; ` + readyScript)
	spec.Probe.Command = []string{"./probe", "-c", "[ -e ready ] || { (setsid sleep 600 & echo $! >>probes); echo $$ >>probes; exec sleep 600; }"}
	spec.Probe.Timeout = time.Second
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	requireSuccess(t, os.Remove(m.getDataPath("ready")))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseRunning)
	for _, pid := range parseNumbers(strings.Fields(m.readFile("probes"))) {
		waitUntil(t, "the end of probe process "+strconv.Itoa(pid), func() bool {
			actual, _ := readMarker(pid)
			return actual.identity != m.identity
		})
	}
	requireSuccess(t, os.Remove(m.getDataPath("probe")))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready, region.PhaseRunning, region.PhaseUnready)
}
