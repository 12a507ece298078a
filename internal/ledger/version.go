package ledger

import "lumen.example/lumen.git/internal/base/diskformat"

// Version is the format version of an entry. It selects the rules by which the entry is applied, so
// that a stored log replays as it was first applied, and nodes of two builds compute the same state.
type Version uint32

// The numeric values are part of the entry and snapshot formats.
const (
	Version1 Version = iota + 1
	Version2
	Version3
	Version4

	// LatestVersion is the newest version that this build reads and writes.
	LatestVersion Version = diskformat.LatestEntryVersion
)

// Version returns the version of the last entry that had data, or 0 if there was none.
func (s *State) Version() Version { return s.version }

// HasRules reports whether the rules that version introduced are in force. An empty ledger has all rules.
func (s *State) HasRules(version Version) bool { return s.version == 0 || s.version >= version }

// applyVersion switches to the rules of the entry that is being applied.
func (s *State) applyVersion(batch *Batch) {
	if batch.hasNoData {
		return
	}
	hadVersion3 := s.HasRules(Version3)
	if hadVersion3 != (batch.getVersion() >= Version3) { // the version decides which added instances count, and the worst cases
		s.accountReplacements(-1)
		s.accountWorstCases(-1)
		s.version = batch.getVersion()
		s.accountWorstCases(+1)
		s.accountReplacements(+1)
	}
	s.version = batch.getVersion()
	if !hadVersion3 && s.HasRules(Version3) {
		s.migrateToVersion3()
	}
}

// migrateToVersion3 runs before the commands of the first entry of version 3 in an upgraded ledger.
// It fills new records, and updates the derived fields whose definition depends on the version.
func (s *State) migrateToVersion3() {
	s.migrateControls()
	s.hasHandedOver = s.showsEarlierHandover()
}
