// Package fork starts child processes without blocking the caller, and is the wrapper of commands that exit.
//
// syscall.ForkExec uses vfork: until the child's chdir and execve return, the caller's thread holds its processor, and the
// next garbage collection stops the whole agent. A fork copies the page tables, and makes the agent fault on each page that
// it then writes. So a child shares the agent's memory and runs beside it (journal/launch-cost.md). It has no stack and runs
// no Go code: cloneAndInterpret follows a list of steps, and the child writes only to its Program.
package fork

import (
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	// ExtraDescriptor follows the command's standard streams.
	ExtraDescriptor = 3
	// ControlDescriptor is the child's end of a SOCK_SEQPACKET socket, on which it sends Messages and reads permits.
	// A permit is the time of CLOCK_BOOTTIME, as an int64 of nanoseconds, until which the child may call execve.
	ControlDescriptor = ExtraDescriptor + 1

	signalCount       = 64
	signalSetBytes    = signalCount / 8
	statusNotExecuted = 127
	// Package syscall lacks these. They are the same on amd64 and arm64.
	sysCloseRange, sigSetMask, clockBootTime = 436, 2, 7
	// checkPermit is a step.number that fails if Program.now is after Program.permit.
	checkPermit = -1
	// anyResult is the step.minResult of a call that may fail.
	anyResult = math.MinInt64
)

// A signalAction is a struct sigaction, which begins with one of the handlers below.
type signalAction [4]uint64

const defaultSignal, ignoreSignal = 0, 1 // SIG_DFL, SIG_IGN

var errNulByte = errors.New("command, env or working_directory contains a NUL byte")

// A Stage is a step of the child before its command runs.
type Stage uint32

// StagePermit is the wait for a permit.
const (
	stageDescriptors Stage = iota
	stageSession
	stageCredentials
	stageDirectory
	stagePriority
	StagePermit
	stageExpiry
	stageExec
)

func (s Stage) String() string {
	return [...]string{"dup", "setsid", "setuid", "chdir", "reset the priority", "wait for the agent", "check the permit", "execve"}[s]
}

// A Message is a failure, or with StagePermit and no error, a request for a permit.
type Message struct {
	Stage Stage
	Errno uint32
}

// A Command describes a child that leads a new session.
type Command struct {
	Path, Directory        string
	Arguments, Environment []string
	Credential             *syscall.Credential // nil for the parent's user
	IsWrapper              bool                // it keeps ControlDescriptor across its execve
	Protection             Protection
	// Descriptors[n] becomes the child's descriptor n. Each is above ControlDescriptor, or negative for none.
	Descriptors [ControlDescriptor + 1]int
}

// A step is one system call of the child. The next element of Program.steps follows it, unless it fails.
type step struct {
	number    int64
	arguments [4]uintptr
	// lastArgument, if above arguments[0], repeats the call for each first argument up to it.
	lastArgument uintptr
	minResult    int64 // a lower result is a failure, and the kernel returns -errno
	failureIndex int64 // of the step that follows a failure
	stage        Stage
}

// A Program holds all the memory that the child uses. It stays pinned until TryRelease succeeds.
type Program struct {
	steps      []step
	failure    Message // of the latest failed step
	permit     int64
	now        syscall.Timespec
	pidfd      int32
	usesMemory int32 // the kernel clears it when the child executes or exits
	usesVfork  bool
	pinner     runtime.Pinner
}

// cloneAndInterpret returns the PID of the child or -errno, and only in the parent. Signals must be blocked.
func cloneAndInterpret(flags uintptr, program *Program) int

// descriptorLimits holds the RLIMIT_NOFILE with which this process started, and the one to which Go has raised it.
type descriptorLimits struct{ original, raised syscall.Rlimit }

// getDescriptorLimits relies on syscall.Exec, which restores the original limit also if it fails.
// Go has no other way to read it, and a program that uses select needs it.
var getDescriptorLimits = sync.OnceValue(func() (limits descriptorLimits) {
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limits.raised) // none of these fails with valid arguments
	_ = syscall.Exec("", nil, nil)
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limits.original)
	_ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limits.raised)
	return limits
})

