package supervisor

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// No timer of a child can end its blocked execve and also be renewed, and PR_SET_PDEATHSIG would outlast the execve.
// Instead the child reads a pipe with O_ASYNC and O_CLOEXEC, whose signal is SIGKILL. The kernel sends that when
// the only writer, the parent, dies (P1).

// openParentPipe returns the write end.
func openParentPipe() (*os.File, error) {
	reader, writer, err := os.Pipe()
	if err == nil {
		reader.Close()
	}
	return writer, err
}

// armParentPipe has the child open its own read end. An inherited one would stay armed for as long as any other fork held it.
func (p *childProgram) armParentPipe() {
	const (
		reader    = parentPipeDescriptor + 1 // the lowest free descriptor
		ownerKind = 1                        // F_OWNER_PID
	)
	path := fmt.Appendf(nil, "/proc/self/fd/%d\x00", parentPipeDescriptor)
	p.signalOwner.kind = ownerKind
	p.parentPipeCalls = []childCall{
		{stageDescriptors, unix.SYS_OPENAT, [3]uintptr{0, pinAddress(&p.pinner, &path[0]), unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC}},
		{stageDescriptors, unix.SYS_CLOSE, [3]uintptr{parentPipeDescriptor}},
		{stageDescriptors, unix.SYS_FCNTL, [3]uintptr{reader, unix.F_SETOWN_EX, pinAddress(&p.pinner, &p.signalOwner)}},
		{stageDescriptors, unix.SYS_FCNTL, [3]uintptr{reader, unix.F_SETSIG, uintptr(unix.SIGKILL)}},
		{stageDescriptors, unix.SYS_FCNTL, [3]uintptr{reader, unix.F_SETFL, unix.O_ASYNC}},
	}
}

// closeParentPipe first waits for the release of the read end, which may follow that of the control socket.
func closeParentPipe(writer *os.File) {
	defer writer.Close()
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(writer.Fd())}}, -1) // POLLERR means that no reader remains
	}
}
