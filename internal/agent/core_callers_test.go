package agent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// newGatedAgent has app as a gated service with two instances, and has registered.
func newGatedAgent(t *testing.T) *testAgent {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+
		`services: [{name: db, machines: [m1]}, {name: app, type: gated, machines: [m2, m2], depends_on: [db]}]`)
	a := &testAgent{t: t, Core: NewCore(0, CoreConfig{Plan: compiled, Machine: 1, BootID: "boot", Nonce: testNonce})}
	a.SetUpstreams(0, testTopology, 0)
	update := a.buildUpdate(0)
	update.Assignments[0].Grants = nil
	a.expectLaunches(update)
	return a
}

func (a *testAgent) addCaller(id string) *Caller {
	caller := &Caller{Service: "App", ID: id}
	a.AddCaller(caller)
	return caller
}

func TestGrantWithoutACallerIsReturned(t *testing.T) {
	a := newGatedAgent(t)
	caller := a.addCaller("a")
	a.Flush(a.now)
	a.RemoveCaller(caller)
	a.expectLaunches(a.buildUpdate(1))
	if actual := a.grants[app].InstanceState; actual != buildState(1, region.PhaseReturned) {
		t.Fatalf("state = %v, expected a returned grant", actual)
	}
	a.addCaller("a")
	a.expectLaunches(a.buildUpdate(2), 2)
}

// P3: one pod or unit never holds two grants.
func TestRepeatedCallIsMatchedWithItsGrant(t *testing.T) {
	a := newGatedAgent(t)
	first := a.addCaller("a")
	a.expectLaunches(a.buildUpdate(1), 1)
	a.RemoveCaller(first)
	repeated := a.addCaller("a")
	for _, id := range []string{"a", "b", "c"} {
		a.addCaller(id)
	}
	expected := []RepeatedCall{{region.Grant{Instance: app, Generation: 1}, repeated, true}}
	if actual := slices.Concat(a.Flush(a.now).RepeatedCalls, a.Flush(a.now).RepeatedCalls); !slices.Equal(actual, expected) {
		t.Fatalf("repeated calls = %v, expected %v", actual, expected)
	}
	callers := a.callers.getUnacknowledged()
	if !slices.Equal(callers.Instances, []region.InstanceID{app, app + 1}) || !slices.Equal(callers.Unplanned, []ledger.UnplannedCaller{{Service: "app", ID: "c"}}) {
		t.Fatalf("reported callers = %v, expected both instances, and c as unplanned", callers)
	}

	update := a.buildUpdate(1)
	update.Assignments[0].Stops = update.Assignments[0].Grants
	a.RemoveCaller(repeated)
	if actual := a.expectLaunches(update).RepeatedCalls; len(actual) != 1 || actual[0].MayJoin {
		t.Fatalf("repeated calls after a stop order = %v, expected one that may not join", actual)
	}
}

// P2: the start of a second pod must not be charged to the grant of the first.
func TestCallerIsNotMatchedWithTheGrantOfAnother(t *testing.T) {
	a := newGatedAgent(t)
	first := a.addCaller("a")
	a.expectLaunches(a.buildUpdate(1), 1)
	a.RemoveCaller(first)
	a.addCaller("b")
	a.addCaller("c")
	if actual := a.Flush(a.now).RepeatedCalls; actual != nil {
		t.Fatalf("repeated calls = %v, expected none", actual)
	}
}

func TestUndeclaredCallerThatNeverBecomesReadyDepartsAfterTheTimeout(t *testing.T) {
	a := newGatedAgent(t)
	a.addCaller("a")
	a.expectLaunches(a.buildUpdate(1), 1)
	a.config.HasPassedGate = true
	a.config.Plan.Machines[a.config.Machine].Instances = []region.InstanceID{app + 1}
	for _, elapsed := range []time.Duration{0, departureTimeout - 1, departureTimeout} {
		if actual := a.ListDepartedGrants(a.now.Add(elapsed)); len(actual) == 1 != (elapsed == departureTimeout) {
			t.Errorf("departed grants = %v after %s", actual, elapsed)
		}
	}
}

