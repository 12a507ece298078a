package supervisor

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// A thread that the monitor has created inherits its timer slack.
func TestChildGetsTheOriginalTimerSlack(t *testing.T) {
	t.Parallel()
	requireSuccess(t, initializeChildren())
	expected, err := os.ReadFile("/proc/self/timerslack_ns") // of the main thread
	if err != nil {
		t.Skipf("another thread's timer slack needs CAP_SYS_NICE: %v", err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer func() { requireSuccess(t, unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)) }() // its default; it may be the main thread
	requireSuccess(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(monitorTimerSlack), 0, 0, 0))
	actual, err := runChild(t, command{path: "/bin/cat", arguments: []string{"cat", "/proc/self/timerslack_ns"}, directory: "/"})
	if actual != string(expected) || err != nil {
		t.Errorf("timer slack = %q, %v; expected %q", actual, err, expected)
	}
}
