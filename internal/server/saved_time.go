package server

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

const (
	savedTimeFile    = "time.json"
	savedTimeVersion = 1
	// saveTimeInterval is the ledger time that a reboot of this host can lose, beside its downtime.
	saveTimeInterval = time.Second
	// A recovery that is older than 100 s saves less often: once in each saveTimeFraction of its age.
	saveTimeFraction = 100
)

// savedTime is one reading of the ledger time. Entries date only the changes, so without it a restart would lose
// the time since the last of them, which in a stall is all of the stall.
type savedTime struct {
	Version       int                `json:"version"`
	BootID        region.BootID      `json:"boot_id"`
	Instant       clock.Instant      `json:"instant"`
	LedgerTime    time.Duration      `json:"ledger_time"`
	RecoveryIndex region.LedgerIndex `json:"recovery_index"`
}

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

func (s *timeStore) getSavedTimePath() string {
	return filepath.Join(s.getRecordingDirectory(), savedTimeFile)
}

// restoreTime ignores a file that is missing, damaged or of another version. Within one boot, the time of the downtime counts too.
func (s *timeStore) restoreTime() restoredTime {
	var saved savedTime
	content, _ := os.ReadFile(s.getSavedTimePath())
	if json.Unmarshal(content, &saved) != nil || diskformat.CheckVersion(saved.Version, savedTimeVersion) != nil {
		return restoredTime{}
	}
	if bootID, err := clock.ReadBootID(); err != nil || bootID != saved.BootID || saved.Instant > clock.Now() {
		saved.Instant = clock.Now()
	}
	return restoredTime{saved.Instant.Add(-saved.LedgerTime), saved.RecoveryIndex}
}

// saveTime does not sync, and the ledger never waits for it.
func (s *timeStore) saveTime(ctx context.Context) error {
	bootID, _ := clock.ReadBootID() // without one, restoreTime assumes a reboot
	var previous savedTime
	for clock.Sleep(ctx, saveTimeInterval) {
		saved, isDue := savedTime{Version: savedTimeVersion, BootID: bootID}, false
		s.withReplica(func(now clock.Instant, replica *Replica) {
			recovery := replica.Coordinator().State().RecoveryStart()
			saved.Instant, saved.LedgerTime, saved.RecoveryIndex = now, replica.GetLedgerTime(now), recovery.Index
			isReplaying := recovery.Index < replica.restoredTime.recoveryIndex
			isDue = !isReplaying && (recovery.Index != previous.RecoveryIndex || (saved.LedgerTime-previous.LedgerTime).Abs() >= (saved.LedgerTime-recovery.Time)/saveTimeFraction)
		})
		if !isDue {
			continue
		}
		previous = saved
		if err := saved.write(s.getSavedTimePath()); err != nil {
			s.Logger.Debug("ledger time not saved", "error", err) // the recorder warns of this directory
		}
	}
	return ctx.Err()
}

func (t savedTime) write(path string) error {
	content, err := json.Marshal(t)
	if err := errors.Join(err, os.WriteFile(path+".new", content, 0o600)); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
