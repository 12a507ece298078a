package server

import (
	"testing"

	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
)

// electAtVersion makes the replica the leader of a ledger whose last entry has version, or of an empty one for 0.
func electAtVersion(t *testing.T, version ledger.Version, stage consensus.UpgradeStage) *testReplica {
	r := newTestReplica(t)
	state := ledger.NewState(r.config.ReloadPlan())
	var snapshot []byte
	if version != 0 {
		state.Apply(1, 2, &ledger.Batch{Version: version, TermStart: ledger.TermStartCold})
		snapshot = state.CaptureSnapshot().Encode()
	}
	r.deliverEvent(consensus.Restored{Index: state.Index(), Data: snapshot})
	r.deliverEvent(consensus.Committed{Index: 2, Term: 3}) // Raft's own entry keeps the version
	r.upgradeStage, r.proposal = stage, nil
	r.deliverEvent(consensus.LeaderChanged{Term: 3, Leader: 1})
	r.commitProposal()
	return r
}

func (r *testReplica) commitProposal() {
	if data := r.proposal; data != nil {
		r.proposal = nil
		r.deliverEvent(consensus.Committed{Index: r.coordinator.State().Index() + 1, Term: 3, Data: data})
	}
}

func TestLeaderWritesTheVersionThatTheMembersRead(t *testing.T) {
	for _, test := range []struct {
		current   ledger.Version
		stage     consensus.UpgradeStage
		expected  ledger.Version
		isLeading bool
	}{
		{0, consensus.UpgradeAllHeard, ledger.LatestVersion, true},
		{0, consensus.UpgradeMajority, ledger.Version3, true},
		{ledger.Version1, consensus.UpgradeMinority, ledger.Version1, false},
		{ledger.Version1, consensus.UpgradeMajority, ledger.Version2, true},
		{ledger.Version1, consensus.UpgradeComplete, ledger.LatestVersion, true},
		{ledger.Version2, consensus.UpgradeMinority, ledger.Version2, true},
		{ledger.Version2, consensus.UpgradeAllHeard, ledger.Version2, true},
		{ledger.Version3, consensus.UpgradeMinority, ledger.Version3, true},
		{ledger.Version3, consensus.UpgradeAllHeard, ledger.Version3, true},
		{ledger.Version3, consensus.UpgradeComplete, ledger.LatestVersion, true},
		{ledger.LatestVersion, consensus.UpgradeMinority, ledger.LatestVersion, true},
	} {
		r := electAtVersion(t, test.current, test.stage)
		if actual := r.coordinator.State().Version(); actual != test.expected || r.coordinator.IsLeading() != test.isLeading {
			t.Errorf("%+v: version %d, IsLeading %t", test, actual, r.coordinator.IsLeading())
		}
	}
}

func TestIdleLeaderRaisesTheVersionOnceTheLastMemberIsUpgraded(t *testing.T) {
	r := electAtVersion(t, ledger.Version2, consensus.UpgradeMajority)
	r.commitProposal()
	r.upgradeStage = consensus.UpgradeComplete
	r.Flush(r.now)
	r.commitProposal()
	if actual := r.coordinator.State().Version(); actual != ledger.LatestVersion || r.proposal != nil {
		t.Errorf("version %d and a further proposal of %d bytes, expected version %d and none", actual, len(r.proposal), ledger.LatestVersion)
	}
}
