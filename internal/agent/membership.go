package agent

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/feed/link"
)

// ledgerNodes is the membership as the agent uses it.
type ledgerNodes struct {
	upstreams []link.Upstream // empty while the stored membership is damaged
	epoch     region.Epoch
	changed   <-chan struct{} // closed once this value is outdated
}

func (p *process) getLedgerNodes() ledgerNodes {
	current, changed := p.members.Get()
	return ledgerNodes{link.ListNodes(current, p.directory.Credentials, p.Network), membership.GetEpoch(current), changed}
}
