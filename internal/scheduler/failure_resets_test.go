package scheduler

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// newLeaderAfterEarlyExit returns a leader whose ready app/0 has one failed attempt.
func newLeaderAfterEarlyExit(t *testing.T, dependency string) *testLeader {
	l := newTestLeader(t, 0, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}, {name: app, machines: [m1], depends_on: [`+dependency+`]}]`)
	l.expectStarting(startCounts{"db": 1})
	l.reportStarts("db", region.PhaseRunning)
	l.expectStarting(startCounts{"app": 1})
	l.reportStarts("app", region.PhaseExitedEarly)
	l.expectStarting(startCounts{"app": 1})
	l.reportStarts("app", region.PhaseRunning)
	return l
}

func (l *testLeader) reportFirstInstance(serviceName string, phase region.Phase) {
	service, _ := l.plan.FindService(serviceName)
	l.reportInstance(l.plan.Services[service].Instances[0], phase)
}

func (l *testLeader) expectAppFailures(delay time.Duration, expected uint16) {
	l.t.Helper()
	l.advanceTime(delay)
	service, _ := l.plan.FindService("app")
	if actual := l.state.GetInstance(l.plan.Services[service].Instances[0]).Failures; actual != expected {
		l.t.Fatalf("%d failures at %v, expected %d", actual, l.now.Sub(0), expected)
	}
}

func TestUninterruptedMinuteOfReadinessResetsFailures(t *testing.T) {
	l := newLeaderAfterEarlyExit(t, "db")
	l.expectAppFailures(50*time.Second, 1)
	l.reportFirstInstance("app", region.PhaseUnready)
	l.reportFirstInstance("app", region.PhaseRunning)
	l.expectAppFailures(ledger.StableReadiness-time.Second, 1)
	l.expectAppFailures(2*time.Second, 0)
}

func TestLossOfAHardDependencyExcusesAnEarlyExit(t *testing.T) {
	for _, test := range []struct {
		dependency string
		lossDelay  time.Duration
		expected   uint16
	}{
		{"db", 20 * time.Second, 0},
		{"{service: db, scope: machine}", 0, 0},
		{"db", dependencyLossDelay, 1},
		{"{service: db, kind: soft}", 0, 1},
	} {
		l := newLeaderAfterEarlyExit(t, test.dependency)
		l.expectAppFailures(test.lossDelay, 1)
		l.reportFirstInstance("db", region.PhaseUnready)
		l.reportFirstInstance("db", region.PhaseRunning)
		l.expectAppFailures(2*time.Second, test.expected)
	}
}
