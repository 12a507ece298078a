package server

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
)

// GetLedgerTime returns the present ledger time: that of the last entry, continued on this node's clock.
func (r *Replica) GetLedgerTime(now clock.Instant) time.Duration {
	return now.Sub(r.restoredTime.limitOrigin(r.timeOrigin, r.coordinator.State()))
}

// followLedgerTime aligns the local clock with the state's time. Within a term, the entry that was applied
// soonest after its proposal gives the best alignment.
func (r *Replica) followLedgerTime(now clock.Instant, isNewTerm bool) {
	if origin := now.Add(-r.coordinator.State().Time()); isNewTerm || origin < r.timeOrigin {
		r.timeOrigin = origin
	}
}

// maxBatchInterval bounds the ledger time that a follower lacks after its host has rebooted in an idle region.
const maxBatchInterval = time.Minute

// scheduleTimeBatch takes each applied entry. Only a batch tells the followers the ledger time. One follows each entry of
// consensus at once, because that may have given the vote to a node that has only replayed old entries.
func (r *Replica) scheduleTimeBatch(now clock.Instant, applied *ledger.Batch) {
	r.nextBatchTime = now.Add(maxBatchInterval)
	if applied.IsEmpty() {
		r.nextBatchTime = now
	}
}

func (r *Replica) requestTimeBatch(now clock.Instant) {
	if r.coordinator.IsLeading() && now >= r.nextBatchTime {
		r.nextBatchTime = clock.Never
		r.coordinator.RequestBatch()
	}
}
