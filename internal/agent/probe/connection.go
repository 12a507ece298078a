package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/network/transport"
)

// A connection carries one probe: a connect, at most one request, and the reads of the response.
//
// Invariant: it times out only if the instance has had the whole timeout, and the kernel still has no answer from it.
// The deadline moves by the time between the handshake and the request, and each wait ends with another system call.
// No delay of this process can therefore fail a probe, or extend one by more than that delay (journal/probes.md).
type connection struct {
	ctx        context.Context
	endpoint   netip.AddrPort
	descriptor int
	deadline   time.Time
	// connectTime precedes the handshake's end by a duration that counts toward the timeout.
	connectTime time.Time

	// Most calls need no wait, so the first wait sets these.
	file         *os.File
	stopWatching func() bool
}

// dial returns a connection that the caller must close.
func dial(ctx context.Context, endpoint netip.AddrPort, timeout time.Duration) (*connection, error) {
	descriptor, err := transport.StartConnect(endpoint)
	if err != nil {
		return nil, fmt.Errorf("dial tcp %s: %w", endpoint, err)
	}
	now := time.Now()
	c := &connection{ctx: ctx, endpoint: endpoint, descriptor: descriptor, deadline: now.Add(timeout), connectTime: now}
	if err := c.complete("dial", true, func() error { return transport.FinishConnect(descriptor, endpoint) }); err != nil {
		c.close()
		return nil, err
	}
	if c.file != nil { // the handshake has ended before this process noticed it
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			c.connectTime = time.Now().Add(-time.Duration(info.Last_ack_recv) * time.Millisecond)
		}
	}
	return c, nil
}

// complete repeats call, which returns EAGAIN while it needs to wait, until the deadline or the end of ctx.
func (c *connection) complete(operation string, isWrite bool, call func() error) error {
	err := call()
	if errors.Is(err, unix.EAGAIN) {
		waitError := c.wait(isWrite, func(uintptr) bool {
			err = call()
			return !errors.Is(err, unix.EAGAIN)
		})
		if waitError != nil {
			if err = call(); errors.Is(err, unix.EAGAIN) {
				err = waitError
			}
		}
	}
	if err != nil {
		return fmt.Errorf("%s tcp %s: %w", operation, c.endpoint, err)
	}
	return nil
}

func (c *connection) wait(isWrite bool, isComplete func(uintptr) bool) error {
	if c.file == nil {
		c.file = os.NewFile(uintptr(c.descriptor), "probe")
		c.stopWatching = context.AfterFunc(c.ctx, func() { _ = c.file.SetDeadline(time.Now()) }) // fails only after close
	}
	socket, _ := c.file.SyscallConn() // fails only for nil
	poll := socket.Read
	if isWrite {
		poll = socket.Write
	}
	err := c.file.SetDeadline(c.deadline)
	if err == nil && c.ctx.Err() == nil {
		err = poll(isComplete)
	}
	return cmp.Or(context.Cause(c.ctx), err)
}

// sendRequest gives the instance what the handshake has left of the timeout.
func (c *connection) sendRequest(request []byte) error {
	_, err := c.Write(request)
	c.deadline = c.deadline.Add(time.Since(c.connectTime))
	return err
}

func (c *connection) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		err = c.complete("write", true, func() error {
			byteCount, err := unix.SendmsgN(c.descriptor, data[writtenCount:], nil, nil, unix.MSG_NOSIGNAL)
			writtenCount += max(byteCount, 0)
			return err
		})
	}
	return writtenCount, err
}

func (c *connection) Read(buffer []byte) (byteCount int, err error) {
	err = c.complete("read", false, func() (err error) {
		byteCount, err = unix.Read(c.descriptor, buffer)
		return err
	})
	if err == nil && byteCount == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return max(byteCount, 0), err
}

// abort closes the connection without a socket in TIME_WAIT, which would hold its source port for a minute. The
// instance reads an end of file as usual. A reset follows once its kernel has acknowledged that.
func (c *connection) abort() {
	_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_LINGER2, -1) // a failure costs the port
	c.close()
}

func (c *connection) close() {
	if c.file == nil {
		unix.Close(c.descriptor)
		return
	}
	c.stopWatching()
	c.file.Close()
}
