// Package intercept makes the kernel pause a process at each write, sync, change of a directory and
// execve, until another process has delayed it, failed it or let it continue (seccomp_unotify(2)). A drill
// thus gives one host a bad disk, without privileges and without a hook in the code under test.
package intercept

import (
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// operation is what an intercepted system call does.
type operation uint8

const (
	writeData   operation = iota // argument 0 is the descriptor
	syncData                     // argument 0 is the descriptor
	openPath                     // arguments 0 to 2 are a directory, a path and flags
	createEntry                  // arguments 0 and 1 are a directory and a path
	changeEntry                  // as createEntry; it needs no free space
	execute
)

// operations has the calls that Go's syscall package makes on every architecture.
var operations = map[uint32]operation{
	unix.SYS_WRITE: writeData, unix.SYS_WRITEV: writeData, unix.SYS_PWRITE64: writeData, unix.SYS_FALLOCATE: writeData,
	unix.SYS_FSYNC: syncData, unix.SYS_FDATASYNC: syncData, unix.SYS_FTRUNCATE: syncData,
	unix.SYS_OPENAT: openPath, unix.SYS_MKDIRAT: createEntry,
	unix.SYS_RENAMEAT: changeEntry, unix.SYS_RENAMEAT2: changeEntry, unix.SYS_UNLINKAT: changeEntry,
	unix.SYS_EXECVE: execute,
}

// InstallFilter intercepts the calls of this process and of all that it starts from now on. It sends the
// listener through socket to Serve, which must run in another process.
func InstallFilter(socket int) error {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the system call number
	for number := range operations {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: number, Jt: uint8(len(operations) - len(filter) + 1)})
	}
	filter = slices.Concat(filter, []unix.SockFilter{
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread() // no_new_privs is an attribute of the thread
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs: %w", err)
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	listener, _, errno := unix.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("install a seccomp filter with a listener, which needs Linux 5.8: %w", errno)
	}
	defer unix.Close(int(listener))
	return unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(listener)), nil, 0)
}
