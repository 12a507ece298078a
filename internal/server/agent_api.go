package server

import (
	"context"
	"net/netip"

	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/network/transport"
)

const maxFileTransfers = 64

func (p *process) serveAgents(ctx context.Context) error {
	server := p.streams.NewGRPCServer(ctx, p.directory.Credentials)
	link.RegisterFiles(server, p.serveFile, maxFileTransfers)
	// Agents that lack a relay must not crowd out the relays that they wait for.
	network := transport.PriorityNetwork{
		Network: transport.SelectNetwork(p.Network), HasPriority: func(address netip.Addr) bool { return p.plans.Load().isCandidate[address] },
	}
	return transport.Serve(transport.WithPriority(ctx), network, p.self.AgentEndpoint, p.Logger, server.Serve, server.Stop)
}
