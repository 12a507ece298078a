package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
)

// IN8: a command that has run is no failed launch.
func TestChildThatProcHidesHasExecuted(t *testing.T) {
	t.Parallel()
	const hiddenPID = math.MaxInt32 // /proc has no entry for it, as with hidepid=2
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, err)
	control, childEnd := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "child")
	defer control.Close()
	defer childEnd.Close()
	requireSuccess(t, binary.Write(childEnd, binary.NativeEndian, fork.Message{Stage: fork.StagePermit}))
	requireSuccess(t, unix.Shutdown(pair[1], unix.SHUT_WR))
	if isExecPending, err := followChild(t.Context(), command{}, hiddenPID, control); isExecPending || err != nil {
		t.Fatalf("followChild returned %t, %v; expected false, nil", isExecPending, err)
	}
}

// runChild returns the output of c, or the error of its launch.
func runChild(t *testing.T, c command) (string, error) {
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	child, err := children.start(t.Context(), c, marker{}, writer)
	writer.Close()
	if err != nil {
		return "", err
	}
	defer child.close()
	output, err := io.ReadAll(reader)
	<-child.exited
	return string(output), errors.Join(err, children.release(child.pid))
}

// The child reads its arguments from the agent's heap after a collection, and only then requests a second permit.
func TestChildRunsItsSteps(t *testing.T) {
	t.Parallel()
	inherited, err := unix.FcntlInt(0, unix.F_DUPFD, 100) // without O_CLOEXEC
	requireSuccess(t, err)
	defer unix.Close(inherited)
	c := command{path: "/bin/sh", directory: "/dev", environment: []string{strings.ToUpper("name=value")}}
	c.arguments = []string{"sh", "-c", fmt.Sprintf("echo $NAME $PWD; test ! -e /proc/$$/fd/%d && exec grep -E 'SigBlk|SigIgn' /proc/$$/status", inherited)}
	checkCount := 0
	c.checkPreconditions = func() error {
		if checkCount++; checkCount == 1 {
			runtime.GC()
			time.Sleep(permitDuration + tickDuration)
		}
		return nil
	}
	const expected = "VALUE /dev\nSigBlk:\t0000000000000000\nSigIgn:\t0000000000000000\n"
	if actual, err := runChild(t, c); actual != expected || err != nil || checkCount < 2 {
		t.Errorf("output = %q, %v after %d checks; expected %q after at least 2", actual, err, checkCount, expected)
	}
}

func TestChildReportsItsFailedStep(t *testing.T) {
	t.Parallel()
	for expected, c := range map[string]command{
		"chdir: not a directory":            {path: "/bin/sh", directory: os.DevNull},
		"execve: no such file or directory": {path: "/absent", directory: "/"},
	} {
		if _, actual := runChild(t, c); fmt.Sprint(actual) != expected {
			t.Errorf("error = %v, expected %q", actual, expected)
		}
	}
}
