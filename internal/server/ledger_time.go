package server

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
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
