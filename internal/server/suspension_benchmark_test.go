package server

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// BenchmarkMassSuspension measures the leader's serial work to suspend and confirm 40,000 machines with 2.1M open grants.
func BenchmarkMassSuspension(b *testing.B) {
	r := grantFullRegion(b)
	state := r.coordinator.State()
	machineCount := region.MachineID(len(state.Plan().Machines))
	var longestTurn time.Duration
	for b.Loop() {
		for _, expected := range []bool{false, true} {
			for settledCount := region.MachineID(0); settledCount < machineCount; {
				startTime := time.Now()
				settledCount, r.now = 0, r.now.Add(readInterval)
				for id := range machineCount {
					if expected {
						r.sendReport(id, nil)
					}
					if state.ReadySet().IsConfirmed(id) == expected {
						settledCount++
					}
				}
				r.commitProposal(b)
				longestTurn = max(longestTurn, time.Since(startTime))
			}
		}
	}
	b.ReportMetric(float64(longestTurn.Milliseconds()), "ms/longest-turn")
}
