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
			return new(l.wrapConnection(connection)), nil
		}
		if l.ctx.Err() != nil {
			return nil, err
		}
		time.Sleep(retryInterval)
	}
}

func (l closingListener) wrapConnection(connection net.Conn) closingConnection {
	return closingConnection{connection.(*net.TCPConn), l, context.AfterFunc(l.ctx, func() { connection.Close() })}
}

type closingConnection struct {
	*net.TCPConn
	listener   closingListener
	unregister func() bool
}

// useDetached calls use while the socket is outside the runtime's network poller, or does nothing if
// no descriptor is free. It clears the deadlines, and no other method may run meanwhile.
func (c *closingConnection) useDetached(use func(descriptor uintptr)) error {
	file, err := reopenSocket(c.TCPConn, true)
	if err != nil {
		return nil //nolint:nilerr // The connection is unchanged.
	}
	defer file.Close()
	use(file.Fd())
	connection, err := net.FileConn(file)
	if err == nil {
		c.unregister()
		*c = c.listener.wrapConnection(connection)
	}
	return err
}

func (c *closingConnection) Close() error {
	if c.unregister() {
		c.listener.slots.Release(1)
	}
	return c.TCPConn.Close()
}
