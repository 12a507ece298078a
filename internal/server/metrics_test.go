package server

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

func TestGrantCountsIncludeReplacements(t *testing.T) {
	var counts appliedCounts
	counts.addEntry(
		&ledger.Batch{Wave: ledger.Wave{Instances: make([]region.InstanceID, 5)}, Replacements: ledger.ReplacementCommands{Grants: make([]region.InstanceID, 3)}},
		&ledger.Changes{Rejected: make([]ledger.RejectedGrant, 1), ReplacementGrantCount: 2})
	if counts.grants != 6 || counts.rejectedGrants != 2 {
		t.Errorf("%d grants and %d rejected ones, expected 6 and 2", counts.grants, counts.rejectedGrants)
	}
}
