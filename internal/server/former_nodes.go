package server

import (
	"context"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
)

// formerNodeInterval is the pause between two rounds of calls. They never end, since an old node may return from a backup.
const formerNodeInterval = 2 * time.Second

// stopFormerNodes calls the nodes that lumen recover has replaced. It waits for a leader, so that a recovery
// which is abandoned before its first election leaves the old cluster intact.
func (p *process) stopFormerNodes(ctx context.Context) error {
	formerMembers, err := p.directory.ReadFormerMembers()
	if err != nil {
		p.Logger.Warn("former nodes unreadable; this node will not stop them", "error", err)
	}
	for len(formerMembers) > 0 && clock.Sleep(ctx, formerNodeInterval) {
		present, _ := p.getMembership()
		for _, former := range formerMembers {
			hasEndpoint := func(member client.Member) bool { return member.RaftEndpoint == former.RaftEndpoint }
			if p.node.GetStatus().Leader == 0 || slices.ContainsFunc(present.Members, hasEndpoint) {
				continue
			}
			if p.node.CallFormerNode(ctx, consensus.Member{ID: region.NodeID(former.ID), Endpoint: former.RaftEndpoint}) == nil {
				p.Logger.Warn("former node runs; told it to stop", "node", former.Name, "endpoint", former.RaftEndpoint)
			}
		}
	}
	return nil
}
