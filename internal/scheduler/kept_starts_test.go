package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

const keptStartRegion = `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 2}, {name: m2, address: 127.1.0.2, domain: site}]
services:
- {name: base, machines: [m2]}
- {name: critical, priority: 0, depends_on: [base], machines: [m1]}
- {name: first, machines: [m1]}
- {name: second, priority: 3, machines: [m1]}`

func TestMachineKeepsOneStartForPriority0(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, keptStartRegion)
	l.expectStarting(startCounts{"base": 1, "first": 1})
	l.reportStarts("base", region.PhaseRunning)
	l.expectStarting(startCounts{"first": 1, "critical": 1})
	l.reportStarts("critical", region.PhaseRunning)
	l.expectStarting(startCounts{"first": 1, "second": 1})
}

func TestMachineWithAnOverdueStartKeepsNone(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, keptStartRegion)
	l.advanceTime(3 * time.Minute)
	l.expectStarting(startCounts{"base": 1, "first": 1, "second": 1})
}
