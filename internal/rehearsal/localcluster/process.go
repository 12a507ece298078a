// Package localcluster runs the processes of a whole cluster on one Linux host. Drills, load tests,
// benchmarks and the tests of real daemons all launch through it.
package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"syscall"
)

// LogFile is the name of the log in the directory of each process of a drill or load test.
const LogFile = "lumen.log"

// Command describes a child process, which is killed if its parent ends.
type Command struct {
	Executable string
	Arguments  []string // from argv[0]
	// Environment holds defaults, which the parent's variables override.
	Environment      []string
	WorkingDirectory string // optional
	LogPath          string // receives standard output and error, after its present content
	// HasSocket connects the standard input to Process.Socket.
	HasSocket bool
	// Niceness applies only within a session, so a process with one stays in its parent's.
	Niceness int
}

// Process is a child process. The zero value is one that has been reaped. It is not safe for concurrent use.
type Process struct {
	PID    int      // 0 once reaped, so that no signal reaches a reused PID
	Socket *os.File // set if Command.HasSocket is; the caller closes it
}

// Start does not use os/exec, whose Wait would block one thread for each child.
func (c Command) Start() (started Process, err error) {
	log, err := os.OpenFile(c.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return Process{}, err
	}
	defer log.Close()
	var input *os.File
	if c.HasSocket {
		sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		if err != nil {
			return Process{}, fmt.Errorf("create a socket pair: %w", err)
		}
		started.Socket, input = os.NewFile(uintptr(sockets[0]), "commands"), os.NewFile(uintptr(sockets[1]), "commands")
		defer input.Close()
	}
	started.PID, err = syscall.ForkExec(c.Executable, c.Arguments, &syscall.ProcAttr{
		Dir: c.WorkingDirectory, Env: append(os.Environ(), c.Environment...), Files: []uintptr{cmp.Or(input, log).Fd(), log.Fd(), log.Fd()},
		// Linux shares CPU time between sessions, and each instance has its own. In the parent's session
		// all ledger nodes and agents together would get the share of one starting instance.
		Sys: &syscall.SysProcAttr{Setsid: c.Niceness == 0, Setpgid: c.Niceness != 0, Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		started.Socket.Close()
		return Process{}, err
	}
	if c.Niceness != 0 {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, started.PID, c.Niceness) // fails if the niceness is already higher
	}
	return started, nil
}

// Signal returns os.ErrProcessDone if the process has been reaped.
func (p *Process) Signal(signal syscall.Signal) error {
	if p.PID == 0 {
		return os.ErrProcessDone
	}
	return syscall.Kill(p.PID, signal)
}

// Reap reports whether this call found that the process has exited. options are those of wait4.
func (p *Process) Reap(options int) (status syscall.WaitStatus, hasExited bool) {
	for p.PID != 0 {
		reaped, err := syscall.Wait4(p.PID, &status, options, nil)
		if reaped == 0 {
			break
		}
		if err != syscall.EINTR { //nolint:errorlint // Wait4 returns the Errno itself
			p.PID, hasExited = 0, true
		}
	}
	return status, hasExited
}

// Wait returns nil once the process has exited with status 0, and an error after any other end.
func (p *Process) Wait() error {
	status, hasExited := p.Reap(0)
	if !hasExited {
		return os.ErrProcessDone
	}
	if status.ExitStatus() != 0 {
		return fmt.Errorf("the process ended with exit status %d and %v", status.ExitStatus(), status.Signal())
	}
	return nil
}

// Stop sends signal and waits for the exit, unless the process has been reaped.
func (p *Process) Stop(signal syscall.Signal) {
	_ = p.Signal(signal)
	p.Reap(0)
}
