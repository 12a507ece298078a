package coordinator

import (
	"reflect"
	"runtime"
	"testing"
	"time"
	"weak"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// With few machines up, more than the idle timeout can pass between two fetches.
func TestDistributionWaitsThroughTheFetchWindow(t *testing.T) {
	state := ledger.NewState(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: []"))
	state.Apply(1, 1, &ledger.Batch{Registrations: []ledger.Registration{{Machine: 1, BootID: "boot", Nonce: 1}}})
	state.Apply(2, 1, &ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: 1, HeardIndex: 1}}})
	const window = 40 * time.Second
	isDistributed := false
	change := planChange{PlanChange: PlanChange{Bundle: []byte{0}, FetchWindow: window, OnDistributed: func() { isDistributed = true }}, isHolder: make([]bool, 2)}
	change.fillBatch(0, &ledger.Batch{}, state)
	change.noteHeartbeat(0, &protocol.Heartbeat{StagedVersion: change.Activation.Revision.Version()})
	for _, elapsed := range []time.Duration{window, window + distributionIdleTimeout} {
		change.fillBatch(clock.Instant(elapsed), &ledger.Batch{}, state)
		if isDistributed != (elapsed > window) {
			t.Errorf("after %v with a machine that lacks the plan, isDistributed = %t", elapsed, isDistributed)
		}
	}
}

// P5: the ID in such a report may have passed to another instance of the machine.
func TestReportUnderAnOutdatedPlanIsIgnored(t *testing.T) {
	for _, report := range []ledger.Report{{Instances: []region.InstanceState{{Phase: region.PhaseObserved}}}, {Callers: &ledger.Callers{}}} {
		l := newTestLeader(t)
		heartbeat := l.buildHeartbeat(m1)
		heartbeat.Instances, heartbeat.Callers = report.Instances, report.Callers
		for _, isAccepted := range []bool{true, false} {
			l.stagePlan()()
			heartbeat.Sequence++
			l.ReceiveHeartbeat(l.now, heartbeat)
			l.advanceTime(time.Second, m2)
			if actual := l.state.GetMachine(m1).Sequence == heartbeat.Sequence; actual != isAccepted {
				t.Errorf("under plan version %d a report from version 1 is accepted: %t, expected %t", l.state.Plan().Revision.Version(), actual, isAccepted)
			}
		}
	}
}

// P5
func TestMachineWithAnOutdatedPlanIsSuspendedOnlyForAWithdrawalThatCannotBeApplied(t *testing.T) {
	for _, test := range []struct {
		phases   []region.Phase
		expected ledger.MachineStatus
	}{
		{[]region.Phase{region.PhaseExitedAfterReady}, ledger.StatusUnheard},
		{[]region.Phase{region.PhaseUnobserved}, ledger.StatusUnheard},
		{[]region.Phase{region.PhaseObserved}, ledger.StatusUnheard},
		{[]region.Phase{region.PhaseObserved, region.PhaseUnobserved}, ledger.StatusSuspended},
	} {
		l := newTestLeader(t)
		heartbeat := l.buildHeartbeat(m1)
		heartbeat.Sequence++
		for _, phase := range test.phases {
			heartbeat.Instances = append(heartbeat.Instances, region.InstanceState{Grant: region.Grant{Generation: l.state.Generation()}, Phase: phase})
		}
		l.stagePlan()()
		l.stagePlan()()
		for range 20 {
			l.ReceiveHeartbeat(l.now, heartbeat)
			l.advanceTime(time.Second, m2)
		}
		l.expectStatus(m1, test.expected)
	}
}

func TestFenceOfASuspendedMachineThatSendsHeartbeatsIsRefused(t *testing.T) {
	l := newTestLeader(t)
	stuck := l.buildHeartbeat(m1)
	l.advanceTime(5*time.Second, m2)
	l.ReceiveHeartbeat(l.now, stuck)
	for _, isRefused := range []bool{true, false} {
		l.advanceTime(3*time.Second, m2)
		l.expectStatus(m1, ledger.StatusSuspended)
		fence := ledger.Control{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: uint32(m1)}, ObservedIndex: l.state.Index()}
		if err := l.CheckControl(l.now, &fence); (err != nil) != isRefused {
			t.Errorf("CheckControl() at %v = %v, expected a refusal: %t", l.now.Sub(0), err, isRefused)
		}
	}
}

