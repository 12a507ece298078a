package history

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

var (
	traceColumns    = []string{"seconds", "event", "service", "index", "machine", "generation"}
	traceEventNames = [...]string{ProcessStart: "start", ProcessReady: "ready", ProcessWarm: "warm", ProcessExit: "exit", PreparationStart: "prepare", PreparationExit: "prepared"}
)

// TraceWriter writes the trace CSV. Names in a valid manifest need no quoting.
type TraceWriter struct {
	output   *bufio.Writer
	declared *manifest.Manifest
	origin   clock.Instant
	speed    clock.Speed
	row      []byte
}

// NewTraceWriter returns a buffered writer. Close reports the first error of any write.
func NewTraceWriter(output io.Writer, declared *manifest.Manifest, origin clock.Instant, speed clock.Speed) *TraceWriter {
	buffered := bufio.NewWriterSize(output, bufferBytes)
	_, _ = buffered.WriteString(strings.Join(traceColumns, ",") + "\n")
	return &TraceWriter{output: buffered, declared: declared, origin: origin, speed: speed}
}

// SetManifest replaces the manifest by one that extends it.
func (w *TraceWriter) SetManifest(declared *manifest.Manifest) { w.declared = declared }

// Write appends the row of event, if its kind has one.
func (w *TraceWriter) Write(event Event) {
	if int(event.Kind) >= len(traceEventNames) || traceEventNames[event.Kind] == "" {
		return
	}
	milliseconds := w.speed.ToScenario(max(0, event.Time.Sub(w.origin))).Round(time.Millisecond).Milliseconds()
	row := strconv.AppendInt(w.row[:0], milliseconds/1000, 10)
	row = append(row, '.', byte('0'+milliseconds/100%10), byte('0'+milliseconds/10%10), byte('0'+milliseconds%10))
	row = append(append(row, ','), traceEventNames[event.Kind]...)
	row = append(append(row, ','), w.declared.Services[event.Service].Name...)
	row = strconv.AppendUint(append(row, ','), uint64(manifest.JoinIndex(region.SplitOrdinal(event.Index))), 10)
	row = append(append(row, ','), w.declared.Machines[event.Machine].Name...)
	row = strconv.AppendUint(append(row, ','), uint64(event.Generation), 10)
	w.row = append(row, '\n')
	_, _ = w.output.Write(w.row) // bufio.Writer keeps the error for Flush
}

// Close flushes the rows. It does not close the underlying writer.
func (w *TraceWriter) Close() error {
	if err := w.output.Flush(); err != nil {
		return fmt.Errorf("write trace: %w", err)
	}
	return nil
}
