package consensus

import (
	"bytes"
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/testsupport"
)

func TestClusterKeepsRecordsThroughFailoverAndRestart(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	c := newSocketCluster(t, 3, 1)
	c.initializeAndStart()
	c.commitRecord([]byte("first"))
	c.requireRecords([]byte("first"))
	requireNoError(t, c.waitForLeader().stop())
	c.commitRecord([]byte("second"))
	if event := c.waitForLeader().getView().leader; event.ContactTerm == 0 || event.ContactTerm >= event.Term {
		t.Errorf("event after a failover = %+v, expected contact in an earlier term", event)
	}
	c.stopAllNodes()
	for _, member := range c.initial.Members {
		c.startNode(member.ID)
	}
	c.requireRecords([]byte("first"), []byte("second"))
}

func TestSingleNodeRestartsFromSnapshot(t *testing.T) {
	t.Parallel()
	c := newSocketCluster(t, 1, 1)
	c.options.SnapshotEntryCount = 4
	c.initializeAndStart()
	var records [][]byte
	for index := range 10 {
		records = append(records, fmt.Appendf(nil, "record %d", index))
		c.commitRecord(records[index])
	}
	testsupport.WaitUntil(t, testTimeout, func() bool { return c.nodes[1].GetStatus().SnapshotIndex > 1 })
	requireNoError(t, c.nodes[1].stop())
	c.startNode(1)
	c.requireRecords(records...)
}

func TestLaggingFollowerReceivesLargeEntriesAndSnapshot(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	c := newSocketCluster(t, 3, 1)
	c.options = Options{SnapshotEntryCount: 3, SnapshotLogBytes: 1 << 20}
	c.initializeAndStart()
	follower := c.findFollower()
	requireNoError(t, c.nodes[follower].stop())
	large := bytes.Repeat([]byte("large"), 1<<20) // above gRPC's limit for one message
	c.commitRecord(large)
	index := c.waitForLeader().GetStatus().CommitIndex
	for _, node := range c.nodes {
		testsupport.WaitUntil(t, testTimeout, func() bool {
			c.commitRecord([]byte("small"))
			return node.GetStatus().SnapshotIndex > index
		})
	}
	c.startNode(follower)
	c.requireRecords(large, []byte("small"))
}