// getTimerSlack returns the timer slack of the first caller's thread. A child would inherit that of the thread which starts it.
var getTimerSlack = sync.OnceValue(func() uintptr {
	slack, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0) // cannot fail
	return slack
})

// Initialize saves the RLIMIT_NOFILE and timer slack that children get. It lowers that limit for a moment, so it belongs
// before the process opens many files.
func Initialize() {
	getDescriptorLimits()
	getTimerSlack()
}

// hasCloseRange is false before Linux 5.9. The call fails with EINVAL for an empty range.
var hasCloseRange = sync.OnceValue(func() bool {
	_, _, errno := syscall.RawSyscall(sysCloseRange, 1, 0, 0)
	return errno == syscall.EINVAL
})

func pinAddress[T any](p *Program, pointer *T) uintptr {
	p.pinner.Pin(pointer)
	return uintptr(unsafe.Pointer(pointer))
}

// The steps that end a child come first, so that the others know their indexes.
const (
	reportIndex = iota
	exitIndex
	entryIndex
)

func newEmptyProgram() *Program {
	const typicalStepCount = 24
	p := &Program{steps: make([]step, 0, typicalStepCount), usesMemory: notStarted}
	p.addSend(&p.failure)
	p.addLoop(0, syscall.SYS_EXIT_GROUP, statusNotExecuted)
	return p
}

// addCall adds a step whose failure is reported to the parent. The result is valid until the next call.
func (p *Program) addCall(stage Stage, number int64, arguments ...uintptr) *step {
	added := step{number: number, failureIndex: reportIndex, stage: stage}
	copy(added.arguments[:], arguments)
	p.steps = append(p.steps, added)
	return &p.steps[len(p.steps)-1]
}

// addLoop adds a call for each first argument up to lastArgument, and ignores its failures.
func (p *Program) addLoop(lastArgument uintptr, number int64, arguments ...uintptr) {
	added := p.addCall(0, number, arguments...)
	added.lastArgument, added.minResult = lastArgument, anyResult
}

func (p *Program) addSend(message *Message) {
	p.addLoop(0, syscall.SYS_SENDTO, ControlDescriptor, pinAddress(p, message), unsafe.Sizeof(*message), syscall.MSG_NOSIGNAL)
}

// addPermitRead ends the child if the agent has closed the socket.
func (p *Program) addPermitRead() {
	added := p.addCall(StagePermit, syscall.SYS_READ, ControlDescriptor, pinAddress(p, &p.permit), unsafe.Sizeof(p.permit))
	added.minResult, added.failureIndex = int64(unsafe.Sizeof(p.permit)), exitIndex
}

// addExec adds the last steps, which request permits until one is in time. It releases p after an error.
func (p *Program) addExec(path string, arguments, environment []string) error {
	pathPointer, pathErr := syscall.BytePtrFromString(path)
	argumentPointers, argumentsErr := syscall.SlicePtrFromStrings(arguments)
	environmentPointers, environmentErr := syscall.SlicePtrFromStrings(environment)
	if errors.Join(pathErr, argumentsErr, environmentErr) != nil {
		p.pinner.Unpin()
		return errNulByte
	}
	p.addCall(stageDescriptors, syscall.SYS_PRLIMIT64, 0, syscall.RLIMIT_NOFILE, pinAddress(p, new(getDescriptorLimits().original)))
	// SIG_IGN discards a signal that is pending for the parent's process group.
	for _, handler := range []uint64{ignoreSignal, defaultSignal} {
		p.addLoop(signalCount, syscall.SYS_RT_SIGACTION, 1, pinAddress(p, &signalAction{handler}), 0, signalSetBytes)
	}
	p.addLoop(0, syscall.SYS_RT_SIGPROCMASK, sigSetMask, pinAddress(p, new(uint64)), 0, signalSetBytes)

	requestIndex := int64(len(p.steps))
	p.addSend(&Message{Stage: StagePermit})
	p.addPermitRead()
	p.addCall(stageExpiry, syscall.SYS_CLOCK_GETTIME, clockBootTime, pinAddress(p, &p.now))
	p.addCall(stageExpiry, checkPermit).failureIndex = requestIndex
	p.addCall(stageExec, syscall.SYS_EXECVE, pinAddress(p, pathPointer), pinAddress(p, &argumentPointers[0]), pinAddress(p, &environmentPointers[0]))
	return nil
}

