package agent

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

func TestExitSoonAfterReadinessIsEarlyAlsoAfterAnAgentRestart(t *testing.T) {
	readyTime := clock.Instant(time.Hour)
	for delay, expected := range map[time.Duration]region.Phase{time.Second: region.PhaseExitedEarly, 2 * time.Minute: region.PhaseExitedAfterReady} {
		running := buildState(1, region.PhaseRunning)
		config := newTestAgent(t).config
		config.Inventory, config.FirstReadyTimes = []region.InstanceState{running}, map[region.Grant]clock.Instant{running.Grant: readyTime}
		core := NewCore(readyTime, config)
		core.SetUpstreams(readyTime, testTopology, 0)
		core.ReportState(readyTime.Add(delay), buildState(1, region.PhaseExited))
		if actual := core.grants[app].Phase; actual != expected {
			t.Errorf("phase after an exit %s after readiness = %v, expected %v", delay, actual, expected)
		}
	}
}
