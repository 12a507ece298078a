package supervisor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/manifest"
)

// wrapperName is the argv[0] under which this executable acts as the wrapper. Only a parent can
// read an exit status, so the wrapper saves a command's success for an agent that restarts.
const wrapperName = "lumen-wrapper"

const (
	selfExecutable = "/proc/self/exe" // valid even after the agent's executable was replaced
	// successAssignment is how the wrapper tells the state holder.
	successAssignment = "X_LUMEN_SUCCESS=1"
	// successTimeout bounds the wrapper's wait for the holder, and the agent's for what the holder passes on.
	successTimeout = 2 * time.Second
)

// The dispatch is in init so that every executable that can call Open, tests included, has it.
func init() {
	if len(os.Args) > 5 && os.Args[0] == wrapperName {
		os.Exit(runWrapper(os.Args[1], os.Args[2], os.Args[3], os.Args[4], os.Args[5:]))
	}
}

// wrapCommand returns a command that runs c and, if c exits with status 0, tells the state holder, or else
// writes the success file. The caller closes its extraFile.
func (a *attempt) wrapCommand(c command) command {
	successPath := a.paths.success
	if c.credential != nil {
		// Another user cannot reach the state directory. If this fails, the wrapper logs the cause.
		if file, err := os.OpenFile(successPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode); err == nil {
			_ = file.Chown(int(c.credential.Uid), -1)
			c.extraFile, successPath = file, fmt.Sprint("/proc/self/fd/", extraDescriptor)
		}
	}
	c.arguments = append([]string{wrapperName, a.supervisor.holder.getNotifyName(), successPath, a.formatSuccessToken(), c.path}, c.arguments...)
	c.path, c.wrappedPath = selfExecutable, c.path
	return c
}

func isWrapper(pid int) bool {
	return bytes.HasPrefix(readCommandLine(pid), []byte(wrapperName+"\x00"))
}

func runWrapper(socketName, successPath, token, path string, arguments []string) (exitStatus int) {
	// Signals to the process group are for the command. Unlike Ignore, Notify is not inherited.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT)
	child, err := startPermitted(path, arguments)
	if errors.Is(err, errPermitRefused) {
		writeResult(successPath, abandonedPrefix+token)
		return 1
	} else if err != nil {
		fmt.Fprintf(os.Stderr, "%s: fork and exec: %v\n", wrapperName, err)
		return 1
	}
	if len(signals) > 0 { // its sender may not have seen the child
		child.sendSignal((<-signals).(unix.Signal))
	}
	var status unix.WaitStatus
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Wait4(child.pid, &status, 0, nil)
	}
	if err = cmp.Or(err, convertWaitStatus(status)); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", wrapperName, err)
		if status.Signaled() {
			return 128 + int(status.Signal()) // as a shell reports it
		}
		return max(status.ExitStatus(), 1)
	}
	if notifySuccess(socketName) != nil {
		writeResult(successPath, token)
	}
	return 0
}

func writeResult(path, result string) {
	if err := os.WriteFile(path, []byte(result), fileMode); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", wrapperName, err)
	}
}

// notifySuccess returns nil once the state holder has handled the message, as sd_notify_barrier does.
func notifySuccess(socketName string) error {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	address := &unix.SockaddrUnix{Name: socketName}
	err = errors.Join(
		unix.Sendto(socket, []byte(successAssignment), unix.MSG_DONTWAIT, address),
		unix.Sendmsg(socket, []byte("BARRIER=1"), unix.UnixRights(int(writer.Fd())), address, unix.MSG_DONTWAIT),
		writer.Close(), reader.SetReadDeadline(time.Now().Add(successTimeout)))
	if err == nil {
		_, err = io.ReadAll(reader)
	}
	return err
}

func (a *attempt) formatSuccessToken() string {
	return fmt.Sprintf("version=%d boot_id=%s marker=%x", recordVersion, a.supervisor.config.BootID, a.tree.marker.encode())
}

// hasSavedSuccess reports whether the wrapper of this attempt saw its command exit with status 0.
func (a *attempt) hasSavedSuccess() bool {
	if a.record.HasSucceeded || a.getNotification().HasSucceeded {
		return true
	}
	content, err := os.ReadFile(a.paths.success)
	return err == nil && string(content) == a.formatSuccessToken()
}

// collectSuccess releases the exited main process and reports whether its status was 0.
func (a *attempt) collectSuccess() bool {
	hasSucceeded := a.tree.release()
	if !a.tree.isChild && !a.record.HasSucceeded && !a.record.WasReady && a.spec.Type != manifest.TypeDaemon && a.spec.Type != manifest.TypeGated {
		select {
		case <-a.succeeded.done:
		case <-time.After(successTimeout):
		}
		hasSucceeded = a.hasSavedSuccess()
	}
	if hasSucceeded && !a.record.HasSucceeded {
		a.record.HasSucceeded = true
		a.saveRecord()
	}
	return a.record.HasSucceeded
}
