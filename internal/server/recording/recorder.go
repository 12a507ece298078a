package recording

import (
	"context"
	"log/slog"
	"sync/atomic"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// DirectoryName is the recording's directory within that of a ledger node.
	DirectoryName = "recording"
	// DefaultMaxBytes holds several recoveries of a full region (docs/report.md).
	DefaultMaxBytes = 256 << 20

	// Past either limit of the queue, the recording has a gap. A record takes about 10 bytes.
	maxQueuedItems   = 1 << 14
	maxQueuedRecords = 1 << 23
)

// Config describes the recording of one node.
type Config struct {
	Directory string
	MaxBytes  int64
	Speed     clock.Speed
	Logger    *slog.Logger
	// InitialPlan is the optional encoding of the plan of lumen init. It saves encoding that again.
	InitialPlan []byte
}

// queueItem has one of its pointers set.
type queueItem struct {
	entry          *Entry
	checkpoint     *ledger.State
	beginsRecovery bool
	timeline       *storedTimeline
	flushed        chan struct{} // closed once the earlier items can be read from the files
}

// Recorder follows the entries that a node applies. Run and Flush are safe for concurrent use; the other methods
// need the lock that protects the ledger. A nil Recorder records nothing.
type Recorder struct {
	config        Config
	queue         chan queueItem
	queuedRecords atomic.Int64
	// hasGap means that the open segment, if there is one, lacks some applied entry.
	hasGap        atomic.Bool
	isSegmentFull atomic.Bool

	plan     *plan.Plan
	recovery ledger.Moment
	sampler  sampler
}

// NewRecorder returns a recorder that continues the timeline in config.Directory, if there is one.
func NewRecorder(config Config) *Recorder {
	r := &Recorder{config: config, queue: make(chan queueItem, maxQueuedItems), sampler: restoreSampler(config)}
	r.hasGap.Store(true)
	return r
}

// NoteSnapshot must follow the replacement of the state by a snapshot.
func (r *Recorder) NoteSnapshot() {
	if r != nil {
		r.hasGap.Store(true)
	}
}

// PrepareEntry must precede the application of batch.
func (r *Recorder) PrepareEntry(state *ledger.State, batch *ledger.Batch) {
	if r == nil {
		return
	}
	r.plan, r.recovery = state.Plan(), state.RecoveryStart()
	if r.isSegmentFull.CompareAndSwap(true, false) || r.hasGap.Load() && len(r.queue) == 0 {
		r.beginSegment(state, false)
	}
	if due := r.sampler.advance(state, batch.Time); due != nil {
		r.enqueue(queueItem{timeline: due})
	}
}

// RecordEntry must follow the application of batch.
func (r *Recorder) RecordEntry(state *ledger.State, batch *ledger.Batch, changes *ledger.Changes) {
	if r == nil {
		return
	}
	r.sampler.samplePower(state)
	beginsRecovery := state.RecoveryStart() != r.recovery
	if !beginsRecovery && !r.hasGap.Load() {
		entry := describeChanges(state, batch, changes)
		if r.queuedRecords.Load() < maxQueuedRecords && r.enqueue(queueItem{entry: entry}) {
			r.queuedRecords.Add(countRecords(entry))
		} else {
			r.hasGap.Store(true)
		}
	}
	if beginsRecovery || state.Plan() != r.plan {
		r.beginSegment(state, beginsRecovery)
	}
}

func countRecords(entry *Entry) int64 {
	return int64(len(entry.Phases) + len(entry.PreparedInstances) + 2*len(entry.Machines) + len(entry.BudgetMilliwatts))
}

func (r *Recorder) beginSegment(state *ledger.State, beginsRecovery bool) {
	if state.RecoveryStart().Index == 0 {
		return
	}
	r.hasGap.Store(false)
	if !r.enqueue(queueItem{checkpoint: state.GetSharedCopy(), beginsRecovery: beginsRecovery}) {
		r.hasGap.Store(true)
	}
}

func (r *Recorder) enqueue(item queueItem) bool {
	select {
	case r.queue <- item:
		return true
	default:
		return false
	}
}

// Flush returns once the entries recorded so far can be read from the files.
func (r *Recorder) Flush(ctx context.Context) error {
	flushed := make(chan struct{})
	select {
	case r.queue <- queueItem{flushed: flushed}:
	case <-ctx.Done():
	}
	select {
	case <-flushed:
	case <-ctx.Done():
	}
	return ctx.Err()
}
