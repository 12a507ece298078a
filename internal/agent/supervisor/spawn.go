package supervisor

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// permitDuration is the time after which a precondition check is too old for the execve that follows it. It
	// is within the 500 ms between the greatest age of a fresh view and the staleness limit.
	permitDuration = 400 * time.Millisecond
	// execPollInterval is how often the preconditions are checked again while an execve blocks.
	execPollInterval = 100 * time.Millisecond
	// forkedFlag is PF_FORKNOEXEC in the flags of /proc/PID/stat.
	forkedFlag = 0x40
)

var errPermitExpired = errors.New("the execve outlasted its precondition check")

// launchHooks follow a child from its fork to its execve. Each is optional, and an error cancels the launch.
type launchHooks struct {
	// notePath names the file that the launch accesses next.
	notePath func(field, path string)
	// beforeExec is called once, when only the execve remains.
	beforeExec func(ctx context.Context, pid int) error
	// checkPreconditions is called for each permit, and again while the execve blocks.
	checkPreconditions func() error
	// afterCheck is called after the first successful checkPreconditions.
	afterCheck func()
	// notePermit follows each successful checkPreconditions, with the time until which that is valid.
	notePermit func(expiry clock.Instant)
	// noteWait is called after each execPollInterval for which the agent has waited for the child.
	noteWait func(pid int)
}

func (h launchHooks) reportPath(field, path string) {
	if h.notePath != nil {
		h.notePath(field, path)
	}
}

func (h launchHooks) runPreconditionCheck() error {
	if h.checkPreconditions == nil {
		return nil
	}
	return h.checkPreconditions()
}

// start runs c with the marker m, as the leader of a new session. It blocks no other goroutine, and
// returns soon after ctx ends. After an error the command has not run, and never will.
func (t *childTable) start(ctx context.Context, c command, m marker, output *os.File) (*process, error) {
	var parentPipe *os.File
	if c.checkPreconditions != nil && c.wrappedPath == "" {
		var err error
		if parentPipe, err = openParentPipe(); err != nil {
			return nil, err
		}
		defer func() { go closeParentPipe(parentPipe) }()
	}
	if notePermit := c.notePermit; notePermit != nil && parentPipe != nil {
		w, err := t.startWatchdog(parentPipe)
		if err != nil {
			return nil, err
		}
		defer t.stopWatchdog(w)
		c.notePermit = func(expiry clock.Instant) {
			w.renewPermit(expiry)
			notePermit(expiry)
		}
	}
	child, control, err := t.forkChild(c, output, parentPipe)
	if err != nil {
		return nil, fmt.Errorf("fork: %w", err)
	}
	defer control.Close()
	isPermitted := false
	if !c.keepsSession {
		err = markMainProcess(child.pid, m)
	}
	if err == nil {
		storeDigest(child.pid, c.settingsDigest)
		isPermitted, err = followChild(ctx, c, child.pid, control)
	}
	if err != nil && isPermitted && c.wrappedPath != "" {
		if !revokePermit(control) {
			return child, nil
		}
		isPermitted = false
	}
	isHeld := err != nil && isPermitted && c.checkPreconditions != nil && holdExec(child, control)
	if err == nil || isPermitted && !isHeld && hasChildExecuted(child.pid) {
		return child, nil
	}
	child.sendSignal(unix.SIGKILL)
	// The execve may complete first. Only a wrapper can rule that out, since no other fork of it can hold the socket open.
	if isPermitted && (!isHeld || !c.keepsSession) {
		exitContext, cancel := context.WithTimeout(context.Background(), permitDuration)
		defer cancel()
		waitForExits(exitContext, []*process{child})
		if hasChildExecuted(child.pid) {
			child.execError = err
			return child, nil
		}
	}
	// It is reaped as an orphan, however long a file system holds it.
	_ = t.release(child.pid)
	child.close()
	return nil, err
}

// holdExec stops a child whose execve has not returned, and reports whether it did. That call counts as completed
// from its point of no return, and may wait for the disk afterwards. Only its return closes the child's end of control.
func holdExec(child *process, control *os.File) bool {
	isOpen := func() bool {
		descriptors := []unix.PollFd{{Events: unix.POLLRDHUP}}
		if raw, err := control.SyscallConn(); err == nil {
			_ = raw.Control(func(socket uintptr) { // cannot fail on an open descriptor
				descriptors[0].Fd = int32(socket)
				for _, err := unix.Poll(descriptors, 0); errors.Is(err, unix.EINTR); {
					_, err = unix.Poll(descriptors, 0)
				}
			})
		}
		return descriptors[0].Revents == 0
	}
	if !isOpen() {
		return false
	}
	child.sendSignal(unix.SIGSTOP)
	if isOpen() {
		return true
	}
	child.sendSignal(unix.SIGCONT)
	return false
}

