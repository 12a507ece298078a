package consensus

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"
)

// BenchmarkCommitLatency times Propose to Committed on three nodes with real sockets and disks.
func BenchmarkCommitLatency(b *testing.B) {
	runCommitCases(b, func(b *testing.B, downCount, witnessCount int) (latencies []time.Duration) {
		c := newSocketCluster(b, 3, witnessCount)
		c.initializeAndStart()
		c.requireRecords()
		for range downCount {
			requireNoError(b, c.nodes[c.findFollower()].stop())
		}
		for b.Loop() {
			record := make([]byte, 1024)
			_, _ = rand.Read(record)
			start := time.Now()
			c.commitRecord(record)
			latencies = append(latencies, time.Since(start))
		}
		return latencies
	})
}

// BenchmarkSimulatedCommit reports virtual time, with message delays of 0 to 2 ms and instant syncs.
func BenchmarkSimulatedCommit(b *testing.B) {
	runCommitCases(b, func(b *testing.B, downCount, witnessCount int) (latencies []time.Duration) {
		s := newSimulation(1, 3, witnessCount, 0)
		for _, node := range s.nodes[:downCount] {
			s.crashNode(node)
		}
		s.requireProgress(b)
		for leader := s.findLeader(); b.Loop(); s.runFor(HeartbeatInterval) {
			leader.core.Propose(leader.core.getTerm(), nil)
			s.flushNode(leader)
			start, index := s.now, leader.core.log.getLastIndex()
			s.runUntil(time.Minute, func() bool { return leader.application.index >= index })
			latencies = append(latencies, s.now.Sub(start))
		}
		return latencies
	})
}

func runCommitCases(b *testing.B, measure func(b *testing.B, downCount, witnessCount int) []time.Duration) {
	for _, downCount := range []int{0, 1} {
		for _, witnessCount := range []int{0, 1, 5} {
			b.Run(fmt.Sprintf("nodes_down=%d/witnesses=%d", downCount, witnessCount), func(b *testing.B) {
				reportPercentiles(b, measure(b, downCount, witnessCount))
			})
		}
	}
}

// BenchmarkFailover reports the virtual time from a leader's crash to the next commit, over seeds.
func BenchmarkFailover(b *testing.B) {
	for _, witnessCount := range []int{0, 5} {
		b.Run(fmt.Sprintf("witnesses=%d", witnessCount), func(b *testing.B) {
			var outages []time.Duration
			for seed := uint64(0); b.Loop(); seed++ {
				s := startSimulation(b, seed, 3, witnessCount, 0)
				s.runFor(s.drawDuration(time.Second))
				start := s.now
				s.crashNode(s.findLeader())
				s.runUntil(time.Minute, func() bool { return s.findLeader() != nil })
				outages = append(outages, s.now.Sub(start))
			}
			reportPercentiles(b, outages)
		})
	}
}

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for _, percentile := range []int{50, 99, 100} {
		b.ReportMetric(durations[(len(durations)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}
