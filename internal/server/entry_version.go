package server

import (
	"cmp"

	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
)

// chooseEntryVersion returns the version that a leader writes to a ledger at version current (docs/consensus.md).
// A member that runs an earlier build is taken to read only what the ledger has.
func chooseEntryVersion(current ledger.Version, stage consensus.UpgradeStage) (version ledger.Version, mayWrite bool) {
	if current == ledger.LatestVersion || stage == consensus.UpgradeComplete || current == 0 && stage == consensus.UpgradeAllHeard {
		return ledger.LatestVersion, true
	}
	// The coordinator needs the commands of version 2. The previous release reads version 3.
	return max(cmp.Or(current, ledger.Version3), ledger.Version2), current != ledger.Version1 || stage != consensus.UpgradeMinority
}
