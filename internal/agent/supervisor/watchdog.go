package supervisor

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

// A watchdog is a second fork that accompanies the launch of a daemon, and executes nothing. If a permit expires
// without a renewal, it writes to the pipe of armParentPipe, which kills a child whose execve is still in progress.
// That needs neither the agent nor the state holder (P1).
type watchdog struct {
	process *process
	control *os.File
}

func (t *childTable) startWatchdog(parentPipe *os.File) (watchdog, error) {
	child, control, err := t.forkChild(command{isWatchdog: true, extraFile: parentPipe}, nil, nil)
	if err != nil {
		return watchdog{}, fmt.Errorf("fork the watchdog: %w", err)
	}
	return watchdog{child, control}, nil
}

// renewPermit does not wait for a watchdog that has been stopped, whose socket fills up.
func (w watchdog) renewPermit(expiry clock.Instant) {
	_ = w.control.SetWriteDeadline(time.Now().Add(execPollInterval))
	_ = binary.Write(w.control, binary.NativeEndian, expiry) // the state holder remains
}

func (t *childTable) stopWatchdog(w watchdog) {
	w.process.sendSignal(unix.SIGKILL)
	w.control.Close()
	go func() {
		<-w.process.exited
		_ = t.release(w.process.pid) // it was killed
		w.process.close()
	}()
}

// awaitRenewal runs in the watchdog. It returns false if p.permit has expired, and the parent has neither written nor died.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (p *childProgram) awaitRenewal() bool {
	_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&p.now)), 0, 0, 0, 0)
	remaining := max(int64(p.permit)-p.now.Sec*1e9-p.now.Nsec, 0)
	p.timeout.Sec, p.timeout.Nsec = remaining/1e9, remaining%1e9
	if count, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&p.controlPoll)), 1, uintptr(unsafe.Pointer(&p.timeout)), 0, 0, 0); count != 0 {
		return true
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, extraDescriptor, uintptr(unsafe.Pointer(&p.permit)), 1, 0, 0, 0)
	return false
}
