// Package formattest tests what Lumen reads: the data directories of earlier builds, files of later
// ones, and fuzzed input. The fuzz targets that need no unexported name share this package, and so
// one instrumented build.
package formattest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport"
)

const (
	timeout      = 3 * time.Minute
	manifestPath = "testdata/region.yaml"
	// bootID stays the same, so that the agent believes the stored state of its instances.
	bootID = "fixture-boot"

	nodeDirectory      = "nodes/ledger-1"
	otherNodeDirectory = "nodes/ledger-2"
	machineDirectory   = "machines/m1"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t testing.TB, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	requireNoError(t, err)
	return content
}

// findFile returns the last match of a pattern.
func findFile(t testing.TB, pattern ...string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", filepath.Join(pattern...))
	}
	return paths[len(paths)-1]
}

func loadManifest(t testing.TB) *manifest.Manifest {
	declared, err := manifest.Load(manifestPath)
	requireNoError(t, err)
	return declared
}

// mappedNetwork replaces all but the last byte of each address by a block of the test's own.
type mappedNetwork struct{ testsupport.LoopbackBlock }

func (n mappedNetwork) mapEndpoint(endpoint netip.AddrPort) netip.AddrPort {
	return n.GetEndpoint(int(endpoint.Addr().As16()[15]), endpoint.Port())
}

func (n mappedNetwork) Dial(ctx context.Context, endpoint netip.AddrPort) (net.Conn, error) {
	return transport.HostNetwork{}.Dial(ctx, n.mapEndpoint(endpoint))
}

func (n mappedNetwork) Listen(ctx context.Context, endpoint netip.AddrPort) (net.Listener, error) {
	return transport.HostNetwork{}.Listen(ctx, n.mapEndpoint(endpoint))
}

// testCluster runs ledger nodes and agents inside the test's process.
type testCluster struct {
	t       testing.TB
	root    string
	network mappedNetwork
	logPath string
	logger  *slog.Logger
}

func newCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t, root: t.TempDir(), network: mappedNetwork{testsupport.NewLoopbackBlock(t)}, logPath: filepath.Join(t.TempDir(), "log")}
	log, err := os.Create(c.logPath)
	requireNoError(t, err)
	t.Cleanup(func() {
		log.Close()
		if t.Failed() {
			t.Logf("%s", readFile(t, c.logPath))
		}
	})
	c.logger = slog.New(slog.NewTextHandler(log, nil))
	return c
}

func createCluster(t testing.TB, declared *manifest.Manifest) *testCluster {
	c := newCluster(t)
	_, err := datadir.Create(c.root, declared, plan.Compile(declared))
	requireNoError(t, err)
	return c
}

func copyCluster(t testing.TB, fixture string) *testCluster {
	c := newCluster(t)
	requireNoError(t, os.CopyFS(c.root, os.DirFS(fixture)))
	return c
}

// runHost runs the ledger node or agent of a directory until ctx ends.
func (c *testCluster) runHost(ctx context.Context, directory string) error {
	path, logger := filepath.Join(c.root, directory), c.logger.With("host", directory)
	if directory != machineDirectory {
		return server.Run(ctx, server.Config{Directory: path, Coordinator: coordinator.NewConfig(), Network: c.network, Logger: logger})
	}
	// All copies of a fixture have one identity, which admits one agent on a host.
	lock, err := supervisor.AcquireLock("formattest")
	for ; err != nil; lock, err = supervisor.AcquireLock("formattest") {
		clock.Sleep(ctx, 100*time.Millisecond)
		if ctx.Err() != nil {
			return err
		}
	}
	defer lock.Close()
	// The state holder would pass what it has seen in this copy to the agent of the next.
	var identity string
	defer func() { _ = supervisor.KillAll(identity) }()
	openRunner := func(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
		identity = config.Identity
		return supervisor.Open(config)
	}
	config := agent.Config{Directory: path, BootID: bootID, DiscoveryAddress: c.network.GetAddress(21), Logger: logger}
	return agent.RunRehearsal(ctx, config, agent.Rehearsal{OpenRunner: openRunner, Network: c.network})
}

func (c *testCluster) startHosts(directories ...string) (stopHosts func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var hosts errgroup.Group
	for _, directory := range directories {
		hosts.Go(func() error { return c.runHost(ctx, directory) })
	}
	stopHosts = func() {
		cancel()
		requireNoError(c.t, hosts.Wait())
	}
	c.t.Cleanup(stopHosts)
	return stopHosts
}

// callAPI returns the status and body of a response of the node at 127.0.0.host, or 0 and the error.
func (c *testCluster) callAPI(connections *http.Transport, host int, method, target, body string) (statusCode int, _ []byte) {
	request, err := http.NewRequest(method, fmt.Sprintf("https://%s/%s", c.network.GetEndpoint(host, 7402), target), strings.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error())
	}
	response, err := connections.RoundTrip(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, content
}

func (c *testCluster) newTransport() *http.Transport {
	credentials, err := pki.LoadCredentials(filepath.Join(c.root, "operator"))
	requireNoError(c.t, err)
	connections := &http.Transport{TLSClientConfig: credentials.NewClientConfig(pki.AllowRoles(pki.RoleLedger)), ResponseHeaderTimeout: timeout}
	c.t.Cleanup(connections.CloseIdleConnections)
	return connections
}

// callLeader repeats a request until the leader, which is ledger-1 or ledger-2, accepts it.
func callLeader[Reply any](c *testCluster, method, target, body string) (reply Reply) {
	c.t.Helper()
	connections, host := c.newTransport(), 11
	testsupport.WaitUntil(c.t, timeout, func() bool {
		if statusCode, _ := c.callAPI(connections, host, "GET", "v1/members", ""); statusCode != http.StatusOK {
			host = 11 + 12 - host
			return false
		}
		statusCode, content := c.callAPI(connections, host, method, target, body)
		if statusCode/100 == 4 {
			c.t.Fatalf("%s %s %s = %d %s", method, target, body, statusCode, content)
		}
		return statusCode == http.StatusOK && json.Unmarshal(content, &reply) == nil
	})
	return reply
}

func (c *testCluster) waitForReadyCount(count int) (progress *client.Progress) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, timeout, func() bool {
		progress = callLeader[client.Status](c, "GET", "v1/status", "").Progress
		return progress != nil && progress.Instances.Ready == count && progress.Instances.Unready == 0
	})
	return progress
}
