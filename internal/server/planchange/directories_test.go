package planchange

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/ledger"
)

func (l *testLeader) expectRefusal(request client.PlanChange, expected string) {
	l.t.Helper()
	if _, err := Prepare(l.Base, &request, 1); err == nil || !strings.Contains(err.Error(), expected) {
		l.t.Fatalf("Prepare() = %v, expected %q", err, expected)
	}
}

func TestChoiceBetweenTwoUsedDirectoriesIsRefused(t *testing.T) {
	l := newTestLeader(t)
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 0, Previous: 1, BootID: "second", Nonce: 2}}})
	l.changePlan(client.PlanChange{Manifest: editManifest(t, "[m1]}", "[m2]}")})
	l.changePlan(client.PlanChange{Manifest: editManifest(t, "80", "90")})
	l.expectRefusal(client.PlanChange{Manifest: editManifest(t)}, "lumen move db/0 m1 --port 80")
	owner := l.Active.Plan.GetDirectoryOwner(l.Active.Plan.Services[0].Instances[0])
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "db/0", Machine: "m1", Port: 80}})
	next := l.changePlan(client.PlanChange{Manifest: editManifest(t)}).Next
	if actual := next.GetDirectoryOwner(next.Services[0].Instances[0]); actual != owner {
		t.Errorf("db/0 has the directory of row %d, expected %d", actual, owner)
	}
}

func TestEvacuationLeavesInstancesThatAreHeldAfterDowntime(t *testing.T) {
	l := newTestLeader(t)
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionHandover, IsForced: true}}})
	for now := time.Second; now < 2*ledger.DefaultHoldDelay; now += time.Second {
		l.applyBatch(ledger.Batch{Time: now, HoldDelay: ledger.DefaultHoldDelay})
	}
	l.expectRefusal(client.PlanChange{Move: &client.Move{Instance: "machine/m2"}}, "may have been retired")
}
