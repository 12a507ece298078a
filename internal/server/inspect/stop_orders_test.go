package inspect

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l scriptedLedger) stopService(t *testing.T, name string) {
	t.Helper()
	stopped, err := target.Parse(l.Plan(), name, target.Service)
	if err != nil {
		t.Fatal(err)
	}
	l.applyControl(ledger.Control{Action: ledger.ActionStop, Target: stopped})
}

func (l scriptedLedger) moveInstance(t *testing.T, name string, destination region.MachineID) {
	t.Helper()
	successor := plan.NewSuccessor(l.Plan(), uint64(l.Index()))
	successor.Move(regiontest.FindInstance(l.Plan(), name), destination, 0)
	next, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	bundle := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}.Encode()
	changes := l.Apply(l.Index()+1, 1, &ledger.Batch{
		PlanChunk:      &ledger.PlanChunk{Revision: next.Revision, Size: len(bundle), Data: bundle},
		PlanActivation: &ledger.PlanActivation{Revision: next.Revision, HoldsTakeovers: true},
	})
	if changes.PlanRefusal != nil {
		t.Fatal(changes.PlanRefusal)
	}
}

// The second stop of db also holds the row that the first move has removed.
func TestStatusSuggestsNoStartOfAMovedService(t *testing.T) {
	l := newTrackedLedger(t, " [{name: db, machines: [m1]}, {name: batch, machines: [m4]}, {name: web, machines: [m2, m3]}]")
	l.stopService(t, "batch")
	for _, destination := range []region.MachineID{1, 2} {
		l.stopService(t, "db")
		l.moveInstance(t, "db/0", destination)
	}
	l.tracker = NewProgressTracker(0, l.State, 1)
	holds := fmt.Sprint(l.diagnoseAt(0).GetProgress().Holds)
	expectInOrder(t, holds, "hold 1 instance (stop service/batch", "lumen start service/batch")
	if strings.Contains(holds, "service/db") {
		t.Errorf("the holds name service/db, which no stop order holds: %s", holds)
	}
}
