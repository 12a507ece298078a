package planchange

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestOperatorsVersionIsNotCurrent(t *testing.T) {
	l := newSyncedLedger(t, 1)
	confirmVersion := func(version uint32) {
		l.requireNoError(l.commitRecord(RecordSyncReport(l.State, l.now, &client.SyncReport{IntervalSeconds: 30, ConfirmedVersion: version})))
	}
	confirmVersion(1)
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{0}})
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine}, ObservedIndex: l.Index()}}})
	change, err := Prepare(Base{State: l.State, Active: l.active, Cluster: &datadir.Cluster{}}, &client.PlanChange{Move: &client.Move{Instance: "web/0", Machine: "m3"}}, 1)
	l.requireNoError(err)
	l.applyBatch(ledger.Batch{PlanChunk: &ledger.PlanChunk{Revision: change.Activation.Revision, Size: len(change.Bundle), Data: change.Bundle}, PlanActivation: &change.Activation})
	if status := DescribePlan(l.State, l.now).Sync; status.State == client.SyncCurrent || status.ConfirmationAgeSeconds != nil {
		t.Errorf("status before a report = %+v, expected no confirmation", status)
	}
	confirmVersion(2)
	if status := DescribePlan(l.State, l.now).Sync; status.State != client.SyncCurrent || status.SetAsideCount != 1 || !strings.Contains(status.SetAside[0], "lumen move web/0 m1") {
		t.Errorf("status = %+v, expected the move as set aside", status)
	}
}

func TestStagedSyncChangeIsNotActivatedAfterArm(t *testing.T) {
	l, activation := newSyncedLedger(t, 1), &ledger.PlanActivation{Event: ledger.Event{Action: ledger.SyncAction}}
	l.expectRefusal(CheckActivation(l.State, activation), "")
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionArm}}})
	l.expectRefusal(CheckActivation(l.State, activation), "the region is armed")
	l.expectRefusal(CheckActivation(l.State, &ledger.PlanActivation{}), "")
}

func TestApprovalCoversNoRemovalOfOtherServices(t *testing.T) {
	l := newSyncedLedger(t, 20)
	syncServices := func(names ...string) error {
		services := strings.Join(column.Map(names, func(name string) string {
			return "{name: " + name + ", type: gated, machines: [" + strings.Repeat("m1,", 20) + "]}"
		}), ",")
		return l.declarePlan(newSyncRequest(), regiontest.CompilePlan(t, formatSyncedMachines()+"services: ["+services+"]"))
	}
	l.expectRefusal(syncServices("web", "first", "second"), "")
	l.expectRefusal(syncServices("web", "second"), "first")
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, l.SyncRecord().Hold.ID)), "")
	l.expectRefusal(syncServices("web", "first"), "second")
}

func TestApprovalCoversNoRemovalOfADependent(t *testing.T) {
	l := newSyncedLedger(t, 20)
	syncServices := func(services ...string) error {
		declared := strings.Join(column.Map(append(services, "web"), func(service string) string {
			return "{name: " + service + ", type: gated, machines: [" + strings.Repeat("m1,", 20) + "]}"
		}), ",")
		return l.declarePlan(newSyncRequest(), regiontest.CompilePlan(t, formatSyncedMachines()+"services: ["+declared+"]"))
	}
	l.expectRefusal(syncServices("first", "second, depends_on: [first]"), "")
	l.expectRefusal(syncServices("second"), "first")
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, l.SyncRecord().Hold.ID)), "")
	l.expectRefusal(syncServices("first"), "second")
	l.expectRefusal(l.commitRecord(ApproveHold(l.State, l.SyncRecord().Hold.ID)), "")
	l.expectRefusal(syncServices("first"), "")
}
