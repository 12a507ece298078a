package localcluster

import (
	"context"
	"net"
	"net/netip"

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
	if !address.Addr().IsLoopback() {
		n.Source = netip.Addr{}
	}
	return transport.DialTCP(ctx, n.Source, address)
}