// P2, P3: before the handover, and while the plan or a probe shows the caller, its grant stays open.
func TestGrantDepartsOnlyIfUndeclaredAndUnreadyBehindTheOpenGate(t *testing.T) {
	for conditions := range 8 {
		hasPassedGate, isUnready, isRemoved := conditions&1 != 0, conditions&2 != 0, conditions&4 != 0
		a := newGatedAgent(t)
		a.addCaller("a")
		a.expectLaunches(a.buildUpdate(1), 1)
		a.config.HasPassedGate = hasPassedGate
		a.ReportState(a.now, buildState(1, region.PhaseRunning))
		if isUnready {
			a.ReportState(a.now, buildState(1, region.PhaseUnready))
		}
		if isRemoved {
			a.config.Plan.Machines[a.config.Machine].Instances = []region.InstanceID{app + 1}
		}
		if actual := a.ListDepartedGrants(a.now); len(actual) == 1 != (hasPassedGate && isUnready && isRemoved) {
			t.Errorf("departed grants = %v with open gate %t, unready %t and removed %t", actual, hasPassedGate, isUnready, isRemoved)
		}
	}
}

// P1, P4
func TestRepeatedCallDoesNotJoinWhatThePlanNoLongerStarts(t *testing.T) {
	for name, changePlan := range map[string]func(*plan.Plan){
		"removed": func(compiled *plan.Plan) { compiled.Machines[1].Instances = []region.InstanceID{app + 1} },
		"refused": func(compiled *plan.Plan) { compiled.GetService(app).Admission = plan.Refused },
	} {
		a := newGatedAgent(t)
		first := a.addCaller("a")
		a.expectLaunches(a.buildUpdate(1), 1)
		a.RemoveCaller(first)
		changePlan(a.config.Plan)
		a.addCaller("a")
		if actual := a.Flush(a.now).RepeatedCalls; len(actual) != 1 || actual[0].MayJoin {
			t.Errorf("%s: repeated calls = %v, expected one that may not join", name, actual)
		}
	}
}

// P5
func TestCallerIsNotBoundToAnInstanceWithAnotherPort(t *testing.T) {
	a := newGatedAgent(t)
	a.config.Plan.Instances[app].Port, a.config.Plan.Instances[app+1].Port = 8001, 8003
	a.addCaller("a").Port = 8002
	a.Flush(a.now)
	if actual := a.callers.getUnacknowledged(); len(actual.Instances) != 0 || !slices.Equal(actual.Unplanned, []ledger.UnplannedCaller{{Service: "app", ID: "a", Port: 8002}}) {
		t.Fatalf("reported callers = %v, expected only an unplanned one with port 8002", actual)
	}
}

// P5
func TestCallerIsBoundToAnInstanceWithOneOfItsHostPorts(t *testing.T) {
	a := newGatedAgent(t)
	a.config.Plan.Instances[app].Port, a.config.Plan.Instances[app+1].Port = 8001, 8002
	a.addCaller("a").HostPorts = "9090 8002"
	a.Flush(a.now)
	if actual := a.callers.getUnacknowledged().Instances; len(actual) != 1 || actual[0] != app+1 {
		t.Fatalf("instances with a caller = %v, expected only that with port 8002", actual)
	}
}

func TestCallersOfUnknownServicesDisplaceNoOther(t *testing.T) {
	a := newGatedAgent(t)
	for index := range ledger.MaxUnplannedCallers {
		a.addCaller(fmt.Sprint(index)).Service = "unknown"
	}
	for _, id := range []string{"a", "b", "c"} {
		a.addCaller(id)
	}
	a.Flush(a.now)
	if actual := a.callers.getUnacknowledged().Unplanned; actual[0].ID != "c" || len(actual) != ledger.MaxUnplannedCallers-1 {
		t.Fatalf("unplanned callers = %v, expected c first, in a list that is not full", actual)
	}
}

