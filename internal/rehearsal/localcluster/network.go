package localcluster

import (
	"context"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/network/transport"
)

// MachineNetwork dials from a machine's own address. That gives it its own range of ephemeral ports,
// and lets a ledger node recognize a relay candidate.
type MachineNetwork struct {
	transport.HostNetwork
	Source netip.Addr // optional
}

// Dial implements transport.Network.
func (n MachineNetwork) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	var dialer net.Dialer
	if n.Source.IsValid() && address.Addr().IsLoopback() {
		dialer.LocalAddr, dialer.Control = net.TCPAddrFromAddrPort(netip.AddrPortFrom(n.Source, 0)), deferPortChoice
	}
	return dialer.DialContext(ctx, "tcp", address.String())
}

// deferPortChoice leaves the source port to connect, whose search is cheaper than that of bind.
func deferPortChoice(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
