package time

import (
	"syscall"
	"unsafe"
)

// wallOffsetDescriptor is the file named like standard error with the suffix ".clock", or -1.
var wallOffsetDescriptor = func() int {
	path := make([]byte, syscall.PathMax)
	length, _ := syscall.Readlink("/proc/self/fd/2", path)
	descriptor, _ := syscall.Open(string(path[:max(length, 0)])+".clock", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	return descriptor
}()

// readShiftedClock is runtimeNow with the file's number of seconds added to the wall clock.
func readShiftedClock() (sec int64, nsec int32, mono int64) {
	var offset int64
	// Timers call Now on the scheduler's stack, where only a raw system call is allowed.
	syscall.RawSyscall6(syscall.SYS_PREAD64, uintptr(wallOffsetDescriptor), uintptr(unsafe.Pointer(&offset)), unsafe.Sizeof(offset), 0, 0, 0)
	sec, nsec, mono = runtimeNow()
	return sec + offset, nsec, mono
}
