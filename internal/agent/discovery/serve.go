package discovery

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/agent/cpubudget"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/transport"
)

// The ports for a zero Config.HTTPPort and Config.DNSPort.
const (
	DefaultHTTPPort = 7480
	DefaultDNSPort  = 7453
)

// The connection limits keep clients from taking the descriptors that the agent needs for its
// processes.
const (
	maxHTTPConnections = 2 * maxWaitingLookups
	maxDNSConnections  = 1024
)

// Config describes one agent's discovery endpoints.
type Config struct {
	Store   *Store
	Machine region.MachineID
	// Address defaults to 127.0.0.1. Discovery has no authentication, so keep it on loopback.
	Address           netip.Addr
	HTTPPort, DNSPort uint16
	// Watcher, if set, learns of the lookups of services that are not ready.
	Watcher *attribution.Watcher
	// Budget, if set, pauses the clients of an agent that uses too much CPU time.
	Budget *cpubudget.Budget
	Logger *slog.Logger
}

// Serve answers over HTTP, and DNS on UDP and TCP, until ctx ends; it then returns nil. Each bind
// is retried without limit, and delays neither of the others.
func Serve(ctx context.Context, config Config) error {
	logger := cmp.Or(config.Logger, slog.Default())
	address := cmp.Or(config.Address, netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	httpEndpoint := netip.AddrPortFrom(address, cmp.Or(config.HTTPPort, DefaultHTTPPort))
	dnsEndpoint := netip.AddrPortFrom(address, cmp.Or(config.DNSPort, DefaultDNSPort))

	group, serving := errgroup.WithContext(ctx)
	group.Go(func() error {
		listener, err := transport.Listen(serving, nil, httpEndpoint, logger)
		if err != nil {
			return err
		}
		return serveHTTP(serving, newEvictingListener(serving, listener, maxHTTPConnections), newResolver(config), logger)
	})
	dnsResolver := newResolver(config)
	group.Go(func() error {
		socket, err := transport.ListenUDP(serving, dnsEndpoint, logger)
		if err != nil {
			return err
		}
		if address.IsUnspecified() {
			// Only dns.Server sets each reply's source to the address that the query was sent to.
			return serveDNS(serving, &dns.Server{PacketConn: socket, UDPSize: maxUDPBytes}, dnsResolver, logger)
		}
		return serveUDP(serving, socket, dnsResolver)
	})
	group.Go(func() error {
		listener, err := transport.Listen(serving, nil, dnsEndpoint, logger)
		if err != nil {
			return err
		}
		return serveTCP(serving, newEvictingListener(serving, listener, maxDNSConnections), dnsResolver)
	})
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("serve discovery on %s: %w", address, err)
	}
	return nil
}

// pausingReader pauses before the read, because dns.Server starts a goroutine for each query.
type pausingReader struct {
	dns.Reader
	budget *cpubudget.Budget
}

func (r pausingReader) ReadUDP(socket *net.UDPConn, timeout time.Duration) ([]byte, *dns.SessionUDP, error) {
	r.budget.AwaitTurn()
	return r.Reader.ReadUDP(socket, timeout)
}

func serveDNS(ctx context.Context, server *dns.Server, resolver resolver, logger *slog.Logger) error {
	server.Handler = dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
		if _, err := writer.Write(resolver.watchQuery(newClient(writer.RemoteAddr(), writer.LocalAddr(), true)).awaitUDPReply(ctx, request)); err != nil {
			logger.Debug("DNS reply not sent", "error", err)
		}
	})
	server.DecorateReader = func(reader dns.Reader) dns.Reader { return pausingReader{reader, resolver.budget} }
	// Shutdown has no effect on a server that has not started.
	server.NotifyStartedFunc = func() { context.AfterFunc(ctx, func() { _ = server.ShutdownContext(ctx) }) }
	return server.ActivateAndServe()
}
