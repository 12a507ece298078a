package ledger

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// stageReuse stages a plan that gives row 0 to new/0 on m2, whatever its record.
func (l testLedger) stageReuse() PlanActivation {
	return l.stagePlan(func(successor *plan.Successor) {
		successor.ReclaimRows(l.generation, func(region.InstanceID) bool { return true })
		successor.Declare(regiontest.CompilePlan(l.t, regiontest.TwoMachines+"services: [{name: new, machines: [m2]}]"), true)
	})
}

// P3
func TestIDIsNotReusedWhileAProcessMayCarryIt(t *testing.T) {
	for name, keepID := range map[string]func(testLedger){
		"open grant":  func(testLedger) {},
		"false fence": func(l testLedger) { l.setInstance(0, Instance{}); l.machines[m1].IsFenced = true },
		"unaccounted": func(l testLedger) { l.setInstance(0, Instance{}); l.unaccountedCount++ },
		"replacement": func(l testLedger) {
			l.setInstance(0, Instance{})
			l.replacements[region.NewReplacementID(0, 1)] = replacement{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: old, machines: [m1]}]")
			l.startInstance("old/0")
			l.applyServices("")
			activation := l.stageReuse()
			keepID(l)
			if changes := l.applyBatch(Batch{PlanActivation: &activation}); changes.PlanChanged {
				t.Error("the ledger has accepted the reuse of the ID of old/0")
			}
		})
	}
}

// applyWithReuse changes the plan as a leader does.
func (l testLedger) applyWithReuse(body string) {
	l.t.Helper()
	l.expectActivation(l.stagePlan(func(successor *plan.Successor) {
		successor.ReclaimRows(l.generation, l.BuildUnusedFilter())
		successor.ReclaimMachines(l.IsMachineUnused)
		successor.ReclaimDomains(l.IsDomainUnused)
		successor.Declare(regiontest.CompilePlan(l.t, body), true)
		successor.RevokeMachines(l.IsMachineIdle, l.MayBeOn)
	}), "")
}

// P5: the ID passes to m2 and back, while m1 still holds the completion of its first holder.
func TestReusedIDInheritsNoRecord(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: old, type: oneshot, machines: [m1]}]")
	l.expectWave("old/0")
	l.reportPhase("old/0", region.PhaseCompleted)
	completion := l.buildState("old/0", region.PhaseCompleted)
	for _, machine := range []string{"m2", "m1"} {
		l.applyWithReuse(regiontest.TwoMachines + "services: []")
		l.applyWithReuse(regiontest.TwoMachines + "services: [{name: new, type: oneshot, machines: [" + machine + "]}]")
		l.expectPhase("new/0", region.PhaseIdle)
	}
	if len(l.instances) != 1 {
		t.Fatalf("the plan has %d rows, expected 1", len(l.instances))
	}
	l.registerAgent(m1, "first", completion)
	l.expectPhase("new/0", region.PhaseIdle)
	l.expectWave("new/0")
}

func TestReusedMachineAndServiceInheritNoRecord(t *testing.T) {
	const first = `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site}`
	l := newRunningLedger(t, first+", {name: dead, address: 127.1.0.2, domain: site}]\nservices: [{name: old, machines: [dead]}, {name: kept}]")
	l.durations = l.durations.addRecords([]StartDuration{{Estimate: l.plan.Services[0].StartEstimate, Mean: 1}})
	l.fenceMachine(m2)
	l.applyWithReuse(first + "]\nservices: [{name: kept}]")
	l.applyWithReuse(first + "]\nservices: [{name: kept, machines: [m1]}]")
	l.applyWithReuse(first + ", {name: added, address: 127.1.0.2, domain: site}]\nservices: [{name: kept, machines: [m1]}, {name: new, machines: [added]}]")
	if !l.plan.HasMachine(m2, "added") || !l.plan.HasService(0, "new") {
		t.Fatalf("the rows hold %s and %s, expected added and new", l.plan.Machines[m2].Name, l.plan.Services[0].Name)
	}
	if l.machines[m2] != (Machine{}) || l.HasRecordedDuration(0) {
		t.Errorf("the machine has the record %+v and the service the duration %v, expected neither", l.machines[m2], l.GetExpectedDuration(0))
	}
	l.registerAgent(m2, "first")
	l.hearAllMachines()
	l.expectWave("new/0")
}

// P2
func TestReusedDomainInheritsNoChargeAndNoBudget(t *testing.T) {
	formatManifest := func(domain string) string {
		return fmt.Sprintf(`
domains: [{name: %s, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: %[1]s}]
services: [{name: a, machines: [m1], run_watts: 1}]`, domain)
	}
	l := newRunningLedger(t, formatManifest("first"))
	l.startInstance("a/0")
	l.budgets[0] *= 2
	l.applyWithReuse(formatManifest("second"))
	l.applyWithReuse(formatManifest("third"))
	if !l.plan.HasDomain(0, "first") {
		t.Fatalf("%s has taken the row of a domain with an open grant", l.plan.Domains[0].Name)
	}
	l.reportPhase("a/0", region.PhaseExited)
	l.applyWithReuse(formatManifest("third"))
	l.applyWithReuse(formatManifest("fourth"))
	if !l.plan.HasDomain(0, "fourth") || l.GetBudget(0) != 100*region.Watt {
		t.Errorf("the row holds %s with %v watts, expected fourth with 100", l.plan.Domains[0].Name, l.GetBudget(0))
	}
}
