package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/network/transport"
)

var errPeerAlert = errors.New("the peer's alert")

// resetConnection fails the first write after the TLS handshake, and only then gives its reader errPeerAlert.
type resetConnection struct {
	transport.HostNetwork
	net.Conn
	writeCount int
}

func (c *resetConnection) Dial(ctx context.Context, address netip.AddrPort) (_ net.Conn, err error) {
	c.Conn, err = c.HostNetwork.Dial(ctx, address)
	return c, err
}

func (c *resetConnection) Write(data []byte) (int, error) {
	const handshakeWriteCount = 2
	if c.writeCount++; c.writeCount <= handshakeWriteCount {
		return c.Conn.Write(data)
	}
	return 0, errors.Join(syscall.ECONNRESET, c.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
}

func (c *resetConnection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if err != nil {
		err = errPeerAlert
	}
	return count, err
}

func TestFailedWriteDoesNotHideThePeersAlert(t *testing.T) {
	client, _ := startUpstreams(t)
	upstream := client.upstreams[0]
	upstream.Config.Network = &resetConnection{}
	if err := (&sender{client: client}).runConnection(t.Context(), &upstream, &protocol.Request{}); !errors.Is(err, errPeerAlert) {
		t.Errorf("runConnection() = %v, expected %v", err, errPeerAlert)
	}
}
