package agent

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/feed"
)

func TestAgentInServiceSoonDialsPastAHungCandidate(t *testing.T) {
	a, topology := newTestAgent(t), feed.Topology{RelayCount: 3, NodeCount: 3}
	a.expectLaunches(a.buildUpdate(1), 1)
	a.SetUpstreams(a.now, topology, 0)
	policy := feed.NewDialPolicy(topology, feed.ComputeDialDelay(40_000), 1)
	getConnection := func(index feed.UpstreamIndex) feed.Connection { return feed.Connection{IsConnected: index == 0} }
	for deadline := a.now.Add(feed.MachineTimeout / 2); a.now < deadline; a.now = a.now.Add(10 * time.Millisecond) {
		if output := a.Flush(a.now); output.Request != nil && policy.ChooseRecipients(a.now, output.Route, getConnection).Contains(1) {
			return
		}
	}
	t.Errorf("the second candidate was not dialed within %v", feed.MachineTimeout/2)
}
