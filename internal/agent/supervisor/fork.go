package supervisor

import (
	"errors"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

// syscall.ForkExec uses vfork: until the child's chdir and execve return, the caller's thread holds
// its processor, and the next garbage collection stops the whole agent. This file forks a child with
// its own memory instead, and waits for it on a socket (journal/launch-isolation.md).

const (
	// controlDescriptor is the child's end of that socket. The lower ones are the command's.
	controlDescriptor = extraDescriptor + 1
	signalCount       = 64
	signalSetBytes    = signalCount / 8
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

// A childCall is one system call of the child.
type childCall struct {
	stage     childStage
	number    uintptr
	arguments [3]uintptr
}

// A childProgram holds all the memory that the child uses, since it can neither allocate nor grow its stack.
type childProgram struct {
	descriptorCalls []childCall
	setupCalls      []childCall
	descriptorLimit uintptr
	path            *byte
	arguments       []*byte
	environment     []*byte
	pinner          runtime.Pinner // of what the calls name by address

	defaultAction [4]uint64 // a struct sigaction for SIG_DFL
	noSignals     uint64
	message       childMessage
	permit        clock.Instant
	now           unix.Timespec
}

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

func pinAddress[T any](pinner *runtime.Pinner, pointer *T) uintptr {
	pinner.Pin(pointer)
	return uintptr(unsafe.Pointer(pointer))
}

// newChildProgram gives the child sources[n] as its descriptor n, and skips negative entries. The
// others are above controlDescriptor. The caller unpins the result.
func newChildProgram(c command, sources [controlDescriptor + 1]int) (*childProgram, error) {
	path, pathErr := syscall.BytePtrFromString(c.path)
	directory, directoryErr := syscall.BytePtrFromString(c.directory)
	arguments, argumentsErr := syscall.SlicePtrFromStrings(c.arguments)
	environment, environmentErr := syscall.SlicePtrFromStrings(c.environment)
	if errors.Join(pathErr, directoryErr, argumentsErr, environmentErr) != nil {
		return nil, errors.New("command, env or working_directory contains a NUL byte")
	}
	limits := getDescriptorLimits()
	p := &childProgram{path: path, arguments: arguments, environment: environment, descriptorLimit: uintptr(limits.raised.Cur)}
	for target, source := range sources {
		flags := uintptr(0)
		if target == controlDescriptor && c.wrappedPath == "" || source < 0 {
			source, flags = sources[controlDescriptor], unix.O_CLOEXEC
		}
		p.descriptorCalls = append(p.descriptorCalls, childCall{stageDescriptors, unix.SYS_DUP3, [3]uintptr{uintptr(source), uintptr(target), flags}})
	}
	add := func(stage childStage, number, first, second, third uintptr) {
		p.setupCalls = append(p.setupCalls, childCall{stage, number, [3]uintptr{first, second, third}})
	}
	if !c.keepsSession {
		add(stageSession, unix.SYS_SETSID, 0, 0, 0)
	}
	add(stageDescriptors, unix.SYS_PRLIMIT64, 0, unix.RLIMIT_NOFILE, pinAddress(&p.pinner, &limits.original))
	if user := c.credential; user != nil {
		groups := append([]uint32{0}, user.Groups...)[1:] // never nil
		add(stageCredentials, unix.SYS_SETGROUPS, uintptr(len(groups)), pinAddress(&p.pinner, unsafe.SliceData(groups)), 0)
		add(stageCredentials, unix.SYS_SETGID, uintptr(user.Gid), 0, 0)
		add(stageCredentials, unix.SYS_SETUID, uintptr(user.Uid), 0, 0)
	}
	add(stageDirectory, unix.SYS_CHDIR, pinAddress(&p.pinner, directory), 0, 0)
	return p, nil
}

// fork returns at once. The child does nothing of note before it has read a first permit, and exits if
// its parent closes the socket.
func (p *childProgram) fork() (pid, pidfd int, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// No handler of the runtime may run in the child.
	var all, original unix.Sigset_t
	for index := range all.Val {
		all.Val[index] = ^all.Val[index]
	}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &original); err != nil {
		return 0, 0, err
	}
	defer unix.PthreadSigmask(unix.SIG_SETMASK, &original, nil) //nolint:errcheck // as the call above
	var descriptor int32
	result, errno := p.cloneAndRun(&descriptor)
	if errno != 0 {
		return 0, 0, errno
	}
	return int(result), int(descriptor), nil
}

// cloneAndRun returns only in the parent. It and its callees must not enter the runtime. They call no
// deeper than RawSyscall6, so that their frames fit the nosplit limit also in a build without optimization.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (p *childProgram) cloneAndRun(pidfd *int32) (uintptr, syscall.Errno) {
	pid, _, errno := syscall.RawSyscall6(unix.SYS_CLONE, unix.CLONE_PIDFD|uintptr(unix.SIGCHLD), 0, uintptr(unsafe.Pointer(pidfd)), 0, 0, 0)
	if pid != 0 || errno != 0 {
		return pid, errno
	}
	if p.runCalls(p.descriptorCalls) {
		p.closeDescriptors()
		if p.readPermit() && p.runCalls(p.setupCalls) {
			p.resetSignals()
			p.message.Stage = stagePermit
			for p.sendMessage(); p.readPermit() && p.tryExec(); {
				p.sendMessage()
			}
		}
	}
	if p.message.Errno != 0 {
		p.sendMessage()
	}
	for {
		exitChild()
	}
}

