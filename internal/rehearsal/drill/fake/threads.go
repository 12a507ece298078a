package fake

import (
	"syscall"
	"unsafe"
)

const (
	// exitSignal is a real-time signal, so each one sent is delivered separately.
	exitSignal = 60
	// The values of SIG_BLOCK, SA_ONSTACK, SA_RESTORER and sizeof(sigset_t) in Linux.
	blockSignals, useSignalStack, hasRestorer, signalSetBytes = 0, 0x08000000, 0x04000000, 8
)

// disablePreemption is how sync.Pool keeps a goroutine from entering the scheduler.
//
//go:linkname disablePreemption runtime.procPin
func disablePreemption() int

// exitThread is a signal handler. It runs outside any goroutine, so it must not check its stack.
//
//go:nosplit
//go:norace
func exitThread() { _, _, _ = syscall.RawSyscall(syscall.SYS_EXIT, 0, 0, 0) }

// endOtherThreads ends the Go runtime's idle threads, each of which takes a PID. It needs GOMAXPROCS=1,
// so that none of them runs a goroutine, and GOGC=off. Afterwards the process may allocate and make
// system calls, but must never block in the Go scheduler.
func endOtherThreads() {
	tasks, err := syscall.Open("/proc/self/task", syscall.O_RDONLY|syscall.O_DIRECTORY, 0)
	exitOnError("open /proc/self/task", err)
	defer syscall.Close(tasks)

	// While the runtime's monitor thread lives, a call other than RawSyscall could lose the processor.
	disablePreemption()
	handler, mask := exitThread, uint64(1)<<(exitSignal-1)
	entry := **(**uintptr)(unsafe.Pointer(&handler))
	action := struct {
		handler, flags, restorer uintptr
		mask                     uint64
	}{handler: entry, flags: useSignalStack | hasRestorer, restorer: entry}
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, blockSignals, uintptr(unsafe.Pointer(&mask)), 0, signalSetBytes, 0, 0)
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, exitSignal, uintptr(unsafe.Pointer(&action)), 0, signalSetBytes, 0, 0)
	for count := countThreads(tasks); count > 1; count = countThreads(tasks) {
		for range count - 1 {
			_, _, _ = syscall.RawSyscall(syscall.SYS_KILL, uintptr(syscall.Getpid()), exitSignal, 0)
		}
		delay := syscall.Timespec{Nsec: 1e6}
		_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0)
	}
}

// countThreads uses the link count of /proc/self/task, because a listing can end early while threads exit.
func countThreads(tasks int) int {
	var status syscall.Stat_t
	_, _, errno := syscall.RawSyscall(syscall.SYS_FSTAT, uintptr(tasks), uintptr(unsafe.Pointer(&status)), 0)
	if errno != 0 {
		exitOnError("fstat /proc/self/task", errno)
	}
	const emptyDirectoryLinkCount = 2
	return int(status.Nlink) - emptyDirectoryLinkCount
}
