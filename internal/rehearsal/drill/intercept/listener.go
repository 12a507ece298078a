package intercept

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification is struct seccomp_notif.
type notification struct {
	id          uint64
	threadID, _ uint32
	number, _   uint32
	_           uint64 // the instruction pointer
	arguments   [6]uint64
}

// response is struct seccomp_notif_resp.
type response struct {
	id           uint64
	_            int64 // the return value
	negatedErrno int32
	flags        uint32
}

// Serve answers the calls of the process that passes the other end of socket to InstallFilter, and of its
// descendants, until all of them or ctx have ended. It closes socket.
func (h *Host) Serve(ctx context.Context, socket *os.File) error {
	listener, err := receiveDescriptor(socket)
	if err != nil || listener < 0 {
		return err
	}
	defer unix.Close(listener)
	var delayedCalls sync.WaitGroup
	defer delayedCalls.Wait()
	for ctx.Err() == nil {
		const timeoutMilliseconds = 100
		request := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(request, timeoutMilliseconds); err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("poll the seccomp listener: %w", err)
		}
		if request[0].Revents&unix.POLLHUP != 0 {
			break
		}
		var call notification
		if request[0].Revents&unix.POLLIN == 0 || callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != 0 {
			continue // a signal has interrupted the caller
		}
		if kind, isAffected := h.classifyCall(&call); isAffected {
			delayedCalls.Go(func() { answerCall(listener, call.id, h.playFaults(ctx, kind)) })
		} else {
			answerCall(listener, call.id, 0)
		}
	}
	return nil
}

// receiveDescriptor returns -1 if the sender has ended first.
func receiveDescriptor(socket *os.File) (int, error) {
	defer socket.Close()
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := unix.Recvmsg(int(socket.Fd()), make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil || size == 0 {
		return -1, err
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control[:size])
	if err != nil {
		return -1, err
	}
	descriptors, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	if err != nil {
		return -1, err
	}
	return descriptors[0], nil
}

// answerCall lets the call continue if errno is 0. It has no effect if the caller has been killed.
func answerCall(listener int, id uint64, errno syscall.Errno) {
	answer := response{id: id, negatedErrno: -int32(errno)}
	if errno == 0 {
		answer.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	for callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer)) == unix.EINTR { //nolint:revive // the condition does the work
	}
}

func callIoctl(descriptor int, request uintptr, argument unsafe.Pointer) syscall.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument))
	return errno
}

// classifyCall reports whether an active fault may apply to call.
func (h *Host) classifyCall(call *notification) (kind operation, isAffected bool) {
	if h.combineFaults() == (Fault{}) {
		return 0, false
	}
	var path string
	kind = operations[call.number]
	switch kind {
	case execute:
		return kind, true
	case writeData, syncData:
		path = call.resolveDescriptor()
	default:
		path = call.resolvePath()
	}
	if path == h.ExemptFile || !strings.HasPrefix(path+"/", h.Directory+"/") {
		return kind, false
	}
	if kind != openPath && kind != createEntry {
		return kind, true
	}
	_, err := os.Lstat(path)
	switch flags := call.arguments[2]; {
	case err != nil:
		return createEntry, kind == createEntry || flags&unix.O_CREAT != 0
	default:
		return changeEntry, kind == openPath && flags&unix.O_ACCMODE != unix.O_RDONLY
	}
}

// resolveDescriptor returns the path of the descriptor in argument 0, or "".
func (n *notification) resolveDescriptor() string {
	link := fmt.Sprintf("/proc/%d/fd/%d", n.threadID, int32(n.arguments[0]))
	if int32(n.arguments[0]) == unix.AT_FDCWD {
		link = fmt.Sprintf("/proc/%d/cwd", n.threadID)
	}
	path, _ := os.Readlink(link)
	return path
}

// resolvePath returns the path that arguments 0 and 1 name.
func (n *notification) resolvePath() string {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", n.threadID))
	if err != nil {
		return ""
	}
	defer memory.Close()
	buffer := make([]byte, unix.PathMax)
	_, _ = memory.ReadAt(buffer, int64(n.arguments[1])) // it fails after a short read at the end of a mapping
	name, _, _ := bytes.Cut(buffer, []byte{0})
	if filepath.IsAbs(string(name)) {
		return filepath.Clean(string(name))
	}
	return filepath.Join(n.resolveDescriptor(), string(name))
}
