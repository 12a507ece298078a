package discovery

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/agent/attribution"
)

// evictingListener limits the number of TCP connections. At the limit it closes the one that has waited
// longest for its client, so that idle or stalled clients cannot keep others out. It closes itself and
// all connections when ctx ends, so that no client delays a shutdown.
type evictingListener struct {
	net.Listener
	ctx            context.Context
	maxConnections int
	origin         time.Time

	mutex       sync.Mutex
	connections map[*evictableConnection]struct{}
}

func newEvictingListener(ctx context.Context, listener net.Listener, maxConnections int) net.Listener {
	l := &evictingListener{
		Listener: listener, ctx: ctx, maxConnections: maxConnections, origin: time.Now(), connections: map[*evictableConnection]struct{}{},
	}
	context.AfterFunc(ctx, func() {
		listener.Close()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for connection := range l.connections {
			connection.Conn.Close()
		}
	})
	return l
}

// Accept fails only when ctx has ended. It outlasts a shortage of descriptors.
func (l *evictingListener) Accept() (net.Conn, error) {
	const retryInterval = 10 * time.Millisecond
	for l.ctx.Err() == nil {
		socket, err := l.Listener.Accept()
		if err != nil {
			l.evictConnection()
			time.Sleep(retryInterval)
			continue
		}
		connection := l.wrapSocket(socket)
		for l.ctx.Err() == nil {
			isAdded := l.addConnection(connection)
			if isAdded {
				return connection, nil
			}
			hasEvicted := l.evictConnection()
			if !hasEvicted {
				time.Sleep(retryInterval)
			}
		}
		socket.Close()
	}
	return nil, net.ErrClosed
}

func (l *evictingListener) wrapSocket(socket net.Conn) *evictableConnection {
	connection := &evictableConnection{Conn: socket, listener: l}
	connection.readTime.Store(notBlocked)
	connection.writeTime.Store(notBlocked)
	return connection
}

func (l *evictingListener) addConnection(connection *evictableConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.maxConnections || l.ctx.Err() != nil {
		return false
	}
	l.connections[connection] = struct{}{}
	return true
}

// evictConnection reports whether some connection was waiting for its client.
func (l *evictingListener) evictConnection() bool {
	var oldest *evictableConnection
	oldestTime := int64(notBlocked)
	l.mutex.Lock()
	for connection := range l.connections {
		if blockTime := connection.getBlockTime(); blockTime < oldestTime {
			oldest, oldestTime = connection, blockTime
		}
	}
	l.mutex.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return oldest != nil
}

const notBlocked = math.MaxInt64

// evictableConnection can be evicted during a Write, or during a Read while none of its lookups waits. A call on Conn itself does not count.
type evictableConnection struct {
	net.Conn
	listener *evictingListener
	// These are when the call began, in nanoseconds since the listener's origin; or notBlocked.
	readTime, writeTime atomic.Int64
	lookupCount         atomic.Int32 // of those that wait beside a Read
	client              *attribution.Client
}

// getClient is for the goroutine that reads the requests.
func (c *evictableConnection) getClient(isDNS bool) *attribution.Client {
	if c.client == nil {
		c.client = newClient(c.RemoteAddr(), c.LocalAddr(), isDNS)
	}
	return c.client
}

func (c *evictableConnection) getBlockTime() int64 {
	if c.lookupCount.Load() > 0 {
		return c.writeTime.Load()
	}
	return min(c.readTime.Load(), c.writeTime.Load())
}

func (c *evictableConnection) Read(buffer []byte) (int, error) {
	c.readTime.Store(int64(time.Since(c.listener.origin)))
	defer c.readTime.Store(notBlocked)
	return c.Conn.Read(buffer)
}

func (c *evictableConnection) Write(data []byte) (int, error) {
	c.writeTime.Store(int64(time.Since(c.listener.origin)))
	defer c.writeTime.Store(notBlocked)
	return c.Conn.Write(data)
}

func (c *evictableConnection) Close() error {
	c.listener.mutex.Lock()
	delete(c.listener.connections, c)
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}
