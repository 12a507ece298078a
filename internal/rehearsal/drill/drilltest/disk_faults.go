package drilltest

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const syncFailureSignal = unix.SIGUSR2

// FailSyncs makes the kernel fail every later fsync and fdatasync of a ledger node or agent with EIO.
func (c *Cluster) FailSyncs(pid int) {
	c.t.Helper()
	c.SignalProcess(pid, syncFailureSignal)
}

// LimitFileSize makes the kernel fail every write of a process past maxBytes of a file, as a full
// disk does, but with EFBIG. The process's later children inherit the limit.
func (c *Cluster) LimitFileSize(pid int, maxBytes uint64) {
	c.t.Helper()
	c.requireProcess(pid)
	failOnError(c.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: maxBytes}, nil))
}

// SignalProcess sends a signal to one process of the drill.
func (c *Cluster) SignalProcess(pid int, number unix.Signal) {
	c.t.Helper()
	c.requireProcess(pid)
	failOnError(c.t, unix.Kill(pid, number))
}

// requireProcess rejects the PID 0 of a process that is down: to the kernel it means the caller.
func (c *Cluster) requireProcess(pid int) {
	c.t.Helper()
	if pid <= 0 {
		c.t.Fatalf("pid = %d, expected a running process", pid)
	}
}

// handleSyncFailureSignal runs in a child process, and implements FailSyncs.
func handleSyncFailureSignal() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syncFailureSignal)
	go func() {
		<-signals
		if err := installSyncFilter(); err != nil {
			panic(fmt.Sprintf("install the seccomp filter that fails syncs: %v", err))
		}
	}()
}

func installSyncFilter() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the system call number
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread() // no_new_privs is an attribute of the thread
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return nil
}
