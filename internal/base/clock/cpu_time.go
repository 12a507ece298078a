package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCPUTime reads unix.CLOCK_PROCESS_CPUTIME_ID or unix.CLOCK_THREAD_CPUTIME_ID.
func ReadCPUTime(clockID uintptr) time.Duration {
	var reading unix.Timespec
	// It cannot fail. unix.ClockGettime would wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}
