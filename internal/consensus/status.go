package consensus

import (
	"cmp"
	"fmt"

	"lumen/internal/region"
)

// Status is one node's view of the cluster.
type Status struct {
	ID            region.NodeID      `json:"id"`
	Term          region.Term        `json:"term"`
	Leader        region.NodeID      `json:"leader"`
	CommitIndex   region.LedgerIndex `json:"commit_index"`
	LastIndex     region.LedgerIndex `json:"last_index"`
	SnapshotIndex region.LedgerIndex `json:"snapshot_index"`
	// Configuration is as of CommitIndex. It is empty while the log is.
	Configuration Configuration `json:"configuration"`
	// WaitReason tells an operator for whom the ledger waits. It is empty while the ledger works.
	WaitReason string `json:"wait_reason,omitempty"`
}

// GetStatus returns the status as of the last Flush.
func (c *Core) GetStatus() Status {
	return Status{
		ID: c.id, Term: c.getTerm(), Leader: region.NodeID(c.raftStatus.Lead),
		CommitIndex: c.log.appliedIndex, LastIndex: c.log.getLastIndex(), SnapshotIndex: c.log.snapshotIndex,
		Configuration: *c.log.getApplied(), WaitReason: c.describeWait(),
	}
}

func (c *Core) describeWait() string {
	switch {
	case c.log.isEmpty():
		return "waiting for a leader to send a snapshot, because this node has no log: " +
			cmp.Or(c.damage, "its data directory held none")
	case c.raftStatus.Lead != 0:
		return ""
	}
	return fmt.Sprintf("waiting for an election; unreachable ledger nodes: %q", c.listUnreachableVoters(c.log.getApplied()))
}
