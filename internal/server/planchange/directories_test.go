package planchange

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l *testLeader) expectRefusal(request client.PlanChange, expected string) {
	l.t.Helper()
	if _, err := Prepare(l.Base, &request, 1); err == nil || !strings.Contains(err.Error(), expected) {
		l.t.Fatalf("Prepare() = %v, expected %q", err, expected)
	}
}

func TestChoiceBetweenTwoUsedDirectoriesIsRefused(t *testing.T) {
	l := newTestLeader(t)
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 0, Previous: 1, BootID: "second", Nonce: 2}}})
	l.changePlan(client.PlanChange{Manifest: editManifest(t, "[m1]}", "[m2]}")})
	l.changePlan(client.PlanChange{Manifest: editManifest(t, "80", "90")})
	l.expectRefusal(client.PlanChange{Manifest: editManifest(t)}, "lumen move db/0 m1 --port 80")
	owner := l.Active.Plan.GetDirectoryOwner(l.Active.Plan.Services[0].Instances[0])
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "db/0", Machine: "m1", Port: 80}})
	next := l.changePlan(client.PlanChange{Manifest: editManifest(t)}).Next
	if actual := next.GetDirectoryOwner(next.Services[0].Instances[0]); actual != owner {
		t.Errorf("db/0 has the directory of row %d, expected %d", actual, owner)
	}
}

func TestPortChangeDoesNotUndoAMove(t *testing.T) {
	l := newTestLeader(t)
	declareJob := func(fields string) *client.CompiledManifest {
		return compileManifest(t, firstServices+", {name: job, "+fields+"}", "first")
	}
	l.changePlan(client.PlanChange{Manifest: declareJob("port: 70, machines: [m1]")})
	l.changePlan(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m2"}})
	for _, revertsMoves := range []bool{false, true} {
		l.expectRefusal(client.PlanChange{Manifest: declareJob("port: 71, machines: [m1]"), RevertMoves: revertsMoves}, "lumen move has put job/0 on m2")
	}
	for _, fields := range []string{"port: 70, machines: [m1]", "port: 71, machines: [m2]", "port: 71, machines: [m1, m2]", "port: 71, machines: [m1], replace: always"} {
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
		"[m2, m3]": {{Instance: "job/1", Machine: "m3"}, {Instance: "job/0", Machine: "m2"}},
		"[m2, m2]": {{Instance: "job/0", Machine: "m2", Port: 60}},
	} {
		l := newTestLeader(t)
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m1, m2]")})
		for _, move := range moves {
			l.changePlan(client.PlanChange{Move: &move})
		}
		l.expectRefusal(client.PlanChange{Manifest: compileRegion(t, "port: 71, machines: [m1, m2]")}, "m1:71 would replace it without its data")
		for _, fields := range []string{"port: 70, machines: [m1, m2]", "port: 71, machines: [m2]", "port: 71, machines: " + presentMachines} {
			if _, err := Prepare(l.Base, &client.PlanChange{Manifest: compileRegion(t, fields)}, 1); err != nil {
				t.Errorf("%s after %v: Prepare() = %v, expected no error", fields, moves, err)
			}
		}
	}
}

func TestUncertainMoveNeedsAnUnusedDirectory(t *testing.T) {
	l := newTestLeader(t)
	l.changePlan(client.PlanChange{Manifest: editManifest(t, "[m1]}", "[m1]}, {name: job, machines: [m1]}")})
	l.Active.Plan.Services[2].ReclaimedCount++ // as after a reuse by an earlier release
	for _, test := range []struct {
		usedNames []string
		failure   error
		isChecked bool
		expected  string
	}{
		{expected: "<nil>"},
		{usedNames: []string{"job-0-0"}, expected: "job/0 on m2 gets job-0-0, and there is data in job-0-0"},
		{failure: io.EOF, expected: "down or too old to check job-0-0, job-* (EOF)"},
		{failure: io.EOF, isChecked: true, expected: "<nil>"},
	} {
		change, err := Prepare(l.Base, &client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m2", DirectoriesChecked: test.isChecked}}, 1)
		if err == nil {
			err = change.CheckUncertainMoves(func(region.MachineID, []string) ([]string, error) { return test.usedNames, test.failure })
		}
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("CheckUncertainMoves() = %v, expected %q", err, test.expected)
		}
	}
}

func TestMoveToARenamedMachineNeedsAnUnusedDirectory(t *testing.T) {
	for address, expected := range map[string]string{"127.1.0.3": "there is data in job-70-0", "127.1.0.4": "<nil>"} {
		l := newTestLeader(t)
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m3, m2]")})
		l.changePlan(client.PlanChange{Move: &client.Move{Instance: "job/0", Machine: "m1"}})
		l.changePlan(client.PlanChange{Manifest: compileRegion(t, "port: 70, machines: [m1, m2]", "m3", "m4", "127.1.0.3", address)})
		change, err := Prepare(l.Base, &client.PlanChange{Move: &client.Move{Instance: "job/1", Machine: "m4"}}, 1)
		if err == nil {
			err = change.CheckUncertainMoves(func(region.MachineID, []string) ([]string, error) { return []string{"job-70-0"}, nil })
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("address %s: CheckUncertainMoves() = %v, expected %q", address, err, expected)
		}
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
