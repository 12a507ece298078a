package pki

import (
	"net/netip"
	"testing"
)

func TestMachineNamesIgnoreCase(t *testing.T) {
	authority := mustCreateAuthority(t)
	holder, verifier := mustIssue(t, authority, NewAgentIdentity("Rack-m1", 1)), mustIssue(t, authority, NewAgentIdentity("m2", 2))
	renamed := NewAgentIdentity("rack-M1", 1)
	verifier.Revoke(Revocation{Identity: renamed, IssuedBefore: 5})
	if verifier.CheckRevocation(holder.Self()) == nil {
		t.Errorf("the revocation of %s does not cover %s", renamed, holder.Identity())
	}
	pair := requireValue(authority.WithIssueIndex(5).Issue(renamed, netip.Addr{}))
	if err := holder.ReplaceKeyPair(pair, func() error { return nil }); err != nil {
		t.Errorf("ReplaceKeyPair: %v", err)
	} else if err := verifier.CheckRevocation(holder.Self()); err != nil {
		t.Errorf("the new certificate is refused: %v", err)
	}
}
