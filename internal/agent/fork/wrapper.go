package fork

import (
	"errors"
	"strconv"
	"syscall"
	"time"
	"unsafe"
)

// Only a parent can read an exit status, so the wrapper saves a command's success for an agent that restarts.
// Its arguments are: the notify socket, the success file, the token, the command's path, and the command's arguments.
// Its child requests permits on the inherited ControlDescriptor.
const (
	// WrapperName is the argv[0] under which this executable acts as the wrapper.
	WrapperName = "lumen-wrapper"
	// SuccessAssignment is how the wrapper tells the state holder. If that fails, it writes the token to the success file.
	SuccessAssignment = "X_LUMEN_SUCCESS=1"
	// SuccessTimeout bounds each of the wrapper's waits for the holder, and the agent's for what the holder passes on.
	SuccessTimeout = 2 * time.Second
	// AbandonedPrefix precedes the token in the success file of a command that has got no permit.
	AbandonedPrefix = "abandoned "
)

// Go initializes the packages whose imports are ready in the order of their paths. This one depends on neither os nor
// unicode, so the wrapper runs before all that do, which are most of the start of the executable.
func init() {
	if arguments := readArguments(); len(arguments) > 5 && arguments[0] == WrapperName {
		syscall.Exit(runWrapper(arguments[1], arguments[2], arguments[3], arguments[4], arguments[5:]))
	}
}

// readArguments returns os.Args, or nothing without /proc.
func readArguments() (arguments []string) {
	descriptor, err := syscall.Open("/proc/self/cmdline", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer syscall.Close(descriptor)
	var argument []byte
	for chunk := make([]byte, 1024); ; {
		length, err := syscall.Read(descriptor, chunk)
		if err != nil {
			return nil
		} else if length == 0 {
			return arguments
		}
		for _, character := range chunk[:length] {
			if character == 0 {
				arguments, argument = append(arguments, string(argument)), argument[:0]
			} else {
				argument = append(argument, character)
			}
		}
	}
}

func runWrapper(socketName, successPath, token, path string, arguments []string) (exitStatus int) {
	// Signals to the process group are for the command.
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT} {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(&signalAction{ignoreSignal})), 0, signalSetBytes, 0, 0) // valid arguments
	}
	status, failure, err := runCommand(path, arguments)
	switch {
	case err != nil:
		logError("fork", err)
		return 1
	case failure.Stage == StagePermit:
		writeResult(successPath, AbandonedPrefix+token)
		return 1
	case failure.Errno != 0 && failure.Stage != stageExpiry:
		logError(failure.Stage.String(), syscall.Errno(failure.Errno))
		return 1
	}
	if err := ConvertWaitStatus(status); err != nil {
		logError("command", err)
		if status.Signaled() {
			return 128 + int(status.Signal()) // as a shell reports it
		}
		return status.ExitStatus()
	}
	if notifySuccess(socketName) != nil {
		writeResult(successPath, token)
	}
	return 0
}

// runCommand returns after the exit of the child. failure is that of its last failed step, if any.
func runCommand(path string, arguments []string) (status syscall.WaitStatus, failure Message, err error) {
	syscall.CloseOnExec(ExtraDescriptor)
	syscall.CloseOnExec(ControlDescriptor)
	p := newEmptyProgram()
	p.steps[reportIndex] = p.steps[exitIndex] // a failure is the wrapper's to report
	if err := p.addExec(path, arguments, syscall.Environ()); err != nil {
		return 0, failure, err
	}
	defer p.TryRelease()
	pid, _, err := p.Start()
	syscall.Close(ControlDescriptor)
	if err != nil {
		return 0, failure, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(pid, &status, 0, nil)
	}
	return status, p.failure, err
}

// ConvertWaitStatus returns nil for exit status 0.
func ConvertWaitStatus(status syscall.WaitStatus) error {
	switch {
	case status.Signaled():
		return errors.New("killed by signal " + strconv.Itoa(int(status.Signal())) + " (" + status.Signal().String() + ")")
	case status.ExitStatus() != 0:
		return errors.New("exit status " + strconv.Itoa(status.ExitStatus()))
	}
	return nil
}

func logError(operation string, err error) {
	_, _ = syscall.Write(syscall.Stderr, []byte(WrapperName+": "+operation+": "+err.Error()+"\n"))
}

func writeResult(path, result string) {
	descriptor, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_TRUNC|syscall.O_CLOEXEC, 0o600)
	if err == nil {
		_, err = syscall.Write(descriptor, []byte(result))
		err = errors.Join(err, syscall.Close(descriptor))
	}
	if err != nil {
		logError("write "+path, err)
	}
}

// notifySuccess returns nil once the state holder has written the success file, so that either may be lost. The exit of the wrapper
// must not wait for the disk, so it also suffices that a holder still answers after SuccessTimeout. That exit closes the descriptors.
func notifySuccess(socketName string) error {
	socket, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
	address := &syscall.SockaddrUnix{Name: socketName}
	// The kernel chooses the name for the holder's reply.
	if err := errors.Join(err, syscall.Bind(socket, &syscall.SockaddrUnix{}), sendSuccess(socket, address)); err != nil || awaitInput(socket) {
		return err
	}
	return sendSuccess(socket, address)
}

// sendSuccess returns nil once the state holder has handled the message, as sd_notify_barrier does.
func sendSuccess(socket int, address *syscall.SockaddrUnix) error {
	var barrier [2]int
	if err := syscall.Pipe2(barrier[:], syscall.O_CLOEXEC); err != nil {
		return err
	}
	if err := errors.Join(
		syscall.Sendto(socket, []byte(SuccessAssignment), syscall.MSG_DONTWAIT, address),
		syscall.Sendmsg(socket, []byte("BARRIER=1"), syscall.UnixRights(barrier[1]), address, syscall.MSG_DONTWAIT),
		syscall.Close(barrier[1])); err != nil {
		return err
	}
	if !awaitInput(barrier[0]) {
		return syscall.ETIMEDOUT
	}
	return syscall.Connect(socket, address) // the death of the socket's last owner closes the barrier too
}

// awaitInput reports whether descriptor has data or a hang-up within SuccessTimeout.
func awaitInput(descriptor int) bool {
	const pollIn = 1
	remaining := syscall.NsecToTimespec(int64(SuccessTimeout)) // the kernel updates it
	request := [2]int32{int32(descriptor), pollIn}             // a struct pollfd, little-endian
	for {
		if count, _, errno := syscall.Syscall6(syscall.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&remaining)), 0, 0, 0); errno != syscall.EINTR {
			return count == 1
		}
	}
}
