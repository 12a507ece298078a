package recording

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/lumenpb"
)

const (
	// The files are not synced: after a crash, the replay of the node's log records the lost end again.
	flushInterval = time.Second
	// retryDelay follows a failed write, so that a full disk does not cost a checkpoint for each entry.
	retryDelay = time.Minute
	// A segment ends once its changes take this fraction of Config.MaxBytes.
	segmentsPerLimit = 8
)

// segmentWriter is the state of Run.
type segmentWriter struct {
	Config
	file    *os.File // nil if no segment is open
	encoder *zstd.Encoder
	block   bytes.Buffer // the entries that are not yet in the file
	// endSize is the size of the file at which the next segment is due, or 0 once that has been requested.
	endSize int64
	// isIdle means that the open segment began in standby, and has no start.
	isIdle bool
}

// Run writes the recording until ctx ends. A failed write is logged, and leaves a gap.
func (r *Recorder) Run(ctx context.Context) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	if err != nil {
		return err
	}
	w := &segmentWriter{Config: r.config, encoder: encoder}
	defer w.closeSegment()
	var retry <-chan time.Time
	for ticks := time.Tick(flushInterval); ctx.Err() == nil; err = nil {
		select {
		case item := <-r.queue:
			err = r.writeItem(w, item)
		case <-ticks:
			err = r.flushSegment(w)
		case <-retry:
			r.hasGap.Store(true)
		case <-ctx.Done():
		}
		if err != nil {
			r.config.Logger.Warn("recording interrupted; a report will need another node's", "error", err, "retry_delay", retryDelay)
			w.closeSegment()
			retry = time.After(retryDelay)
		}
	}
	return ctx.Err()
}

func (r *Recorder) writeItem(w *segmentWriter, item queueItem) error {
	switch {
	case item.entry != nil:
		r.queuedRecords.Add(-countRecords(item.entry))
		w.isIdle = w.isIdle && !slices.Contains(item.entry.Phases, byte(region.PhaseStarting))
		return w.writeEntry(item.entry)
	case item.checkpoint != nil:
		return w.openSegment(item.checkpoint, item.beginsRecovery)
	case item.timeline != nil && w.file != nil:
		return item.timeline.write(w.Directory)
	case item.flushed != nil:
		defer close(item.flushed)
		return r.flushSegment(w)
	default:
		return nil
	}
}

func (r *Recorder) flushSegment(w *segmentWriter) error {
	if w.file == nil {
		return nil
	}
	size, err := w.flushFile()
	if w.endSize > 0 && size >= w.endSize {
		w.endSize = 0
		r.isSegmentFull.Store(true)
	}
	return err
}

func (w *segmentWriter) flushFile() (size int64, err error) {
	if block := w.block.Bytes(); len(block) > 0 {
		w.block = bytes.Buffer{}
		if _, err := w.file.Write(protowire.AppendBytes(nil, w.encoder.EncodeAll(block, nil))); err != nil {
			return 0, err
		}
	}
	return w.file.Seek(0, io.SeekCurrent)
}

// openSegment replaces a file of the same name, which the replay of the log is about to repeat.
func (w *segmentWriter) openSegment(state *ledger.State, beginsRecovery bool) (err error) {
	isIdle := state.IsStandby() && !beginsRecovery
	if w.isIdle && isIdle {
		w.removeLargeSegment()
	}
	w.closeSegment()
	w.isIdle = isIdle
	if err := os.MkdirAll(w.Directory, 0o700); err != nil {
		return err
	}
	name := formatSegmentName(uint64(state.RecoveryStart().Index), uint64(state.Index()))
	if w.file, err = os.OpenFile(filepath.Join(w.Directory, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	checkpoint := describeState(state)
	checkpoint.Checkpoint = &lumenpb.RecordedEntry_Checkpoint{
		FormatVersion: segmentVersion, Plan: w.encodePlan(state), Speed: float64(w.Speed),
		RecoveryTime: int64(state.RecoveryStart().Time), BeginsRecovery: beginsRecovery, HasFormerCharges: state.HasLowerCharges(),
	}
	writeErr := w.writeEntry(checkpoint)
	size, flushErr := w.flushFile()
	growth := w.MaxBytes / segmentsPerLimit
	w.endSize = size + growth
	return errors.Join(writeErr, flushErr, removeOldSegments(w.Directory, w.MaxBytes-growth, name))
}

// removeLargeSegment removes the open segment if it exceeds its share of Config.MaxBytes. Each holds a plan, so the
// daily changes of a large region would otherwise displace the earlier recoveries.
func (w *segmentWriter) removeLargeSegment() {
	info, err := w.file.Stat() // fails for nil
	if err == nil && info.Size() > w.MaxBytes/maxSegments {
		_ = os.Remove(w.file.Name()) // removeOldSegments bounds what remains
	}
}

func (w *segmentWriter) encodePlan(state *ledger.State) []byte {
	if applied := state.AppliedPlan(); applied != nil {
		return applied.GetBundle().Plan
	}
	if w.InitialPlan == nil {
		w.InitialPlan = state.Plan().Encode()
	}
	return w.InitialPlan
}

func (w *segmentWriter) writeEntry(entry *Entry) (err error) {
	if w.file != nil {
		_, err = protodelim.MarshalTo(&w.block, entry)
	}
	return err
}

// closeSegment ignores errors: a reader accepts a segment that ends anywhere.
func (w *segmentWriter) closeSegment() {
	if w.file != nil {
		_, _ = w.flushFile()
		w.file.Close()
		w.file = nil
	}
}
