package planchange

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestKeptMoveIsCheckedAgainstALaterManifest(t *testing.T) {
	const job = ", {name: job, port: 90, machines: [m1]"
	l := newTestLeader(t)
	l.changePlan(client.PlanChange{Manifest: compileManifest(t, firstServices+job+"}", "first")})
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m2"}})
	for added, expected := range map[string]string{
		"}, {name: cache, port: 90, machines: [m2]}":     "cache/0 needs that port",
		", depends_on: [{service: db, scope: machine}]}": "needs an instance of db",
	} {
		request := client.PlanChange{Manifest: compileManifest(t, firstServices+job+added, "first")}
		l.expectRefusal(request, expected)
		request.RevertMoves = true
		if _, err := Prepare(l.Base, &request, 1); err != nil {
			t.Errorf("with RevertMoves: %v", err)
		}
	}
}

func TestMoveAvoidsAMachineOfTheNormalScheduler(t *testing.T) {
	l := newTestLeader(t)
	l.changePlan(client.PlanChange{Manifest: compileManifest(t, firstServices+", {name: job, machines: [m1]}", "first")})
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 1, Previous: 1, BootID: "boot", Nonce: 2, HasPassedGate: true}}})
	l.expectRefusal(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m2"}}, "normal scheduler")
	l.expectRefusal(client.PlanChange{Move: &client.Move{Instance: "job/0"}}, "that Lumen owns")
}

func TestStopRemovedStopsTheReplacementOfAnEarlierRemoval(t *testing.T) {
	l := newTestLeader(t)
	l.changePlan(client.PlanChange{Manifest: compileManifest(t, firstServices+", {name: job, replace: always, machines: [m1]}", "first")})
	id := region.NewReplacementID(regiontest.FindInstance(l.State.Plan(), "job/0"), 1)
	inventory := []region.InstanceState{{Grant: region.Grant{Instance: id, Generation: 2}, Phase: region.PhaseRunning}}
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 1, Previous: 1, BootID: "boot", Nonce: 2, Inventory: inventory}}})
	request := client.PlanChange{Manifest: editManifest(t)}
	if warnings := l.changePlan(request).Result.Warnings; !strings.Contains(strings.Join(warnings, ""), "keep running") {
		t.Errorf("warnings = %q, expected one about the replacement", warnings)
	}
	request.StopRemoved = true
	if change, err := Prepare(l.Base, &request, 1); err != nil || change.Next == nil {
		t.Fatalf("Prepare found nothing to stop; error: %v", err)
	}
	if l.changePlan(request); !l.State.GetInstance(id).IsStopping() {
		t.Errorf("the replacement is %+v, expected a stop order", l.State.GetInstance(id))
	}
}

func TestMoveLeavesNoDependentWithoutItsLocalDependency(t *testing.T) {
	const disks, store = ", {name: disks, machines: [m1]}", ", {name: store, machines: [m1], depends_on: [{service: disks, scope: machine}]}"
	const expected = "store/0 needs an instance of disks on m1"
	l, move := newTestLeader(t), client.PlanChange{Move: &client.Move{Instance: "disks/0", Machine: "m2"}}
	withStore := client.PlanChange{Manifest: compileManifest(t, firstServices+disks+store, "first")}
	l.changePlan(withStore)
	l.expectRefusal(move, expected)
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "disks/0", Machine: "m1", Port: 90}})
	l.changePlan(client.PlanChange{Manifest: compileManifest(t, firstServices+disks, "first"), AllowRemoval: true})
	l.changePlan(move)
	l.expectRefusal(withStore, expected)
}

func TestStoppedReplacementIsRetiredAfterTheMoveOfItsOriginal(t *testing.T) {
	l := newTestLeader(t)
	l.changePlan(client.PlanChange{Manifest: compileManifest(t, firstServices+", {name: job, replace: always, machines: [m1]}", "first")})
	id := region.NewReplacementID(regiontest.FindInstance(l.State.Plan(), "job/0"), 1)
	inventory := []region.InstanceState{{Grant: region.Grant{Instance: id, Generation: 2}, Phase: region.PhaseRunning}}
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 1, Previous: 1, BootID: "boot", Nonce: 2, Inventory: inventory}}})
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionStop, Target: target.Target{Kind: target.Service, ID: 2}}}})
	exit := []region.InstanceState{{Grant: inventory[0].Grant, Phase: region.PhaseExited}}
	l.applyBatch(ledger.Batch{Reports: []ledger.Report{{Machine: 1, Registration: l.State.GetMachine(1).Registration, Sequence: 1, Instances: exit}}})
	if l.State.CanRetire(id) {
		t.Fatal("CanRetire() = true under the stop of its service")
	}
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m2"}})
	if !l.State.CanRetire(id) {
		t.Errorf("CanRetire() = false after the move; the replacement is %+v", l.State.GetInstance(id))
	}
}
