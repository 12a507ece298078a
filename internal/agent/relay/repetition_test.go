package relay

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
)

func TestSlowCommitHoldsBackOnlyReadyReportsThatArrived(t *testing.T) {
	const requestCount = 40
	for name, test := range map[string]struct {
		phase    region.Phase
		isLost   bool
		expected int
	}{"ready": {region.PhaseRunning, false, 7}, "exit": {region.PhaseExited, false, requestCount}, "lost": {region.PhaseRunning, true, requestCount}} {
		core, agent := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1}), feed.NewSubscriber(1, func(*protocol.Update) {})
		reportCount := 0
		for step := range time.Duration(requestCount) {
			now, sent := clock.Instant((1+step)*feed.BurstInterval), buildRequest(1, 1)
			sent.Probe.SendTime, sent.Heartbeats[0].Instances[0].Phase = now, test.phase
			err := core.ReceiveRequest(now, agent, sent)
			request := core.Flush(now).Request
			reply := &protocol.Update{Probe: request.Probe, HasLeader: true}
			if test.isLost {
				reply.LossTime = now
			}
			if err != nil || core.ReceiveUpdate(now, 0, reply) != nil || len(request.Heartbeats) != 1 {
				t.Fatalf("%s: heartbeats at %v = %+v with error %v, expected one", name, now.Sub(0), request.Heartbeats, err)
			}
			reportCount += len(request.Heartbeats[0].Instances)
		}
		if reportCount != test.expected {
			t.Errorf("%s: %d of %d requests had the report, expected %d", name, reportCount, requestCount, test.expected)
		}
	}
}
