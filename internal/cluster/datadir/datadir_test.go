package datadir

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, elements ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	requireNoError(t, err)
	return content
}

func loadRegion(t *testing.T) (*manifest.Manifest, *plan.Plan) {
	t.Helper()
	declared, err := manifest.Load("testdata/region.yaml")
	requireNoError(t, err)
	return declared, plan.Compile(declared)
}

func createCluster(t *testing.T) Layout {
	t.Helper()
	declared, compiled := loadRegion(t)
	layout, err := Create(filepath.Join(t.TempDir(), "cluster"), declared, compiled)
	requireNoError(t, err)
	return layout
}

// P6: a directory needs nothing outside itself.
func TestDirectoriesAreSelfContained(t *testing.T) {
	declared, _ := loadRegion(t)
	layout := createCluster(t)
	first, second := declared.Services[0].Launch, declared.Services[1].Launch
	for _, expected := range []struct {
		path, address string
		identity      pki.Identity
		launches      Launches
	}{
		{layout.GetNodeDirectory("ledger-2"), "127.0.1.1", pki.NewLedgerIdentity("ledger-2", 2), Launches{0: first, 1: second}},
		{layout.GetMachineDirectory("m1"), "127.0.1.1", pki.NewAgentIdentity("m1", 0), Launches{0: first}},
		{layout.GetMachineDirectory("m2"), "::1", pki.NewAgentIdentity("m2", 1), Launches{1: second}},
		{layout.GetMachineDirectory("idle"), "127.1.0.3", pki.NewAgentIdentity("idle", 2), Launches{}},
	} {
		moved := filepath.Join(t.TempDir(), "moved")
		requireNoError(t, os.Rename(expected.path, moved))
		directory, err := Open(moved)
		requireNoError(t, err)
		if actual := directory.Config; actual.Identity != expected.identity || actual.Address.String() != expected.address {
			t.Errorf("Open() = %v at %v, expected %v at %v", actual.Identity, actual.Address, expected.identity, expected.address)
		}
		compiled, _, err := directory.ReadPlan()
		requireNoError(t, err)
		launches, err := directory.ReadLaunches(compiled)
		requireNoError(t, err)
		if difference := cmp.Diff(expected.launches, launches, cmpopts.EquateComparable(netip.Addr{})); difference != "" {
			t.Errorf("launches of %v: %s", expected.identity, difference)
		}
	}
}

func TestFilesArePrivateAndCAKeyIsStoredOnce(t *testing.T) {
	layout := createCluster(t)
	authorityKey, copyCount := readFile(t, layout.GetAuthorityDirectory(), pki.KeyFile), 0
	requireNoError(t, filepath.Walk(layout.Root, func(path string, info fs.FileInfo, err error) error {
		requireNoError(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("mode of %s = %v, expected access for the owner only", path, info.Mode())
		}
		if info.Name() == RaftDirectory || info.Name() == witnessDirectory {
			return fs.SkipDir // the directory's mode protects its files
		}
		if !info.IsDir() && bytes.Contains(readFile(t, path), authorityKey) {
			copyCount++
		}
		return nil
	}))
	if copyCount != 1 {
		t.Errorf("the CA key is in %d files, expected 1", copyCount)
	}
}

func TestEndpointsAvoidUsedPorts(t *testing.T) {
	declared, compiled := loadRegion(t)
	nodes, err := assignEndpoints(declared.Orchestrator.Nodes, compiled)
	requireNoError(t, err)
	var actual [][3]uint16
	for _, node := range nodes {
		actual = append(actual, [3]uint16{node.RaftEndpoint.Port(), node.AgentEndpoint.Port(), node.OperatorEndpoint.Port()})
	}
	// 7453 is discovery's, and 7455 an instance's.
	if expected := [][3]uint16{{7450, 7452, 7454}, {7451, 7456, 7457}, {7400, 7401, 7402}}; !cmp.Equal(actual, expected) {
		t.Errorf("ports = %v, expected %v", actual, expected)
	}
	if _, err := assignEndpoints([]manifest.Node{{Address: netip.IPv6Loopback(), Port: 65534}}, compiled); err == nil {
		t.Error("assignEndpoints() accepted port 65534")
	}
}

func TestDamagedFilesAreDetectedAndRepaired(t *testing.T) {
	layout := createCluster(t)
	node, err := Open(layout.GetNodeDirectory("ledger-1"))
	requireNoError(t, err)
	machinePath := layout.GetMachineDirectory("m1")
	for name, damage := range map[string]func([]byte) []byte{
		"empty":           func([]byte) []byte { return nil },
		"truncated":       func(content []byte) []byte { return content[:len(content)-1] },
		"NUL bytes":       func(content []byte) []byte { return make([]byte, len(content)) },
		"flipped bit":     func(content []byte) []byte { content[len(content)/2] ^= 1; return content },
		"wrong checksum":  func(content []byte) []byte { content[len(content)-1] ^= 1; return content },
		"another machine": func([]byte) []byte { return readFile(t, layout.GetMachineDirectory("m2"), LaunchFile) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, file := range []string{PlanFile, LaunchFile} {
				requireNoError(t, writeFile(machinePath, file, damage(readFile(t, machinePath, file))))
			}
			compiled, encodedPlan, err := node.ReadPlan()
			requireNoError(t, err)
			machine, err := Open(machinePath)
			requireNoError(t, err)
			if _, _, err := machine.ReadPlan(); !strings.Contains(fmt.Sprint(err), PlanFile) {
				t.Errorf("ReadPlan() = %v, expected an error that names the file", err)
			}
			if _, err := machine.ReadLaunches(compiled); !strings.Contains(fmt.Sprint(err), LaunchFile) {
				t.Errorf("ReadLaunches() = %v, expected an error that names the file", err)
			}

			launches, err := node.ReadLaunches(compiled)
			requireNoError(t, err)
			encodedLaunches, err := node.Config.EncodeLaunches(launches.SelectForMachine(compiled, 0))
			requireNoError(t, errors.Join(err, machine.WritePlan(encodedPlan), machine.WriteLaunches(encodedLaunches)))
			_, _, planError := machine.ReadPlan()
			_, launchError := machine.ReadLaunches(compiled)
			requireNoError(t, errors.Join(planError, launchError))
		})
	}
}

