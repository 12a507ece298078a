package supervisor

import (
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

// syscall.ForkExec uses vfork: until the child's chdir and execve return, the caller's thread holds its processor, and the
// next garbage collection stops the whole agent. A fork copies the page tables, and makes the agent fault on each page that
// it then writes. So a child shares the agent's memory and runs beside it (journal/launch-cost.md). It has no stack and runs
// no Go code: cloneAndInterpret follows a list of childSteps, and the child writes only to its childProgram.

const (
	// controlDescriptor is the child's end of the socket on which it talks to its parent. The lower ones are the command's.
	controlDescriptor = extraDescriptor + 1
	signalCount       = 64
	signalSetBytes    = signalCount / 8
	statusNotExecuted = 127
	// checkPermit is a childStep.number that fails if childProgram.now is after childProgram.permit.
	checkPermit = -1
	// anyResult is the childStep.minResult of a call that may fail.
	anyResult = math.MinInt64
)

// A childStage is a step of the child before its command runs.
type childStage uint32

const (
	stageDescriptors childStage = iota
	stageSession
	stageCredentials
	stageDirectory
	stagePermit
	stageExec
)

func (s childStage) String() string {
	return [...]string{"dup", "setsid", "setuid", "chdir", "wait for the agent", "execve"}[s]
}

// A childMessage is a failure, or with stagePermit and no error, a request for a permit. A permit
// is the clock.Instant until which the child may call execve.
type childMessage struct {
	Stage childStage
	Errno uint32
}

// A childStep is one system call of the child. The next element of childProgram.steps follows it, unless it fails.
type childStep struct {
	number    int64
	arguments [4]uintptr
	// lastArgument, if above arguments[0], repeats the call for each first argument up to it.
	lastArgument uintptr
	minResult    int64 // a lower result is a failure, and the kernel returns -errno
	failureIndex int64 // of the step that follows a failure
	stage        childStage
}

// A childProgram holds all the memory that the child uses. It stays pinned until tryRelease succeeds.
type childProgram struct {
	steps      []childStep
	failure    childMessage // of the latest failed step
	permit     clock.Instant
	now        unix.Timespec
	pidfd      int32
	usesMemory int32 // the kernel clears it when the child executes or exits
	pinner     runtime.Pinner
}

// cloneAndInterpret returns the PID of the child or -errno, and only in the parent. Signals must be blocked.
func cloneAndInterpret(flags uintptr, program *childProgram) int

// descriptorLimits holds the RLIMIT_NOFILE with which this process started, and the one to which Go has raised it.
type descriptorLimits struct{ original, raised unix.Rlimit }

// getDescriptorLimits relies on syscall.Exec, which restores the original limit also if it fails.
// Go has no other way to read it, and a program that uses select needs it.
var getDescriptorLimits = sync.OnceValue(func() (limits descriptorLimits) {
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limits.raised) // none of these fails with valid arguments
	_ = syscall.Exec("", nil, nil)
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limits.original)
	_ = unix.Setrlimit(unix.RLIMIT_NOFILE, &limits.raised)
	return limits
})

// hasCloseRange is false before Linux 5.9. The call fails with EINVAL for an empty range.
var hasCloseRange = sync.OnceValue(func() bool { return errors.Is(unix.CloseRange(1, 0, 0), unix.EINVAL) })

func pinAddress[T any](p *childProgram, pointer *T) uintptr {
	p.pinner.Pin(pointer)
	return uintptr(unsafe.Pointer(pointer))
}

// The steps that end a child come first, so that the others know their indexes.
const (
	reportIndex = iota
	exitIndex
	entryIndex
)

// addCall adds a step whose failure is reported to the parent. The result is valid until the next call.
func (p *childProgram) addCall(stage childStage, number int64, arguments ...uintptr) *childStep {
	step := childStep{number: number, failureIndex: reportIndex, stage: stage}
	copy(step.arguments[:], arguments)
	p.steps = append(p.steps, step)
	return &p.steps[len(p.steps)-1]
}

// addLoop adds a call for each first argument up to lastArgument, and ignores its failures.
func (p *childProgram) addLoop(lastArgument uintptr, number int64, arguments ...uintptr) {
	step := p.addCall(0, number, arguments...)
	step.lastArgument, step.minResult = lastArgument, anyResult
}

// addPermitRead ends the child if its parent has closed the socket.
func (p *childProgram) addPermitRead() {
	step := p.addCall(stagePermit, unix.SYS_READ, controlDescriptor, pinAddress(p, &p.permit), unsafe.Sizeof(p.permit))
	step.minResult, step.failureIndex = int64(unsafe.Sizeof(p.permit)), exitIndex
}

