package ledger

import (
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
