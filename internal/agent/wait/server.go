package wait

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// socketMode admits the agent's user and the directory's group. A caller can hold power and close grants.
	socketMode     = 0o660
	maxRequestSize = 32 << 10
	requestTimeout = time.Second
)

// Call is one connection of a caller, or a stored notice.
type Call struct {
	Request
	PID        int      // 0 if the process is outside the agent's PID namespace
	connection net.Conn // nil for a stored notice
	noticePath string
}

// Release lets the caller start. It fails if the caller has gone, or has been released.
func (c *Call) Release() error {
	if c.connection == nil {
		return net.ErrClosed
	}
	defer c.connection.Close()
	_, err := c.connection.Write([]byte{releaseMessage})
	return err
}

// AwaitEnd returns once the caller has gone or has been released. It disconnects the caller when ctx ends.
func (c *Call) AwaitEnd(ctx context.Context) {
	if c.connection == nil {
		return
	}
	defer c.connection.Close()
	defer context.AfterFunc(ctx, func() { c.connection.Close() })()
	_, _ = io.Copy(io.Discard, c.connection) // any error is an end
}

// Server owns the directory of one machine.
type Server struct {
	lock      *os.File
	listener  *net.UnixListener
	socket    os.FileInfo
	directory string

	pending      []*Call // read, and not yet returned by Accept
	acceptedPath string  // of the notice that Accept has returned last
}

// Listen fails if directory does not exist, or another agent serves it.
func Listen(directory string) (_ *Server, err error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			lock.Close()
		}
	}()
	var status unix.Stat_t
	if err := errors.Join(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.Fstat(int(lock.Fd()), &status)); err != nil {
		return nil, fmt.Errorf("lock %s, which must belong to one agent: %w", directory, err)
	}
	// No other user can reach the socket before it has its mode.
	private := filepath.Join(directory, ".new")
	defer os.RemoveAll(private)
	if err := errors.Join(os.RemoveAll(private), os.Mkdir(private, 0o700)); err != nil {
		return nil, err
	}
	path := filepath.Join(private, "s")
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	socket, err := os.Stat(path)
	notices := filepath.Join(directory, noticeDirectoryName)
	err = errors.Join(err, os.Chown(path, -1, int(status.Gid)), os.Chmod(path, socketMode),
		os.MkdirAll(notices, 0o700), os.Chown(notices, -1, int(status.Gid)), os.Chmod(notices, noticeDirectoryMode))
	if err == nil {
		err = os.Rename(path, filepath.Join(directory, socketName))
	}
	if err != nil {
		listener.Close()
		return nil, err
	}
	return &Server{lock: lock, listener: listener, socket: socket, directory: directory, pending: readNotices(notices)}, nil
}

// IsReachable is false once the socket has been deleted or replaced.
func (s *Server) IsReachable() bool {
	present, err := os.Stat(filepath.Join(s.directory, socketName))
	return err == nil && os.SameFile(present, s.socket)
}

// Close ends Accept. It leaves the accepted calls connected.
func (s *Server) Close() {
	s.listener.Close()
	s.lock.Close()
}

// Accept returns the next valid call, whose AwaitEnd must be called. The stored notices precede each later connection, so
// the notice of an exit precedes the call of the restart. The next Accept deletes the file of a notice.
func (s *Server) Accept() (*Call, error) {
	if s.acceptedPath != "" {
		_ = os.Remove(s.acceptedPath) // a later notice may have replaced it
		s.acceptedPath = ""
	}
	for len(s.pending) == 0 {
		connection, err := s.listener.AcceptUnix()
		if err != nil {
			return nil, err
		}
		call := &Call{connection: connection, PID: readPeerPID(connection)}
		_ = connection.SetReadDeadline(time.Now().Add(requestTimeout)) // the read reports a closed connection
		isValid := decodeRequest(connection, &call.Request)
		s.pending = readNotices(filepath.Join(s.directory, noticeDirectoryName))
		if isValid && !call.IsStored {
			_ = connection.SetReadDeadline(time.Time{})
			s.pending = append(s.pending, call)
		} else {
			connection.Close()
		}
	}
	call := s.pending[0]
	s.pending, s.acceptedPath = s.pending[1:], call.noticePath
	return call, nil
}

func readPeerPID(connection *net.UnixConn) (pid int) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // pid stays 0 after a failure
			if credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = int(credentials.Pid)
			}
		})
	}
	return pid
}
