package transport

import (
	"context"
	"net"
	"net/netip"

	"golang.org/x/time/rate"
)

// PriorityNetwork reserves half of a listener's handshake rate for some source addresses, which never
// queue behind the others. It grants no access: certificates do. See journal/full-size-drill.md.
type PriorityNetwork struct {
	Network
	HasPriority func(netip.Addr) bool
}

// Listen implements Network.
func (n PriorityNetwork) Listen(ctx context.Context, address netip.AddrPort) (net.Listener, error) {
	listener, err := n.Network.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return &priorityListener{listener, n.HasPriority, rate.NewLimiter(maxHandshakeRate/2, maxHandshakeBurst)}, nil
}

type priorityListener struct {
	net.Listener
	hasPriority func(netip.Addr) bool
	limiter     *rate.Limiter
}

// Accept closes excess connections, because the kernel's backlog has no priorities.
func (l *priorityListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if source, isTCP := connection.RemoteAddr().(*net.TCPAddr); isTCP && l.hasPriority(source.AddrPort().Addr().Unmap()) || l.limiter.Allow() {
			return connection, nil
		}
		connection.Close()
	}
}
