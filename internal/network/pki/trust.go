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

// ListMissing returns those of revocations that would change the trust.
func (t Trust) ListMissing(revocations []Revocation) []Revocation {
	table := revocationTable{}
	table.addRevocations(t.Revocations)
	return slices.DeleteFunc(slices.Clone(revocations), func(revocation Revocation) bool { return !table.addRevocations([]Revocation{revocation}) })
}

// EnforceTrust refuses what trust revokes, including the CAs that it retires. Unlike ReplaceRoots it waits for no disk.
func (c *Credentials) EnforceTrust(trust Trust) {
	roots, err := ParseRoots([]byte(trust.RootsPEM))
	c.changeRules(func() {
		if c.revocations.addRevocations(trust.Revocations) || trust.Index > c.trustIndex {
			c.trustIndex = trust.Index
			if err == nil && c.CheckRoots(roots) == nil {
				c.authorities = roots.names
			}
		}
	})
}

// MergeRevocations returns one revocation for each identity in lists, which covers all of that identity's.
func MergeRevocations(lists ...[]Revocation) (merged []Revocation) {
	indexes := map[Identity]int{}
	for _, revocation := range slices.Concat(lists...) {
		if i, found := indexes[revocation.Identity]; found {
			merged[i] = merged[i].mergeWith(revocation)
		} else {
			indexes[revocation.Identity], merged = len(merged), append(merged, revocation)
		}
	}
	return merged
}

// ListUnlocks returns the changes that let a machine issuer sign for identity again.
func (t Trust) ListUnlocks(identity Identity) (unlocks []Revocation) {
	for _, revocation := range t.Revocations {
		if revocation.IsLocked() && revocation.foldCase() == identity.foldCase() {
			revocation.UnlockedThrough = revocation.LockedAt
			unlocks = append(unlocks, revocation)
		}
	}
	return unlocks
}
