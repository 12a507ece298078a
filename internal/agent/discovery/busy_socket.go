package discovery

import (
	"cmp"
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Workers serve a busy socket from threads that wait in the kernel, on separate cores. Otherwise the
// kernel often queues two of the agent's threads on one core for milliseconds, while another core is
// idle (journal/lookup-speed.md).

// workerExitDelay bounds each wait of a worker, which nothing else interrupts.
const workerExitDelay = 100 * time.Millisecond

// countWorkers returns the most cores that each protocol's workers use. It leaves the other cores
// of a large machine to its services.
func countWorkers() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), 4) }

// confineWorker restricts the calling goroutine to its share of the allowed cores, until it calls
// release. Affinity changes no result, so its errors are ignored.
func confineWorker(workerIndex, workerCount int) (release func()) {
	var allowed, share unix.CPUSet
	if workerCount == 1 || unix.SchedGetaffinity(0, &allowed) != nil {
		return func() {}
	}
	for core, position := 0, 0; position < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			if position%workerCount == workerIndex {
				share.Set(core)
			}
			position++
		}
	}
	runtime.LockOSThread()
	_ = unix.SchedSetaffinity(0, &share)
	return func() {
		// An instance would inherit the affinity of the thread that launches it. A thread that stays locked exits.
		if unix.SchedSetaffinity(0, &allowed) == nil {
			runtime.UnlockOSThread()
		}
	}
}

type rawSocket interface {
	syscall.Conn
	io.Closer
}

// useDescriptor keeps socket open during use. It fails if socket is closed.
func useDescriptor(socket rawSocket, use func(descriptor uintptr)) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(use)
}

// reopenSocket replaces socket by a duplicate, unless it fails. A blocking duplicate is outside the
// runtime's network poller, which would wake a thread of its own for each packet.
func reopenSocket(socket rawSocket, isBlocking bool) (*os.File, error) {
	var duplicate int
	var duplicateErr error
	err := useDescriptor(socket, func(descriptor uintptr) { duplicate, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(err, duplicateErr); err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(duplicate, !isBlocking); err != nil {
		return nil, errors.Join(err, unix.Close(duplicate))
	}
	socket.Close()
	return os.NewFile(uintptr(duplicate), "socket"), nil
}