func TestOpenRejectsInconsistentDirectory(t *testing.T) {
	path, foreign := createCluster(t).GetMachineDirectory("m1"), createCluster(t).GetMachineDirectory("m1")
	for _, test := range []struct {
		file     string
		content  []byte
		expected string
	}{
		{ClusterFile, []byte(`{"version": 2, "nodes": {}}`), "format version is 2"},
		{ClusterFile, readFile(t, foreign, ClusterFile), "belongs to cluster"},
		{pki.CAFile, readFile(t, foreign, pki.CAFile), "against ca.pem"},
		{pki.KeyFile, readFile(t, foreign, pki.KeyFile), "does not match"},
	} {
		original := readFile(t, path, test.file)
		requireNoError(t, writeFile(path, test.file, test.content))
		if _, err := Open(path); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("Open() with a changed %s = %v, expected %q", test.file, err, test.expected)
		}
		requireNoError(t, writeFile(path, test.file, original))
	}
}

func TestOnlyAgentOpensWithDamagedClusterFile(t *testing.T) {
	layout := createCluster(t)
	machine, node := layout.GetMachineDirectory("m1"), layout.GetNodeDirectory(layout.Cluster.Nodes[0].Name)
	requireNoError(t, errors.Join(writeFile(machine, ClusterFile, nil), writeFile(node, ClusterFile, nil)))
	if opened, err := Open(machine); err != nil || opened.ClusterDamage == nil || opened.Config.PlanDigest != layout.Cluster.PlanDigest {
		t.Errorf("Open(machine) = %+v, %v, expected the initial cluster and the damage", opened, err)
	}
	if _, err := Open(node); !strings.Contains(fmt.Sprint(err), ClusterFile) {
		t.Errorf("Open(node) = %v, expected an error that names %s", err, ClusterFile)
	}
}

func TestCreateIsAllOrNothing(t *testing.T) {
	declared, compiled := loadRegion(t)
	output := t.TempDir()
	requireNoError(t, writeFile(output, "unrelated", nil))
	requireNoError(t, os.MkdirAll(filepath.Join(output, stagingEntry, nodesEntry), directoryMode)) // from a killed run
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := CreateContext(ctx, output, declared, compiled)
	if entries, _ := os.ReadDir(output); !errors.Is(err, context.Canceled) || len(entries) != 1 {
		t.Fatalf("canceled CreateContext() = %v and left %v, expected only the unrelated file", err, entries)
	}
	err = stageAndPublish(output, func() error {
		_, err := Create(output, declared, compiled)
		return err
	})
	if !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Fatalf("concurrent Create() = %v, expected a lock conflict", err)
	}
	_, err = Create(output, declared, compiled)
	requireNoError(t, err)
	// The operator has moved the CA offline; the rest is still a cluster.
	requireNoError(t, os.RemoveAll(filepath.Join(output, authorityEntry)))
	if _, err := Create(output, declared, compiled); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create() = %v, expected fs.ErrExist", err)
	}
}

func TestSharedFileIsCopiedAtLinkLimit(t *testing.T) {
	testsupport.SkipIfShort(t)
	first, second, sources := t.TempDir(), t.TempDir(), linkSources{}
	requireNoError(t, sources.linkOrWrite(first, PlanFile, []byte("plan")))
	for count := 0; os.Link(sources[PlanFile], filepath.Join(first, fmt.Sprint(count))) == nil; count++ {
		if count > 1<<16 {
			t.Skip("the file system allows more than 65,536 links")
		}
	}
	requireNoError(t, sources.linkOrWrite(second, PlanFile, []byte("plan")))
	if actual := string(readFile(t, second, PlanFile)); actual != "plan" {
		t.Errorf("content = %q, expected %q", actual, "plan")
	}
}

// BenchmarkCreateFullRegion writes the directories of 40,000 machines; run it with -benchtime 1x.
func BenchmarkCreateFullRegion(b *testing.B) {
	declared, _, err := workload.Generate(workload.Options{Seed: 1})
	requireNoError(b, err)
	for i := range declared.Services {
		service := &declared.Services[i]
		service.Launch.Command = []string{"/usr/bin/" + service.Name, "--listen", "${LUMEN_ADDRESS}:${LUMEN_PORT}"}
		service.Launch.Env = map[string]string{"TOKEN": plan.ComputeDigest([]byte(service.Name)).String()}
	}
	compiled := plan.Compile(declared)
	var layout Layout
	for b.Loop() {
		layout, err = Create(b.TempDir(), declared, compiled)
		requireNoError(b, err)
	}
	blockCount := 0.0
	requireNoError(b, filepath.Walk(layout.Root, func(_ string, info fs.FileInfo, err error) error {
		requireNoError(b, err)
		if status := info.Sys().(*syscall.Stat_t); info.IsDir() {
			blockCount += float64(status.Blocks)
		} else {
			blockCount += float64(status.Blocks) / float64(status.Nlink)
		}
		return nil
	}))
	b.ReportMetric(blockCount*512/1e6, "disk-MB")
	b.ReportMetric(float64(len(compiled.Encode()))/1e6, "plan-MB")
}
