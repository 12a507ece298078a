package discovery

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
)

// closingListener limits the number of TCP connections. It closes itself and them when ctx ends, so
// that no client delays a shutdown.
type closingListener struct {
	net.Listener
	ctx   context.Context
	slots *semaphore.Weighted
}

func newClosingListener(ctx context.Context, listener net.Listener, maxConnections int64) net.Listener {
	context.AfterFunc(ctx, func() { listener.Close() })
	return closingListener{listener, ctx, semaphore.NewWeighted(maxConnections)}
}

// Accept fails only when ctx has ended. It outlasts a shortage of descriptors.
func (l closingListener) Accept() (net.Conn, error) {
	const retryInterval = 50 * time.Millisecond
	if err := l.slots.Acquire(l.ctx, 1); err != nil {
		return nil, err
	}
	for {
		connection, err := l.Listener.Accept()
		if err == nil {
			return &closingConnection{connection.(*net.TCPConn), l.slots, context.AfterFunc(l.ctx, func() { connection.Close() })}, nil
		}
		if l.ctx.Err() != nil {
			return nil, err
		}
		time.Sleep(retryInterval)
	}
}

type closingConnection struct {
	*net.TCPConn
	slots      *semaphore.Weighted
	unregister func() bool
}

func (c *closingConnection) Close() error {
	if c.unregister() {
		c.slots.Release(1)
	}
	return c.TCPConn.Close()
}
