package supervisor

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A child holds copies of its parent's sockets from fork to exec, so a name can outlive a killed
// agent by that long.
const (
	bindTimeout       = 2 * time.Second
	bindRetryInterval = 10 * time.Millisecond
)

// ErrLocked means that another process holds the lock of an identity.
var ErrLocked = errors.New("another agent of this machine is running")

// AcquireLock excludes other agents with the same identity until the result is closed or the
// process exits. The caller must keep the result reachable. The lock is an abstract socket, so it
// survives the loss of the agent's directory.
func AcquireLock(identity string) (io.Closer, error) {
	name := formatSocketName("lock", identity)
	socket, err := bindSocket(name)
	if errors.Is(err, unix.EADDRINUSE) {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("bind lock socket %s: %w", name, err)
	}
	return socket, nil
}

// AcquireAgentLock is AcquireLock, except that another user cannot prevent it. It also locks the agent's
// directory, which suffices while such a user has the socket's name.
func AcquireAgentLock(identity, directory string) (release func(), _ error) {
	directoryLock, err := lockPrivateDirectory(directory)
	if err != nil {
		return nil, err
	}
	socket, err := AcquireLock(identity)
	switch {
	case err == nil:
		return func() { _, _ = socket.Close(), directoryLock.Close() }, nil
	case directoryLock != nil && isOccupiedByOtherUser(formatSocketName("lock", identity), unix.SOCK_DGRAM):
		return func() { directoryLock.Close() }, nil
	}
	directoryLock.Close()
	return nil, err
}

// lockPrivateDirectory returns nil for a directory that has no locks, or that other users can read and thus lock.
func lockPrivateDirectory(path string) (*os.File, error) {
	directory, _ := os.Open(path) // Stat fails for nil
	info, err := directory.Stat()
	if err == nil && info.Mode()&0o044 == 0 {
		err = retryWhileInUse(unix.EWOULDBLOCK, func() error { return unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
		if err == nil {
			return directory, nil
		}
	}
	directory.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("lock %s: %w", path, ErrLocked)
	}
	return nil, nil
}

// retryWhileInUse repeats acquire for bindTimeout while it fails with inUse.
func retryWhileInUse(inUse error, acquire func() error) error {
	for start := time.Now(); ; time.Sleep(bindRetryInterval) {
		if err := acquire(); !errors.Is(err, inUse) || time.Since(start) > bindTimeout {
			return err
		}
	}
}

// formatSocketName returns an abstract socket name whose length does not depend on identity.
func formatSocketName(purpose, identity string) string {
	digest := sha256.Sum256([]byte(identity))
	return fmt.Sprintf("@lumen/%s/%x", purpose, digest[:16])
}

// bindSocket binds a datagram socket on which every message carries its sender's credentials.
func bindSocket(name string) (*net.UnixConn, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), name)
	defer file.Close()
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err != nil {
		return nil, err
	}
	if err := retryWhileInUse(unix.EADDRINUSE, func() error { return unix.Bind(descriptor, &unix.SockaddrUnix{Name: name}) }); err != nil {
		return nil, err
	}
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return connection.(*net.UnixConn), nil
}
