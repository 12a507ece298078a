package server

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// laggingLeader is the leader of two machines with a stream each.
type laggingLeader struct {
	*testReplica
	subscribers [2]*feed.Subscriber
	sendTimes   [2]clock.Instant // of the last heartbeats
}

func newLaggingLeader(t *testing.T) *laggingLeader {
	l := &laggingLeader{testReplica: newTestReplica(t)}
	for id := range region.MachineID(2) {
		l.subscribers[id] = feed.NewSubscriber(id, func(*protocol.Update) {})
		l.coordinator.ReceiveRegistration(&ledger.Registration{Machine: id, Nonce: 1})
	}
	l.advanceTime(time.Second, 0, 0, 1)
	return l
}

// advanceTime delivers the heartbeats of machines with a delay, and checks P5's bound for a dead machine at every step.
func (l *laggingLeader) advanceTime(duration, delay time.Duration, machines ...region.MachineID) {
	l.t.Helper()
	state := l.coordinator.State()
	for end := l.now.Add(duration); l.now < end; {
		l.now, l.proposal = l.now.Add(readInterval), nil
		for _, id := range machines {
			l.sendHeartbeat(id, l.now.Add(-delay))
		}
		for l.Flush(l.now); l.proposal != nil; {
			entry := consensus.Committed{Index: state.Index() + 1, Term: state.Term(), Data: l.proposal}
			l.proposal = nil
			l.deliverEvent(entry)
		}
		l.deliverEvent(consensus.ReadConfirmed{ID: l.readID})
		_, isFresh := l.source.view.GetAge(l.now)
		for id, sendTime := range l.sendTimes {
			if silence := l.now.Sub(sendTime); isFresh && state.ReadySet().IsConfirmed(region.MachineID(id)) && silence > coordinator.DefaultMachineTimeout+readyset.MaxAge {
				l.t.Fatalf("a fresh view shows machine %d confirmed after %v of silence", id, silence)
			}
		}
	}
}

func (l *laggingLeader) sendHeartbeat(id region.MachineID, sendTime clock.Instant) {
	state := l.coordinator.State()
	heartbeat := protocol.Heartbeat{Report: ledger.Report{Machine: id, Registration: state.GetMachine(id).Registration}, ViewIndex: state.Index()}
	request := &protocol.Request{Probe: protocol.Probe{Nonce: 1, SendTime: sendTime}, Heartbeats: []protocol.Heartbeat{heartbeat}}
	if err := l.ReceiveRequest(l.now, l.subscribers[id], request); err != nil {
		l.t.Fatal(err)
	}
	l.sendTimes[id] = sendTime
}

func (l *laggingLeader) expectSuspensions(expected uint64) {
	l.t.Helper()
	if actual := l.counts.suspensions; actual != expected || !l.hasRecentProof(l.now) {
		l.t.Fatalf("suspensions = %d and hasRecentProof = %t, expected %d and true", actual, l.hasRecentProof(l.now), expected)
	}
}

// P5
func TestStalledLeaderSuspendsOnlyTheMachineThatStaysSilent(t *testing.T) {
	l := newLaggingLeader(t)
	l.now = l.now.Add(10 * time.Second)
	l.advanceTime(feed.HeartbeatInterval-readInterval, 0)
	l.advanceTime(feed.HeartbeatInterval, 0, 0)
	l.expectSuspensions(1)
	if l.coordinator.State().ReadySet().IsConfirmed(1) {
		t.Error("the silent machine is confirmed")
	}
}

// P5
func TestDelayOfAllStreamsSuspendsOnlyADeadMachine(t *testing.T) {
	l := newLaggingLeader(t)
	const maxDelay = 6 * time.Second
	for delay := time.Duration(0); delay < maxDelay; delay += readInterval / 2 {
		l.advanceTime(readInterval, delay, 0, 1)
	}
	l.advanceTime(10*time.Second, maxDelay, 0)
	if l.coordinator.State().ReadySet().IsConfirmed(1) {
		t.Error("the dead machine is confirmed while the delay lasts")
	}
	l.advanceTime(time.Second, 0, 0)
	l.expectSuspensions(1)
}

func TestDelayOfHalfOfTheMachinesDoesNotAgeTheViewsOfOthers(t *testing.T) {
	l := newLaggingLeader(t)
	for delay := time.Duration(0); delay < 6*time.Second; delay += readInterval / 2 {
		l.sendHeartbeat(1, l.now.Add(-delay))
		l.advanceTime(readInterval, 0, 0)
	}
	l.expectSuspensions(1)
}

func TestLeaderThatStallsInEveryTurnStillSuspendsADeadMachine(t *testing.T) {
	l := newLaggingLeader(t)
	for range 3 {
		l.now = l.now.Add(3 * time.Second)
		l.advanceTime(readInterval, 0, 0)
	}
	l.advanceTime(readInterval, 0, 0)
	l.expectSuspensions(1)
}

func TestLateRelayDoesNotMultiplyDeltas(t *testing.T) {
	r, deltaCount := newTestReplica(t), 0
	relay := feed.NewSubscriber(r.config.ReloadPlan().GetRelayGroup(0).Candidates[0], func(*protocol.Update) { deltaCount++ })
	sendProbes := func(count int, index region.LedgerIndex) {
		for deltaCount = 0; count > 0; count-- {
			r.now = r.now.Add(250 * time.Millisecond)
			request := &protocol.Request{
				Probe: protocol.Probe{Nonce: 1, SendTime: r.now}, IsFromRelay: true, NeedsReply: true,
				Interest: readyset.Interest{Plan: r.config.ReloadPlan().Revision, Index: index, HeldCount: 1, FollowsAll: true},
			}
			if err := r.ReceiveRequest(r.now, relay, request); err != nil {
				t.Fatal(err)
			}
			r.Flush(r.now)
		}
	}
	r.takeOffice(consensus.LeaderChanged{Term: 3})
	sendProbes(40, 1)
	if deltaCount != 5 {
		t.Errorf("40 probes that acknowledge nothing got %d deltas, expected 5", deltaCount)
	}
	sendProbes(40, 2)
	if deltaCount != 40 {
		t.Errorf("40 probes of a current relay got %d replies, expected 40", deltaCount)
	}
}
