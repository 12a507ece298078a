package protocolsim

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// A drill cannot assert these times, because they depend on its host's load.
func TestGrantsResumeWithinTwoSecondsOfLeaderKillAndViewsStayFresh(t *testing.T) {
	testsupport.SkipIfShort(t)
	const killTime, inFlightTime, maxResumptionTime = 4 * time.Second, 200 * time.Millisecond, 2 * time.Second
	declared, actual := historytest.LoadRegion(t, "{name: app, start_estimate: 100ms, max_starts: 1, machines: ["+strings.Repeat("m1, m2, m3, ", 20)+"]}", "")
	for seed := range uint64(10) {
		s := newSimulation(seed, nil)
		s.settings, s.manifest, s.scenario = settings{nodeCount: 3, maxLatency: 5 * time.Millisecond}, declared, actual
		s.buildRegion()
		s.runUntil(s.now.Add(killTime))
		s.killProcess(s.findLeader().host, scenario.Never)

		startCounts := map[time.Duration]int{}
		for elapsed := time.Duration(0); elapsed <= readyset.MaxAge+time.Second; elapsed += 50 * time.Millisecond {
			s.runUntil(clock.Instant(killTime + elapsed))
			for id := range region.InstanceID(s.plan.CountInstances()) {
				if s.emulator.GetState(id).Phase.IsOpen() {
					startCounts[elapsed]++
				}
			}
			for _, m := range s.machines {
				if age, isFresh := m.core.View().GetAge(s.readClock(m.host)); !isFresh {
					t.Fatalf("seed %d: %v after the kill, the view of %s is %v old: %v", seed, elapsed, m.name, age, s.result.Failure)
				}
			}
		}
		if startCounts[maxResumptionTime] <= startCounts[inFlightTime] || s.result.Failure != nil {
			t.Errorf("seed %d: no start within %v of the kill, or a failure: %v", seed, maxResumptionTime, s.result.Failure)
		}
	}
}
