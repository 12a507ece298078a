package feed

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// dialTest is a policy for two relays and two nodes.
type dialTest struct {
	*DialPolicy
	t           *testing.T
	connections [4]Connection
}

func newDialTest(t *testing.T) *dialTest {
	return &dialTest{DialPolicy: NewDialPolicy(Topology{RelayCount: 2, NodeCount: 2}, 10*time.Second, 1), t: t}
}

func (d *dialTest) chooseAt(offset time.Duration, upstreams UpstreamSet) UpstreamSet {
	route := Route{Send: upstreams, Keep: upstreams, IsFallback: true}
	return d.ChooseRecipients(clock.Instant(offset), route, func(index UpstreamIndex) Connection { return d.connections[index] })
}

func (d *dialTest) expectRecipients(offset time.Duration, upstreams, expected UpstreamSet) {
	d.t.Helper()
	if actual := d.chooseAt(offset, upstreams); actual != expected {
		d.t.Errorf("recipients of %04b at %v = %04b, expected %04b", upstreams, offset, actual, expected)
	}
}

func TestSlowRelayPostponesLaterDials(t *testing.T) {
	d := newDialTest(t)
	d.connections[0].IsConnected = true
	d.expectRecipients(0, 0b1111, 0b0001)
	d.expectRecipients(10*time.Second, 0b1111, 0b0011)
	d.expectRecipients(20*time.Second, 0b1111, 0b1111)
}

func TestBestRelayHasAHeadStartOnlyAtBoot(t *testing.T) {
	d := newDialTest(t)
	d.expectRecipients(0, 0b10, 0)
	d.expectRecipients(0, 0b01, 0b01)
	d.connections[0] = Connection{IsConnected: true, HasUpdate: true, HasHeardLeader: true}
	d.expectRecipients(0, 0b11, 0b11)
}

func TestNodeThatRefusesIsDialedLessOften(t *testing.T) {
	d, dialCount := newDialTest(t), 0
	for second := range time.Duration(1000) {
		if d.chooseAt(second*time.Second, 0b100) != 0 {
			dialCount++
		}
	}
	if dialCount < 100 || dialCount > 250 {
		t.Errorf("dials in 1,000 s = %d, expected one in 4 to 10 s", dialCount)
	}
}

func TestFallbackIsNotPostponedAfterTheBoot(t *testing.T) {
	d := newDialTest(t)
	d.connections[0] = Connection{IsConnected: true, HasUpdate: true, HasHeardLeader: true}
	d.expectRecipients(0, 0b1111, 0b1111)
}

func TestOverloadPostponesTheFallback(t *testing.T) {
	for _, cause := range []string{"none", "timer", "round trip"} {
		n := newTestNetwork(t)
		n.expectUpstream(time.Minute, 0, 0b1)
		if prepare := makeLate[cause]; prepare != nil {
			prepare(n)
		}
		policy := NewDialPolicy(n.config.Topology, ComputeDialDelay(40_000), 1)
		getConnection := func(index UpstreamIndex) Connection { return Connection{IsConnected: allRelays.Contains(index)} }
		var recipients UpstreamSet
		for end := n.now.Add(MachineTimeout); n.GetDeadline() < end; {
			n.now = max(n.now, n.GetDeadline())
			_, route := n.BuildRequest(n.now)
			recipients |= policy.ChooseRecipients(n.now, route, getConnection)
		}
		if expected := cause == "none"; recipients.Contains(leaderIndex) != expected {
			t.Errorf("with lateness %q the recipients are %04b; expected a dial of the ledger: %t", cause, recipients, expected)
		}
	}
}

// At boot the best relay has accepted the connection, and does not reply.
func TestDialDelayGrowsWithEveryMachine(t *testing.T) {
	for _, machineCount := range []int{100, 1200, 3900, 4000} {
		n, delay := newTestNetwork(t), ComputeDialDelay(machineCount)
		n.Subscription = NewSubscription(n.now, n.config)
		policy := NewDialPolicy(n.config.Topology, delay, 1)
		var recipients UpstreamSet
		for !recipients.Contains(1) {
			n.now = n.GetDeadline()
			_, route := n.BuildRequest(n.now)
			recipients = policy.ChooseRecipients(n.now, route, func(index UpstreamIndex) Connection { return Connection{IsConnected: index == 0} })
			n.SetDialTime(policy.GetDialTime())
		}
		if actual, expected := n.now.Sub(n.selector.getSearchTime()), time.Duration(machineCount)*bootDelayPerMachine; actual != expected {
			t.Errorf("with %d machines the second relay is dialed %v after the search began, expected %v", machineCount, actual, expected)
		}
	}
}
