package transport

import (
	"context"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// PriorityNetwork reserves half of a listener's handshake rate, and a quarter of the process's descriptors, for some source addresses,
// which never queue behind the others. It grants no access: certificates do. See journal/full-size-drill.md.
type PriorityNetwork struct {
	Network
	HasPriority func(netip.Addr) bool
}

// Listen implements Network.
func (n PriorityNetwork) Listen(ctx context.Context, address netip.AddrPort) (net.Listener, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	listener, err := n.Network.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return &priorityListener{listener, n.HasPriority, rate.NewLimiter(maxHandshakeRate/2, maxHandshakeBurst), limit.Cur / 4 * 3}, nil
}

type priorityListener struct {
	net.Listener
	hasPriority   func(netip.Addr) bool
	limiter       *rate.Limiter
	maxDescriptor uint64
}

// Accept closes excess connections, because the kernel's backlog has no priorities.
func (l *priorityListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if source, isTCP := connection.RemoteAddr().(*net.TCPAddr); isTCP && l.hasPriority(source.AddrPort().Addr().Unmap()) || l.hasSpareDescriptors(connection) && l.limiter.Allow() {
			return connection, nil
		}
		connection.Close()
	}
}

// hasSpareDescriptors keeps connections from taking the descriptors that the log and the snapshots need.
// The kernel assigns the lowest free descriptor, so all below that of connection were in use.
func (l *priorityListener) hasSpareDescriptors(connection net.Conn) bool {
	hasSpare := true
	withDescriptor(connection, func(descriptor uintptr) { hasSpare = uint64(descriptor) < l.maxDescriptor })
	return hasSpare
}
