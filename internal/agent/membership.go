package agent

import (
	"lumen/client"
	"lumen/internal/column"
	"lumen/internal/link"
	"lumen/internal/membership"
	"lumen/internal/pki"
	"lumen/internal/region"
	"lumen/internal/transport"
)

// ledgerNodes is the membership as the agent uses it.
type ledgerNodes struct {
	upstreams []link.Upstream // empty while the stored membership is damaged
	epoch     region.Epoch
	changed   <-chan struct{} // closed once this value is outdated
}

func (p *process) getLedgerNodes() ledgerNodes {
	current, changed := p.members.Get()
	upstreams := column.Map(current.Members, func(member client.Member) link.Upstream {
		return link.Upstream{Name: member.Name, Endpoint: member.AgentEndpoint, Config: transport.Config{
			Credentials: p.directory.Credentials, CheckPeer: pki.ExpectNode(region.NodeID(member.ID)), Network: p.Network,
		}}
	})
	return ledgerNodes{upstreams, membership.GetEpoch(current), changed}
}
