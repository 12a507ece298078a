package server

import (
	"testing"
	"time"

	"lumen/internal/consensus"
	"lumen/internal/ledger"
	"lumen/internal/region"
)

// P5: only the machine that stays silent is suspended, and no proof precedes that decision.
func TestLeaderReadsHeartbeatsAfterItsOwnStall(t *testing.T) {
	r := &immediateLeader{*newTestReplica(t)}
	r.config.Log = r
	for range 3 {
		for id := range region.MachineID(2) {
			r.coordinator.ReceiveRegistration(&ledger.Registration{Machine: id, Nonce: 1})
			r.sendReport(id, nil)
		}
		r.commitProposal(t)
	}
	r.now = r.now.Add(10 * time.Second)
	if r.commitProposal(t); r.readID == consensus.ReadID(r.now) {
		t.Error("the leader requested a proof directly after its stall, expected none")
	}
	r.sendReport(0, nil)
	r.now = r.now.Add(catchUpTime)
	r.commitProposal(t)
	if ready := r.coordinator.State().ReadySet(); !ready.IsConfirmed(0) || ready.IsConfirmed(1) {
		t.Errorf("IsConfirmed = %t for the live machine and %t for the silent one, expected true and false", ready.IsConfirmed(0), ready.IsConfirmed(1))
	}
}
