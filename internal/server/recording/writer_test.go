package recording

import (
	"errors"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestOnlyLargeSegmentsWithoutAStartAreRemovedInStandby(t *testing.T) {
	for maxBytes, expected := range map[int64][]uint64{DefaultMaxBytes: {1, 2, 3, 4, 5}, 100 * maxSegments: {1, 3, 5}} {
		r := NewRecorder(Config{Directory: t.TempDir(), MaxBytes: maxBytes})
		encoder, err := zstd.NewWriter(nil)
		w, state := &segmentWriter{Config: r.config, encoder: encoder}, ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: []"))
		handover := ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}}
		for _, batch := range []ledger.Batch{{TermStart: ledger.TermStartCold}, handover, {}, {}, {}} {
			state.Apply(state.Index()+1, 1, &batch)
			err = errors.Join(err, r.writeItem(w, queueItem{checkpoint: state}))
			if state.Index() == 3 {
				err = errors.Join(err, r.writeItem(w, queueItem{entry: &Entry{Phases: []byte{byte(region.PhaseStarting)}}}))
			}
		}
		w.closeSegment()
		segments, listErr := ListSegments(w.Directory)
		actual := column.Map(segments, func(segment client.RecordingSegment) uint64 { return segment.FirstIndex })
		if err := errors.Join(err, listErr); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("with a limit of %d bytes, the segments begin at %v, expected %v; error: %v", maxBytes, actual, expected, err)
		}
	}
}
