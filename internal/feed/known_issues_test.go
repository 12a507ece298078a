package feed

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport"
)

// A full link makes the round trip late. All relay candidates then stop replying.
func TestKnownFallbackBesideAFullLinkComesAfterTheMachineTimeout(t *testing.T) {
	dialsLeaderInTime := func(machineCount int) bool {
		n := newTestNetwork(t)
		n.expectUpstream(time.Minute, 0, 0b1)
		makeLate["round trip"](n)
		policy := NewDialPolicy(n.config.Topology, ComputeDialDelay(machineCount), 1)
		getConnection := func(index UpstreamIndex) Connection { return Connection{IsConnected: allRelays.Contains(index)} }
		var recipients UpstreamSet
		for end := n.now.Add(MachineTimeout); n.GetDeadline() < end; {
			n.now = max(n.now, n.GetDeadline())
			_, route := n.BuildRequest(n.now)
			recipients |= policy.ChooseRecipients(n.now, route, getConnection)
			n.SetDialTime(policy.GetDialTime())
		}
		return recipients.Contains(leaderIndex)
	}
	if !dialsLeaderInTime(100) {
		t.Fatal("with 100 machines, the agent does not dial the leader within MachineTimeout")
	}
	testsupport.ExpectKnownIssue(t, !dialsLeaderInTime(4000), "with 4,000 machines, the agent does not dial the leader within MachineTimeout")
}
