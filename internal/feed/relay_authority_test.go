package feed

import (
	"testing"

	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// A report has no signature of its machine, so a node cannot tell a forged one from a relayed one.
func TestKnownRelayCandidateCanForgeAReportOfItsGroup(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m2]}]")
	relay := compiled.GetRelayGroup(0).Candidates[0]
	forged := protocol.Request{IsFromRelay: true, Heartbeats: []protocol.Heartbeat{{Report: ledger.Report{Machine: 1 - relay, Sequence: 1}}}}
	err := NewPublisher(compiled).Receive(0, NewSubscriber(relay, func(*protocol.Update) {}), &forged)
	testsupport.ExpectKnownIssue(t, err == nil && len(forged.Heartbeats) == 1, "a node accepts a report that a relay candidate made up for its group")
}
