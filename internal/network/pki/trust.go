package pki

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// MaxRevocations bounds a Trust, which every host stores, to about 1 MB.
const MaxRevocations = 10_000

// Trust is what the ledger has recorded about certificates. Its values are never modified.
type Trust struct {
	// Index is the ledger index of the latest change, or 0.
	Index region.LedgerIndex `json:"ledger_index"`
	// RootsPEM is empty until the CA is rotated.
	RootsPEM    string       `json:"roots_pem,omitempty"`
	Revocations []Revocation `json:"revocations"`
}

// MergeRevocations returns one revocation for each identity in lists, which covers all of that identity's.
func MergeRevocations(lists ...[]Revocation) (merged []Revocation) {
	indexes := map[Identity]int{}
	for _, revocation := range slices.Concat(lists...) {
		if i, found := indexes[revocation.Identity]; found {
			merged[i].IssuedBefore = max(merged[i].IssuedBefore, revocation.IssuedBefore)
		} else {
			indexes[revocation.Identity], merged = len(merged), append(merged, revocation)
		}
	}
	return merged
}
