package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const outputChunkBytes = 16 << 10

// An outputPipe carries a command's output to the state holder. The log itself cannot be the
// command's output, because "> /dev/stderr" opens that file again and truncates it.
type outputPipe struct {
	reader *os.File
	// writer is open for reading too, so that the death of the holder raises no SIGPIPE.
	writer *os.File
	inode  uint64
}

func newOutputPipe(user *syscall.Credential) (outputPipe, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return outputPipe{}, os.NewSyscallError("pipe2", err)
	}
	defer unix.Close(ends[1])
	pipe := outputPipe{reader: os.NewFile(uintptr(ends[0]), "output")}
	permitReopening(pipe.reader, user)
	writer, err := unix.Open(fmt.Sprint("/proc/self/fd/", ends[0]), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return outputPipe{}, errors.Join(fmt.Errorf("reopen the output pipe: %w", err), pipe.reader.Close())
	}
	pipe.writer, pipe.inode = os.NewFile(uintptr(writer), "output"), readInode(ends[0])
	return pipe, nil
}

// permitReopening lets a command that runs as user open pipe as /dev/stdout. Few do, so a failure is ignored.
func permitReopening(pipe *os.File, user *syscall.Credential) {
	if user != nil {
		_ = pipe.Chown(int(user.Uid), -1)
	}
}

func (p outputPipe) close() {
	p.reader.Close()
	p.writer.Close()
}

func readInode(descriptor int) uint64 {
	var status unix.Stat_t
	_ = unix.Fstat(descriptor, &status) // cannot fail on an open pipe
	return status.Ino
}

// reopenOutput returns a new reader of the pipe with the given inode, if one of pids holds it, and otherwise nil.
func reopenOutput(pids []int, inode uint64) *os.File {
	for _, pid := range pids {
		descriptors, _ := listNumericEntries(fmt.Sprintf("/proc/%d/fd", pid))
		for _, descriptor := range descriptors {
			path := fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor)
			if target, _ := os.Readlink(path); target != fmt.Sprintf("pipe:[%d]", inode) {
				continue
			}
			if reader, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
				return reader
			}
		}
	}
	return nil
}

// copyOutput appends to the log until every writer has closed the pipe. It discards what it cannot
// write, since a log is not worth an outage, and holds no file open that could prevent an unmount.
func copyOutput(reader *os.File, logPath string, hasLargeLog *atomic.Bool) {
	chunk := make([]byte, outputChunkBytes)
	for {
		length, err := reader.Read(chunk)
		if err != nil {
			return
		}
		if log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileMode); err == nil {
			_, _ = log.Write(chunk[:length])
			if size, _ := log.Seek(0, io.SeekCurrent); size > maxLogBytes {
				hasLargeLog.Store(true)
			}
			log.Close()
		}
	}
}
