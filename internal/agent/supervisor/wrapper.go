package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// wrapperName is the argv[0] under which this executable acts as the wrapper. Only a parent can
// read an exit status, so the wrapper saves a command's success for an agent that restarts.
const wrapperName = "lumen-wrapper"

// The dispatch is in init so that every executable that can call Open, tests included, has it.
func init() {
	if len(os.Args) > 4 && os.Args[0] == wrapperName {
		os.Exit(runWrapper(os.Args[1], os.Args[2], os.Args[3], os.Args[4:]))
	}
}

// wrapCommand returns a command that runs c and, if c exits with status 0, writes token to successPath.
// The caller closes its extraFile.
func wrapCommand(c command, successPath, token string) command {
	if c.credential != nil {
		// Another user cannot reach the state directory. If this fails, the wrapper logs the cause.
		if file, err := os.OpenFile(successPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode); err == nil {
			_ = file.Chown(int(c.credential.Uid), -1)
			c.extraFile, successPath = file, fmt.Sprint("/proc/self/fd/", extraDescriptor)
		}
	}
	c.arguments = append([]string{wrapperName, successPath, token, c.path}, c.arguments...)
	c.path = "/proc/self/exe" // valid even after the agent's executable was replaced
	return c
}

func runWrapper(successPath, token, path string, arguments []string) (exitStatus int) {
	// Signals to the process group are for the command. Unlike Ignore, Notify is not inherited.
	signal.Notify(make(chan os.Signal, 1), unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT)
	unix.CloseOnExec(extraDescriptor)
	child := exec.Cmd{Path: path, Args: arguments, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	if err := child.Start(); err != nil {
		fmt.Fprintf(os.Stderr, "%s: fork and exec: %v\n", wrapperName, errors.Unwrap(err)) // the log must not show the command
		return 1
	}
	if err := child.Wait(); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", wrapperName, err)
		if status := child.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
			return 128 + int(status.Signal()) // as a shell reports it
		}
		return child.ProcessState.ExitCode()
	}
	if err := os.WriteFile(successPath, []byte(token), fileMode); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", wrapperName, err)
	}
	return 0
}

func (a *attempt) formatSuccessToken() string {
	return fmt.Sprintf("version=%d boot_id=%s marker=%x", recordVersion, a.supervisor.config.BootID, a.tree.marker.encode())
}

// hasSavedSuccess reports whether the wrapper of this attempt saw its command exit with status 0.
func (a *attempt) hasSavedSuccess() bool {
	content, err := os.ReadFile(a.paths.success)
	return err == nil && string(content) == a.formatSuccessToken()
}