// NewProgram returns a program that the caller must start. Its child does nothing of note before it has read a first
// permit, whose value it ignores. Its signals are blocked until it requests the next.
func NewProgram(c Command) (*Program, error) {
	directory, err := syscall.BytePtrFromString(c.Directory)
	if err != nil {
		return nil, errNulByte
	}
	p := newEmptyProgram()
	if c.Protection.HasNegativeOOMScore {
		p.addStartSignal()
	}
	for target, source := range c.Descriptors {
		flags := uintptr(0)
		if target == ControlDescriptor && !c.IsWrapper || source < 0 {
			source, flags = c.Descriptors[ControlDescriptor], syscall.O_CLOEXEC
		}
		p.addCall(stageDescriptors, syscall.SYS_DUP3, uintptr(source), uintptr(target), flags)
	}
	// A child that blocks must not hold the agent's lock, listeners and connections.
	if hasCloseRange() {
		p.addCall(stageDescriptors, sysCloseRange, ControlDescriptor+1, math.MaxUint32)
	} else {
		p.addLoop(uintptr(getDescriptorLimits().raised.Cur), syscall.SYS_CLOSE, ControlDescriptor+1)
	}
	p.addPermitRead()
	p.addCall(stageSession, syscall.SYS_SETSID)
	p.addLoop(0, syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, getTimerSlack())
	if c.Protection.HasNegativeOOMScore {
		p.addOOMScoreReset()
	}
	if user := c.Credential; user != nil {
		groups := append([]uint32{0}, user.Groups...)[1:] // never nil
		p.addCall(stageCredentials, syscall.SYS_SETGROUPS, uintptr(len(groups)), pinAddress(p, unsafe.SliceData(groups)))
		p.addCall(stageCredentials, syscall.SYS_SETGID, uintptr(user.Gid))
		p.addCall(stageCredentials, syscall.SYS_SETUID, uintptr(user.Uid))
	}
	p.addCall(stageDirectory, syscall.SYS_CHDIR, pinAddress(p, directory))
	p.addPriorityReset(c.Protection)
	return p, p.addExec(c.Path, c.Arguments, c.Environment)
}

// Start returns at once. The caller keeps p until TryRelease succeeds, also after an error.
func (p *Program) Start() (pid, pidfd int, err error) {
	if p.usesVfork {
		pid = p.vfork()
	} else {
		pid = p.clone(0)
	}
	if pid < 0 {
		return 0, 0, syscall.Errno(-pid)
	}
	return pid, int(p.pidfd), nil
}

// clone returns the child's PID or -errno.
func (p *Program) clone(flags uintptr) (pid int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// No handler of the runtime may run in the child.
	defer setSignalMask(setSignalMask(math.MaxUint64))
	flags |= syscall.CLONE_VM | syscall.CLONE_PIDFD | syscall.CLONE_CHILD_CLEARTID | uintptr(syscall.SIGCHLD)
	if p.usesVfork {
		pid = cloneBlocking(flags, p)
	} else {
		pid = cloneAndInterpret(flags, p)
	}
	if pid < 0 {
		atomic.StoreInt32(&p.usesMemory, 0)
	}
	return pid
}

func setSignalMask(mask uint64) (former uint64) {
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, sigSetMask, uintptr(unsafe.Pointer(&mask)), uintptr(unsafe.Pointer(&former)), signalSetBytes, 0, 0) // valid arguments
	return former
}

// TryRelease unpins p and returns true if no child uses it any longer.
func (p *Program) TryRelease() bool {
	if atomic.LoadInt32(&p.usesMemory) != 0 {
		return false
	}
	p.pinner.Unpin()
	return true
}
