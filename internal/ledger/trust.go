package ledger

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
)

// TrustChange records the issue or revocation of certificates, or a change of the CAs.
type TrustChange struct {
	Event    Event
	RootsPEM string // empty keeps the CAs
	// An IssuedBefore of 0 covers every certificate up to this entry, and locks a machine. LockedAt is ignored.
	Revocations []pki.Revocation
}

// Trust returns the CAs and the revocations.
func (s *State) Trust() pki.Trust { return s.trust }

func (s *State) applyTrustChange(change TrustChange) {
	if _, isRepeat := s.FindEvent(change.Event.RequestID); isRepeat {
		return
	}
	s.recordEvent(change.Event)
	if change.RootsPEM == "" && len(change.Revocations) == 0 {
		return
	}
	added := column.Map(change.Revocations, func(revocation pki.Revocation) pki.Revocation {
		applied := pki.Revocation{Identity: revocation.Identity, IssuedBefore: cmp.Or(revocation.IssuedBefore, s.index+1)}
		if revocation.Role == pki.RoleAgent && s.HasRules(Version4) {
			applied.UnlockedThrough = revocation.UnlockedThrough
			if revocation.IssuedBefore == 0 {
				applied.LockedAt = s.index
			}
		}
		return applied
	})
	s.trust = pki.Trust{Index: s.index, RootsPEM: cmp.Or(change.RootsPEM, s.trust.RootsPEM), Revocations: pki.MergeRevocations(s.trust.Revocations, added)}
}

// KeepTrust gives the result of NewRecoverySnapshot the CAs and the revocations of trust.
func (s *Snapshot) KeepTrust(trust pki.Trust) *Snapshot {
	if trust.RootsPEM != "" || len(trust.Revocations) > 0 {
		trust.Index = s.index
		s.trust = trust
	}
	return s
}

func encodeTrust(trust pki.Trust) *lumenpb.Trust {
	revocations := column.Map(trust.Revocations, func(r pki.Revocation) *lumenpb.Trust_Revocation {
		return &lumenpb.Trust_Revocation{
			Role: string(r.Role), Name: r.Name, Id: r.ID, IssuedBefore: uint64(r.IssuedBefore), LockedAt: uint64(r.LockedAt), UnlockedThrough: uint64(r.UnlockedThrough),
		}
	})
	return &lumenpb.Trust{Index: uint64(trust.Index), RootsPem: trust.RootsPEM, Revocations: revocations}
}

func decodeTrust(message *lumenpb.Trust) pki.Trust {
	revocations := column.Map(message.GetRevocations(), func(r *lumenpb.Trust_Revocation) pki.Revocation {
		return pki.Revocation{
			Identity: pki.Identity{Role: pki.Role(r.Role), Name: r.Name, ID: r.Id}, IssuedBefore: region.LedgerIndex(r.IssuedBefore),
			LockedAt: region.LedgerIndex(r.LockedAt), UnlockedThrough: region.LedgerIndex(r.UnlockedThrough),
		}
	})
	return pki.Trust{Index: region.LedgerIndex(message.GetIndex()), RootsPEM: message.GetRootsPem(), Revocations: revocations}
}

func encodeTrustChange(change TrustChange) *lumenpb.TrustChange {
	return &lumenpb.TrustChange{Event: encodeEvent(change.Event), Change: encodeTrust(pki.Trust{RootsPEM: change.RootsPEM, Revocations: change.Revocations})}
}

func decodeTrustChange(message *lumenpb.TrustChange) TrustChange {
	change := decodeTrust(message.Change)
	return TrustChange{decodeEvent(cmp.Or(message.Event, &lumenpb.LedgerEvent{})), change.RootsPEM, change.Revocations}
}
