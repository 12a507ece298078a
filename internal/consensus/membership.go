package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
)

var (
	// ErrNotLeader refuses a membership change on a node that does not lead.
	ErrNotLeader = errors.New("this node is not the leader")
	// ErrChangeInProgress asks the caller to retry: the configuration changes one step at a time.
	ErrChangeInProgress = errors.New("another configuration change is in progress")
)

// AddMember proposes member as a learner, which any leader promotes once it has caught up. The new
// node starts with an empty directory. Its ID must be above Configuration.HighestNodeID.
func (c *Core) AddMember(member Member) error {
	next, err := c.beginChange()
	if err != nil {
		return err
	}
	if member.ID <= next.HighestNodeID {
		return fmt.Errorf("node ID %d is not above %d, the highest ever used; IDs are never reused", member.ID, next.HighestNodeID)
	}
	member.IsLearner = true
	next.Members, next.HighestNodeID = append(next.Members, member), member.ID
	return c.proposeChange(raftpb.ConfChangeAddLearnerNode, member.ID, next)
}

// RemoveMember proposes a removal, unless CheckQuorum fails for it.
func (c *Core) RemoveMember(id region.NodeID) error {
	next, err := c.beginChange()
	if err != nil {
		return err
	}
	if _, isMember := next.findMember(id); !isMember {
		return fmt.Errorf("node %d is not a member", id)
	}
	next.Members = slices.DeleteFunc(next.Members, func(member Member) bool { return member.ID == id })
	if err := cmp.Or(next.validate(), c.CheckQuorum(Exclusion{RemovedNode: id})); err != nil {
		return err
	}
	return c.proposeChange(raftpb.ConfChangeRemoveNode, id, next)
}

func (c *Core) listUnreachableVoters(configuration *Configuration) (names []string) {
	for voter := range configuration.iterateVoters {
		if !c.isReachable(voter.ID) {
			names = append(names, voter.Name)
		}
	}
	return names
}

// promoteLearner promotes a learner that holds everything that was committed at the previous tick.
func (c *Core) promoteLearner() {
	targetIndex := max(c.leadership.appliedAtLastTick, c.leadership.firstIndex)
	c.leadership.appliedAtLastTick = c.log.appliedIndex
	for index, member := range c.log.getApplied().Members {
		if member.IsLearner && c.isReachable(member.ID) && c.leadership.getFollower(member.ID).match.Index >= targetIndex {
			if next, err := c.beginChange(); err == nil {
				next.Members[index].IsLearner = false
				_ = c.proposeChange(raftpb.ConfChangeAddNode, member.ID, next) // the next tick retries
			}
		}
	}
}

// beginChange returns a copy of the configuration to edit. Without its checks, the library would
// silently turn the change into an empty entry.
func (c *Core) beginChange() (*Configuration, error) {
	if c.leadership == nil {
		return nil, ErrNotLeader
	}
	if !c.isEstablishedLeader() || c.leadership.isChanging || c.leadership.isLeaving {
		return nil, ErrChangeInProgress
	}
	next := *c.log.getApplied()
	next.Members = slices.Clone(next.Members)
	return &next, nil
}

// proposeChange validates next first, because an invalid change would panic on every node.
func (c *Core) proposeChange(kind raftpb.ConfChangeType, id region.NodeID, next *Configuration) error {
	if err := next.validate(); err != nil {
		return err
	}
	err := c.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: new(uint64(id)), Context: next.encode()})
	c.leadership.isChanging, c.leadership.isLeaving = err == nil, err == nil && next.isRemoved(c.id)
	return err
}

func (c *Core) applyEntry(entry *raftpb.Entry) {
	c.log.appliedIndex = region.LedgerIndex(entry.GetIndex())
	if entry.GetType() != raftpb.EntryConfChange {
		return
	}
	change, _, err := decodeChange(entry)
	c.raft.ApplyConfChange(mustSucceed(change, err)) // it was decoded once already, when it was appended
	if c.leadership != nil {
		c.leadership.isChanging = false
		if change.GetType() != raftpb.ConfChangeUpdateNode {
			c.syncCommitIndex()
		}
		c.options.Logger.Info("cluster configuration changed",
			"ledger_index", entry.GetIndex(), "configuration", string(change.GetContext()))
	}
}

// syncCommitIndex appends an empty entry, because a node syncs its commit index only with an entry or a vote. A node
// that lost the commit of a change of the members would count the former voters again. After a leader that leaves, the election syncs it.
func (c *Core) syncCommitIndex() {
	if !c.leadership.isLeaving && c.raft.Propose(nil) == nil {
		c.leadership.membersSyncIndex = c.log.getLastIndex() + 1
	}
}
