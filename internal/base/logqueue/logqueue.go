// Package logqueue keeps a blocked log from blocking the program. A log's reader may be a service
// that Lumen has yet to start (P6).
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const maxQueuedRecords = 4096

// Writer passes each Write, one log record, to its output in the background.
type Writer struct {
	records      chan []byte
	droppedCount atomic.Int64
	stopping     chan struct{}
	stopped      chan struct{}
}

// NewWriter starts a Writer. logger reports dropped records, and writes directly to output.
// Call Stop before the process exits.
func NewWriter(output io.Writer, logger *slog.Logger) *Writer {
	w := &Writer{records: make(chan []byte, maxQueuedRecords), stopping: make(chan struct{}), stopped: make(chan struct{})}
	go w.copyRecords(output, logger)
	return w
}

// Write never blocks or fails. It drops and counts the record if the queue is full.
func (w *Writer) Write(record []byte) (int, error) {
	select {
	case w.records <- bytes.Clone(record):
	default:
		w.droppedCount.Add(1)
	}
	return len(record), nil
}

// Stop waits until the queued records are written, for at most timeout.
func (w *Writer) Stop(timeout time.Duration) {
	close(w.stopping)
	select {
	case <-w.stopped:
	case <-time.After(timeout):
	}
}

func (w *Writer) copyRecords(output io.Writer, logger *slog.Logger) {
	defer close(w.stopped)
	for isStopping := false; !isStopping || len(w.records) > 0; {
		select {
		case record := <-w.records:
			_, _ = output.Write(record) // There is no other output for this error.
		case <-w.stopping:
			isStopping = true
		}
		if count := w.droppedCount.Swap(0); count > 0 {
			logger.Warn("log records dropped while the output was blocked", "record_count", count)
		}
	}
}
