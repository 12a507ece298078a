package server

import (
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
)

// chooseEntryVersion returns the version that a leader writes to a ledger at version current (docs/consensus.md).
// Earlier builds do not say what they read, so a member that runs one is taken to read only what the ledger has.
func chooseEntryVersion(current ledger.Version, stage consensus.UpgradeStage) (version ledger.Version, mayWrite bool) {
	if current == ledger.LatestVersion || stage == consensus.UpgradeComplete || current == 0 && stage == consensus.UpgradeAllHeard {
		return ledger.LatestVersion, true
	}
	// The coordinator needs the commands of version 2.
	return ledger.Version2, current != ledger.Version1 || stage != consensus.UpgradeMinority
}
