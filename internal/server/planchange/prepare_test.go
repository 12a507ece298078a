package planchange

import (
	"errors"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const firstServices = "{name: db, port: 80, machines: [m1]}, {name: web, port: 81, machines: [m1, m2], depends_on: [db]}"

// testLeader holds a ledger with two live machines, on which db/0 runs.
type testLeader struct {
	Base
	t *testing.T
}

func newTestLeader(t *testing.T) *testLeader {
	initial := compileFiles(t, firstServices, "first")
	l := &testLeader{Base{State: ledger.NewState(initial.Plan), Active: initial, LoadInitial: func() *datadir.PlanFiles { return initial }, Cluster: &datadir.Cluster{}}, t}
	inventory := []region.InstanceState{{Grant: region.Grant{Instance: 0, Generation: 1}, Phase: region.PhaseRunning}}
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{Machine: 0, BootID: "boot", Nonce: 1, Inventory: inventory}, {Machine: 1, BootID: "boot", Nonce: 1}}})
	l.applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: 0, HeardIndex: 1}, {Machine: 1, HeardIndex: 1}}})
	return l
}

func compileFiles(t *testing.T, services, command string) *datadir.PlanFiles {
	return compileBody(t, regiontest.TwoMachines+"services: ["+services+"]", command)
}

func compileBody(t *testing.T, body, command string) *datadir.PlanFiles {
	compiled, launches := regiontest.CompilePlan(t, body), datadir.Launches{}
	for id := range region.ServiceID(len(compiled.Services)) {
		launches[id] = manifest.Launch{Command: []string{command}, Probe: manifest.NewProbe(manifest.ProbeDefault)}
	}
	return datadir.NewPlanFiles(compiled, launches)
}

func compileManifest(t *testing.T, services, command string) *client.CompiledManifest {
	return bundleManifest(t, compileFiles(t, services, command))
}

func bundleManifest(t *testing.T, files *datadir.PlanFiles) *client.CompiledManifest {
	bundle, err := files.BuildBundle()
	if err != nil {
		t.Fatal(err)
	}
	return &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}
}

// editManifest takes pairs of texts to replace in firstServices.
func editManifest(t *testing.T, replacements ...string) *client.CompiledManifest {
	return compileManifest(t, strings.NewReplacer(replacements...).Replace(firstServices), "first")
}

func (l *testLeader) applyBatch(batch ledger.Batch) *ledger.Changes {
	return l.State.Apply(l.State.Index()+1, 1, &batch)
}

func (l *testLeader) changePlan(request client.PlanChange) *Change {
	l.t.Helper()
	change, err := Prepare(l.Base, &request, 1)
	if err != nil {
		l.t.Fatal(err)
	}
	chunk := &ledger.PlanChunk{Revision: change.Next.Revision, Size: len(change.Bundle), Data: change.Bundle}
	if changes := l.applyBatch(ledger.Batch{PlanChunk: chunk, PlanActivation: &change.Activation}); !changes.PlanChanged {
		l.t.Fatal(changes.PlanRefusal)
	}
	l.Active, err = datadir.DecodeBundle(l.State.AppliedPlan().GetEncoded())
	if err != nil {
		l.t.Fatal(err)
	}
	return change
}

func TestPrepareNamesTheCauseOfEachError(t *testing.T) {
	same, move := editManifest(t), func(instance, machine string, port uint16) client.PlanChange {
		return client.PlanChange{Move: &client.Move{Instance: instance, Machine: machine, Port: port}}
	}
	for _, test := range []struct {
		request   client.PlanChange
		isRefusal bool
		expected  string
	}{
		{client.PlanChange{}, false, "exactly one of"},
		{client.PlanChange{Manifest: same, RollbackVersion: 1}, false, "exactly one of"},
		{client.PlanChange{Manifest: &client.CompiledManifest{Plan: []byte("text")}}, false, "decode plan"},
		{client.PlanChange{Manifest: &client.CompiledManifest{Plan: same.Plan, Launches: editManifest(t, "81", "82").Launches}}, false, "plan digest"},
		{client.PlanChange{RollbackVersion: 7}, false, "version 7 is not retained"},
		{client.PlanChange{Manifest: same, BaseVersion: 2}, true, "version 1, expected version 2"},
		{client.PlanChange{Manifest: editManifest(t, "[m1]}", "[m1], depends_on: [web]}")}, true, "--allow-refused"},
		{client.PlanChange{Manifest: editManifest(t, firstServices, "")}, true, "--allow-removal"},
		{client.PlanChange{Manifest: editManifest(t, "[m1]}", "[m2]}")}, true, "--stop-removed"},
		{client.PlanChange{Manifest: editManifest(t, "port: 80", "type: oneshot")}, true, "the type of service db cannot change"},
		{move("db/0", "m2", 0), true, "db/0 has an open grant on m1"},
		{move("web/0", "m1", 0), false, "already on m1"},
		{move("web/0", "m2", 0), true, "port 81 of m2 belongs to web/1"},
		{move("m2", "m1", 82), false, "a port or a directory can be given only"},
		{move("m2", "", 0), true, "no instance of machine/m2 is to be moved"},
	} {
		_, err := Prepare(newTestLeader(t).Base, &test.request, 1)
		if err == nil || !strings.Contains(err.Error(), test.expected) || errors.As(err, &Refusal{}) != test.isRefusal {
			t.Errorf("Prepare() = %T %[1]v, expected %q; a refusal: %t", err, test.expected, test.isRefusal)
		}
	}
}

