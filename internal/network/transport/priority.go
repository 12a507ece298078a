package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// signalingTOS is DSCP CS5, the signaling class of RFC 4594. CS6 would compete with the routing protocols.
	signalingTOS = 40 << 2
	// interactivePriority is TC_PRIO_INTERACTIVE, the highest that needs no capability. It selects the first band
	// of the pfifo_fast, prio and fq queueing disciplines.
	interactivePriority = 6
)

// setPriority marks the packets of a connection as liveness or Raft traffic, or as bulk data. A marked connection
// also retransmits without exponential backoff while it has few packets in flight, so that consecutive losses on a
// full link do not become seconds of silence. Errors are ignored: the connection works without these options.
func setPriority(connection net.Conn, hasPriority bool) {
	source, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	socket, err := source.SyscallConn()
	if err != nil {
		return
	}
	var tos, priority, linearTimeouts int
	if hasPriority {
		tos, priority, linearTimeouts = signalingTOS, interactivePriority, 1
	}
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, tos)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, tos)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, priority) // after IP_TOS, which overwrites it
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, linearTimeouts)
	})
}

// SetPriority says whether the next messages are liveness traffic or bulk data. Only the sending goroutine may call it.
func (c *FrameConnection) SetPriority(hasPriority bool) {
	if c.hasPriority != hasPriority {
		c.hasPriority = hasPriority
		setPriority(c.raw, hasPriority)
	}
}
