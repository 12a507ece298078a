package scheduler

import (
	"fmt"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

func formatOneMachine(budgetWatts int) string {
	return fmt.Sprintf(`
domains: [{name: site, budget_watts: %d}]
machines: [{name: m1, address: 127.1.0.1, domain: site}]
services:`, budgetWatts)
}

func TestOnlyEagerPrefersTheEarlierGateToTheLongerPath(t *testing.T) {
	for policy, expected := range map[Policy]string{PolicyEager: "short", PolicyCriticalPath: "long", PolicyDefault: "long"} {
		l := newTestLeader(t, policy, formatOneMachine(1)+`
  - {name: base, machines: [m1]}
  - {name: short, start_estimate: 10s, machines: [m1]}
  - {name: long, depends_on: [base], machines: [m1]}`)
		l.expectStarting(startCounts{"base": 1})
		l.reportStarts("base", region.PhaseRunning)
		l.expectStarting(startCounts{expected: 1})
	}
}

func TestEagerRanksAReopenedGateLast(t *testing.T) {
	eager := &eagerRanker{taskCounts: make([]int32, 2)}
	for _, service := range []region.ServiceID{0, 1, 0} {
		eager.observeOpenGate(service)
	}
	if tasks, _ := eager.rankTasks(0); len(tasks) != 2 || tasks[0].service != 1 {
		t.Errorf("tasks = %v, expected the services 1 and 0", tasks)
	}
}

func TestBarrierWaitsForItsLayerUnlessThatHangs(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		l := newTestLeader(t, PolicyBarrier, formatOneMachine(100)+`
  - {name: base, machines: [m1]}
  - {name: slow, machines: [m1]}
  - {name: app, depends_on: [base], machines: [m1]}`)
		l.expectStarting(startCounts{"base": 1, "slow": 1})
		l.reportStarts("base", region.PhaseRunning)
		l.advanceTime(30*time.Second + overdueMargin)
		l.expectStarting(startCounts{"slow": 1})
		if hangs {
			l.advanceTime(barrierTimeout)
			l.expectStarting(startCounts{"slow": 1, "app": 1})
		} else {
			l.reportStarts("slow", region.PhaseRunning)
			l.expectStarting(startCounts{"app": 1})
		}
	}
}

func TestDefaultServesQuotasByPriorityBeforeTheRest(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, formatOneMachine(1)+`
  - {name: high, priority: 1, min_ready: 1, start_estimate: 1s, machines: `+repeatMachine(10)+`}
  - {name: low, priority: 3, machines: [m1]}`)
	for _, name := range []string{"high", "high", "high", "low", "high"} {
		l.expectStarting(startCounts{name: 1})
		l.reportStarts(name, region.PhaseRunning)
	}
}

func TestDefaultStartsTheSmallerSteadyDrawFirst(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, formatOneMachine(800)+`
  - {name: heavy, start_watts: 100, run_watts: 5, start_estimate: 40s, machines: `+repeatMachine(100)+`}
  - {name: light, start_watts: 100, machines: `+repeatMachine(100)+`}`)
	l.expectStarting(startCounts{"light": 6, "heavy": 1})
	l.reportStarts("light", region.PhaseRunning)
	l.reportStarts("heavy", region.PhaseRunning)
	l.expectStarting(startCounts{"light": 7})
}

func TestGroupBackfillsButSingleStartWaitsForABlockedGroup(t *testing.T) {
	for startTogether, expected := range map[string]startCounts{"true": {"first": 2, "last": 2}, "false": {"first": 2}} {
		l := newTestLeader(t, PolicyDefault, formatOneMachine(4)+`
  - {name: first, priority: 1, machines: [m1, m1]}
  - {name: blocked, start_together: true, min_ready: 4, machines: [m1, m1, m1, m1]}
  - {name: last, priority: 3, start_together: `+startTogether+`, machines: [m1, m1]}`)
		l.expectStarting(expected)
	}
}

func TestDefaultKeepsOneRoundOfLongWarmupsForTheEnd(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, formatOneMachine(10)+`
  - {name: cache, min_ready: 1, start_estimate: 5s, warmup: 10m, machines: `+repeatMachine(12)+`}
  - {name: web, min_ready: 1, machines: `+repeatMachine(90)+`}`)
	l.expectStarting(startCounts{"cache": 3, "web": 5})
	l.reportStarts("cache", region.PhaseRunning)
	l.reportStarts("web", region.PhaseRunning)
	l.expectStarting(startCounts{"web": 10})
}