func TestPrepareDescribesTheDifferenceAndItsConsequences(t *testing.T) {
	for expected, compiled := range map[string]*client.CompiledManifest{
		"No difference from plan version 1":   editManifest(t),
		"+ cache/0 on m2":                     editManifest(t, "{name: db", "{name: cache, machines: [m2]}, {name: db"),
		"- web/1 on m2:81":                    editManifest(t, "m1, m2", "m1"),
		"web: new index for 2":                editManifest(t, "m1, m2", "m2, m1"),
		"db: priority 2 -> 0":                 editManifest(t, "80", "80, priority: 0"),
		"web needs db: hard -> soft":          editManifest(t, "[db]", "[{service: db, kind: soft}]"),
		"pass --stop-removed: db on m1:80":    editManifest(t, "[m1]}", "[]}"),
		"Warning: this needs --allow-removal": editManifest(t, firstServices, ""),
		"Warning: infeasible":                 editManifest(t, "81", "81, start_watts: 2000"),
		"nothing is restarted: db.":           compileManifest(t, firstServices, "secret"),
	} {
		change, err := Prepare(newTestLeader(t).Base, &client.PlanChange{Manifest: compiled, DryRun: true}, 1)
		if err != nil {
			t.Fatalf("%s: %v", expected, err)
		}
		if actual := FormatDiff(&change.Result) + FormatOutcome(&change.Result); !strings.Contains(actual, expected) || strings.Contains(actual, "secret") {
			t.Errorf("the result is %q, expected %q and no command", actual, expected)
		}
	}
}

func TestRollbackRestoresAVersionThatWasStagedAsADifference(t *testing.T) {
	l := newTestLeader(t)
	for _, command := range []string{"second", "third", "fourth"} {
		l.changePlan(client.PlanChange{Manifest: compileManifest(t, firstServices+", {name: "+command+"}", command)})
		if hasDifference := l.State.AppliedPlan().GetDifference() != nil; hasDifference == (command == "second") {
			t.Errorf("the %s plan was staged as a difference: %t", command, hasDifference)
		}
	}
	for version, expected := range map[uint32]string{3: "third", 1: "first"} {
		l.changePlan(client.PlanChange{RollbackVersion: version})
		if _, hasThird := l.Active.Plan.FindService("third"); hasThird != (version == 3) || l.Active.Launches[0].Command[0] != expected {
			t.Errorf("version %d has the command %q, expected %q; it has the service third: %t", version, l.Active.Launches[0].Command, expected, hasThird)
		}
	}
}

func TestMoveOutlastsTheManifestUntilItIsReverted(t *testing.T) {
	l := newTestLeader(t)
	for _, request := range []client.PlanChange{
		{Move: &client.Move{Instance: "web/0", Machine: "m2", Port: 82}},
		{Manifest: editManifest(t, "80", "80, priority: 0")},
		{Manifest: editManifest(t), RevertMoves: true},
	} {
		l.changePlan(request)
		if actual := FormatHistory(DescribeHistory(l.State)); strings.Contains(actual, "Moved: web/0 on m2:82 instead of m1:81") == request.RevertMoves {
			t.Errorf("with revert_moves %t the history is %q", request.RevertMoves, actual)
		}
	}
}

func TestPlanOfAnEarlierReleaseGetsItsLaunchFields(t *testing.T) {
	earlier := compileFiles(t, firstServices+", {name: primary, type: external, port: 82, machines: [m2]}", "first")
	id, _ := earlier.Plan.FindService("primary")
	launch := earlier.Launches[id]
	launch.Probe.Kind, launch.Probe.Port = manifest.ProbeTCP, 8008
	earlier.Launches[id], earlier.Plan.Services[id].MayIgnorePreemption = launch, false
	earlier = datadir.NewPlanFiles(earlier.Plan, earlier.Launches)
	bundle, err := earlier.BuildBundle()
	if err != nil {
		t.Fatal(err)
	}
	for action, request := range map[string]client.PlanChange{
		ActionRollback: {RollbackVersion: 1},
		ActionApply:    {Manifest: &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}},
	} {
		leader := newTestLeader(t)
		leader.LoadInitial = func() *datadir.PlanFiles { return earlier }
		leader.changePlan(request)
		id, _ := leader.Active.Plan.FindService("primary")
		if service := leader.Active.Plan.Services[id]; !service.HasExecProbe || service.ProbePort != 8008 || !service.MayIgnorePreemption {
			t.Errorf("%s: primary is %+v, expected HasExecProbe, ProbePort 8008 and MayIgnorePreemption", action, service)
		}
	}
}
