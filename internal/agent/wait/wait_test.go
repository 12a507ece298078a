package wait

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCaller(t *testing.T, directory string) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- AwaitRelease(t.Context(), directory, "boot-2", Request{Service: "db", ID: "db-0"}, func(string) {})
	}()
	return result
}

func TestCallerOutlastsAgentsUntilItIsReleased(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	result := startCaller(t, directory)
	for _, releases := range []bool{false, true} {
		server, err := Listen(directory)
		requireSuccess(t, err)
		call, err := server.Accept()
		requireSuccess(t, err)
		socket, err := os.Stat(filepath.Join(directory, socketName))
		requireSuccess(t, err)
		if _, err := Listen(directory); err == nil || socket.Mode().Perm() != socketMode || call.PID != os.Getpid() || call.ID != "db-0" || len(result) > 0 {
			t.Fatalf("second Listen: %v; socket mode %v; call %+v; results %d", err, socket.Mode(), call, len(result))
		}
		server.Close()
		if releases {
			requireSuccess(t, call.Release())
		}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		call.AwaitEnd(ended)
	}
	requireSuccess(t, <-result)
}

func TestOnlyTheGateOfThisBootPassesWithoutAnAgent(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var fileSystem unix.Statfs_t
	requireSuccess(t, unix.Statfs(directory, &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("no marker on a tmpfs is from an earlier boot")
	}
	requireSuccess(t, MarkGateOpen(directory, "boot-1"))
	result := startCaller(t, directory)
	select {
	case <-result:
		t.Fatal("the caller passed the gate of an earlier boot")
	case <-time.After(3 * pollInterval):
	}
	requireSuccess(t, MarkGateOpen(directory, "boot-2"))
	requireSuccess(t, <-result)
}

func TestNoticeOutlastsAnAgentThatHasNotReadIt(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	server, err := Listen(directory)
	requireSuccess(t, err)
	requireSuccess(t, SendNotice(directory, Request{Service: "db", ID: "db-0", HasExited: true}))
	server.Close()
	requireSuccess(t, SendNotice(directory, Request{Service: "db", ID: "db-1", HasExited: true}))
	requireSuccess(t, SendNotice(directory, Request{Service: "db", ID: "db-1", HasPassed: true}))

	server, err = Listen(directory)
	requireSuccess(t, err)
	defer server.Close()
	startCaller(t, directory)
	for _, expected := range []Request{{Service: "db", ID: "db-0", HasExited: true}, {Service: "db", ID: "db-1", HasPassed: true}, {Service: "db", ID: "db-0"}} {
		call, err := server.Accept()
		requireSuccess(t, err)
		if call.Request != expected {
			t.Fatalf("request = %+v, expected %+v", call.Request, expected)
		}
	}
}

// P1
func TestReleaseThatWasSentDuringAPauseIsIgnored(t *testing.T) {
	t.Parallel()
	for pause, expected := range map[time.Duration]bool{0: true, 2 * maxReleaseAge: false} {
		synctest.Test(t, func(t *testing.T) {
			caller, agent := net.Pipe()
			go func() { _ = (&Call{connection: agent}).Release() }() // the result shows a failure
			if actual := readRelease(caller, clock.Now().Add(-pause), func() bool { return true }); actual != expected {
				t.Errorf("released after a pause of %v: %t, expected %t", pause, actual, expected)
			}
		})
	}
}

func TestInvalidFieldsOfAPodAreRefused(t *testing.T) {
	request := Request{Service: "db", ID: "db-0"}
	for _, probes := range []string{`{"containers": 1}`, `{"containers": [`, "{}" + strings.Repeat(" ", maxProbesLength)} {
		if err := request.SetProbes(probes); err == nil || request.Probes != "" {
			t.Errorf("SetProbes(%.20q) = %v and sets %.20q, expected an error and no probes", probes, err, request.Probes)
		}
	}
	for uid, expected := range map[string]bool{"": true, "f27fd398-8869-4f0f-a971-14b1e029833d": true, "a*a": false, "a/../a": false} {
		if request.UID = uid; (request.Validate() == nil) != expected {
			t.Errorf("with the UID %q, Validate() = %v", uid, request.Validate())
		}
	}
}
