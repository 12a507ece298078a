package server

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestIdleLeaderTellsFollowersTheLedgerTime(t *testing.T) {
	r := newTestReplica(t)
	commitEntry := func(data []byte) {
		r.proposal = nil
		r.deliverEvent(consensus.Committed{Index: r.coordinator.State().Index() + 1, Term: 2, Data: data})
	}
	passTime := func(duration time.Duration) {
		r.now = r.now.Add(duration)
		r.Flush(r.now)
		for r.proposal != nil {
			commitEntry(r.proposal)
		}
	}
	expectTime := func(expected time.Duration) {
		t.Helper()
		if actual := r.coordinator.State().Time(); actual != expected {
			t.Errorf("time of the last entry = %v, expected %v", actual, expected)
		}
	}
	r.proposal = nil
	passTime(25 * time.Second)
	expectTime(0)
	commitEntry(nil) // a change of the members
	passTime(0)
	expectTime(25 * time.Second)
	passTime(maxBatchInterval)
	expectTime(25*time.Second + maxBatchInterval)
}

func TestKnownRebootedNodeLacksTheTimeSinceTheLastEntry(t *testing.T) {
	r := newTestReplica(t)
	r.now = r.now.Add(maxBatchInterval / 2)
	expected := r.GetLedgerTime(r.now)
	r.replaceState(r.now, r.coordinator.State()) // as a start without a saved time of this boot
	testsupport.ExpectKnownIssue(t, r.GetLedgerTime(r.now) < expected, "a rebooted node's ledger time is behind until the next entry")
}
