package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// P1 to P3: the ledger drops what a wrong leader proposes.
func TestLedgerRefusesReplacementsThatBreakARule(t *testing.T) {
	type proposal struct {
		original string
		machine  region.MachineID
	}
	for name, test := range map[string]struct {
		proposals          []proposal
		createdCount, open int
	}{
		"valid":                  {[]proposal{{"web/0", 1}}, 1, 1},
		"replace: never":         {[]proposal{{"db/0", 1}}, 0, 0},
		"no fence":               {[]proposal{{"cron/0", 1}}, 0, 0},
		"another pool":           {[]proposal{{"web/0", 4}}, 0, 0},
		"declared port":          {[]proposal{{"web/0", 2}}, 0, 0},
		"no slot":                {[]proposal{{"web/0", 1}, {"gated/0", 1}}, 1, 1},
		"no local dependency":    {[]proposal{{"local/0", 1}}, 0, 0},
		"closed gate":            {[]proposal{{"gated/0", 1}}, 1, 0},
		"budget":                 {[]proposal{{"web/0", 1}, {"large/0", 3}}, 2, 1},
		"original that is ready": {[]proposal{{"rival/0", 1}}, 0, 0},
	} {
		l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: web, replace: always, port: 80, start_watts: 300, machines: [m1]}
  - {name: large, replace: always, start_watts: 300, machines: [m1]}
  - {name: db, machines: [m1]}
  - {name: cron, replace: after_fence, machines: [m1]}
  - {name: rival, replace: always, port: 80, machines: [m3]}
  - {name: gated, replace: always, depends_on: [db], machines: [m1]}
  - {name: local, replace: always, depends_on: [{service: db, scope: machine}], machines: [m1]}`)
		l.advanceTime(time.Second)
		l.reportStarts("rival", region.PhaseRunning)
		var commands ledger.ReplacementCommands
		for _, proposed := range test.proposals {
			id := region.NewReplacementID(regiontest.FindInstance(l.plan, proposed.original), 1)
			commands.Creations, commands.Grants = append(commands.Creations, plan.Replacement{ID: id, Machine: proposed.machine}), append(commands.Grants, id)
		}
		countOpen := func(batch ledger.Batch) (count int) {
			batch.Wave.Generation = max(batch.Generation, l.state.Generation())
			l.state.Apply(l.state.Index()+1, l.state.Term(), &batch)
			for _, id := range l.state.ListReplacements() {
				count += int(countChange(false, l.state.GetInstance(id).Phase.IsOpen()))
			}
			return count
		}
		if count := countOpen(ledger.Batch{Replacements: commands}); count > 0 {
			t.Errorf("%s: %d grants in the generation of the creation, in which an earlier holder of the ID may have had one", name, count)
		}
		countOpen(ledger.Batch{Generation: l.state.Generation() + 1})
		open := countOpen(ledger.Batch{Replacements: ledger.ReplacementCommands{Grants: commands.Grants}})
		if createdCount := len(l.state.ListReplacements()); createdCount != test.createdCount || open != test.open {
			t.Errorf("%s: %d created and %d granted, expected %d and %d", name, createdCount, open, test.createdCount, test.open)
		}
	}
}

// P1, P5
func TestReplacementOnASuspendedMachineDoesNotCount(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services: [{name: web, replace: always, machines: [m1]}]`)
	l.suspendMachines(0)
	l.advanceTime(11 * time.Minute)
	l.reportReplacements(region.PhaseRunning)
	wasReady := l.state.ReadySet().IsServiceReady(0)
	l.suspendMachines(1)
	if !wasReady || l.state.ReadySet().IsServiceReady(0) {
		t.Errorf("IsServiceReady = %v and then %v, expected true only before the suspension of m2", wasReady, l.state.ReadySet().IsServiceReady(0))
	}
}

// P4. Only a plan change can leave a replacement to a service that is needed with machine scope.
func TestReplacementDoesNotHideAMissingLocalDependency(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+`services:
  - {name: logs, machines: [m1]}
  - {name: web, depends_on: [{service: logs, kind: soft, scope: machine}], soft_timeout: 10m, machines: [m1]}`)
	l.plan.Services[0].Replace = manifest.ReplaceAlways
	l.advanceTime(3 * time.Minute)
	l.expectReplacements("logs/20000000 m2 starting")
	l.reportReplacements(region.PhaseRunning)
	l.advanceTime(10 * time.Minute)
	l.expectStarting(startCounts{"logs": 1, "web": 1})
}
