package instancedir

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
)

// The tests of package plan run stores under sequences of real plans.

// issuedUIDs is a plan that has issued every UID, and declares none on other machines.
type issuedUIDs struct{}

func (issuedUIDs) HasIssuedUID(string, region.InstanceUID) bool  { return true }
func (issuedUIDs) FindMachine(string, region.InstanceUID) string { return "" }

func newRequest(service string, id region.InstanceID) Request {
	return Request{
		Instance: id, Service: service, UID: region.InstanceUID{Ordinal: region.InstanceIndex(id)}, Port: 5, DefaultName: service + "-5-0", IsLabeled: true, MayHaveData: true,
	}
}

func openStore(path, cluster string, requests ...Request) *Store {
	s := NewStore(Config{Path: path, Cluster: cluster, Records: issuedUIDs{}, Logger: slog.New(slog.DiscardHandler)})
	s.SetRequests(requests)()
	return s
}

func requireSuccess(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// launchInstance returns the name of the directory, in which it leaves data, or the refusal.
func launchInstance(t testing.TB, s *Store, id region.InstanceID) string {
	<-s.WatchUpdates()
	name, err := "", ErrReassigned
	for attempt := 0; attempt < 2 && errors.Is(err, ErrReassigned); attempt++ {
		name, _ = s.GetDirectory(id)
		err = s.Claim(id, name)
	}
	if err != nil {
		return err.Error()
	}
	requireSuccess(t, os.WriteFile(filepath.Join(s.config.Path, name, DataDirectory, "rows"), nil, fileMode))
	return name
}

// Each case alters the directory in which the moved instance db/0 has run, and restarts the agent.
func TestLaunchAfterAChangeOnTheDisk(t *testing.T) {
	const refusal = "the data in db-5-0 may be its own"
	replaceInIdentity := func(original, replacement string) func(string) error {
		return func(directory string) error {
			content, err := os.ReadFile(filepath.Join(directory, identityFile))
			return errors.Join(err, os.WriteFile(filepath.Join(directory, identityFile), []byte(strings.Replace(string(content), original, replacement, 1)), fileMode))
		}
	}
	for name, test := range map[string]struct {
		change   func(directory string) error
		expected string
	}{
		"renamed":          {func(d string) error { return os.Rename(d, filepath.Join(d, "../db-9-9")) }, "db-9-9"},
		"deleted":          {os.RemoveAll, "db-5-0"},
		"backed up":        {func(d string) error { return os.CopyFS(d+".backup", os.DirFS(d)) }, "db-5-0"},
		"copied":           {func(d string) error { return os.CopyFS(filepath.Join(d, "../db-5-1"), os.DirFS(d)) }, "db-5-0, db-5-1 all have UID u0-0"},
		"lost identity":    {func(d string) error { return os.Remove(filepath.Join(d, identityFile)) }, refusal},
		"emptied identity": {func(d string) error { return os.Truncate(filepath.Join(d, identityFile), 0) }, refusal},
		"damaged UID":      {replaceInIdentity(`"ordinal":0`, `"ordinal":1`), refusal},
		"later version":    {replaceInIdentity(`"version":1`, `"version":2`), "run the build that wrote it"},
		"interrupted write": {func(d string) error {
			return os.WriteFile(filepath.Join(d, identityFile+".new"), []byte("{"), fileMode)
		}, "db-5-0"},
		"interrupted creation": {func(d string) error {
			return errors.Join(os.RemoveAll(filepath.Join(d, DataDirectory)), os.Rename(filepath.Join(d, identityFile), filepath.Join(d, identityFile+".new")))
		}, "db-5-0"},
	} {
		path, request := t.TempDir(), newRequest("db", 0)
		launchInstance(t, openStore(path, "cluster", request), 0)
		requireSuccess(t, test.change(filepath.Join(path, "db-5-0")))
		if actual := launchInstance(t, openStore(path, "cluster", request), 0); actual != test.expected && (len(test.expected) < 10 || !strings.Contains(actual, test.expected)) {
			t.Errorf("%s: the launch gives %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestPortChangeCreatesNoDirectoryBesideALinkToAnAbsentDisk(t *testing.T) {
	path, request := t.TempDir(), newRequest("db", 0)
	launchInstance(t, openStore(path, "cluster", request), 0)
	directory := filepath.Join(path, "db-5-0")
	requireSuccess(t, errors.Join(os.RemoveAll(directory), os.Symlink("../absent/db", directory)))
	request.Port, request.DefaultName = 6, "db-6-0"
	if actual := launchInstance(t, openStore(path, "cluster", request), 0); !strings.Contains(actual, "db-5-0 may be its own") {
		t.Errorf("the launch gives %q, expected a refusal that names db-5-0", actual)
	}
}

func TestNewClusterFindsDirectoriesByPortAndNotByUID(t *testing.T) {
	path, first, second := t.TempDir(), newRequest("db", 0), newRequest("db", 1)
	second.Port, second.DefaultName = 6, "db-6-0"
	former := openStore(path, "former", first, second)
	launchInstance(t, former, 0)
	launchInstance(t, former, 1)
	first.UID, second.UID, first.IsFirstPlacement, second.IsFirstPlacement = second.UID, first.UID, true, true
	s := openStore(path, "present", first, second)
	if actual := launchInstance(t, s, 0) + " " + launchInstance(t, s, 1); actual != "db-5-0 db-6-0" {
		t.Errorf("the directories are %s, expected db-5-0 db-6-0", actual)
	}
}

func TestReplacementsOfTwoUIDsWithOneIndexShareNoDirectory(t *testing.T) {
	path, request := t.TempDir(), newRequest("db", 0)
	request.ReplacementNumber, request.DefaultName, request.OwnsUnlabeled = 1, "db-r20000000", true
	for _, step := range []struct {
		series   region.Generation
		expected string
	}{{1, "db-r20000000"}, {2, "db-r20000000-0"}, {1, "db-r20000000"}} {
		request.UID.Series = step.series
		if actual := launchInstance(t, openStore(path, "cluster", request), 0); actual != step.expected {
			t.Errorf("series %d has %s, expected %s", step.series, actual, step.expected)
		}
	}
}

// An open of a FIFO blocks like one on a hung disk.
func TestHungDirectoryDelaysNoOtherService(t *testing.T) {
	t.Parallel()
	path, requests := t.TempDir(), []Request{newRequest("web", 0)}
	for id := range region.InstanceID(2 * diskSlotCount) {
		requests = append(requests, newRequest(fmt.Sprint("hung", id), id+1))
		fifoPath := filepath.Join(path, requests[id+1].DefaultName, identityFile)
		requireSuccess(t, errors.Join(os.Mkdir(filepath.Dir(fifoPath), directoryMode), unix.Mkfifo(fifoPath, fileMode)))
	}
	s := openStore(path, "cluster", requests...)
	requireSuccess(t, s.Claim(0, "web-5-0"))
	for _, request := range requests[1:] {
		fifoPath := filepath.Join(path, request.DefaultName, identityFile)
		file, err := os.OpenFile(fifoPath, os.O_WRONLY, 0)
		requireSuccess(t, errors.Join(err, os.Remove(fifoPath), file.Close()))
	}
	<-s.WatchUpdates()
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add((&Identity{Service: "db", FormerUIDs: make([]region.InstanceUID, 1)}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if identity, err := decodeIdentity(encoded); (identity == nil) == (err == nil) {
			t.Errorf("decodeIdentity(%q) = %v, %v; expected exactly one result", encoded, identity, err)
		}
	})
}

// BenchmarkMachine has the 52 instances of a machine of the target region, each of another service.
func BenchmarkMachine(b *testing.B) {
	var requests []Request
	for id := range region.InstanceID(52) {
		requests = append(requests, newRequest(fmt.Sprint("service", id), id))
	}
	path := b.TempDir()
	measure := func(name string, run func()) {
		b.Run(name, func(b *testing.B) {
			readCPUTime := func() int64 {
				var usage unix.Rusage
				requireSuccess(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
				return usage.Utime.Nano() + usage.Stime.Nano()
			}
			startTime := readCPUTime()
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(readCPUTime()-startTime)/1e3/float64(b.N*len(requests)), "CPU-µs/instance")
		})
	}
	measure("first start", func() { <-openStore(b.TempDir(), "cluster", requests...).WatchUpdates() })
	s := openStore(path, "cluster", requests...)
	<-s.WatchUpdates()
	measure("later start", func() { <-openStore(path, "cluster", requests...).WatchUpdates() })
	measure("launches", func() {
		for _, request := range requests {
			requireSuccess(b, s.Claim(request.Instance, request.DefaultName))
		}
	})
}
