package scheduler

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestPreemptionSearchMayPrecedeTheFirstPassOfAPlan(t *testing.T) {
	const manifestBody = `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: db, max_attempts: 1, machines: [m1]}
  - {name: api, depends_on: [db], machines: [m1]}
  - {name: slow, start_watts: 60, machines: [m1, m2]}`
	l := newTestLeader(t, PolicyDefault, manifestBody)
	l.expectStarting(startCounts{"db": 1, "slow": 1})
	l.reportStarts("db", region.PhaseRunning)
	l.expectStarting(startCounts{"api": 1, "slow": 1})
	l.reportInstance(regiontest.FindInstance(l.plan, "db/0"), region.PhaseExitedEarly)
	l.advanceTime(2 * overdueTime)
	l.changePlan(manifestBody)
	l.expectStarting(startCounts{"api": 1, "slow": 1})
}
