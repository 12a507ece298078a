package link

import (
	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// ListNodes returns the ledger nodes of a membership as upstreams.
func ListNodes(membership client.Membership, credentials *pki.Credentials, network transport.Network) []Upstream {
	return column.Map(membership.Members, func(member client.Member) Upstream {
		return Upstream{Name: member.Name, Endpoint: member.AgentEndpoint, Config: transport.Config{
			Credentials: credentials, CheckPeer: pki.ExpectNode(region.NodeID(member.ID)), Network: network,
		}}
	})
}
