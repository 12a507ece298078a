package doctor

import (
	"net/netip"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/plan"
)

func TestWitnessCheckFailsWhenTheDomainOfANodeBecomesUnknown(t *testing.T) {
	compiled := &plan.Plan{Domains: []plan.Domain{{Name: "a"}, {Name: "b"}, {Name: "removed", IsRemoved: true}}}
	for domains, expected := range map[[2]string]client.CheckResult{
		{"a", "b"}: client.CheckPassed, {"", ""}: client.CheckPassed, {"a", ""}: client.CheckFailed, {"a", "removed"}: client.CheckFailed,
	} {
		nodes := []datadir.Node{
			{RaftEndpoint: netip.MustParseAddrPort("127.0.0.1:7400"), Domain: domains[0]},
			{RaftEndpoint: netip.MustParseAddrPort("127.0.0.2:7400"), Domain: domains[1]},
		}
		if actual := CheckWitnesses(consensus.Status{}, nil, compiled, nodes); actual.Result != expected {
			t.Errorf("domains %q: check = %+v, expected %s", domains, actual, expected)
		}
	}
}
