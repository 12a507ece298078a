package supervisor

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/clock"
)

// A child calls execve only with a permit, which follows a precondition check and expires after permitDuration (P1).
// While it holds one, its command may be running, so it is ended only as any started process is (P3).

const (
	// permitDuration is the time after which a precondition check is too old for the execve that follows it. It
	// is within the 500 ms between the greatest age of a fresh view and the staleness limit.
	permitDuration = 400 * time.Millisecond
	// execPollInterval is how often a child is examined while its launch blocks.
	execPollInterval = 100 * time.Millisecond
)

// launchHooks follow a child from its fork to its execve. Each is optional, and an error cancels the launch.
type launchHooks struct {
	// notePath names the file that the launch accesses next.
	notePath func(field, path string)
	// beforeExec is called once, when only the execve remains.
	beforeExec func(ctx context.Context, pid int) error
	// checkPreconditions is called for each permit.
	checkPreconditions func() error
	// afterCheck is called after the first successful checkPreconditions.
	afterCheck func()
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

// start runs c with the marker m, as the leader of a new session. It blocks no other goroutine, and returns soon after
// ctx ends, then possibly with a child whose execve is in progress. After an error the command has not run, and never will.
func (t *childTable) start(ctx context.Context, c command, m marker, output *os.File) (*process, error) {
	child, control, err := t.forkChild(c, output)
	if err != nil {
		return nil, fmt.Errorf("fork: %w", err)
	}
	defer control.Close()
	if err = markMainProcess(child.pid, m); err == nil {
		storeDigest(child.pid, c.settingsDigest)
		child.isExecPending, err = followChild(ctx, c, child.pid, control)
	}
	if err != nil {
		child.sendSignal(unix.SIGKILL)
		_ = t.release(child.pid) // it is reaped as an orphan, however long a file system holds it
		child.close()
		return nil, err
	}
	return child, nil
}

// forkChild returns the child, and the socket on which it waits for its first permit.
func (t *childTable) forkChild(c command, output *os.File) (_ *process, control *os.File, err error) {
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
	var sources [fork.ControlDescriptor + 1]int
	for target, file := range [len(sources)]*os.File{input, output, output, c.extraFile, childEnd} {
		sources[target] = -1
		if file != nil {
			if sources[target], err = unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, len(sources)); err != nil {
				return nil, nil, err
			}
			defer unix.Close(sources[target])
		}
	}
	program, err := fork.NewProgram(fork.Command{
		Path: c.path, Directory: c.directory, Arguments: c.arguments, Environment: c.environment,
		Credential: c.credential, IsWrapper: c.wrappedPath != "", Descriptors: sources, Protection: c.getDroppedProtection(),
	})
	if err != nil {
		return nil, nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.programs = append(slices.DeleteFunc(t.programs, (*fork.Program).TryRelease), program)
	pid, pidfd, err := program.Start()
	if err != nil {
		return nil, nil, err
	}
	t.started[pid] = true
	return newProcess(pid, pidfd), parentEnd, nil
}

// followChild answers a child until its execve has succeeded, or until ctx ends while that may be in progress.
// It fails only if the child holds no permit, or has died without an execve.
func followChild(ctx context.Context, c command, pid int, control *os.File) (isExecPending bool, err error) {
	sendPermit := func(expiry clock.Instant) { _ = binary.Write(control, binary.NativeEndian, expiry) } // the next read shows a death
	c.reportPath("working_directory", c.directory)
	sendPermit(0)
	for awaitsWrapper, isPermitted := c.wrappedPath != "", false; ; {
		var message fork.Message
		_ = control.SetReadDeadline(time.Now().Add(execPollInterval))
		err := binary.Read(control, binary.NativeEndian, &message)
		isWaiting := errors.Is(err, os.ErrDeadlineExceeded)
		if isWaiting && c.noteWait != nil {
			c.noteWait(pid)
		}
		switch {
		case isWaiting && isPermitted && hasCompletedExec(pid): // another fork holds the child's end of control open
			return false, nil
		case isWaiting && isPermitted && ctx.Err() != nil:
			return true, nil //nolint:nilerr // the end of ctx cancels no permit
		case !isWaiting && err != nil && isPermitted && hasChildExecuted(pid):
			return false, nil
		case !isWaiting && err != nil:
			return false, errors.New("the process was killed before it ran its command")
		case message.Errno != 0:
			return false, fmt.Errorf("%s: %w", message.Stage, c.explainDenial(syscall.Errno(message.Errno)))
		case ctx.Err() != nil:
			return false, context.Cause(ctx)
		case isWaiting:
			continue
		case awaitsWrapper: // its child requests the permits for the command
			awaitsWrapper = false
			c.reportPath("executable", c.path)
			sendPermit(clock.Never)
			continue
		case !isPermitted && c.beforeExec != nil:
			if err := c.beforeExec(ctx, pid); err != nil {
				return false, err
			}
		}
		// The child has requested a permit, so any earlier one has expired unused.
		expiry := clock.Now().Add(permitDuration)
		if err := c.runPreconditionCheck(); err != nil {
			return false, err
		}
		if !isPermitted && c.afterCheck != nil {
			c.afterCheck()
		}
		c.reportPath("executable", cmp.Or(c.wrappedPath, c.path))
		isPermitted = true
		sendPermit(expiry)
	}
}
