package recording

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	savedTimeFile    = "time.json"
	savedTimeVersion = 1
)

// SavedTime is one reading of the ledger time. Entries date only the changes, so without it a restart or a report
// would lose the time since the last of them, which in a stall is all of the stall.
type SavedTime struct {
	Version       int                `json:"version"`
	BootID        region.BootID      `json:"boot_id"`
	Instant       clock.Instant      `json:"instant"`
	LedgerTime    time.Duration      `json:"ledger_time"`
	RecoveryIndex region.LedgerIndex `json:"recovery_index"`
	// LeaderlessDuration is the end of LedgerTime in which the node has known of no leader.
	LeaderlessDuration time.Duration `json:"leaderless_duration,omitzero"`
}

// ReadSavedTime returns the zero value if the file in directory is missing, damaged or of another version.
func ReadSavedTime(directory string) (saved SavedTime) {
	content, _ := os.ReadFile(filepath.Join(directory, savedTimeFile))
	if json.Unmarshal(content, &saved) != nil || diskformat.CheckVersion(saved.Version, savedTimeVersion) != nil {
		return SavedTime{}
	}
	return saved
}

// Write replaces the file in directory. It does not sync.
func (t SavedTime) Write(directory string) error {
	t.Version = savedTimeVersion
	path := filepath.Join(directory, savedTimeFile)
	content, err := json.Marshal(t)
	if err := errors.Join(err, os.WriteFile(path+".new", content, 0o600)); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
