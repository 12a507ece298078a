package ledger

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// newReplacedLedger returns a ledger in which db/0 of the fenced m1 has a ready replacement on m2.
func newReplacedLedger(t *testing.T) (l testLedger, reportReplacement func(region.Phase)) {
	l = newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, replace: after_fence, machines: [m1]}]")
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.submitControl(ActionFence, "m1")
	id := region.NewReplacementID(0, 1)
	l.applyBatch(Batch{Replacements: ReplacementCommands{Creations: []plan.Replacement{{ID: id, Machine: m2}}}})
	l.raiseGeneration()
	l.applyBatch(Batch{Replacements: ReplacementCommands{Grants: []region.InstanceID{id}}, Wave: Wave{Generation: l.generation}})
	reportReplacement = func(phase region.Phase) {
		state := region.InstanceState{Grant: region.Grant{Instance: id, Generation: l.GetInstance(id).Generation}, Phase: phase}
		l.applyBatch(Batch{Reports: []Report{{Machine: m2, Registration: l.machines[m2].Registration, Sequence: l.machines[m2].Sequence + 1, Instances: []region.InstanceState{state}}}})
	}
	reportReplacement(region.PhaseRunning)
	return l, reportReplacement
}

// P3
func TestGateStaysClosedBesideAnAfterFenceReplacement(t *testing.T) {
	for _, handoverAfter := range []time.Duration{0, time.Minute} {
		l, reportReplacement := newReplacedLedger(t)
		l.plan.HandoverAfter = handoverAfter
		l.submitControl(ActionHandover, "region")
		l.registerAgent(m1, "second")
		l.hearAllMachines()
		opening := Batch{Gates: GateCommands{Openings: []region.MachineID{m1}}}
		l.applyBatch(opening)
		l.expectOwner(m1, OwnerUndecided)
		reportReplacement(region.PhaseExited)
		l.applyBatch(opening)
		l.expectOwner(m1, OwnerScheduler)
	}
}

func TestManualHandoverBesideAnAfterFenceReplacementNeedsForce(t *testing.T) {
	l, _ := newReplacedLedger(t)
	l.registerAgent(m1, "second")
	l.hearAllMachines()
	l.expectControl(Control{Action: ActionHandover}, false)
	l.expectControl(Control{Action: ActionHandover, IsForced: true}, true)
}

// P4
func TestHandoverWaitsForRefusedServices(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: a, machines: [m1], depends_on: [b]}, {name: b, machines: [m1], depends_on: [a]}]")
	l.plan.HandoverAfter = time.Minute
	l.expectControl(Control{Action: ActionHandover, IsAutomatic: true}, false)
	l.expectControl(Control{Action: ActionHandover}, false)
	l.applyBatch(Batch{Version: Version2, Controls: []Control{{Action: ActionHandover, IsAutomatic: true}}})
	if !l.IsStandby() {
		t.Error("a handover of version 2 does not replay")
	}
}

// P3
func TestMachineAddedAfterAHandoverNeedsItsGate(t *testing.T) {
	for _, version := range []Version{Version2, Version3} {
		l := newRunningLedger(t, standbyRegion)
		l.applyBatch(Batch{Version: version, Controls: []Control{{Action: ActionHandover, IsForced: true}}})
		l.rebootRegion(0)
		l.restart(l.plan)
		l.expectActivation(l.stageManifest(strings.Replace(standbyRegion, "services:", "  - {name: m5, address: 127.1.0.5, domain: site}\nservices:", 1)), "")
		l.registerAgent(m4+1, "first")
		l.hearAllMachines()
		l.expectOwner(m4+1, OwnerUndecided)
	}
}

func TestGateAfterRebootInStandbyIgnoresPredecessor(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1]}]")
	l.startInstance("db/0")
	l.forceHandover()
	l.changeServices("{name: db, machines: [m2]}", true, "")
	if !l.getRecord("db/0").AwaitsPredecessor() {
		t.Fatal("db/0 has no HoldPredecessor")
	}
	l.registerAgent(m2, "second")
	l.hearAllMachines()
	l.expectOwner(m2, OwnerScheduler)
}
