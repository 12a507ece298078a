package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A process is a handle that stays bound to one process when its PID is reused. It costs one
// descriptor and no thread.
type process struct {
	pid    int
	pidfd  *os.File
	raw    syscall.RawConn
	exited chan struct{} // closed once the process has exited or the handle is closed
	// isExecPending means that childTable.start returned before the execve of the command did.
	isExecPending bool
}

// exitPollInterval applies only if the runtime's poller refuses a pidfd.
const exitPollInterval = 100 * time.Millisecond

func newProcess(pid, pidfd int) *process {
	_ = unix.SetNonblock(pidfd, true) // cannot fail on an open descriptor, nor can SyscallConn
	p := &process{pid: pid, pidfd: os.NewFile(uintptr(pidfd), "pidfd"), exited: make(chan struct{})}
	p.raw, _ = p.pidfd.SyscallConn()
	go func() {
		defer close(p.exited)
		for p.raw.Read(isReadable) != nil && !p.hasExited() {
			time.Sleep(exitPollInterval)
		}
	}()
	return p
}

// openProcess returns a handle if pid is alive and passes verify, and otherwise nil. It opens the
// pidfd first: if that process is still alive afterwards, verify has examined no other.
func openProcess(pid int, verify func(pid int) (bool, error)) (*process, error) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if isGone(err) || errors.Is(err, unix.EINVAL) { // EINVAL: pid now names a thread
		return nil, nil
	} else if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	isExpected, err := verify(pid)
	if err == nil && isExpected && !isReadable(uintptr(pidfd)) {
		return newProcess(pid, pidfd), nil
	}
	unix.Close(pidfd)
	if isGone(err) {
		return nil, nil
	}
	return nil, err
}

func isReadable(descriptor uintptr) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

// hasExited asks the kernel, so it can be true before p.exited is closed. A zombie has exited.
func (p *process) hasExited() bool {
	hasExited := true
	_ = p.raw.Control(func(pidfd uintptr) { hasExited = isReadable(pidfd) })
	return hasExited
}

// sendSignal ignores failure: every caller then waits for the exit, which is the only evidence.
func (p *process) sendSignal(signal unix.Signal) {
	_ = p.raw.Control(func(pidfd uintptr) { _ = unix.PidfdSendSignal(int(pidfd), signal, nil, 0) })
}

func (p *process) close() { p.pidfd.Close() }

func closeProcesses(processes []*process) {
	for _, p := range processes {
		p.close()
	}
}

// A processStat holds fields of /proc/PID/stat.
type processStat struct {
	PID, PPID, Session int
	State              string
	Flags, Starttime   uint64
}

// readStat is on the path of every launch, where the procfs package takes three times as long.
func readStat(pid int) (processStat, error) {
	const stateField, parentField, sessionField, flagsField, startField = 0, 1, 3, 6, 19 // after the name
	path := "/proc/" + strconv.Itoa(pid) + "/stat"
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return processStat{}, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	var buffer [512]byte // the fields up to startField fit
	length, err := unix.Read(descriptor, buffer[:])
	if err != nil {
		return processStat{}, &fs.PathError{Op: "read", Path: path, Err: err}
	}
	fields := strings.SplitN(strings.TrimSpace(string(buffer[bytes.LastIndexByte(buffer[:length], ')')+1:length])), " ", startField+2)
	if len(fields) <= startField {
		return processStat{}, fmt.Errorf("%s has %d fields after the name, expected more than %d", path, len(fields), startField)
	}
	parseField := func(index int) int64 {
		value, _ := strconv.ParseInt(fields[index], 10, 64) // the kernel has formatted it
		return value
	}
	return processStat{
		PID: pid, PPID: int(parseField(parentField)), Session: int(parseField(sessionField)),
		State: fields[stateField], Flags: uint64(parseField(flagsField)), Starttime: uint64(parseField(startField)),
	}, nil
}

// readSessionID returns -1 if pid does not exist.
func readSessionID(pid int) int {
	sessionID, _ := unix.Getsid(pid)
	return sessionID
}

func isGone(err error) bool { return errors.Is(err, unix.ESRCH) || errors.Is(err, fs.ErrNotExist) }

func isDenied(err error) bool { return errors.Is(err, fs.ErrPermission) }

// openProcesses returns the result of openProcess for those of pids that have one.
func openProcesses(pids []int, verify func(pid int) (bool, error)) ([]*process, error) {
	var processes []*process
	for _, pid := range pids {
		p, err := openProcess(pid, verify)
		if err != nil {
			closeProcesses(processes)
			return nil, err
		}
		if p != nil {
			processes = append(processes, p)
		}
	}
	return processes, nil
}

func signalProcesses(processes []*process, signal unix.Signal) {
	for _, p := range processes {
		p.sendSignal(signal)
	}
}
