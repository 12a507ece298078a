package planchange

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLeader) expectRefusal(request client.PlanChange, expected string) {
	l.t.Helper()
	if _, err := Prepare(l.Base, &request, 1); err == nil || !strings.Contains(err.Error(), expected) {
		l.t.Fatalf("Prepare() = %v, expected %q", err, expected)
	}
}

func TestAmbiguousManifestIsRefusedWithTheIDToAdd(t *testing.T) {
	l := newTestLeader(t)
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 0, Previous: 1, BootID: "second", Nonce: 2}}})
	l.changePlan(client.PlanChange{Manifest: editManifest(t, "80", "90")})
	l.expectRefusal(client.PlanChange{Manifest: editManifest(t, "[m1]}", "[m1, m1]}", "80", "70")}, "give its entry id: u0-0 for db/0 on m1:90")
	next := l.changePlan(client.PlanChange{Manifest: editManifest(t, "[m1]}", "[m1, {machine: m1, port: 71, id: u0-0}]}", "80", "70")}).Next
	if actual := next.GetUID(next.Services[0].Instances[1]); actual != (region.InstanceUID{}) {
		t.Errorf("db/1 has UID %s, expected u0-0", actual)
	}
}

func TestChoiceBetweenAPortChangeAndARemovedInstanceIsRefused(t *testing.T) {
	l := newTestLeader(t)
	for _, machines := range []string{"[{machine: m1, port: 70}, {machine: m1, port: 71}]", "[{machine: m1, port: 71}]"} {
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "machines: "+machines)})
	}
	request := client.PlanChange{Manifest: compileRegion(t, "machines: [m1], port: 70")}
	l.expectRefusal(request, "ambiguous about the data of job on m1 at port 70")
	uid := l.Active.Plan.GetUID(l.Active.Plan.Services[2].Instances[0])
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m1", Port: 70}})
	if next := l.changePlan(request).Next; next.GetUID(next.Services[2].Instances[0]) != uid {
		t.Errorf("job/0 has UID %s, expected %s", next.GetUID(next.Services[2].Instances[0]), uid)
	}
}

func TestPortChangeDoesNotUndoAMove(t *testing.T) {
	l := newTestLeader(t)
	declareJob := func(fields string) *client.CompiledManifest {
		return compileManifest(t, firstServices+", {name: job, "+fields+"}", "first")
	}
	l.changePlan(client.PlanChange{Manifest: declareJob("port: 70, machines: [m1]")})
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m2"}})
	for _, fields := range []string{"port: 71, machines: [m1]", "port: 71, machines: [{machine: m1, id: " + l.Active.Plan.FormatManifestID(l.Active.Plan.Services[2].Instances[0]) + "}]"} {
		l.expectRefusal(client.PlanChange{Manifest: declareJob(fields)}, "could replace job/0 on m2:70, where lumen move has put an instance")
	}
	for _, fields := range []string{"port: 70, machines: [m1]", "port: 71, machines: [m1]", "port: 71, machines: [m2]", "port: 71, machines: [m1, m2]", "port: 71, machines: [m1], replace: always"} {
		if _, err := Prepare(l.Base, &client.PlanChange{Manifest: declareJob(fields), RevertMoves: true}, 1); err != nil {
			t.Errorf("%s: Prepare() = %v, expected no error", fields, err)
		}
	}
}

// compileRegion adds the machine m3, and the service job with jobFields. It takes pairs of texts to replace.
func compileRegion(t *testing.T, jobFields string, replacements ...string) *client.CompiledManifest {
	body := regiontest.TwoMachines + "  - {name: m3, address: 127.1.0.3, domain: site}\nservices: [" + firstServices + ", {name: job, " + jobFields + "}]"
	return bundleManifest(t, compileBody(t, strings.NewReplacer(replacements...).Replace(body), "first"))
}

func TestPortChangeDoesNotUndoAMoveToTheMachineOfASibling(t *testing.T) {
	for presentMachines, moves := range map[string][]client.Move{
		"[m2, m3]":                      {{Instance: "job/1", Machine: "m3"}, {Instance: "job/0", Machine: "m2"}},
		"[{machine: m2, port: 60}, m2]": {{Instance: "job/0", Machine: "m2", Port: 60}},
	} {
		l := newTestLeader(t)
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m1, m2]")})
		for _, move := range moves {
			l.changePlan(client.PlanChange{Move: &move})
		}
		l.expectRefusal(client.PlanChange{Manifest: compileRegion(t, "port: 71, machines: [m1, m2]")}, "at port 71")
		for _, fields := range []string{"port: 70, machines: [m1, m2]", "port: 71, machines: " + presentMachines} {
			if _, err := Prepare(l.Base, &client.PlanChange{Manifest: compileRegion(t, fields)}, 1); err != nil {
				t.Errorf("%s after %v: Prepare() = %v, expected no error", fields, moves, err)
			}
		}
	}
}

// newUpgradingLeader has a plan without UIDs. Its hosts read them once *isUpgraded is true.
func newUpgradingLeader(t *testing.T, isUpgraded *bool) *testLeader {
	l := newTestLeader(t)
	l.Active = datadir.NewPlanFiles(l.Active.Plan.WithoutUIDs(), l.Active.Launches)
	l.CheckUIDSupport = func(bool) error {
		if *isUpgraded {
			return nil
		}
		return errors.New("m2 runs an earlier build")
	}
	return l
}

