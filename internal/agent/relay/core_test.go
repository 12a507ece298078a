package relay

import (
	"fmt"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// compileTwoGroups returns a plan with the groups 0 to 15 and 16 to 31. Machine 0 is a candidate, and 1 is not.
func compileTwoGroups(t *testing.T) *plan.Plan {
	body := "domains: [{name: d0, budget_watts: 9}, {name: d1, budget_watts: 9}]\nservices: [{name: a, machines: [m1]}]\nmachines:\n"
	for id := range 32 {
		body += fmt.Sprintf("  - {name: m%d, address: 127.1.0.%d, domain: d%d}\n", id, id+1, id/16)
	}
	return regiontest.CompilePlan(t, body)
}

func buildRequest(machine region.MachineID, sequence region.Sequence) *protocol.Request {
	report := ledger.Report{Machine: machine, Registration: 1, Sequence: sequence, Instances: make([]region.InstanceState, 1)}
	return &protocol.Request{Probe: protocol.Probe{Nonce: 5}, NeedsReply: true, Heartbeats: []protocol.Heartbeat{{Report: report}}}
}

func TestRetriesAreMergedAndRepeatedUntilCommitted(t *testing.T) {
	core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
	agent := feed.NewSubscriber(1, func(*protocol.Update) {})
	for _, sequence := range []region.Sequence{1, 2, 2, 1, 2} {
		if err := core.ReceiveRequest(0, agent, buildRequest(1, sequence)); err != nil {
			t.Fatal(err)
		}
	}
	var now clock.Instant
	for committed := range region.Sequence(3) {
		now = now.Add(feed.BurstInterval)
		request := core.Flush(now).Request
		if actual := request.Heartbeats; len(actual) != 1 || actual[0].Sequence != 2 || len(actual[0].Instances) != 1 || actual[0].Age != now.Sub(0) {
			t.Fatalf("heartbeats at %v = %+v, expected the report with sequence 2 and that age", now.Sub(0), actual)
		}
		err := core.ReceiveUpdate(now, 0, &protocol.Update{
			Probe: request.Probe, HasLeader: true, Delta: readyset.Delta{Index: core.view.Index() + 1},
			Assignments: []protocol.Assignment{{Machine: 1, Registration: 1, Sequence: committed}},
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if actual := core.Flush(now.Add(feed.BurstInterval)).Request.Heartbeats; len(actual) != 0 {
		t.Errorf("heartbeats of a silent machine after the commit = %+v, expected none", actual)
	}
	if output := core.Flush(now.Add(feed.MaxDelay)); !output.IsIdle {
		t.Errorf("output without agents = %+v, expected the relay to be idle", output)
	}
}

func TestGrantsArePushedWithoutAcknowledgementsAndRepeatedInAReply(t *testing.T) {
	core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
	assignmentCount := 0
	agent := feed.NewSubscriber(1, func(update *protocol.Update) { assignmentCount += len(update.Assignments) })
	expectAssignments := func(expected int, err error) {
		t.Helper()
		core.Flush(0)
		if err != nil || assignmentCount != expected {
			t.Fatalf("assignmentCount = %d with error %v, expected %d", assignmentCount, err, expected)
		}
	}
	expectAssignments(0, core.ReceiveRequest(0, agent, buildRequest(1, 1)))
	for index := range 2 {
		expectAssignments(index+1, core.ReceiveUpdate(0, 0, &protocol.Update{
			Probe: protocol.Probe{Nonce: 1}, Delta: readyset.Delta{Index: core.view.Index() + 1},
			Assignments: []protocol.Assignment{{Machine: 1, IsConfirmed: true, Registration: 1, Sequence: 1, Grants: make([]region.Grant, 1)}},
		}))
	}
	request := buildRequest(1, 1)
	request.Probe.SendTime, request.NeedsReply = 1, false
	expectAssignments(2, core.ReceiveRequest(0, agent, request))
	request.NeedsReply = true
	expectAssignments(3, core.ReceiveRequest(0, agent, request))
}

// P5
func TestHeartbeatBufferedThroughAPauseKeepsItsAge(t *testing.T) {
	core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
	agent, buffered, now := feed.NewSubscriber(1, func(*protocol.Update) {}), buildRequest(1, 0), clock.Instant(4*time.Second)
	buffered.Probe.SendTime = clock.Instant(time.Second)
	if core.ReceiveRequest(0, agent, buildRequest(1, 0)) != nil || core.ReceiveRequest(now, agent, buffered) != nil {
		t.Fatal("the relay refused a valid request")
	}
	if actual := core.Flush(now).Request.Heartbeats[0].Age.Round(10 * time.Millisecond); actual != 3*time.Second {
		t.Errorf("age = %v, expected 3s", actual)
	}
}

// P5
func TestProofAgesInTheRelay(t *testing.T) {
	core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
	err := core.ReceiveUpdate(0, 0, &protocol.Update{Probe: protocol.Probe{Nonce: 1}, HasProof: true, ProofAge: time.Second})
	var actual *protocol.Update
	agent, now := feed.NewSubscriber(1, func(update *protocol.Update) { actual = update }), clock.Instant(2*time.Second)
	if err != nil || core.ReceiveRequest(now, agent, buildRequest(1, 0)) != nil {
		t.Fatalf("the relay refused a valid message: %v", err)
	}
	core.Flush(now)
	if !actual.HasProof || actual.ProofAge != 3*time.Second {
		t.Errorf("update = %+v, expected a proof that is 3s old", actual)
	}
}

func TestOnlyACandidateSpeaksForItsGroupAndForNoOther(t *testing.T) {
	compiled := compileTwoGroups(t)
	for _, test := range []struct {
		sender, subject region.MachineID
		expected        bool
	}{{0, 1, true}, {0, 16, false}, {1, 2, false}} {
		request := buildRequest(test.subject, 1)
		request.IsFromRelay = true
		err := feed.NewPublisher(compiled).Receive(0, feed.NewSubscriber(test.sender, nil), request)
		if actual := err == nil; actual != test.expected {
			t.Errorf("relay %d for machine %d: error %v, expected acceptance to be %t", test.sender, test.subject, err, test.expected)
		}
	}
	core := NewCore(0, CoreConfig{Plan: compiled, Nonce: 1})
	for sender, subject := range map[region.MachineID]region.MachineID{16: 16, 1: 2} {
		if core.ReceiveRequest(0, feed.NewSubscriber(sender, nil), buildRequest(subject, 1)) == nil {
			t.Errorf("the relay of machine 0 accepted a report for machine %d from machine %d", subject, sender)
		}
	}
}

func TestStandbyConnectionLeavesACandidateIdle(t *testing.T) {
	core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
	err := core.ReceiveRequest(0, feed.NewSubscriber(1, func(*protocol.Update) {}), feed.Route{Standby: 1}.AdaptRequest(0, buildRequest(1, 1)))
	if output := core.Flush(0); err != nil || !output.IsIdle {
		t.Errorf("output = %+v with error %v, expected the relay to be idle", output, err)
	}
}

// P5: the request of a new stream has waited 3 s in the socket of an idle connection.
func TestFirstHeartbeatOfALaterStreamKeepsItsAge(t *testing.T) {
	core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
	earlier, buffered, now := feed.NewSubscriber(1, func(*protocol.Update) {}), buildRequest(1, 0), clock.Instant(4*time.Second)
	buffered.Probe.SendTime = clock.Instant(time.Second)
	err := core.ReceiveRequest(0, earlier, buildRequest(1, 0))
	core.Publisher().Unsubscribe(earlier)
	if err != nil || core.ReceiveRequest(now, feed.NewSubscriber(1, func(*protocol.Update) {}), buffered) != nil {
		t.Fatal("the relay refused a valid request")
	}
	if actual := core.Flush(now).Request.Heartbeats[0].Age.Round(10 * time.Millisecond); actual != 3*time.Second {
		t.Errorf("age = %v, expected 3s", actual)
	}
}

func TestNodeReachesOnlyTheMachinesThatARelayHears(t *testing.T) {
	compiled := compileTwoGroups(t)
	core, node := NewCore(0, CoreConfig{Plan: compiled, Nonce: 1, NodeCount: 1}), feed.NewPublisher(compiled)
	var now clock.Instant
	for machine := range region.MachineID(3) {
		now = now.Add(2 * time.Second)
		if err := core.ReceiveRequest(now, feed.NewSubscriber(machine, func(*protocol.Update) {}), buildRequest(machine, 0)); err != nil {
			t.Fatal(err)
		}
	}
	request, err := protocol.DecodeRequest(core.Flush(now).Request.Encode(), compiled)
	if err != nil || node.Receive(now, feed.NewSubscriber(0, nil), request) != nil {
		t.Fatalf("the node refused a valid request: %v", err)
	}
	if recentCount, heardCount := node.CountReachedMachines(now); recentCount != 2 || heardCount != 3 {
		t.Errorf("CountReachedMachines() = %d, %d; expected 2, 3", recentCount, heardCount)
	}
	if active, silent := node.CountConnectedMachines(now), node.CountConnectedMachines(now.Add(2*time.Second)); active != 3 || silent != 0 {
		t.Errorf("CountConnectedMachines() = %d, and %d after 2 s without a request; expected 3 and 0", active, silent)
	}
}

func TestNewLeaderGetsTheLastHeartbeatOfASilentMachine(t *testing.T) {
	core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
	if err := core.ReceiveRequest(0, feed.NewSubscriber(1, func(*protocol.Update) {}), buildRequest(1, 0)); err != nil {
		t.Fatal(err)
	}
	var now clock.Instant
	for _, step := range []struct {
		termIndex     region.LedgerIndex
		expectedCount int
	}{{1, 1}, {1, 1}, {3, 0}, {3, 1}, {3, 0}} {
		now = now.Add(feed.BurstInterval)
		request := core.Flush(now).Request
		err := core.ReceiveUpdate(now, 0, &protocol.Update{
			Probe: request.Probe, HasLeader: true, TermIndex: step.termIndex, Delta: readyset.Delta{Index: core.view.Index() + 1},
			Assignments: []protocol.Assignment{{Machine: 1, Registration: 1}},
		})
		if err != nil || len(request.Heartbeats) != step.expectedCount {
			t.Fatalf("%d heartbeats at %v with error %v, expected %d", len(request.Heartbeats), now.Sub(0), err, step.expectedCount)
		}
	}
}

func TestLateHeartbeatIsForwardedAtOnce(t *testing.T) {
	for gap, expected := range map[time.Duration]bool{feed.HeartbeatInterval: false, 2 * feed.HeartbeatInterval: true} {
		core := NewCore(0, CoreConfig{Plan: compileTwoGroups(t), Nonce: 1, NodeCount: 1})
		agent, now := feed.NewSubscriber(1, func(*protocol.Update) {}), clock.Instant(gap)
		err := core.ReceiveRequest(0, agent, buildRequest(1, 0))
		core.Flush(now.Add(-2 * minDirtyInterval))
		heartbeat := buildRequest(1, 0)
		heartbeat.Probe.SendTime = now
		if err != nil || core.ReceiveRequest(now, agent, heartbeat) != nil {
			t.Fatal("the relay refused a valid request")
		}
		if actual := core.Flush(now).Request != nil; actual != expected {
			t.Errorf("a heartbeat after %v is forwarded at once: %t, expected %t", gap, actual, expected)
		}
	}
}
