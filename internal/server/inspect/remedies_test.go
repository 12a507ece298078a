package inspect

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// trackedLedger dates its entries.
type trackedLedger struct {
	scriptedLedger
	tracker *ProgressTracker
}

func newTrackedLedger(t *testing.T, services string) trackedLedger {
	l := scriptedLedger{ledger.NewState(regiontest.CompilePlan(t, fourMachines+"services:"+services))}
	l.applyBatch(ledger.Batch{TermStart: ledger.TermStartCold})
	for machine := range region.MachineID(4) {
		l.registerMachine(machine, "first")
	}
	return trackedLedger{l, NewProgressTracker(0, l.State, 1)}
}

func (l trackedLedger) applyBatchAt(elapsed time.Duration, batch ledger.Batch) {
	l.tracker.Observe(clock.Instant(elapsed), l.State, l.Apply(l.Index()+1, 1, &batch))
}

func (l trackedLedger) startInstance(id region.InstanceID) {
	l.applyBatchAt(0, ledger.Batch{Wave: ledger.Wave{Generation: l.Generation(), Instances: []region.InstanceID{id}}})
	l.reportPhase(0, id, region.PhaseRunning)
}

func (l trackedLedger) reportPhase(elapsed time.Duration, id region.InstanceID, phase region.Phase) {
	machine := l.GetPlacement(id).Machine
	l.applyBatchAt(elapsed, ledger.Batch{Reports: []ledger.Report{{
		Machine: machine, Registration: l.GetMachine(machine).Registration, Sequence: l.GetMachine(machine).Sequence + 1,
		Instances: []region.InstanceState{{Grant: region.Grant{Instance: id, Generation: l.GetInstance(id).Generation}, Phase: phase}},
	}}})
}

func (l trackedLedger) diagnoseAt(elapsed time.Duration) *Diagnosis {
	return (&observedLeader{coordinator.New(0, l.State, coordinator.NewConfig()), l.tracker, elapsed}).diagnoseLedger()
}

func TestSuggestedStopCoversOnlyHeldInstances(t *testing.T) {
	l := newTrackedLedger(t, " [{name: db, machines: [m1]}, {name: api, depends_on: [db], machines: [m2]}, {name: other, machines: [m3]}]")
	for id := range region.InstanceID(3) {
		l.startInstance(id)
	}
	l.applyControl(ledger.Control{Action: ledger.ActionStop, Target: target.Target{Kind: target.Service}})
	expectInOrder(t, fmt.Sprint(l.diagnoseAt(0).GetProgress().Holds), "lumen start service/db ", "lumen stop service/db --force")
	l.applyControl(ledger.Control{Action: ledger.ActionStart, Target: target.Target{Kind: target.Service}, KeepsDependents: true})
	expectInOrder(t, fmt.Sprint(l.diagnoseAt(0).GetProgress().Holds), "lumen start service/api --only", "lumen stop api/0 --force")
}

func TestUnrelatedProbeFailuresAreNoProgress(t *testing.T) {
	l := newTrackedLedger(t, " [{name: other, machines: [m1]}, {name: db, type: gated, machines: [m1]}]")
	l.startInstance(0)
	l.reportPhase(4*time.Minute, 0, region.PhaseUnready)
	diagnosis := l.diagnoseAt(5 * time.Minute)
	if stallCount, age := diagnosis.GetProgress().StallCount, diagnosis.getAge(0); stallCount != 1 || age != 60 {
		t.Errorf("%d stalls and a probe that has failed for %v s, expected the missing caller alone and 60 s", stallCount, age)
	}
}

func TestLongOutageDoesNotLengthenTheBootEstimate(t *testing.T) {
	l := newTrackedLedger(t, " [{name: db, machines: [m1]}]")
	l.applyBatchAt(0, ledger.Batch{Suspensions: []region.MachineID{0, 1}})
	l.applyBatchAt(2*time.Hour, ledger.Batch{Registrations: []ledger.Registration{{Machine: 1, Previous: l.GetMachine(1).Registration, BootID: "second", Nonce: 1}}})
	l.applyBatchAt(2*time.Hour, ledger.Batch{Watermark: l.Index(), Confirmations: []ledger.Confirmation{{Machine: 1, HeardIndex: l.Index()}}})
	if actual := l.diagnoseAt(2 * time.Hour).bootSeconds; actual > 900 {
		t.Errorf("the estimate of a boot is %v s, expected at most 900 s", actual)
	}
}

func TestSuggestedBudgetIsAboveThePresentOne(t *testing.T) {
	l := newTrackedLedger(t, " [{name: db, start_watts: 400, machines: [m1, m1]}, {name: web, start_watts: 100, machines: [m1]}]")
	if actual := l.diagnoseAt(0).listBudgetSuggestions(1, 2); len(actual) > 0 {
		t.Errorf("suggestions = %v, expected none for an idle budget of 1000 W", actual)
	}
	l.applyBatchAt(0, ledger.Batch{Wave: ledger.Wave{Generation: 1, Instances: []region.InstanceID{0, 1}}})
	if actual := l.diagnoseAt(0).listBudgetSuggestions(1, 2); len(actual) != 1 || !strings.Contains(actual[0].Command, "pd-1 1200") {
		t.Errorf("suggestions = %v, expected 1200 W, of which the three starts take three quarters", actual)
	}
}

func TestDecisionCountsOnlyInstancesThatCanStart(t *testing.T) {
	const db = "\n- {name: db, min_ready: 3, machines: [m1, m2, m4], depends_on: [{service: net, scope: machine}]}\n- {name: net, min_ready: 1, max_attempts: 1, machines: [m1, m2, m4]}"
	for _, broken := range []situation{
		{services: db, boot: "m4,never", durations: "net,1,5,always"},
		{services: db, boot: "m4,never", controlTime: time.Minute, controls: []ledger.Control{{Action: ledger.ActionStop, Target: target.Target{Kind: target.Instance, ID: 1}}}},
	} {
		if actual := broken.diagnoseAt(t, 10*time.Minute).GetProgress().Decisions; len(actual) != 1 || !strings.Contains(actual[0].Remedy.Command, "min-ready db 1") {
			t.Errorf("decisions = %+v, expected min-ready db 1", actual)
		}
	}
	full := situation{services: "\n- {name: db, port: 80, machines: [m4]}\n- {name: other, port: 80, machines: [m1, m2, m3]}", boot: "m4,never"}
	if text := full.formatStatusAt(t, 10*time.Minute); strings.Contains(text, "lumen move") {
		t.Errorf("expected no move while each machine has the port in use:\n%s", text)
	}
}

func TestDisabledInferenceIsAHold(t *testing.T) {
	l := newTrackedLedger(t, " [{name: db, machines: [m1]}]")
	l.applyControl(ledger.Control{Action: ledger.ActionDisableInference, Target: target.Target{Kind: target.Region}, Inferences: ledger.InferenceWindows})
	expectInOrder(t, fmt.Sprint(l.diagnoseAt(0).GetProgress().Holds), "inference is off for windows", "lumen inference enable windows ")
}