func TestPlanGetsUIDsOnlyOnceAllHostsReadThem(t *testing.T) {
	isUpgraded := false
	l := newUpgradingLeader(t, &isUpgraded)
	named := client.PlanChange{Manifest: compileRegion(t, "machines: [{machine: m1, id: a}]")}
	l.expectRefusal(named, "need plan format 3, but m2 runs an earlier build")
	if l.changePlan(client.PlanChange{Manifest: compileRegion(t, "machines: [m1]")}).Next.HasUIDs() {
		t.Error("the plan has UIDs before the upgrade has ended")
	}
	isUpgraded = true
	if next := l.changePlan(named).Next; !next.HasUIDs() || next.GetManifestID(next.Services[2].Instances[0]) != "a" {
		t.Error("the plan lacks the id after the upgrade")
	}
}

func TestMoveWithoutUIDsNeedsACheckBesideUnrecordedDirectories(t *testing.T) {
	for name, test := range map[string]struct {
		reclaimedCount uint32
		machines       string // in place of the name and address of m3
		isRefused      bool
	}{
		"all recorded":                   {0, "m3, address: 127.1.0.3, domain: site}\n  - {name: m4, address: 127.1.0.4", false},
		"reused row":                     {1, "m3, address: 127.1.0.3, domain: site}\n  - {name: m4, address: 127.1.0.4", true},
		"renamed machine":                {0, "m4, address: 127.1.0.3", true},
		"renamed or replaced by another": {0, "m4, address: 127.1.0.4", true},
	} {
		l := newUpgradingLeader(t, new(false))
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m3, m2]")})
		l.changePlan(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m1"}})
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m1, m2]", "m3, address: 127.1.0.3", test.machines)})
		l.Active.Plan.Services[2].ReclaimedCount = test.reclaimedCount // as after a reuse by an earlier release
		for _, isChecked := range []bool{false, true} {
			_, err := Prepare(l.Base, &client.PlanChange{Move: &client.Move{Instance: "job/1", Machine: "m4", DirectoriesChecked: isChecked}}, 1)
			if actual := strings.Contains(fmt.Sprint(err), "job/1 gets job-70-0 on m4"); actual != (test.isRefused && !isChecked) || !actual && err != nil {
				t.Errorf("%s, checked %t: Prepare() = %v", name, isChecked, err)
			}
		}
	}
}

func TestDirectoryIsChosenWithoutAMove(t *testing.T) {
	l := newTestLeader(t)
	for _, name := range []string{"web-80-0", "db-80", "db-80-0/..", "../db-80-0", "new"} {
		l.expectRefusal(client.PlanChange{Move: &client.Move{Instance: "db/0", Machine: "m1", Directory: name}}, "expected a name of the form db-PORT-NUMBER")
	}
	l.expectRefusal(client.PlanChange{Move: &client.Move{Instance: "db/0", Machine: "m1", Directory: "db-70-1", NewData: true}}, "exclude each other")
	l.expectRefusal(client.PlanChange{Move: &client.Move{Instance: "m1", Directory: "db-70-1"}}, "only for the move of one instance")
	next := l.changePlan(client.PlanChange{Move: &client.Move{Instance: "db/0", Machine: "m1", Directory: "db-70-1"}}).Next
	if actual := next.GetDirectoryDecision(0).Choice; actual != "db-70-1" || len(next.Moves) > 0 {
		t.Errorf("the choice is %q with the moves %v, expected db-70-1 and none", actual, next.Moves)
	}
}

// P3
func TestInstanceWithAnIDWaitsForItsProcessOnAnotherMachine(t *testing.T) {
	l := newTestLeader(t)
	l.changePlan(client.PlanChange{Manifest: editManifest(t, "[m1]}", "[{machine: m1, id: a}, {machine: m1, port: 70}]}")})
	request := client.PlanChange{Manifest: editManifest(t, "[m1]}", "[{machine: m2, id: a}, {machine: m1, port: 70}]}")}
	l.expectRefusal(request, "db/0 has a new placement, and may still run at its old one on m1")
	request.StopRemoved = true
	if id := l.changePlan(request).Next.Services[0].Instances[0]; !l.State.GetInstance(id).AwaitsPredecessor() {
		t.Error("db/0 does not wait for its process on m1")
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

func TestManifestWithoutUIDsMovesNoInstanceBesideUnrecordedDirectories(t *testing.T) {
	l := newUpgradingLeader(t, new(false))
	l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m3]")})
	l.Active.Plan.Services[2].ReclaimedCount = 1 // as after a reuse by an earlier release
	l.expectRefusal(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m2]")}, "job/0 gets job-70-0 on m2")
	l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m3, m2]")})
}

// Only the row attributes a directory without an identity to the agent of m3, which has never registered.
func TestRowOfAnUnlabeledDirectoryIsReusedOnlyOnAConfirmedMachine(t *testing.T) {
	for machine, isExpected := range map[string]bool{"m2": true, "m3": false} {
		isUpgraded := false
		l := newUpgradingLeader(t, &isUpgraded)
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: ["+machine+"]")})
		isUpgraded = true
		active := l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 71, machines: ["+machine+"]")}).Next
		next := l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 71, machines: ["+machine+", m1]")}).Next
		if isReused := len(next.Instances) == len(active.Instances); isReused != isExpected {
			t.Errorf("the row on %s is reused: %t, expected %t", machine, isReused, isExpected)
		}
	}
}

func TestUnknownFormerNameOfAnAddedMachineHasAWarning(t *testing.T) {
	l := newTestLeader(t)
	l.changePlan(client.PlanChange{Manifest: compileRegion(t, "machines: [m3]")})
	request := client.PlanChange{Manifest: compileRegion(t, "machines: [m3]", "m3", "m4", "127.1.0.3", "127.1.0.4, renamed_from: m9")}
	if warnings := l.changePlan(request).Result.Warnings; !strings.Contains(fmt.Sprint(warnings), "m4 (renamed_from m9)") {
		t.Errorf("the warnings are %q, expected one about m9", warnings)
	}
}
