package supervisor

import (
	"encoding/binary"
	"math"
	"os"
	"testing"

	"golang.org/x/sys/unix"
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
	requireSuccess(t, binary.Write(childEnd, binary.NativeEndian, childMessage{Stage: stagePermit}))
	requireSuccess(t, unix.Shutdown(pair[1], unix.SHUT_WR))
	if isExecPending, err := followChild(t.Context(), command{}, hiddenPID, control); isExecPending || err != nil {
		t.Fatalf("followChild returned %t, %v; expected false, nil", isExecPending, err)
	}
}
