package server

import (
	"net/http"
	"time"

	"lumen/client"
	"lumen/internal/clock"
	"lumen/internal/inspect"
)

// maxStatusAge is the age of the leader's proof past which it reports no progress.
const maxStatusAge = time.Second

// progressCache keeps status calls from stalling the leader. A summary visits every instance under
// the replica's lock, so it is reused for 20 times as long as it took, up to maxStatusAge.
type progressCache struct {
	summary    *client.Progress
	expiryTime clock.Instant
}

func (c *progressCache) getSummary(now clock.Instant, replica *Replica) *client.Progress {
	const reuseFactor = 20
	if now >= c.expiryTime {
		c.summary = inspect.SummarizeProgress(replica.Coordinator().State(), replica.Coordinator().Scheduler())
		end := clock.Now()
		c.expiryTime = end.Add(min(reuseFactor*end.Sub(now), maxStatusAge))
	}
	return c.summary
}

func (p *process) handleStatus(*http.Request) (any, *client.Error) {
	raft := p.node.GetStatus()
	self := client.NodeStatus{
		Name: p.self.Name, Role: client.RoleFollower, Term: uint64(raft.Term), CommitIndex: uint64(raft.CommitIndex), Problem: raft.WaitReason,
	}
	status := client.Status{Region: p.plan.Region}
	status.Membership, _ = p.getMembership()
	p.withReplica(func(now clock.Instant, replica *Replica) {
		if !replica.Coordinator().IsLeading() {
			return
		}
		self.Role, status.Leader = client.RoleLeader, self.Name
		if age, hasProof := replica.source.view.GetAge(now); hasProof && age <= maxStatusAge {
			status.Progress = p.progress.getSummary(now, replica)
		} else if !replica.Coordinator().CanVouch(now) {
			self.Problem = "waiting to hear which machines still run"
		}
	})
	status.Nodes = []client.NodeStatus{self}
	return status, nil
}
