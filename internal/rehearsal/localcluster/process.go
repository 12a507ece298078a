// Package localcluster runs the processes of a whole cluster on one Linux host. Drills and load tests share it.
package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"syscall"
)

// LogFile is the name of the log in the directory of each process.
const LogFile = "lumen.log"

// Command describes a child process, which is killed if its parent ends.
type Command struct {
	Executable string
	Arguments  []string // from argv[0]
	// Environment holds defaults, which the parent's variables override.
	Environment []string
	LogPath     string
	Input       *os.File // optional
	// SharesSession is for a process that will get a niceness, which applies only within a session.
	SharesSession bool
}

// Start does not use os/exec, whose Wait would block one thread for each child.
func (c Command) Start() (pid int, err error) {
	log, err := os.OpenFile(c.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	return syscall.ForkExec(c.Executable, c.Arguments, &syscall.ProcAttr{
		Env: append(os.Environ(), c.Environment...), Files: []uintptr{cmp.Or(c.Input, log).Fd(), log.Fd(), log.Fd()},
		// Linux shares CPU time between sessions, and each instance has its own. In the parent's session
		// all ledger nodes and agents together would get the share of one starting instance.
		Sys: &syscall.SysProcAttr{Setsid: !c.SharesSession, Setpgid: c.SharesSession, Pdeathsig: syscall.SIGKILL},
	})
}

// CreateSocketPair returns the two ends of a stream. The child's end is for Command.Input.
func CreateSocketPair() (parent, child *os.File, err error) {
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create a socket pair: %w", err)
	}
	return os.NewFile(uintptr(sockets[0]), "commands"), os.NewFile(uintptr(sockets[1]), "commands"), nil
}

// ReapProcess reports whether a child has exited. options are those of wait4.
func ReapProcess(pid, options int) (status syscall.WaitStatus, hasExited bool) {
	for {
		if reaped, err := syscall.Wait4(pid, &status, options, nil); err != syscall.EINTR { //nolint:errorlint // Wait4 returns the Errno itself
			return status, reaped != 0
		}
	}
}
