package ledger

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

// P2.
func TestDependentLoadCountsWarmupsAndSoftEdges(t *testing.T) {
	l := newRunningLedger(t, `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:
  - {name: db, max_dependent_starts: 1, max_dependent_load: 2, depends_on: [base], machines: [m2]}
  - {name: base, depends_on: [{service: db, kind: soft}], warmup: 1m, machines: [m2]}
  - {name: api, depends_on: [db], warmup: 1m, machines: [m1, m1, m2, m2]}
  - {name: report, depends_on: [{service: db, kind: soft}], machines: [m2]}`)
	l.expectWave("base/0") // its edge is broken
	l.reportPhase("base/0", region.PhaseWarming)
	l.startInstance("db/0")
	l.expectWave("api/0 api/1 report/0", ReasonDependentLimit)
	l.reportPhase("api/0", region.PhaseWarming)
	l.reportPhase("api/0", region.PhaseWarmingUnready)
	l.restart(l.plan)
	l.expectWave("api/1", ReasonDependentLimit)
	l.reportPhase("report/0", region.PhaseRunning)
	l.expectWave("api/1")
	l.reportPhase("api/1", region.PhaseWarming)
	l.expectWave("api/2", ReasonDependentLimit)
	l.reportPhase("api/0", region.PhaseUnready)
	l.expectWave("api/2")
	l.reportPhase("api/2", region.PhaseWarming)
	l.applyBatch(Batch{Suspensions: []region.MachineID{m1}})
	l.expectWave("api/3", ReasonDependentLimit)
	l.applyBatch(Batch{Absences: []region.MachineID{m1}})
	l.expectWave("api/3")
}
