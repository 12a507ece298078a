package link

import (
	"lumen/client"
	"lumen/internal/column"
	"lumen/internal/pki"
	"lumen/internal/region"
	"lumen/internal/transport"
)

// ListNodes returns the ledger nodes of a membership as upstreams.
func ListNodes(membership client.Membership, credentials *pki.Credentials, network transport.Network) []Upstream {
	return column.Map(membership.Members, func(member client.Member) Upstream {
		return Upstream{Name: member.Name, Endpoint: member.AgentEndpoint, Config: transport.Config{
			Credentials: credentials, CheckPeer: pki.ExpectNode(region.NodeID(member.ID)), Network: network,
		}}
	})
}
