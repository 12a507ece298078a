package discovery

import (
	"testing"

	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func buildSuccessor(t *testing.T, active, declared *plan.Plan) *plan.Plan {
	successor := plan.NewSuccessor(active, 1)
	successor.Declare(declared, true)
	next, err := successor.Build()
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestRemovedNamesDoNotExist(t *testing.T) {
	const body = "domains: [{name: d, budget_watts: 9}]\nmachines:\n  - {name: m1, address: 127.1.0.1, domain: d}\n"
	active := regiontest.CompilePlan(t, body+"  - {name: m2.rack, address: 127.1.0.2, domain: d}\nservices: [{name: db.orders, machines: [m1]}]")
	zone := newZone(buildSuccessor(t, active, regiontest.CompilePlan(t, body+"services: [{name: a, machines: [m1]}]")))
	for name, expected := range map[string]bool{
		"m1" + machineSuffix: true, "m2.rack" + machineSuffix: false, "rack" + machineSuffix: false, "orders" + serviceSuffix: false,
	} {
		if _, actual := zone.findName(name); actual != expected {
			t.Errorf("%s exists: %t, expected %t", name, actual, expected)
		}
	}
}

func TestLongPollOfARestartedAgentSeesAnEarlierRemoval(t *testing.T) {
	active := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: a, machines: [m1, m2]}]")
	next := buildSuccessor(t, active, regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: a, machines: [m1]}]"))
	source, set := newReadyView(active), readyset.NewSet(next)
	set.SetConfirmed(0, true)
	set.SetRecorded(listInstances(next, "a")[0], true)
	source.MirrorPlan(set, initialIndex+1)
	view := readyset.NewCompleteView(next)
	if err := view.Apply(new(source.BuildDelta(view.GetInterest(0)))); err != nil {
		t.Fatal(err)
	}
	view.RecordProof(0)
	if answer, actual := Lookup(view, 0, Query{Service: "a", AfterIndex: initialIndex}); actual != Answered || answer.ReadyCount != 1 {
		t.Errorf("Lookup() = %v with %d instances, expected answered with 1", actual, answer.ReadyCount)
	}
}
