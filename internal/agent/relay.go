package agent

import (
	"context"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/relay"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// listRelays returns the candidates of the machine's group. A candidate's own agent uses its relay
// like any other.
func (p *process) listRelays(compiled *plan.Plan) []link.Upstream {
	if p.DirectStream {
		return nil
	}
	return column.Map(compiled.GetRelayGroup(p.machine).Candidates, func(candidate region.MachineID) link.Upstream {
		return link.Upstream{Name: compiled.Machines[candidate].Name, Endpoint: relay.GetEndpoint(compiled, candidate), IsRelay: true, Config: transport.Config{
			Credentials: p.directory.Credentials, CheckPeer: pki.ExpectMachine(candidate), Network: p.Network,
		}}
	})
}

// startRelay runs a relay if the machine is a candidate. stop returns once it has ended.
func (p *process) startRelay(ctx context.Context, compiled *plan.Plan, nodes ledgerNodes) (stop func()) {
	current, _ := p.members.Get()
	usesRelayPort := func(member client.Member) bool { return member.RaftEndpoint == relay.GetEndpoint(compiled, p.machine) }
	if !slices.Contains(compiled.GetRelayGroup(p.machine).Candidates, p.machine) || slices.ContainsFunc(current.Members, usesRelayPort) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		err := relay.Run(ctx, relay.Config{
			CoreConfig: relay.CoreConfig{Plan: compiled, Machine: p.machine, Nonce: drawNonce(), Epoch: nodes.epoch},
			Nodes:      nodes.upstreams, Credentials: p.directory.Credentials, Network: p.Network, Logger: p.Logger.With("role", "relay"),
			DuplicateCount: p.DuplicateCount, ListPlans: p.listLoadedPlans, HasPlans: p.hasPlans, ServePlan: p.servePlan,
		})
		if ctx.Err() == nil {
			p.Logger.Error("relay stopped", "error", err)
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}