func (l *testLeader) stagePlan() (activatePlan func()) {
	next, err := plan.NewSuccessor(l.state.Plan(), 1).Build()
	if err != nil {
		l.t.Fatal(err)
	}
	bundle := plan.Bundle{Revision: next.Revision, Plan: next.Encode()}.Encode()
	l.Apply(l.now, l.state.Index()+1, 1, &ledger.Batch{PlanChunk: &ledger.PlanChunk{Revision: next.Revision, Size: len(bundle), Data: bundle}})
	return func() {
		l.Apply(l.now, l.state.Index()+1, 1, &ledger.Batch{PlanActivation: &ledger.PlanActivation{Revision: next.Revision}})
	}
}

// A control can be queued while the activation is in flight.
func TestQueuedControlIsDroppedWithTheIDOfItsTarget(t *testing.T) {
	l := newTestLeader(t)
	var kept []ledger.Control
	for id, kind := range []target.Kind{target.Instance, target.Machine, target.Service, target.Domain} {
		kept = append(kept, ledger.Control{Target: target.Target{Kind: kind, ID: uint32(id + 1)}})
		l.QueueControl(kept[id])
		l.QueueControl(ledger.Control{Target: target.Target{Kind: kind, ID: uint32(id)}})
	}
	l.QueueControl(ledger.Control{Target: target.Target{Kind: target.Instance, ID: uint32(region.NewReplacementID(0, 1))}})
	reused := plan.ReusedRows{Instances: []region.InstanceID{0}, Machines: []region.MachineID{1}, Services: []region.ServiceID{2}, Domains: []region.DomainID{3}}
	l.ObserveEntry(l.now, &ledger.Batch{}, &ledger.Changes{PlanChanged: true, Reused: reused})
	if actual := l.ProposeBatch(l.now).Controls; !reflect.DeepEqual(actual, kept) {
		t.Errorf("the next batch has the controls %+v, expected %+v", actual, kept)
	}
}

func TestFollowerActivatesWithItsPreparedSuccessor(t *testing.T) {
	l := newTestLeader(t)
	l.BecomeFollower()
	activatePlan := l.stagePlan()
	l.PrepareSuccessor(l.now)
	expected := l.preparation.getSuccessor().scheduler
	activatePlan()
	if l.scheduler != expected || l.preparation.getSuccessor != nil {
		t.Error("the follower has not taken the prepared scheduler, or still holds the preparation")
	}
}

func TestDeferredSchedulerRecoversAnOutageThatItMissed(t *testing.T) {
	l := newTestLeader(t)
	l.QueueControl(ledger.Control{Action: ledger.ActionHandover, IsForced: true})
	l.commitProposals()
	l.stagePlan()()
	l.QueueControl(ledger.Control{Action: ledger.ActionArm})
	l.bootMachine(m1, "second")
	heartbeat := l.buildHeartbeat(m1)
	heartbeat.Sequence, heartbeat.IsAtGate = 1, true
	l.ReceiveHeartbeat(l.now, heartbeat)
	for _, expected := range []region.Phase{region.PhaseIdle, region.PhaseStarting} {
		l.advanceTime(3*time.Second, m1, m2)
		if actual := l.state.GetInstance(0).Phase; actual != expected {
			t.Fatalf("at %v the instance is %v, expected %v", l.now.Sub(0), actual, expected)
		}
		l.CompleteScheduler(l.now)
	}
}

func TestStartBecomesOverdueDuringPlanChanges(t *testing.T) {
	for _, isPrepared := range []bool{true, false} {
		l := newTestLeader(t)
		formerScheduler, interval := weak.Make(l.scheduler), l.scheduler.GetOverdueDelay(0)*2/5
		for _, expected := range []int{2, 2, 0} {
			for range 2 { // unless isPrepared, the second activation finds the scheduler deferred
				activatePlan := l.stagePlan()
				if isPrepared {
					l.PrepareSuccessor(l.now)
				}
				activatePlan()
			}
			l.CompleteScheduler(l.now)
			l.now = l.now.Add(interval)
			l.Apply(l.now, l.state.Index()+1, 1, &ledger.Batch{})
			if actual := l.scheduler.CountTimelyStarts(); actual != expected {
				t.Errorf("isPrepared %t: CountTimelyStarts at %v = %d, expected %d", isPrepared, l.now.Sub(0), actual, expected)
			}
		}
		runtime.GC()
		if formerScheduler.Value() != nil {
			t.Errorf("isPrepared %t: the scheduler of the first plan is still reachable", isPrepared)
		}
		runtime.KeepAlive(l)
	}
}
