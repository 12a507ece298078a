package consensus

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/consensus/storage"
)

const (
	// slowSyncDuration is the duration from which the status names a disk.
	slowSyncDuration = 500 * time.Millisecond
	// hungSyncDuration is the duration from which nobody waits for a disk. A witness's write takes two
	// syncs, so it allows for syncs of 5 s.
	hungSyncDuration = 12 * time.Second
	// maxHeldActions bounds the replies that wait for a hung disk. Their requests are repeated.
	maxHeldActions = 1024
)

// syncTimer measures the writes of one disk.
type syncTimer struct {
	isWriting               bool
	startTime, lastSyncTime clock.Instant
	lastDuration            time.Duration
}

func (t *syncTimer) beginWrite(now clock.Instant) { t.isWriting, t.startTime = true, now }

func (t *syncTimer) finishWrite(now clock.Instant, wasSynced bool) {
	t.isWriting = false
	if wasSynced {
		t.lastSyncTime, t.lastDuration = now, now.Sub(t.startTime)
	}
}

// getDuration returns the duration of the last sync if it is recent, or of the write in progress if that is longer.
func (t *syncTimer) getDuration(now clock.Instant) (duration time.Duration) {
	const retentionTime = 30 * time.Second
	if now.Sub(t.lastSyncTime) < retentionTime {
		duration = t.lastDuration
	}
	if t.isWriting {
		return max(duration, now.Sub(t.startTime))
	}
	return duration
}

// isHung reports whether the write in progress has taken hungSyncDuration.
func (t *syncTimer) isHung(now clock.Instant) bool {
	return t.isWriting && now.Sub(t.startTime) >= hungSyncDuration
}

// writeGroup is a sequence of updates that share one sync, and the actions that wait for it.
type writeGroup struct {
	updates   []storage.Update
	needsSync bool
	actions   []func()
}

// logWriter writes behind memoryLog, in order, so that heartbeats and reads never wait for the disk.
// Whatever promises durability waits in runAfterSync.
type logWriter struct {
	syncTimer
	active, queued writeGroup
}

func (w *logWriter) isSyncPending() bool { return w.active.needsSync || w.queued.needsSync }

func (w *logWriter) queueUpdate(update storage.Update) {
	group := &w.queued
	group.needsSync, update.Sync = group.needsSync || update.Sync, false
	if count := len(group.updates); count > 0 && update.Snapshot == nil && len(update.Entries) == 0 {
		group.updates[count-1].HardState = update.HardState
		return
	}
	group.updates = append(group.updates, update)
}

// runAfterSync calls action once every update so far that needs a sync is durable.
func (w *logWriter) runAfterSync(action func()) {
	switch {
	case w.queued.needsSync:
		w.queued.actions = append(w.queued.actions, action)
	case w.active.needsSync:
		w.active.actions = append(w.active.actions, action)
	default:
		action()
	}
}

func (w *logWriter) isFull() bool {
	return len(w.active.actions)+len(w.queued.actions) >= maxHeldActions
}

// startLogWrite returns the next write, or nil if none is queued or one is in progress.
func (c *Core) startLogWrite() *Task {
	w := &c.writer
	if w.isWriting || len(w.queued.updates) == 0 {
		return nil
	}
	w.active, w.queued = w.queued, writeGroup{}
	w.beginWrite(c.now)
	updates := w.active.updates
	updates[len(updates)-1].Sync = w.active.needsSync
	return &Task{finish: c.finishLogWrite, run: func() error {
		for _, update := range updates {
			if err := c.store.Save(update); err != nil {
				return err
			}
		}
		return nil
	}}
}

func (c *Core) finishLogWrite(err error) {
	c.failure = err
	if err != nil {
		return
	}
	written := c.writer.active
	c.writer.active = writeGroup{}
	c.writer.finishWrite(c.now, written.needsSync)
	if written.needsSync && c.raftStatus.Lead == 0 && c.raftStatus.GetVote() != 0 {
		c.resetElectionTimer() // a vote leaves only now
	}
	for _, action := range written.actions {
		action()
	}
}
