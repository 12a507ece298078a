package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Propose implements Log. The caller must not modify data afterwards.
func (n *Node) Propose(term region.Term, data []byte) {
	if !trySend(n.requests, func() {
		n.stepDownAfterOverflow()
		n.core.Propose(term, data)
	}) {
		n.overflowTerm.Store(uint64(term))
	}
}

// stepDownAfterOverflow keeps the promise that a proposal is never dropped silently.
func (n *Node) stepDownAfterOverflow() {
	if n.core.leadership != nil && region.Term(n.overflowTerm.Load()) == n.core.getTerm() {
		n.core.stepDown("the request queue is full", "queue_length", requestQueueLength)
	}
}

// RequestRead implements Log.
func (n *Node) RequestRead(id ReadID) { trySend(n.requests, func() { n.core.RequestRead(id) }) }

// SetReach implements Log.
func (n *Node) SetReach(recentCount, heardCount int) {
	trySend(n.requests, func() { n.core.SetReach(recentCount, heardCount) })
}

// GetTransfer implements Log.
func (n *Node) GetTransfer() (transferTime clock.Instant, successorReach int) {
	return clock.Instant(n.transferTime.Load()), int(n.successorReach.Load())
}

// GetUpgradeStage implements Log.
func (n *Node) GetUpgradeStage() UpgradeStage { return UpgradeStage(n.upgradeStage.Load()) }

// SetPrefersOldLeader implements Log.
func (n *Node) SetPrefersOldLeader(prefersOldLeader bool) {
	trySend(n.requests, func() { n.core.SetPrefersOldLeader(prefersOldLeader) })
}

// SaveSnapshot implements Log.
func (n *Node) SaveSnapshot(index region.LedgerIndex, encode func() []byte) {
	n.queuedSnapshotCount.Add(1)
	if !trySend(n.requests, func() {
		n.core.SaveSnapshot(index, encode)
		n.needsSnapshot.Store(n.core.NeedsSnapshot())
		n.queuedSnapshotCount.Add(-1)
	}) {
		n.queuedSnapshotCount.Add(-1)
	}
}

// NeedsSnapshot implements Log.
func (n *Node) NeedsSnapshot() bool {
	return n.queuedSnapshotCount.Load() == 0 && n.needsSnapshot.Load()
}

// GetStatus returns the latest status without waiting. Its slices must not be modified.
func (n *Node) GetStatus() Status { return *n.status.Load() }

// ListMembers returns the members as of this node's commit index.
func (n *Node) ListMembers() []Member { return slices.Clone(n.GetStatus().Configuration.Members) }

// AddMember is Core.AddMember, but returns only once the learner is committed. A repeat succeeds.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	return n.changeMembers(ctx, func() error { return n.core.AddMember(member) }, func(configuration *Configuration) bool {
		actual, _ := configuration.findMember(member.ID)
		actual.IsLearner = member.IsLearner
		return actual == member && member.ID != 0
	})
}

// RemoveMember is Core.RemoveMember, but returns only once the removal is committed. A repeat succeeds.
func (n *Node) RemoveMember(ctx context.Context, id region.NodeID) error {
	propose := func() error {
		current, err := n.core.beginChange()
		if err == nil && current.countVoters() > 1 {
			err = n.core.ConfirmQuorum(Exclusion{RemovedNode: id})
		}
		if err != nil {
			return err
		}
		return n.core.RemoveMember(id)
	}
	return n.changeMembers(ctx, propose, func(configuration *Configuration) bool {
		return configuration.isRemoved(id) && id != 0
	})
}

// changeMembers retries propose on the Raft loop until isDone. After an error the change may still commit.
func (n *Node) changeMembers(ctx context.Context, propose func() error, isDone func(*Configuration) bool) error {
	return n.retryOnLoop(ctx, func() error {
		if !isDone(n.core.log.getApplied()) {
			return cmp.Or(propose(), ErrChangeInProgress)
		}
		if leadership := n.core.leadership; leadership != nil && n.core.log.appliedIndex < leadership.membersSyncIndex {
			return ErrChangeInProgress
		}
		return nil
	})
}

// retryOnLoop calls attempt on the Raft loop until it returns something other than ErrChangeInProgress.
func (n *Node) retryOnLoop(ctx context.Context, attempt func() error) error {
	results := make(chan error, 1)
	for {
		n.submitInput(ctx, func() { results <- attempt() })
		select {
		case err := <-results:
			if !errors.Is(err, ErrChangeInProgress) {
				return err
			}
			time.Sleep(HeartbeatInterval)
		case <-ctx.Done():
			return fmt.Errorf("wait for the ledger to commit: %w", ctx.Err())
		}
	}
}
