package simulation

import (
	"fmt"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/scheduler"
)

// BenchmarkFirstGrant kills the leader at the peak of a full-size recovery. It reports the real time that
// its successor and the modelled agents compute from the election to the first wave, the simulated time
// from the kill to that wave, and the real time that a restarted node needs to build its scheduler.
func BenchmarkFirstGrant(b *testing.B) {
	const killTime = 12 * time.Minute
	for _, areAllEdgesSoft := range []bool{false, true} {
		b.Run(fmt.Sprint("soft=", areAllEdgesSoft), func(b *testing.B) {
			declared, played := generateRegion(b, workload.DefaultProfile)
			for _, service := range declared.Services {
				for index := range service.DependsOn {
					service.DependsOn[index].Soft = service.DependsOn[index].Soft || areAllEdgesSoft
				}
			}
			played.Faults = []scenario.Fault{{At: killTime, Action: scenario.KillLeader, For: time.Minute}}
			for b.Loop() {
				s := newSimulator(NewConfig(declared, played))
				runUntil := func(isFinished func() bool) {
					for !isFinished() {
						s.runNextEvent(s.now.Add(time.Second))
					}
				}
				runUntil(func() bool { return s.statistics.Elections == 2 })
				start := time.Now()
				runUntil(func() bool { return s.cluster.inFlight != nil && len(s.cluster.inFlight.Wave.Instances) > 0 })
				b.ReportMetric(time.Since(start).Seconds()*1000, "computed_ms")
				b.ReportMetric((s.now.Sub(0)-killTime).Seconds()*1000, "simulated_ms")
				start = time.Now()
				scheduler.New(s.now, s.cluster.primary.State(), s.config.Coordinator.Scheduler)
				b.ReportMetric(time.Since(start).Seconds()*1000, "new_scheduler_ms")
			}
		})
	}
}
