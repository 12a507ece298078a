package transport

import (
	"context"
	"log/slog"
	"net"
	"net/netip"

	"golang.org/x/time/rate"
)

// Serve binds endpoint as Listen does and calls serve, which must return once stop has been called.
// It calls stop when ctx ends.
func Serve(ctx context.Context, network Network, endpoint netip.AddrPort, logger *slog.Logger, serve func(net.Listener) error, stop func()) error {
	listener, err := Listen(ctx, network, endpoint, logger)
	if err != nil {
		return err
	}
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	return serve(&pacedListener{Listener: listener, ctx: ctx, limiter: rate.NewLimiter(maxHandshakeRate, maxHandshakeBurst)})
}

// Handshakes at maxHandshakeRate per second take most of one core. A burst holds all relays of a region.
const (
	maxHandshakeRate  = 1000
	maxHandshakeBurst = 500
)

// pacedListener leaves excess connections in the kernel's backlog, where they cost nothing.
type pacedListener struct {
	net.Listener
	ctx     context.Context
	limiter *rate.Limiter
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if err := l.limiter.Wait(l.ctx); err != nil {
		return nil, err
	}
	return l.Listener.Accept()
}
