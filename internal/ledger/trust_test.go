package ledger

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestTrustOnlyNarrowsAndSurvivesSnapshot(t *testing.T) {
	l, alice := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]"), pki.NewOperatorIdentity("alice")
	applyChange := func(id RequestID, rootsPEM string, revocations ...pki.Revocation) {
		l.applyBatch(Batch{TrustChanges: []TrustChange{{Event{Attribution: Attribution{RequestID: id}}, rootsPEM, revocations}}})
	}
	applyChange("roots", "two CAs")
	applyChange("revoke", "", pki.Revocation{Identity: alice})
	expected := pki.Trust{Index: l.index + 1, RootsPEM: "two CAs", Revocations: []pki.Revocation{{Identity: alice, IssuedBefore: l.index + 1}}}
	applyChange("weaker", "", pki.Revocation{Identity: alice, IssuedBefore: 1})
	applyChange("issue", "")
	applyChange("revoke", "", pki.Revocation{Identity: alice}) // a repeat must spare the certificate issued since

	restored, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, restored.Trust()); difference != "" || len(restored.Events()) != 4 {
		t.Errorf("got %d events, expected 4; difference in Trust() (-expected +actual):\n%s", len(restored.Events()), difference)
	}
}

func TestMachineIssuerCannotSignForARevokedMachineUntilItsNextIssue(t *testing.T) {
	directory, machine := t.TempDir(), pki.NewAgentIdentity("m1", 0)
	authority, authorityErr := pki.NewAuthority("test")
	pair, pairErr := authority.Issue(pki.Identity{Role: pki.RoleIssuer, Name: "sync"}, netip.Addr{})
	writeErr := errors.Join(os.WriteFile(filepath.Join(directory, pki.CertificateFile), pair.Certificate, 0o600),
		os.WriteFile(filepath.Join(directory, pki.KeyFile), pair.Key, 0o600), os.WriteFile(filepath.Join(directory, pki.CAFile), authority.RootsPEM, 0o600))
	issuer, issuerErr := pki.LoadAuthority(directory)
	if err := errors.Join(authorityErr, pairErr, writeErr, issuerErr); err != nil {
		t.Fatal(err)
	}
	signed, err := issuer.WithIssueIndex(1 << 60).IssueCredentials(machine)
	if err != nil {
		t.Fatal(err)
	}
	l := newRunningLedger(t, lifetimeRegion)
	expectAccepted := func(version Version, revocations []pki.Revocation, expected bool) {
		t.Helper()
		l.applyBatch(Batch{Version: version, TrustChanges: []TrustChange{{Revocations: revocations}}})
		l.restart(l.plan)
		signed.EnforceTrust(l.Trust())
		if err := signed.CheckRevocation(signed.Self()); (err == nil) != expected {
			t.Errorf("CheckRevocation after %+v = %v, expected an acceptance: %t", revocations, err, expected)
		}
	}
	expectAccepted(Version3, []pki.Revocation{{Identity: machine}}, true)
	expectAccepted(Version4, []pki.Revocation{{Identity: machine, IssuedBefore: 2}}, true)
	expectAccepted(Version4, []pki.Revocation{{Identity: machine}}, false)
	outdatedUnlocks := l.Trust().ListUnlocks(machine)
	expectAccepted(Version4, []pki.Revocation{{Identity: machine}}, false)
	expectAccepted(Version4, outdatedUnlocks, false)
	expectAccepted(Version4, l.Trust().ListUnlocks(pki.NewAgentIdentity("M1", 0)), true)
	expectAccepted(Version4, []pki.Revocation{{Identity: machine}}, false)
}