// newChildProgram gives the child sources[n] as its descriptor n, and skips negative entries. The others are above
// controlDescriptor. The child does nothing of note before it has read a first permit. The caller must fork it.
func newChildProgram(c command, sources [controlDescriptor + 1]int) (*childProgram, error) {
	const typicalStepCount = 24
	path, pathErr := syscall.BytePtrFromString(c.path)
	directory, directoryErr := syscall.BytePtrFromString(c.directory)
	arguments, argumentsErr := syscall.SlicePtrFromStrings(c.arguments)
	environment, environmentErr := syscall.SlicePtrFromStrings(c.environment)
	if errors.Join(pathErr, directoryErr, argumentsErr, environmentErr) != nil {
		return nil, errors.New("command, env or working_directory contains a NUL byte")
	}
	limits := getDescriptorLimits()
	p := &childProgram{steps: make([]childStep, 0, typicalStepCount), usesMemory: 1}
	p.addLoop(0, unix.SYS_WRITE, controlDescriptor, pinAddress(p, &p.failure), unsafe.Sizeof(p.failure))
	p.addLoop(0, unix.SYS_EXIT_GROUP, statusNotExecuted)

	for target, source := range sources {
		flags := uintptr(0)
		if target == controlDescriptor && c.wrappedPath == "" || source < 0 {
			source, flags = sources[controlDescriptor], unix.O_CLOEXEC
		}
		p.addCall(stageDescriptors, unix.SYS_DUP3, uintptr(source), uintptr(target), flags)
	}
	// A child that blocks must not hold the agent's lock, listeners and connections.
	if hasCloseRange() {
		p.addCall(stageDescriptors, unix.SYS_CLOSE_RANGE, controlDescriptor+1, math.MaxUint32)
	} else {
		p.addLoop(uintptr(limits.raised.Cur), unix.SYS_CLOSE, controlDescriptor+1)
	}
	p.addPermitRead()

	if !c.keepsSession {
		p.addCall(stageSession, unix.SYS_SETSID)
	}
	p.addCall(stageDescriptors, unix.SYS_PRLIMIT64, 0, unix.RLIMIT_NOFILE, pinAddress(p, &limits.original))
	if user := c.credential; user != nil {
		groups := append([]uint32{0}, user.Groups...)[1:] // never nil
		p.addCall(stageCredentials, unix.SYS_SETGROUPS, uintptr(len(groups)), pinAddress(p, unsafe.SliceData(groups)))
		p.addCall(stageCredentials, unix.SYS_SETGID, uintptr(user.Gid))
		p.addCall(stageCredentials, unix.SYS_SETUID, uintptr(user.Uid))
	}
	p.addCall(stageDirectory, unix.SYS_CHDIR, pinAddress(p, directory))
	// SIG_IGN discards a signal that is pending for the agent's process group. SIG_DFL follows.
	for _, action := range []*[4]uint64{{1}, {0}} { // each a struct sigaction
		p.addLoop(signalCount, unix.SYS_RT_SIGACTION, 1, pinAddress(p, action), 0, signalSetBytes)
	}
	p.addLoop(0, unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, pinAddress(p, new(uint64)), 0, signalSetBytes)

	requestIndex := int64(len(p.steps))
	p.addLoop(0, unix.SYS_WRITE, controlDescriptor, pinAddress(p, &childMessage{Stage: stagePermit}), unsafe.Sizeof(p.failure))
	p.addPermitRead()
	p.addCall(stagePermit, unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, pinAddress(p, &p.now))
	p.addCall(stagePermit, checkPermit).failureIndex = requestIndex
	p.addCall(stageExec, unix.SYS_EXECVE, pinAddress(p, path), pinAddress(p, &arguments[0]), pinAddress(p, &environment[0]))
	return p, nil
}

// fork returns at once. The caller keeps p until tryRelease succeeds.
func (p *childProgram) fork() (pid, pidfd int, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// No handler of the runtime may run in the child.
	var all, original unix.Sigset_t
	for index := range all.Val {
		all.Val[index] = ^all.Val[index]
	}
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &all, &original)  // cannot fail with valid arguments
	defer unix.PthreadSigmask(unix.SIG_SETMASK, &original, nil) //nolint:errcheck // as the call above
	if pid = cloneAndInterpret(unix.CLONE_VM|unix.CLONE_PIDFD|unix.CLONE_CHILD_CLEARTID|uintptr(unix.SIGCHLD), p); pid < 0 {
		p.usesMemory = 0
		return 0, 0, syscall.Errno(-pid)
	}
	return pid, int(p.pidfd), nil
}

// tryRelease unpins p and returns true if no child uses it any longer.
func (p *childProgram) tryRelease() bool {
	if atomic.LoadInt32(&p.usesMemory) != 0 {
		return false
	}
	p.pinner.Unpin()
	return true
}
