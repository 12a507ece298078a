package repair

import (
	"bytes"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
)

// adoptTrust adds the revocations of a source, and takes its CAs if they are the newest.
func (r *Recovery) adoptTrust(stored pki.Trust) {
	r.trust.Revocations = pki.MergeRevocations(r.trust.Revocations, stored.Revocations)
	if stored.RootsPEM != "" && stored.Index > r.trust.Index {
		r.trust.Index, r.trust.RootsPEM = stored.Index, stored.RootsPEM
	}
}

// listStoredAuthorities returns the names of the newest CAs in the sources, oldest first, or nil if they record no change of the trust.
func (r *Recovery) listStoredAuthorities() []string {
	if roots, err := pki.ParseRoots([]byte(r.trust.RootsPEM)); err == nil {
		return roots.Names()
	}
	return nil
}

// checkAuthority refuses a retired CA. One that the sources lack may instead be newer than they are. That is
// certain if they have the first CA, and else the agents show it.
func (r *Recovery) checkAuthority(authority *pki.Authority) error {
	names, answerCount := r.listStoredAuthorities(), len(r.survey.AnsweringMachines)
	isNewer := authority.IsSuccessor() && (answerCount > r.survey.RefusalCount || slices.Contains(names, pki.FirstAuthorityName))
	mayBeRetired := names != nil && !slices.Contains(names, authority.Name()) && !isNewer
	if mayBeRetired && authority.IsSuccessor() && r.survey.RefusalCount == 0 {
		return fmt.Errorf("the --from directories do not trust the CA %q in %s, and no agent answers; if it is that of the last rotation, start a machine to confirm it",
			authority.Name(), r.AuthorityDirectory)
	}
	if mayBeRetired || r.survey.RefusalCount > answerCount {
		return fmt.Errorf("the cluster does not trust the CA %q in %s; pass the CA of the last rotation as --ca", authority.Name(), r.AuthorityDirectory)
	}
	return nil
}

// selectRoots returns the CAs of the new cluster. It never trusts a predecessor of authority again whose retirement
// the sources, the CA's directory or most agents know of.
func (r *Recovery) selectRoots(authority *pki.Authority) string {
	names := r.listStoredAuthorities()
	index := slices.Index(names, authority.Name())
	isFinished := bytes.Equal(authority.RootsPEM, authority.KeyPair.Certificate) || 2*r.survey.SingleAuthorityCount > len(r.survey.AnsweringMachines)
	switch {
	case index == 0 || !authority.IsSuccessor():
		return r.trust.RootsPEM
	case isFinished:
		return string(authority.KeyPair.Certificate)
	default:
		return string(authority.RootsPEM)
	}
}

// selectNodeSigner prefers the former CA if agents or sources show a rotation in progress, and none shows its end.
func (r *Recovery) selectNodeSigner() error {
	index := slices.Index(r.listStoredAuthorities(), r.writer.Authority().Name())
	isFinished := index == 0 || r.survey.SingleAuthorityCount > 0
	if isFinished || index < 0 && len(r.survey.AnsweringMachines) == 0 {
		return nil
	}
	return r.writer.UseFormerAuthority(r.AuthorityDirectory)
}

// listSurveyedRevocations returns what only agents know. The old nodes are locked out in any case.
func (r *Recovery) listSurveyedRevocations() []pki.Revocation {
	restrictions := column.Map(r.survey.Revocations, func(revocation pki.Revocation) pki.Revocation {
		revocation.UnlockedThrough = 0 // no agent may lift a revocation
		return revocation
	})
	return slices.DeleteFunc(r.trust.ListMissing(restrictions), func(revocation pki.Revocation) bool { return revocation.Role == pki.RoleLedger })
}

func (r *Recovery) buildTrust(epoch region.Epoch) pki.Trust {
	// No agent may revoke what the new cluster issues.
	surveyed := column.Map(r.listSurveyedRevocations(), func(revocation pki.Revocation) pki.Revocation {
		revocation.IssuedBefore, revocation.LockedAt = min(revocation.IssuedBefore, epoch.GetBaseIndex()), min(revocation.LockedAt, epoch.GetBaseIndex())
		return revocation
	})
	return pki.Trust{RootsPEM: r.selectRoots(r.writer.Authority()), Revocations: pki.MergeRevocations(r.trust.Revocations, surveyed)}
}
