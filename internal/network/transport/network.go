// Package transport creates Lumen's sockets, and its gRPC and HTTPS endpoints with mutual TLS.
// Nothing in it uses DNS, a proxy or the wall clock.
package transport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// Network opens TCP connections. A drill substitutes one that injects partitions. Every function of
// this package that takes a Network treats nil as HostNetwork.
type Network interface {
	// Dial connects to address. ctx bounds the attempt, not the connection.
	Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error)
	// Listen makes one attempt to bind address.
	Listen(ctx context.Context, address netip.AddrPort) (net.Listener, error)
}

// HostNetwork is the kernel's network stack.
type HostNetwork struct{}

// Dial implements Network.
func (HostNetwork) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return DialTCP(ctx, netip.Addr{}, address)
}

// Listen implements Network.
func (HostNetwork) Listen(ctx context.Context, address netip.AddrPort) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) { applySocketOptions(ctx, int(descriptor)) })
	}}
	config.SetMultipathTCP(false) // such a socket does not pass all options on to its connections
	return config.Listen(ctx, "tcp", address.String())
}

// SelectNetwork returns network, or HostNetwork if it is nil.
func SelectNetwork(network Network) Network {
	if network == nil {
		return HostNetwork{}
	}
	return network
}

const (
	bindRetryInterval = 100 * time.Millisecond
	bindLogInterval   = 10 * time.Second
)

// Listen binds a TCP address. After a power cut an address may be assigned long after Lumen starts,
// so Listen logs the cause of a failure and retries; it fails only when ctx ends.
func Listen(ctx context.Context, network Network, address netip.AddrPort, logger *slog.Logger) (net.Listener, error) {
	return retryBind(ctx, "tcp", address, logger, func() (net.Listener, error) {
		return SelectNetwork(network).Listen(ctx, address)
	})
}

// ListenUDP is Listen for a UDP address of the host's network.
func ListenUDP(ctx context.Context, address netip.AddrPort, logger *slog.Logger) (*net.UDPConn, error) {
	return retryBind(ctx, "udp", address, logger, func() (*net.UDPConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	})
}

func retryBind[Socket any](
	ctx context.Context, protocol string, address netip.AddrPort, logger *slog.Logger, bind func() (Socket, error),
) (Socket, error) {
	for failureCount := 0; ; failureCount++ {
		socket, err := bind()
		if err == nil {
			if failureCount > 0 {
				logger.Info("address bound", "protocol", protocol, "address", address, "failure_count", failureCount)
			}
			return socket, nil
		}
		if failureCount%int(bindLogInterval/bindRetryInterval) == 0 {
			logger.Warn("bind failed; retrying", "protocol", protocol, "address", address, "error", err)
		}
		if !clock.Sleep(ctx, bindRetryInterval) {
			return socket, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