func TestUnreadyGrantWithAStopOrderDepartsBehindTheOpenGate(t *testing.T) {
	a := newGatedAgent(t)
	a.addCaller("a")
	a.expectLaunches(a.buildUpdate(1), 1)
	a.ReportState(a.now, buildState(1, region.PhaseUnready))
	update := a.buildUpdate(1)
	update.Assignments[0].Stops, update.Assignments[0].Owner = update.Assignments[0].Grants, ledger.OwnerScheduler
	a.expectLaunches(update)
	if actual := a.ListDepartedGrants(a.now); len(actual) != 1 {
		t.Fatalf("departed grants = %v, expected one", actual)
	}
}

// P3
func TestFormerCallerClosesNoGrantOfADaemon(t *testing.T) {
	a := newGatedAgent(t)
	a.AdoptCaller(app, "a")
	a.getService(app).Type = manifest.TypeDaemon
	a.expectLaunches(a.buildUpdate(1), 1)
	if grant, isOpen := a.FindCallerGrant(a.addCaller("a")); isOpen || len(a.Flush(a.now).RepeatedCalls) > 0 {
		t.Errorf("the former caller has the grant %v, expected none", grant)
	}
	a.ReportState(a.now, buildState(1, region.PhaseUnready))
	update := a.buildUpdate(1)
	update.Assignments[0].Stops, update.Assignments[0].Owner = update.Assignments[0].Grants, ledger.OwnerScheduler
	a.expectLaunches(update)
	if actual := a.ListDepartedGrants(a.now); len(actual) > 0 {
		t.Errorf("departed grants = %v, expected none", actual)
	}
}

// A declared instance keeps its power without a caller, so its caller would wait for ever on an added instance that does not fit beside it.
func TestCallerPrefersAFreeDeclaredInstanceToAnAddedOne(t *testing.T) {
	for _, callsBeforeExit := range []bool{false, true} {
		a := newGatedAgent(t)
		first := a.addCaller("a")
		a.addCaller("b")
		added := region.NewReplacementID(app, 1)
		update := a.buildUpdate(1)
		update.Assignments[0].Replacements = []region.InstanceID{added}
		a.expectLaunches(update, 1)
		a.RemoveCaller(first)
		var third *Caller
		if callsBeforeExit {
			third = a.addCaller("c")
			a.Flush(a.now)
			if a.GetCaller(added) != third {
				t.Fatalf("caller of the added instance = %v, expected c", a.GetCaller(added))
			}
		}
		a.ReportState(a.now, buildState(1, region.PhaseExited))
		if !callsBeforeExit {
			third = a.addCaller("c")
		}
		a.Flush(a.now)
		if actual := a.callers.reported.Instances; a.GetCaller(app) != third || !slices.Equal(actual, []region.InstanceID{app + 1, app}) {
			t.Errorf("callsBeforeExit = %t: instances with a caller = %v, expected only the declared ones", callsBeforeExit, actual)
		}
	}
}

// P1, P5
func TestPodOfANamesakeGetsNoInstance(t *testing.T) {
	a := newGatedAgent(t)
	a.getService(app).OwnerKind = "StatefulSet"
	a.addCaller("namesake").OwnerKind = "ReplicaSet"
	own := a.addCaller("own")
	own.OwnerKind = "StatefulSet"
	a.Flush(a.now)
	actual := a.callers.getUnacknowledged()
	if len(actual.Instances) != 1 || a.GetCaller(app) != own || !slices.Equal(actual.Unplanned, []ledger.UnplannedCaller{{Service: "ReplicaSet/App", ID: "namesake"}}) {
		t.Fatalf("reported callers = %v, expected one instance, and the namesake as the caller of an unknown service", actual)
	}
}
