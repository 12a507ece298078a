package server

import (
	"context"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/recording"
)

const (
	// saveTimeInterval is the ledger time that a reboot of this host can lose, beside its downtime.
	saveTimeInterval = time.Second
	// A recovery that is older than 100 s saves less often: once in each saveTimeFraction of its age.
	saveTimeFraction = 100
)

// restoredTime is ledger time 0 on this node's clock, according to an earlier process. The zero value is none.
type restoredTime struct {
	origin        clock.Instant
	recoveryIndex region.LedgerIndex
}

// limitOrigin returns the earlier of origin and the restored one, if that belongs to the present recovery.
func (t restoredTime) limitOrigin(origin clock.Instant, state *ledger.State) clock.Instant {
	if t.recoveryIndex == 0 || t.recoveryIndex != state.RecoveryStart().Index {
		return origin
	}
	return min(origin, t.origin)
}

// timeStore keeps the ledger time across a restart of this node.
type timeStore struct{ *process }

// restoreTime returns a recoveryIndex of 0 without a valid file. Within one boot, the time of the downtime counts too.
func (s *timeStore) restoreTime() restoredTime {
	saved := recording.ReadSavedTime(s.getRecordingDirectory())
	if bootID, err := clock.ReadBootID(); err != nil || bootID != saved.BootID || saved.Instant > clock.Now() {
		saved.Instant = clock.Now()
	}
	return restoredTime{saved.Instant.Add(-saved.LedgerTime), saved.RecoveryIndex}
}

// saveTime does not sync, and the ledger never waits for it.
func (s *timeStore) saveTime(ctx context.Context) error {
	bootID, _ := clock.ReadBootID() // without one, restoreTime assumes a reboot
	var previous recording.SavedTime
	for clock.Sleep(ctx, saveTimeInterval) {
		saved, isDue, raft := recording.SavedTime{BootID: bootID}, false, s.node.GetStatus()
		s.withReplica(func(now clock.Instant, replica *Replica) {
			recovery := replica.Coordinator().State().RecoveryStart()
			saved.Instant, saved.LedgerTime, saved.RecoveryIndex = now, replica.GetLedgerTime(now), recovery.Index
			if !replica.Coordinator().IsLeading() {
				saved.LeaderlessDuration = saved.LedgerTime
				if raft.ContactTerm != 0 {
					saved.LeaderlessDuration = max(0, now.Sub(raft.ContactTime))
				}
			}
			isReplaying := recovery.Index < replica.restoredTime.recoveryIndex
			isDue = !isReplaying && (recovery.Index != previous.RecoveryIndex || (saved.LedgerTime-previous.LedgerTime).Abs() >= (saved.LedgerTime-recovery.Time)/saveTimeFraction)
		})
		if !isDue {
			continue
		}
		previous = saved
		if err := saved.Write(s.getRecordingDirectory()); err != nil {
			s.Logger.Debug("ledger time not saved", "error", err) // the recorder warns of this directory
		}
	}
	return ctx.Err()
}
