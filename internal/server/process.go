package server

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/recording"
)

// process is what all jobs of a ledger node share: its identity, its log, and the replica under one lock.
// Each job is a type that embeds it and owns the rest of its state.
type process struct {
	Config
	directory *datadir.Directory
	self      client.Member
	node      *consensus.Node
	recording *recording.Recorder
	initial   initialPlan
	plans     atomic.Pointer[planState] // written by planPublisher

	mutex      sync.Mutex
	replica    *Replica
	needsFlush link.Signal
}

// withReplica calls use under the lock, with a time that is read after all earlier inputs.
func (p *process) withReplica(use func(now clock.Instant, replica *Replica)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	use(clock.Now(), p.replica)
}

// getPlan returns the plan as of the node's last applied entry.
func (p *process) getPlan() *plan.Plan { return p.plans.Load().plan }

// copyLedger returns a state that the caller may read without the lock, and its plans.
func (p *process) copyLedger() (copied *ledger.State, plans *planState, isCurrent bool) {
	buffer := make([]ledger.Instance, len(p.getPlan().Instances))
	clear(buffer) // takes the page faults
	p.withReplica(func(now clock.Instant, replica *Replica) {
		copied, plans, isCurrent = replica.Coordinator().State().Clone(buffer), p.plans.Load(), replica.hasRecentProof(now)
	})
	return copied, plans, isCurrent
}

// commitCommand calls queue, and returns a client.Receipt once the commands that it queued are committed.
func (p *process) commitCommand(ctx context.Context, queue func(*coordinator.Coordinator)) (any, *client.Error) {
	result := make(chan region.LedgerIndex, 1)
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		queue(replica.Coordinator())
		replica.Coordinator().AfterNextBatch(func(index region.LedgerIndex) { result <- index })
	})
	p.needsFlush.Raise()
	select {
	case index := <-result:
		if index != 0 {
			return client.Receipt{LedgerIndex: uint64(index)}, nil
		}
	case <-ctx.Done():
	}
	return nil, errNotLeader
}

// getMembership returns the membership as of this node's commit index, and whether the node leads.
func (p *process) getMembership() (membership client.Membership, isLeader bool) {
	status := p.node.GetStatus()
	return datadir.DescribeMembership(status.Configuration.Members, status.Configuration.HighestNodeID), status.Leader == status.ID
}

// getCluster returns the description of lumen init, with the present witness candidates.
func (p *process) getCluster() *datadir.Cluster {
	cluster := p.directory.Config.Cluster
	cluster.Witnesses = p.node.GetStatus().Configuration.WitnessCandidates
	return &cluster
}

func (p *process) findWitnessDomains() consensus.WitnessDomains {
	membership, _ := p.getMembership()
	return p.describePresentCluster().FindWitnessDomains(p.getPlan(), membership.Members)
}

// getNodeStatus returns a status without progress, and whether this node's ledger is proven current.
func (p *process) getNodeStatus() (status *client.Status, isProven bool) {
	raft := p.node.GetStatus()
	self := client.NodeStatus{
		Name: p.self.Name, Role: client.RoleFollower, Term: uint64(raft.Term), CommitIndex: uint64(raft.CommitIndex), Problem: raft.WaitReason,
	}
	if raft.LastIndex > raft.CommitIndex {
		self.LastIndex = uint64(raft.LastIndex)
	}
	status = &client.Status{}
	status.Membership, _ = p.getMembership()
	p.withReplica(func(now clock.Instant, replica *Replica) {
		status.Region, isProven = replica.Coordinator().State().Plan().Region, replica.hasRecentProof(now)
		if replica.Coordinator().IsLeading() {
			self.Role, status.Leader = client.RoleLeader, self.Name
			if !replica.Coordinator().CanProveFreshness(now) {
				self.Problem = "waiting to hear which machines still run"
			}
			if machine, found := replica.Publisher().FindDivergedMachine(); found {
				self.Problem = fmt.Sprintf("the ledger has lost entries that machine %s has seen; see lumen recover --help", replica.Publisher().Plan().Machines[machine].Name)
			}
		}
	})
	if slowDisks := raft.DescribeSlowDisks(p.directory.GetRaftDirectory()); slowDisks != "" {
		self.Problem, self.HasSlowDisk = strings.TrimPrefix(self.Problem+"; "+slowDisks, "; "), true
	}
	status.Nodes = []client.NodeStatus{self}
	return status, isProven
}

func (p *process) newAgentClient() agentclient.Client {
	return agentclient.Client{Port: p.directory.Config.AnnouncementPort, Credentials: p.directory.Credentials, Network: p.Network}
}

func (p *process) getRecordingDirectory() string {
	return filepath.Join(p.Directory, recording.DirectoryName)
}

// withScheduler is withReplica for a use of the coordinator's scheduler. It builds a deferred one outside the lock.
func (p *process) withScheduler(use func(now clock.Instant, replica *Replica)) {
	for build := func() {}; build != nil; {
		build()
		p.withReplica(func(now clock.Instant, replica *Replica) {
			build = replica.Coordinator().PrepareScheduler(now)
			if build == nil {
				use(now, replica)
			}
		})
	}
}

// buildSuccessor returns once the node is prepared for the activation of the staged plan, if there is one.
func (p *process) buildSuccessor() {
	var build func()
	p.withReplica(func(now clock.Instant, replica *Replica) { build = replica.Coordinator().PrepareSuccessor(now) })
	build()
}
