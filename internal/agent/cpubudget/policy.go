package cpubudget

import (
	"errors"
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// policy is a scheduling policy with its priority. The zero value is the normal one, under which a thread has its nice value again.
type policy struct {
	kind     uintptr
	priority int32
}

// readPolicy returns that of the calling thread, which cannot fail.
func readPolicy() (p policy) {
	p.kind, _, _ = unix.RawSyscall(unix.SYS_SCHED_GETSCHEDULER, 0, 0, 0)
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_GETPARAM, 0, uintptr(unsafe.Pointer(&p.priority)), 0)
	return p
}

func (p policy) applyToThreads() error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if _, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread.PID), p.kind, uintptr(unsafe.Pointer(&p.priority))); errno != 0 && !errors.Is(errno, unix.ESRCH) {
			err = os.NewSyscallError("sched_setscheduler", errno)
		}
	}
	return err
}
