package supervisor

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// The wrapper inherits the control socket of its launch, and requests a permit on it until the execve of its
// command has completed. It then closes the socket. If the agent closes it first, the command never runs.

const (
	// revocationTimeout bounds the agent's wait for a wrapper to confirm that its command has not run.
	revocationTimeout = 5 * time.Second
	// abandonedPrefix precedes the token in the success file of a command that has not run.
	abandonedPrefix = "abandoned "
)

var errPermitRevoked = errors.New("the agent has canceled the launch, or has exited")

// startPermitted runs in the wrapper. It repeats an execve that it has had to end during a pause of the agent.
func startPermitted(path string, arguments []string) (*process, error) {
	_ = unix.SetNonblock(controlDescriptor, true) // cannot fail on an open descriptor
	control := os.NewFile(controlDescriptor, "control")
	defer control.Close()
	for {
		var permit clock.Instant
		c := command{path: path, arguments: arguments, environment: os.Environ(), directory: ".", keepsSession: true}
		c.checkPreconditions = func() error { return renewPermit(control, &permit) }
		child, err := children.start(context.Background(), c, marker{}, os.Stdout)
		if errors.Is(err, errPermitRevoked) {
			_ = binary.Write(control, binary.NativeEndian, childMessage{stagePermit, uint32(unix.ECANCELED)}) // the agent may have exited
		}
		if !errors.Is(err, errPermitExpired) {
			return child, err
		}
	}
}

// renewPermit waits for a check that began after the call, and at most until a permit other than 0 expires.
func renewPermit(control *os.File, permit *clock.Instant) error {
	var deadline time.Time
	if *permit != 0 {
		deadline = time.Now().Add(permit.Sub(clock.Now()))
	}
	_ = control.SetReadDeadline(deadline)
	minExpiry := clock.Now().Add(permitDuration)
	err := binary.Write(control, binary.NativeEndian, childMessage{Stage: stagePermit})
	for err == nil && *permit < minExpiry {
		err = binary.Read(control, binary.NativeEndian, permit)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errPermitExpired
	case err != nil:
		return errPermitRevoked
	}
	return nil
}

// revokePermit runs in the agent. It reports whether the wrapper has confirmed that its command will never run.
func revokePermit(control *os.File) bool {
	raw, err := control.SyscallConn()
	if err == nil {
		err = raw.Control(func(socket uintptr) { _ = unix.Shutdown(int(socket), unix.SHUT_WR) }) // the read below shows a failure
	}
	_ = control.SetReadDeadline(time.Now().Add(revocationTimeout))
	var message childMessage
	for err == nil && message.Errno == 0 {
		err = binary.Read(control, binary.NativeEndian, &message)
	}
	return err == nil
}

// wasLaunchAbandoned reports whether an earlier agent's exit, or a canceled execve, has kept the command from running.
func (a *attempt) wasLaunchAbandoned() bool {
	isWrapped := a.spec.Type == manifest.TypeOneshot || a.spec.Type == manifest.TypeExternal
	if !a.hasNotRun && isWrapped && !a.tree.isChild && !a.record.WasReady && !a.tree.isMainAlive() && (a.record.IsLaunchPending || a.record.Phase == region.PhaseAdopted) {
		content, _ := os.ReadFile(a.paths.success) // a missing file proves nothing
		a.hasNotRun = string(content) == abandonedPrefix+a.formatSuccessToken()
	}
	return a.hasNotRun
}
