package doctor

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func checkDomains(declared ...string) client.Check {
	var members []client.Member
	var nodes []datadir.Node
	for i, domain := range declared {
		endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(i)}), 7400)
		members, nodes = append(members, client.Member{Name: "abc"[i : i+1], RaftEndpoint: endpoint}), append(nodes, datadir.Node{RaftEndpoint: endpoint, Domain: domain})
	}
	hostOfFirstNode := plan.Machine{Machine: manifest.Machine{Address: members[0].RaftEndpoint.Addr()}}
	return CheckNodeDomains(&plan.Plan{Domains: []plan.Domain{{Name: "pd-1"}}, Machines: []plan.Machine{hostOfFirstNode}}, members, nodes)
}

func TestEachCheckPassesAndFails(t *testing.T) {
	healthy := client.HostReport{Name: "m1", Version: "1.0", PlanRevision: "new"}
	checkAgents := func(other client.HostReport) []client.Check {
		return CheckAgents([]client.HostReport{healthy, other}, "new")
	}
	checkDraw := func(runWatts string) client.Check {
		// The origin of the move stays in the plan as a removed row, which must not count.
		successor := plan.NewSuccessor(regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1, m1], run_watts: "+runWatts+"}]"), 1)
		successor.Move(0, 1, 0)
		moved, err := successor.Build()
		if err != nil {
			t.Fatal(err)
		}
		return CheckFeasibility(moved)
	}
	for expected, checks := range map[string][]client.Check{
		"": append(checkAgents(healthy), checkDomains("", "pd-2", "pd-3"), checkDomains("", "", ""), CheckForecast(90*time.Minute, ""), CheckPause(false), checkDraw("500"),
			CheckAdmissions(&plan.Plan{Services: []plan.Service{{Admission: plan.Admitted}, {Admission: plan.Removed}}})),
		"m2: timeout":                              checkAgents(client.HostReport{Name: "m2", Error: "timeout"}),
		"m2 holds plan old":                        checkAgents(client.HostReport{Name: "m2", PlanRevision: "old"}),
		`m2: on \x1bNFS`:                           checkAgents(client.HostReport{Name: "m2", PlanRevision: "new", StorageProblem: "on \x1bNFS"}),
		"m2: db/0\n        and 11 more":            checkAgents(client.HostReport{Name: "m2", PlanRevision: "new", LaunchProblems: []string{"db/0"}, LaunchProblemCount: 12}),
		"pd-1 powers 2 of 3 nodes: a, c":           {checkDomains("", "", "pd-1")},
		"the bottleneck is site":                   {CheckForecast(91*time.Minute, "site")},
		"run_watts 1200 exceeds budget_watts 1000": {checkDraw("600")},
		"lumen resume":                             {CheckPause(true)},
		"1 refused, 1 blocked":                     {CheckAdmissions(&plan.Plan{Services: []plan.Service{{Admission: plan.Refused}, {Admission: plan.Blocked}}})},
	} {
		actual, failureCount := FormatChecks(client.CheckList{Checks: checks}), min(len(expected), 1)
		if !strings.Contains(actual, expected) || strings.Count(actual, "FAIL") != failureCount || failureCount == 1 && !strings.Contains(actual, "Fix: ") {
			t.Errorf("expected %d failed checks with advice and %q, got:\n%s", failureCount, expected, actual)
		}
	}
}
