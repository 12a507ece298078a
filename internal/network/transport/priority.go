package transport

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// signalingTOS is DSCP CS5, the signaling class of RFC 4594. CS6 would compete with the routing protocols.
	signalingTOS = 40 << 2
	// interactivePriority is TC_PRIO_INTERACTIVE, the highest that needs no capability. It selects the first band
	// of the pfifo_fast, prio and fq queueing disciplines.
	interactivePriority = 6

	// These options exist from Linux 6.15, and package unix lacks them.
	tcpRTOMaxMilliseconds = 44
	tcpRTOMinMicroseconds = 45
	// minRetransmissionTimeout exceeds a delayed acknowledgement. maxRetransmissionTimeout is the least that the kernel accepts.
	minRetransmissionTimeout = 50 * time.Millisecond
	maxRetransmissionTimeout = time.Second
)

// socketOptions travel in a context, so that they reach the socket through any Network, and before its first packet.
type socketOptions struct {
	hasPriority bool
	userTimeout time.Duration // TCP_USER_TIMEOUT; 0 is the kernel's default
}

type socketOptionsKey struct{}

// WithPriority returns a context whose dials and listeners are marked as liveness or Raft traffic. A link that has
// capacity only for marked packets then also admits new connections.
func WithPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, socketOptionsKey{}, socketOptions{hasPriority: true})
}

// applySocketOptions ignores errors: a connection works without these options.
func applySocketOptions(ctx context.Context, descriptor int) {
	options, _ := ctx.Value(socketOptionsKey{}).(socketOptions)
	if options.hasPriority {
		setSocketPriority(descriptor, true)
	}
	if options.userTimeout > 0 {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(options.userTimeout.Milliseconds()))
	}
}

// setSocketPriority marks the packets of a socket as liveness or Raft traffic, or as bulk data. A marked connection
// also retransmits sooner, and without exponential backoff while it has few packets in flight, so that consecutive
// losses on a full link do not become seconds of silence (journal/heartbeat-paths.md).
func setSocketPriority(descriptor int, hasPriority bool) {
	var tos, priority, linearTimeouts int
	if hasPriority {
		tos, priority, linearTimeouts = signalingTOS, interactivePriority, 1
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMaxMilliseconds, int(maxRetransmissionTimeout.Milliseconds()))
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMinMicroseconds, int(minRetransmissionTimeout.Microseconds()))
	}
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_TOS, tos)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, tos)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PRIORITY, priority) // after IP_TOS, which overwrites it
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, linearTimeouts)
}

// setPriority is setSocketPriority for an open connection.
func setPriority(connection net.Conn, hasPriority bool) {
	withDescriptor(connection, func(descriptor uintptr) { setSocketPriority(int(descriptor), hasPriority) })
}

// withDescriptor calls use with the socket of connection, if it has one. A wrapper needs a NetConn method, as tls.Conn has.
func withDescriptor(connection net.Conn, use func(descriptor uintptr)) {
	switch connection := connection.(type) {
	case interface{ NetConn() net.Conn }:
		withDescriptor(connection.NetConn(), use)
	case syscall.Conn:
		socket, err := connection.SyscallConn()
		if err == nil {
			_ = socket.Control(use)
		}
	}
}

// SetPriority says whether the next messages are liveness traffic or bulk data. A new connection has priority. Only the sending goroutine may call it.
func (c *FrameConnection) SetPriority(hasPriority bool) {
	if c.hasPriority != hasPriority {
		c.hasPriority = hasPriority
		setPriority(c.raw, hasPriority)
	}
}
