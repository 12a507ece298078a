package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

func (c *socketCluster) waitForReason(id region.NodeID, expected string) {
	c.t.Helper()
	c.t.Logf("waiting for node %d to report %q", id, expected)
	testsupport.WaitUntil(c.t, testTimeout, func() bool { return strings.Contains(c.nodes[id].GetStatus().WaitReason, expected) })
}

// damageFiles overwrites the files of a stopped node's store that match pattern, and returns the last one's name.
func (c *socketCluster) damageFiles(id region.NodeID, pattern string) string {
	paths := mustSucceed(filepath.Glob(filepath.Join(c.buildConfig(id).Directory, "store", pattern)))
	for _, path := range paths {
		requireNoError(c.t, os.WriteFile(path, []byte("damaged contents"), 0o600))
	}
	return filepath.Base(paths[len(paths)-1])
}

// P3: one damaged node catches up unattended; with all damaged, each names its file and none leads.
func TestDamagedNodesRejoinButNeverFormACluster(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	c := newSocketCluster(t, 3, 1)
	c.initializeAndStart()
	c.commitRecord([]byte("record"))
	c.stopAllNodes()
	c.damageFiles(2, "log/*.sst")
	for _, member := range c.initial.Members {
		c.startNode(member.ID)
	}
	c.requireRecords([]byte("record"))
	if _, err := os.Stat(filepath.Join(c.buildConfig(2).Directory, "damaged-1", "log")); err != nil {
		t.Errorf("the damaged store was not kept: %v", err)
	}

	c.stopAllNodes()
	for _, member := range c.initial.Members {
		fileName := c.damageFiles(member.ID, "snapshot-*")
		c.startNode(member.ID)
		c.waitForReason(member.ID, fileName)
		if members := c.nodes[member.ID].ListMembers(); len(members) > 0 {
			t.Errorf("damaged node %d has members %v, expected none, so that it cannot campaign", member.ID, members)
		}
	}
}

// P3: a rolled-back node and a lagging one are a majority, but wait for the last holder of the record.
func TestColdBootWithRolledBackDiskWaitsForNewestLog(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	c := newSocketCluster(t, 3, 1)
	c.initializeAndStart()
	c.stopAllNodes()
	directory, backup := c.buildConfig(2).Directory, filepath.Join(c.directory, "backup")
	requireNoError(t, os.CopyFS(backup, os.DirFS(directory)))
	c.startNode(1)
	c.startNode(2)
	c.commitRecord([]byte("newest"))

	c.stopAllNodes()
	requireNoError(t, c.stopWitness[0]())
	requireNoError(t, os.RemoveAll(directory))
	requireNoError(t, os.Rename(backup, directory))
	c.startWitness(0)
	c.startNode(2)
	c.startNode(3)
	c.waitForReason(2, "(unreachable: ledger-1) or a majority of the witnesses (m0 needs a log that reaches index")
	c.startNode(1)
	c.requireRecords([]byte("newest"))
}

func TestWitnessWithDamagedStateCountsAgainAfterJointChange(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	c := newSocketCluster(t, 3, 1)
	requireNoError(t, c.stopWitness[0]())
	requireNoError(t, os.Truncate(filepath.Join(c.getWitnessDirectory(0), witnessStateName), 3))
	c.startWitness(0)
	c.initializeAndStart()
	testsupport.WaitUntil(t, testTimeout, func() bool {
		configuration := c.waitForLeader().GetStatus().Configuration
		return configuration.Witnesses[0].Incarnation != InitialIncarnation && configuration.OutgoingWitnesses == nil
	})
	requireNoError(t, c.waitForLeader().stop())
	c.commitRecord([]byte("record"))
	c.requireRecords([]byte("record"))
}

func TestMemberIsReplacedAndItsIDIsNotReused(t *testing.T) {
	t.Parallel()
	c := newSocketCluster(t, 1, 1)
	c.initializeAndStart()
	c.commitRecord([]byte("record"))
	for _, id := range []region.NodeID{2, 2, 3} {
		requireNoError(t, c.nodes[1].AddMember(t.Context(), c.describeMember(id)))
	}
	requireNoError(t, c.nodes[1].RemoveMember(t.Context(), 2))
	if err := c.nodes[1].AddMember(t.Context(), c.describeMember(2)); err == nil || !strings.Contains(err.Error(), "never reused") {
		t.Errorf("AddMember with a removed ID = %v, expected a refusal", err)
	}
	if err := c.nodes[1].RemoveMember(t.Context(), 1); err == nil {
		t.Error("RemoveMember of the only voter succeeded")
	}
	added := c.startNode(3)
	testsupport.WaitUntil(t, testTimeout, func() bool {
		members := added.ListMembers()
		return len(members) == 2 && members[1] == c.describeMember(3)
	})
	c.requireRecords([]byte("record"))
}

func TestRecoveredClusterLocksOutOldNodes(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	c := newSocketCluster(t, 3, 1)
	c.initializeAndStart()
	c.commitRecord([]byte("salvaged"))
	c.requireRecords([]byte("salvaged"))
	c.stopAllNodes()

	stored, err := ReadStoredLogs(c.buildConfig(3).Directory)
	requireNoError(t, err)
	var records [][]byte
	for _, entry := range stored[0].Entries {
		records = append(records, entry.Data)
	}
	c.initial.Members, c.initial.Index, c.initial.Data = []Member{c.describeMember(4)}, 1<<40, encodeRecords(records)
	c.initializeAndStart()
	c.commitRecord([]byte("new"))
	c.requireRecords([]byte("salvaged"), []byte("new"))
	testsupport.WaitUntil(t, testTimeout, func() bool {
		return strings.Contains(string(mustSucceed(os.ReadFile(filepath.Join(c.getWitnessDirectory(0), witnessStateName)))), "1099511627776")
	})

	c.startNode(1)
	c.startNode(2)
	testsupport.WaitUntil(t, testTimeout, func() bool {
		return strings.Contains(c.nodes[1].GetStatus().WaitReason+c.nodes[2].GetStatus().WaitReason, "has replaced this node's cluster")
	})
}
