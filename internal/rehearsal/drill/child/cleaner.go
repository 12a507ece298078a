package child

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// usageLockFile marks a runtime directory. Every ledger node and agent holds a shared lock on it.
	usageLockFile = "lumen-drill.lock"
	// exitTimeout bounds the wait for a node that the user restarted and then stopped.
	exitTimeout = 20 * time.Second
)

// CreateRuntimeDirectory creates the temporary directory that the processes of a drill share.
func CreateRuntimeDirectory() (string, error) {
	parent, err := filepath.Abs(os.TempDir())
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(parent, "lumen-drill-")
	if err != nil {
		return "", err
	}
	if err := os.WriteFile(filepath.Join(directory, usageLockFile), nil, 0o600); err != nil {
		return "", errors.Join(err, os.RemoveAll(directory))
	}
	return directory, nil
}

func openUsageLock(runtimeDirectory string) (descriptor int, err error) {
	return unix.Open(filepath.Join(runtimeDirectory, usageLockFile), unix.O_RDWR|unix.O_CLOEXEC, 0)
}

// holdUsageLock makes the cleaner wait until this process has exited.
func holdUsageLock(runtimeDirectory string) error {
	descriptor, err := openUsageLock(runtimeDirectory)
	if err != nil {
		return err
	}
	return unix.Flock(descriptor, unix.LOCK_SH|unix.LOCK_NB)
}

// runCleaner waits for the end of its standard input, which the drill holds open. It then kills the
// instances of all machines and removes runtimeDirectory.
func runCleaner(runtimeDirectory string, machineCount int) error {
	lock, err := openUsageLock(runtimeDirectory)
	if err != nil {
		return fmt.Errorf("%s is not the runtime directory of a drill: %w", runtimeDirectory, err)
	}
	_, _ = io.Copy(io.Discard, os.Stdin)

	// The kernel kills the agents of a dead drill. Until it has, they may launch more instances.
	locked := make(chan error, 1)
	go func() { locked <- unix.Flock(lock, unix.LOCK_EX) }()
	select {
	case err = <-locked:
	case <-time.After(exitTimeout):
		err = fmt.Errorf("a ledger node or agent still runs %v after the end of the drill", exitTimeout)
	}
	identities := make([]string, machineCount)
	for machine := range identities {
		identities[machine] = FormatIdentity(runtimeDirectory, region.MachineID(machine))
	}
	return errors.Join(err, supervisor.KillAll(identities...), os.RemoveAll(runtimeDirectory))
}
