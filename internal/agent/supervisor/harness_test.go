package supervisor

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

const testTimeout = time.Minute

// A testMachine runs a Supervisor whose instance IDs are the indexes of its specs.
type testMachine struct {
	testing.TB
	*Supervisor
	settings Config

	reportMutex sync.Mutex
	reports     []region.InstanceState
}

// firstGrant is the grant of the tests that have one.
var firstGrant = region.Grant{Instance: 0, Generation: 1}

func newTestMachine(t testing.TB, specs ...Spec) *testMachine {
	testsupport.SkipIfShort(t)
	m := &testMachine{TB: t}
	m.settings = Config{
		Identity: rand.Text(), Directory: t.TempDir(), BootID: "boot-1", MachineName: "m1",
		Address: netip.MustParseAddr("127.0.0.1"), DiscoveryURL: "http://127.0.0.1:7480",
		Specs:  map[region.InstanceID]Spec{},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		Report: func(state region.InstanceState) {
			m.reportMutex.Lock()
			defer m.reportMutex.Unlock()
			m.reports = append(m.reports, state)
		},
	}
	for index, spec := range specs {
		m.settings.Specs[region.InstanceID(index)] = spec
	}
	t.Cleanup(func() {
		m.closeSupervisor()
		requireSuccess(t, KillAll(m.settings.Identity))
	})
	return m
}

// launchOne returns a machine that has launched firstGrant.
func launchOne(t *testing.T, spec Spec) *testMachine {
	m := newTestMachine(t, spec)
	m.reopen()
	m.Launch(firstGrant)
	return m
}

// newShellSpec returns a daemon that is ready while the file "ready" exists in its data directory.
func newShellSpec(script string) Spec {
	return Spec{ServiceName: "db", Policy: manifest.NewPolicy(), Launch: manifest.Launch{
		Command: []string{"sh", "-c", script},
		Probe: manifest.Probe{
			Kind: manifest.ProbeExec, Command: []string{"test", "-e", "ready"},
			Timeout: testTimeout, Interval: 20 * time.Millisecond, FailureThreshold: 2,
		},
	}}
}

func (m *testMachine) closeSupervisor() {
	if m.Supervisor != nil {
		m.Close()
	}
}

// reopen replaces the Supervisor, forgets the reports and returns the inventory.
func (m *testMachine) reopen() []region.InstanceState {
	m.Helper()
	m.closeSupervisor()
	m.reports = nil
	runner, inventory, err := Open(m.settings)
	requireSuccess(m, err)
	m.Supervisor = runner.(*Supervisor)
	return inventory
}

// reopenExpecting requires the inventory to hold firstGrant alone, in one of the expected phases.
func (m *testMachine) reopenExpecting(expected ...region.Phase) region.Phase {
	m.Helper()
	actual := m.reopen()
	if len(actual) != 1 || actual[0].Grant != firstGrant || !slices.Contains(expected, actual[0].Phase) {
		m.Fatalf("inventory = %v, expected %v in a phase of %v", actual, firstGrant, expected)
	}
	return actual[0].Phase
}

func (m *testMachine) getPhases(grant region.Grant) (phases []region.Phase) {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	for _, state := range m.reports {
		if state.Grant == grant {
			phases = append(phases, state.Phase)
		}
	}
	return phases
}

// expectPhases waits until firstGrant has reported exactly the expected phases.
func (m *testMachine) expectPhases(expected ...region.Phase) {
	m.Helper()
	m.expectGrantPhases(firstGrant, expected...)
}

func (m *testMachine) expectGrantPhases(grant region.Grant, expected ...region.Phase) {
	m.Helper()
	waitUntil(m, fmt.Sprintf("phases %v", expected), func() bool { return len(m.getPhases(grant)) >= len(expected) })
	if actual := m.getPhases(grant); !slices.Equal(actual, expected) {
		m.Fatalf("phases of %v = %v, expected %v", grant, actual, expected)
	}
}

func (m *testMachine) getDataPath(name string) string {
	return filepath.Join(m.buildPaths(0).dataDirectory, name)
}

func (m *testMachine) createFile(name string) {
	m.Helper()
	requireSuccess(m, os.MkdirAll(m.getDataPath(""), directoryMode))
	requireSuccess(m, os.WriteFile(m.getDataPath(name), nil, fileMode))
}

// readFile waits for a file in the data directory that ends with a newline.
func (m *testMachine) readFile(name string) string {
	m.Helper()
	var content []byte
	waitUntil(m, "file "+name, func() bool {
		content, _ = os.ReadFile(m.getDataPath(name))
		return strings.HasSuffix(string(content), "\n")
	})
	return strings.TrimSpace(string(content))
}

// openPIDFile returns the live process that a file in the data directory names.
func (m *testMachine) openPIDFile(name string) *process {
	m.Helper()
	pid, err := strconv.Atoi(m.readFile(name))
	requireSuccess(m, err)
	p, err := openProcess(pid, func(int) (bool, error) { return true, nil })
	if p == nil {
		m.Fatalf("PID %d of file %q is not alive: %v", pid, name, err)
	}
	m.Cleanup(p.close)
	return p
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Since(start) > testTimeout {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectExited(t testing.TB, expected bool, processes ...*process) {
	t.Helper()
	for index, p := range processes {
		if actual := p.hasExited(); actual != expected {
			t.Fatalf("hasExited() of process %d (PID %d) = %t, expected %t", index, p.pid, actual, expected)
		}
	}
}
