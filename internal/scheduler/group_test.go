package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

const threeSerialMachines = `
domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site, max_starts: 1}
  - {name: m2, address: 127.1.0.2, domain: site, max_starts: 1}
  - {name: m3, address: 127.1.0.3, domain: site, max_starts: 1}
`

func TestStartResumesWhenAHoldEndsWithoutAnEntryForItsMachine(t *testing.T) {
	l := newTestLeader(t, PolicyCriticalPath, threeSerialMachines+`services:
  - {name: hung, start_estimate: 30s, machines: [m1]}
  - {name: group, start_estimate: 20s, start_together: true, machines: [m1, m2]}
  - {name: other, start_estimate: 10s, machines: [m2]}`)
	l.expectStarting(startCounts{"hung": 1})
	l.advanceTime(30*time.Second + overdueMargin)
	l.expectStarting(startCounts{"hung": 1, "other": 1})
}

func TestGroupHoldsNoCapacityWhileItsDependencyMustRestart(t *testing.T) {
	for name, edge := range map[string]string{"service scope": "base", "machine scope": "{service: base, scope: machine}"} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, threeSerialMachines+`services:
  - {name: base, min_ready: 3, machines: [m1, m2, m3]}
  - {name: group, start_together: all, depends_on: [`+edge+`], machines: [m1, m2, m3]}`, func(l *testLeader) {
				l.expectStarting(startCounts{"base": 3})
				l.reportStarts("base", region.PhaseRunning)
				l.expectStarting(startCounts{"group": 3})
				l.bootMachine(0)
				l.expectStarting(startCounts{"base": 1, "group": 2})
			})
		})
	}
}

func TestGroupReleasesCapacityWhenAFenceLeavesItBelowMinReady(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: group, priority: 0, min_ready: 3, start_together: all, machines: [m1, m2, m3]}
  - {name: unrelated, machines: [m2]}`)
	l.expectStarting(startCounts{"group": 3})
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{2}})
	l.bootMachine(1)
	l.expectStarting(startCounts{"group": 2})
	l.applyBatch(ledger.Batch{Controls: []ledger.Control{
		{Action: ledger.ActionFence, Target: target.Target{Kind: target.Machine, ID: 2}, ObservedIndex: l.state.Index()},
	}})
	l.expectStarting(startCounts{"group": 1, "unrelated": 1})
	l.reportStarts("unrelated", region.PhaseRunning)
	l.bootMachine(2)
	l.expectStarting(startCounts{"group": 3})
}
