package server

import (
	"log/slog"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// testReplica plays the consensus of node 1.
type testReplica struct {
	*Replica
	t        testing.TB
	now      clock.Instant
	proposal []byte
	readID   consensus.ReadID

	upgradeStage consensus.UpgradeStage
}

func (r *testReplica) Propose(_ region.Term, data []byte)             { r.proposal = data }
func (r *testReplica) RequestRead(id consensus.ReadID)                { r.readID = id }
func (r *testReplica) SaveSnapshot(region.LedgerIndex, func() []byte) {}
func (r *testReplica) SetReach(_, _ int)                              {}
func (r *testReplica) GetTransfer() (clock.Instant, int)              { return 0, 0 }
func (r *testReplica) GetUpgradeStage() consensus.UpgradeStage        { return r.upgradeStage }
func (r *testReplica) SetPrefersOldLeader(bool)                       {}
func (r *testReplica) NeedsSnapshot() bool                            { return false }

func newTestReplica(t *testing.T) *testReplica {
	r := &testReplica{t: t, now: clock.Instant(time.Hour), upgradeStage: consensus.UpgradeComplete}
	r.Replica = NewReplica(r.now, ReplicaConfig{
		Node: 1, Log: r, Coordinator: coordinator.NewConfig(), Logger: slog.New(slog.DiscardHandler),
		Plan: regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: a, machines: [m1]}]`),
	})
	r.takeOffice(consensus.LeaderChanged{Term: 2})
	return r
}

func (r *testReplica) deliverEvent(event consensus.Event) {
	if err := r.HandleEvent(r.now, event); err != nil {
		r.t.Fatal(err)
	}
	r.Flush(r.now)
}

// takeOffice commits the first batch of a term, and returns its kind.
func (r *testReplica) takeOffice(change consensus.LeaderChanged) ledger.TermStart {
	change.Leader = 1
	r.deliverEvent(change)
	batch, err := ledger.DecodeBatch(r.config.ReloadPlan(), r.proposal)
	if err != nil {
		r.t.Fatal(err)
	}
	r.deliverEvent(consensus.Committed{Index: r.source.view.Index() + 1, Term: change.Term, Data: r.proposal})
	return batch.TermStart
}

// P1, P5
func TestFirstBatchSuspendsAllMachinesWithoutRecentContactWithAWorkingLeader(t *testing.T) {
	for name, test := range map[string]struct {
		contactTerm region.Term
		contactAge  time.Duration
		expected    ledger.TermStart
	}{
		"failover":                     {2, time.Second, ledger.TermStartWarm},
		"restart":                      {0, 0, ledger.TermStartCold},
		"long gap":                     {2, 4 * time.Second, ledger.TermStartCold},
		"leader without a first batch": {3, time.Second, ledger.TermStartCold},
	} {
		r := newTestReplica(t)
		actual := r.takeOffice(consensus.LeaderChanged{Term: 4, ContactTerm: test.contactTerm, ContactTime: r.now.Add(-test.contactAge)})
		if actual != test.expected {
			t.Errorf("%s: term start = %d, expected %d", name, actual, test.expected)
		}
	}
}

// P5: a proof is as old as its request, however late its confirmation arrives.
func TestProofAgesThroughAPauseAndEndsWithTheLeadership(t *testing.T) {
	r := newTestReplica(t)
	var update *protocol.Update
	subscriber := feed.NewSubscriber(0, func(sent *protocol.Update) { update = sent })
	r.now = r.now.Add(3 * time.Second)
	if err := r.ReceiveRequest(r.now, subscriber, &protocol.Request{Probe: protocol.Probe{Nonce: 1, SendTime: r.now}, NeedsReply: true}); err != nil {
		t.Fatal(err)
	}
	r.deliverEvent(consensus.ReadConfirmed{ID: r.readID})
	if !update.HasProof || update.ProofAge != 3*time.Second {
		t.Errorf("update after a pause = %+v, expected a proof that is 3s old", update)
	}
	r.now = r.now.Add(time.Minute)
	if err := r.ReceiveRequest(r.now, subscriber, &protocol.Request{Probe: protocol.Probe{Nonce: 1, SendTime: r.now}, NeedsReply: true}); err != nil {
		t.Fatal(err)
	}
	r.deliverEvent(consensus.ReadConfirmed{ID: r.readID})
	if update.HasProof {
		t.Errorf("update after a pause of 1m = %+v, expected no proof", update)
	}
	r.deliverEvent(consensus.LeaderChanged{Term: 3})
	if !update.IsUnavailable {
		t.Errorf("update after the leadership = %+v, expected it to be unavailable", update)
	}
}

func TestSubscriberCannotSpeakForAnotherMachine(t *testing.T) {
	r := newTestReplica(t)
	subscriber := feed.NewSubscriber(0, func(*protocol.Update) {})
	for _, request := range []*protocol.Request{
		{Registrations: []ledger.Registration{{Machine: 1, Nonce: 1}}},
		{Heartbeats: []protocol.Heartbeat{{Report: ledger.Report{Machine: 1}}}},
	} {
		r.proposal = nil
		err := r.ReceiveRequest(r.now, subscriber, request)
		r.Flush(r.now)
		if err == nil || r.proposal != nil {
			t.Errorf("Receive(%+v) = %v with the proposal %v, expected an error and none", request, err, r.proposal)
		}
	}
}

func TestA1LeaderWithoutConfirmedReadsReportsItsSilence(t *testing.T) {
	r := newTestReplica(t)
	r.now = r.now.Add(10 * time.Second)
	if silence, _ := r.source.GetLeaderSilence(r.now); silence < 9*time.Second {
		t.Errorf("silence after 10s without a read = %v, expected at least 9s", silence)
	}
	r.Flush(r.now)
	r.deliverEvent(consensus.ReadConfirmed{ID: r.readID})
	if silence, _ := r.source.GetLeaderSilence(r.now); silence != 0 {
		t.Errorf("silence after a read = %v, expected 0", silence)
	}
}

// P5: the old leader kept its quorum's contact while a hung disk held up its batch, and with it the suspension of m1.
func TestFailoverAfterAStuckBatchProvesNoViewWithADeadMachine(t *testing.T) {
	r := newTestReplica(t)
	state := r.coordinator.State()
	for _, batch := range []ledger.Batch{
		{Registrations: []ledger.Registration{{BootID: "boot", Nonce: 1}}}, {Confirmations: []ledger.Confirmation{{HeardIndex: 2}}},
	} {
		r.deliverEvent(consensus.Committed{Index: state.Index() + 1, Term: 2, Data: batch.Encode()})
	}
	r.deliverEvent(consensus.LeaderChanged{Term: 3})
	r.now = r.now.Add(30 * time.Second)
	r.takeOffice(consensus.LeaderChanged{Term: 4, ContactTerm: 2, ContactTime: r.now})
	r.deliverEvent(consensus.ReadConfirmed{ID: r.readID})
	if age, isFresh := r.source.view.GetAge(r.now); isFresh || !state.ReadySet().IsConfirmed(0) {
		t.Errorf("the view is %v old and m1 has status %d, expected a stale view and a confirmed machine", age, state.GetMachine(0).Status)
	}
}

func TestReplayOfOldEntriesCausesNoColdStart(t *testing.T) {
	r := newTestReplica(t)
	r.deliverEvent(consensus.LeaderChanged{Term: 3})
	r.timeOrigin = r.timeOrigin.Add(-time.Minute) // as restored from the saved time
	batch := ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(0, region.Watt)}}
	r.deliverEvent(consensus.Committed{Index: r.coordinator.State().Index() + 1, Term: 2, Data: batch.Encode()})
	if actual := r.takeOffice(consensus.LeaderChanged{Term: 4, ContactTerm: 2, ContactTime: r.now}); actual != ledger.TermStartWarm {
		t.Errorf("TermStart = %d, expected %d", actual, ledger.TermStartWarm)
	}
}
