package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus/storage"
)

// A snapshot counts as lost after snapshotBaseTimeout plus snapshotTimeoutPerByte (10 MB/s).
const (
	snapshotBaseTimeout    = minElectionTimeout
	snapshotTimeoutPerByte = 100 * time.Nanosecond
)

// Task writes the log, or encodes, writes, reads or removes a snapshot, outside the Raft loop.
type Task struct {
	run    func() error
	err    error
	finish func(error)
}

// Run does the work. It touches only the Store, so it may run concurrently with the Core.
func (t *Task) Run() { t.err = t.run() }

// FinishTask passes in a task of this Core whose Run has returned.
func (c *Core) FinishTask(now clock.Instant, task *Task) {
	c.now = now
	c.processReady() // finish reads memoryLog
	if c.failure == nil {
		task.finish(task.err)
	}
}

func (c *Core) startTask(run func() error, finish func(error)) {
	c.output.Tasks = append(c.output.Tasks, &Task{run: run, finish: finish})
}

// startWriteTask starts a task whose failure stops the node.
func (c *Core) startWriteTask(run func() error, finish func()) {
	c.startTask(run, func(err error) {
		c.failure = err
		if err == nil {
			finish()
		}
	})
}

type snapshotActivity struct{ isSaving, isReceiving bool }

// NeedsSnapshot implements Log. A new member also needs one, as it refuses a snapshot that omits it.
func (c *Core) NeedsSnapshot() bool {
	log, index := c.log, c.delivery.index
	if c.snapshots.isSaving || index <= log.snapshotIndex {
		return false
	}
	return int(index-log.snapshotIndex) >= c.options.SnapshotEntryCount ||
		c.delivery.unsavedBytes >= c.options.SnapshotLogBytes ||
		log.getConfigurationAt(index).HighestNodeID != log.getConfigurationAt(log.snapshotIndex).HighestNodeID
}

// SaveSnapshot implements Log. It does nothing while an earlier snapshot is being saved.
func (c *Core) SaveSnapshot(index region.LedgerIndex, encode func() []byte) {
	if c.snapshots.isSaving || index <= c.log.snapshotIndex || index > c.delivery.index {
		return
	}
	c.snapshots.isSaving, c.delivery.unsavedBytes = true, 0
	c.startWriteTask(func() error { return c.store.WriteSnapshot(index, encode()) }, func() {
		c.snapshots.isSaving = false
		if index > c.log.snapshotIndex {
			c.failure = c.compactLog(index)
		}
		c.removeOldSnapshots()
	})
}

func (c *Core) compactLog(index region.LedgerIndex) error {
	snapshot := c.log.getConfigurationAt(index).describeSnapshot(mustSucceed(c.log.findPosition(index)))
	c.writer.queueUpdate(storage.Update{Snapshot: snapshot, Sync: true})
	return c.log.compact(snapshot, region.LedgerIndex(c.options.SnapshotEntryCount/4))
}

func (c *Core) removeOldSnapshots() {
	index := c.log.snapshotIndex
	c.writer.runAfterSync(func() {
		c.startWriteTask(func() error { return c.store.RemoveSnapshotsBefore(index) }, func() {})
	})
}

func (c *Core) sendSnapshot(message Message) {
	follower := c.leadership.getFollower(message.GetRecipient())
	members := message.Raft.GetSnapshot().GetMetadata().GetConfState()
	if !slices.Contains(slices.Concat(members.GetVoters(), members.GetLearners()), message.Raft.GetTo()) {
		follower.snapshotDeadline = c.nextTick // retries until the application has saved a newer one
		return
	}
	follower.snapshotDeadline = 0
	index := storage.GetSnapshotIndex(message.Raft.GetSnapshot())
	c.startTask(func() (err error) {
		message.SnapshotBody, err = c.store.ReadSnapshot(index)
		return err
	}, func(err error) {
		follower.snapshotDeadline = c.now.Add(snapshotBaseTimeout + snapshotTimeoutPerByte*time.Duration(len(message.SnapshotBody)))
		if err == nil {
			c.sendMessage(message)
		} else if index == c.log.snapshotIndex { // an older one may have been removed meanwhile
			c.failure = err
		}
	})
}

// expireSentSnapshots resumes replication, which the library pauses until it hears of a snapshot's
// outcome. The library ignores the report if the follower has acknowledged the snapshot.
func (c *Core) expireSentSnapshots() {
	for _, member := range c.log.getApplied().Members {
		if follower := c.leadership.getFollower(member.ID); follower.snapshotDeadline != 0 && c.now >= follower.snapshotDeadline {
			follower.snapshotDeadline = 0
			c.raft.ReportSnapshot(uint64(member.ID), raft.SnapshotFailure)
		}
	}
}

// receiveSnapshot syncs the body before the library sees the message and acknowledges it.
func (c *Core) receiveSnapshot(message Message) {
	index := storage.GetSnapshotIndex(message.Raft.GetSnapshot())
	if index <= c.log.appliedIndex || message.getTerm() < c.getTerm() {
		c.stepLeaderMessage(message)
		return
	}
	if c.snapshots.isReceiving {
		return
	}
	c.snapshots.isReceiving = true
	c.startWriteTask(func() error { return c.store.WriteSnapshot(index, message.SnapshotBody) }, func() {
		c.snapshots.isReceiving = false
		previousIndex := c.log.snapshotIndex
		if c.admitMessage(message) {
			c.stepLeaderMessage(message)
			c.processReady()
		}
		if c.log.snapshotIndex != previousIndex {
			c.options.Logger.Info("snapshot received", "ledger_index", index, "snapshot_bytes", len(message.SnapshotBody))
			c.delivery.restored = &Restored{Index: index, Data: message.SnapshotBody}
			c.removeOldSnapshots()
		}
	})
}
