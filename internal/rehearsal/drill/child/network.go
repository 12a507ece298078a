package child

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

const partitionPollInterval = 10 * time.Millisecond

// partitionedNetwork is the network of one host. While the host is isolated, neither data nor the
// end of a connection passes in either direction, and no call fails before its deadline. What was
// held is delivered afterwards, as TCP would retransmit it.
type partitionedNetwork struct {
	isIsolated *atomic.Bool
	pipe       ipc.Pipe // flushed before each write
	// source gives a host its own range of ephemeral ports, and lets a packet filter recognize it. It is optional.
	source netip.Addr
	// findCutCount returns the counter of the link to a dialed address, or nil. It is optional.
	findCutCount func(netip.Addr) *atomic.Int32
	cutCount     *atomic.Int32 // of one dialed connection
}

func (l *link) findMachineLink(node region.NodeID) func(netip.Addr) *atomic.Int32 {
	return func(address netip.Addr) *atomic.Int32 {
		if id := slices.IndexFunc(l.settings.Machines, func(machine Machine) bool { return machine.Address == address }); id >= 0 {
			return l.table.GetCutCount(node, region.MachineID(id))
		}
		return nil
	}
}

func (l *link) findNodeLink(machine region.MachineID) func(netip.Addr) *atomic.Int32 {
	return func(address netip.Addr) *atomic.Int32 {
		if index := slices.Index(l.settings.NodeAddresses, address); index >= 0 {
			return l.table.GetCutCount(region.NodeID(index+1), machine)
		}
		return nil
	}
}

func (n partitionedNetwork) isBlocked() bool {
	return n.isIsolated.Load() || n.cutCount != nil && n.cutCount.Load() > 0
}

// awaitHealing returns nil once the traffic is not blocked, or else the first error of check.
func (n partitionedNetwork) awaitHealing(check func() error) error {
	return waitUntilClear(n.isBlocked, check)
}

func waitUntilClear(isSet func() bool, check func() error) error {
	for isSet() {
		if err := check(); err != nil {
			return err
		}
		time.Sleep(partitionPollInterval)
	}
	return nil
}

func (n partitionedNetwork) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	if n.findCutCount != nil {
		n.cutCount = n.findCutCount(address.Addr())
	}
	if err := n.awaitHealing(ctx.Err); err != nil {
		return nil, err
	}
	return n.wrapConnection(localcluster.MachineNetwork{Source: n.source}.Dial(ctx, address))
}

func (n partitionedNetwork) Listen(ctx context.Context, address netip.AddrPort) (net.Listener, error) {
	listener, err := transport.HostNetwork{}.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return partitionedListener{listener, n}, nil
}

func (n partitionedNetwork) wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &partitionedConnection{Conn: transport.EnableRawIO(connection), network: n}, nil
}

type partitionedListener struct {
	net.Listener
	network partitionedNetwork
}

func (l partitionedListener) Accept() (net.Conn, error) {
	return l.network.wrapConnection(l.Listener.Accept())
}

type partitionedConnection struct {
	net.Conn
	network                     partitionedNetwork
	isClosed                    atomic.Bool
	readDeadline, writeDeadline atomic.Pointer[time.Time]

	readMutex sync.Mutex
	// The result of a read that returned during a partition.
	heldData  bytes.Buffer
	heldError error
}

// NetConn lets package transport set the priority of the socket.
func (c *partitionedConnection) NetConn() net.Conn { return c.Conn }

func (c *partitionedConnection) awaitHealing(deadline *atomic.Pointer[time.Time]) error {
	return c.network.awaitHealing(func() error {
		if c.isClosed.Load() {
			return net.ErrClosed
		}
		if limit := deadline.Load(); limit != nil && !limit.IsZero() && time.Until(*limit) <= 0 {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
}

func (c *partitionedConnection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.heldData.Len() == 0 && c.heldError == nil {
		count, err := c.Conn.Read(buffer)
		if c.isClosed.Load() {
			return 0, net.ErrClosed
		}
		if !c.network.isBlocked() || errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		c.heldData.Write(buffer[:count])
		c.heldError = err
	}
	if err := c.awaitHealing(&c.readDeadline); err != nil {
		return 0, err
	}
	if c.heldData.Len() == 0 {
		return 0, c.heldError
	}
	return c.heldData.Read(buffer)
}

// Write blocks during a partition, as on a socket whose send buffer is full.
func (c *partitionedConnection) Write(data []byte) (int, error) {
	if err := c.awaitHealing(&c.writeDeadline); err != nil {
		return 0, err
	}
	c.network.pipe.Flush()
	return c.Conn.Write(data)
}

func (c *partitionedConnection) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	if !c.network.isBlocked() {
		return c.Conn.Close()
	}
	go func() {
		_ = c.network.awaitHealing(func() error { return nil })
		c.Conn.Close()
	}()
	return c.Conn.SetDeadline(time.Now()) // ends the calls that are in progress
}

func (c *partitionedConnection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *partitionedConnection) SetReadDeadline(deadline time.Time) error {
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	c.readDeadline.Store(&deadline)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *partitionedConnection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(&deadline)
	return c.Conn.SetWriteDeadline(deadline)
}
