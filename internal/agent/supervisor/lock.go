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
	for start := time.Now(); ; time.Sleep(bindRetryInterval) {
		err := unix.Bind(descriptor, &unix.SockaddrUnix{Name: name})
		if err == nil {
			break
		}
		if !errors.Is(err, unix.EADDRINUSE) || time.Since(start) > bindTimeout {
			return nil, err
		}
	}
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return connection.(*net.UnixConn), nil
}
