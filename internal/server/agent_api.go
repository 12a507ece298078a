package server

import (
	"context"
	"net/netip"

	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/network/transport"
)

const maxFileTransfers = 64

func (d *replicaDriver) serveAgents(ctx context.Context) error {
	server := d.streams.NewGRPCServer(ctx, d.directory.Credentials)
	link.RegisterFiles(server, d.publisher.serveFile, maxFileTransfers)
	// Agents that lack a relay must not crowd out the relays that they wait for.
	network := transport.PriorityNetwork{
		Network: transport.SelectNetwork(d.Network), HasPriority: func(address netip.Addr) bool { return d.plans.Load().isCandidate[address] },
	}
	return transport.Serve(transport.WithPriority(ctx), network, d.self.AgentEndpoint, d.Logger, server.Serve, server.Stop)
}