// runCalls returns false after a failure, which it stores in p.message.
//
//go:nosplit
//go:norace
func (p *childProgram) runCalls(calls []childCall) bool {
	for index := range calls {
		call := &calls[index]
		if _, _, errno := syscall.RawSyscall6(call.number, call.arguments[0], call.arguments[1], call.arguments[2], 0, 0, 0); errno != 0 {
			p.message = childMessage{call.stage, uint32(errno)}
			return false
		}
	}
	return true
}

// closeDescriptors keeps a child that blocks from holding the agent's lock, listeners and connections.
//
//go:nosplit
//go:norace
func (p *childProgram) closeDescriptors() {
	if _, _, errno := syscall.RawSyscall6(unix.SYS_CLOSE_RANGE, controlDescriptor+1, uintptr(^uint32(0)), 0, 0, 0, 0); errno != 0 {
		for descriptor := uintptr(controlDescriptor + 1); descriptor < p.descriptorLimit; descriptor++ { // before Linux 5.9
			_, _, _ = syscall.RawSyscall6(unix.SYS_CLOSE, descriptor, 0, 0, 0, 0, 0)
		}
	}
}

// resetSignals first ignores each signal, which discards one that is pending for the agent's process group.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (p *childProgram) resetSignals() {
	for signal := uintptr(1); signal <= signalCount; signal++ {
		for p.defaultAction[0] = 2; p.defaultAction[0] > 0; {
			p.defaultAction[0]-- // SIG_IGN, then SIG_DFL
			_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGACTION, signal, uintptr(unsafe.Pointer(&p.defaultAction)), 0, signalSetBytes, 0, 0)
		}
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, uintptr(unsafe.Pointer(&p.noSignals)), 0, signalSetBytes, 0, 0)
}

// tryExec returns true if the permit has expired, and false after a failure, which it stores in p.message.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (p *childProgram) tryExec() (needsPermit bool) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&p.now)), 0, 0, 0, 0)
	if clock.Instant(p.now.Sec*1e9+p.now.Nsec) > p.permit {
		return true
	}
	_, _, errno := syscall.RawSyscall6(unix.SYS_EXECVE, uintptr(unsafe.Pointer(p.path)),
		uintptr(unsafe.Pointer(&p.arguments[0])), uintptr(unsafe.Pointer(&p.environment[0])), 0, 0, 0)
	p.message = childMessage{stageExec, uint32(errno)}
	return false
}

//go:nosplit
//go:norace
//go:nocheckptr
func (p *childProgram) sendMessage() {
	_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, controlDescriptor, uintptr(unsafe.Pointer(&p.message)), unsafe.Sizeof(p.message), 0, 0, 0)
}

// readPermit returns false if the parent has closed the socket.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (p *childProgram) readPermit() bool {
	length, _, _ := syscall.RawSyscall6(unix.SYS_READ, controlDescriptor, uintptr(unsafe.Pointer(&p.permit)), unsafe.Sizeof(p.permit), 0, 0, 0)
	return length == unsafe.Sizeof(p.permit)
}

//go:nosplit
//go:norace
func exitChild() {
	const statusNotExecuted = 127
	_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, statusNotExecuted, 0, 0, 0, 0, 0)
}
