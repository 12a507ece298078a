package scheduler

import (
	"testing"
	"time"

	"lumen/internal/region"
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
