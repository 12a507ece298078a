package discovery

import (
	"context"
	"net"
	"time"

	"golang.org/x/net/netutil"
)

// closingListener closes itself and its connections when ctx ends, so that no client delays a shutdown.
type closingListener struct {
	net.Listener
	ctx context.Context
}

func newClosingListener(ctx context.Context, listener net.Listener, maxConnections int) net.Listener {
	listener = netutil.LimitListener(listener, maxConnections)
	context.AfterFunc(ctx, func() { listener.Close() })
	return closingListener{listener, ctx}
}

// Accept fails only when ctx has ended. It outlasts a shortage of descriptors.
func (l closingListener) Accept() (net.Conn, error) {
	const retryInterval = 50 * time.Millisecond
	for {
		connection, err := l.Listener.Accept()
		if err == nil {
			return &closingConnection{connection, context.AfterFunc(l.ctx, func() { connection.Close() })}, nil
		}
		if l.ctx.Err() != nil {
			return nil, err
		}
		time.Sleep(retryInterval)
	}
}

type closingConnection struct {
	net.Conn
	unregister func() bool
}

func (c *closingConnection) Close() error {
	c.unregister()
	return c.Conn.Close()
}