// hasExecuted reports whether a process or zombie has completed an execve since its fork.
func hasExecuted(pid int) bool {
	stat, err := readStat(pid)
	return err == nil && stat.Flags&forkedFlag == 0
}

// hasChildExecuted is hasExecuted for a child that has not been reaped. With hidepid, a child vanishes
// from /proc when it executes a set-user-ID or unreadable program.
func hasChildExecuted(pid int) bool {
	stat, err := readStat(pid)
	return isGone(err) || isDenied(err) || err == nil && stat.Flags&forkedFlag == 0
}

// wasKilledInExec reports whether the launch's own guards have killed a child that start has just returned. A SIGKILL
// does not end an execve that is past its point of no return, so such a child counts as executed, and then dies.
func wasKilledInExec(child *process, firstExpiry clock.Instant) bool {
	if child.execError != nil {
		return !errors.Is(child.execError, errLaunchTimeout)
	}
	return clock.Now() >= firstExpiry && hasSignalInMask(child.pid, "ShdPnd", unix.SIGKILL)
}

// forkChild returns the child, and the socket on which it waits for its first permit.
func (t *childTable) forkChild(c command, output, parentPipe *os.File) (_ *process, control *os.File, err error) {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return nil, nil, err
	}
	defer input.Close()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	_ = unix.SetNonblock(pair[0], true) // cannot fail on an open descriptor
	parentEnd, childEnd := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
	defer childEnd.Close()
	defer func() {
		if err != nil {
			parentEnd.Close()
		}
	}()
	var sources [parentPipeDescriptor + 1]int
	for target, file := range [len(sources)]*os.File{input, output, output, c.extraFile, childEnd, parentPipe} {
		sources[target] = -1
		if file != nil {
			if sources[target], err = unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, len(sources)); err != nil {
				return nil, nil, err
			}
			defer unix.Close(sources[target])
		}
	}
	program, err := newChildProgram(c, sources)
	if err != nil {
		return nil, nil, err
	}
	defer program.pinner.Unpin()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pid, pidfd, err := program.fork()
	if err != nil {
		return nil, nil, err
	}
	t.started[pid] = true
	return newProcess(pid, pidfd), parentEnd, nil
}

// followChild answers a child until its execve has succeeded, or it has died. isPermitted is true if
// that execve may be in progress after an error.
func followChild(ctx context.Context, c command, pid int, control *os.File) (isPermitted bool, err error) {
	sendPermit := func(expiry clock.Instant) { _ = binary.Write(control, binary.NativeEndian, expiry) } // the next read shows a death
	c.reportPath("working_directory", c.directory)
	sendPermit(0)
	for awaitsWrapper := c.wrappedPath != ""; ; {
		var message childMessage
		_ = control.SetReadDeadline(time.Now().Add(execPollInterval))
		err := binary.Read(control, binary.NativeEndian, &message)
		isWaiting := errors.Is(err, os.ErrDeadlineExceeded)
		if isWaiting && c.noteWait != nil {
			c.noteWait(pid)
		}
		switch {
		case !isWaiting && err != nil && isPermitted && hasChildExecuted(pid):
			return true, nil
		case !isWaiting && err != nil && isPermitted: // the state holder has killed it
			return true, errPermitExpired
		case !isWaiting && err != nil:
			return false, errors.New("the process was killed before it ran its command")
		case message.Errno != 0:
			return false, fmt.Errorf("%s: %w", message.Stage, c.explainDenial(syscall.Errno(message.Errno)))
		case ctx.Err() != nil:
			return isPermitted, context.Cause(ctx)
		case isWaiting && !isPermitted:
			continue
		case awaitsWrapper: // it requests the permits for the command
			awaitsWrapper = false
			c.reportPath("executable", c.path)
			sendPermit(clock.Never)
			continue
		case !isPermitted && c.beforeExec != nil:
			if err := c.beforeExec(ctx, pid); err != nil {
				return false, err
			}
		}
		expiry := clock.Now().Add(permitDuration)
		if err := c.runPreconditionCheck(); err != nil {
			return isWaiting || isPermitted && c.wrappedPath != "", err
		}
		if !isPermitted && c.afterCheck != nil {
			c.afterCheck()
		}
		if c.notePermit != nil && clock.Now() < expiry {
			c.notePermit(expiry)
		}
		if isWaiting {
			continue
		}
		c.reportPath("executable", cmp.Or(c.wrappedPath, c.path))
		isPermitted = true
		sendPermit(expiry)
	}
}
