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

// A connection carries one probe: a connect, and then requests and responses in turn.
//
// Invariant: it times out only if the instance has had the whole timeout, and the kernel still has no answer from it.
// Each write moves the deadline by the time since the instance's last answer, and each wait ends with another system call.
// No delay of this process can therefore fail a probe, or extend one by more than that delay (journal/probes.md).
type connection struct {
	ctx        context.Context
	endpoint   netip.AddrPort
	descriptor int
	deadline   time.Time
	// The instance has had its share of the timeout up to chargedTime, and up to what it has sent since, if hasWaited.
	chargedTime time.Time
	hasWaited   bool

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
	c := &connection{ctx: ctx, endpoint: endpoint, descriptor: descriptor, deadline: now.Add(timeout), chargedTime: now}
	if err := c.complete("dial", true, func() error { return transport.FinishConnect(descriptor, endpoint) }); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// complete repeats call, which returns EAGAIN while it needs to wait, until the deadline or the end of ctx.
func (c *connection) complete(operation string, isWrite bool, call func() error) error {
	err := call()
	if errors.Is(err, unix.EAGAIN) {
		c.hasWaited = true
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

// computeRemainingTimeout returns what the instance's answers have left of the timeout. The kernel knows when the last
// one arrived, which this process may have noticed much later.
func (c *connection) computeRemainingTimeout() time.Duration {
	remaining := c.deadline.Sub(c.chargedTime)
	if c.hasWaited {
		if info, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			remaining = min(remaining, time.Until(c.deadline)+time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond)
		}
	}
	return remaining
}

func (c *connection) Write(data []byte) (writtenCount int, err error) {
	remaining := c.computeRemainingTimeout()
	c.deadline = time.Now().Add(remaining)
	defer func() {
		c.chargedTime, c.hasWaited = time.Now(), false
		c.deadline = c.chargedTime.Add(remaining)
	}()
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
