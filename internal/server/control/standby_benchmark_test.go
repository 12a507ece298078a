package control

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/ledger"
)

// BenchmarkDowntimeReviews measures the entries that follow downtimes, from a handover to a power cut of the full region.
func BenchmarkDowntimeReviews(b *testing.B) {
	running := buildRunningState(b)
	for b.Loop() {
		state := running.Clone(nil)
		applyBatch := func(name string, batch ledger.Batch) {
			start := time.Now()
			state.Apply(state.Index()+1, 1, &batch)
			b.ReportMetric(float64(time.Since(start).Milliseconds()), name+"-ms")
		}
		applyBatch("cold-start-without-standby", ledger.Batch{TermStart: ledger.TermStartCold})
		state = running.Clone(nil)
		applyBatch("handover", ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}})
		applyBatch("first-review", ledger.Batch{HoldDelay: ledger.DefaultHoldDelay})
		applyBatch("review", ledger.Batch{HoldDelay: ledger.DefaultHoldDelay})
		applyBatch("cold-start", ledger.Batch{TermStart: ledger.TermStartCold})
		applyBatch("review-in-outage", ledger.Batch{Time: 2 * time.Minute, HoldDelay: ledger.DefaultHoldDelay})
	}
}
