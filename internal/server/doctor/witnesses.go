package doctor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/plan"
)

// CheckWitnesses fails if the ledger would stop at the loss of a power domain with a minority of its
// nodes, if the domain of a node has become unknown, or if a voter or a witness in force cannot sync. status is the leader's.
func CheckWitnesses(status consensus.Status, domains consensus.WitnessDomains, compiled *plan.Plan, nodes []datadir.Node) client.Check {
	witnesses, namesByDomain := status.Configuration.Witnesses, map[string][]string{}
	for _, witness := range witnesses {
		if domain, isLimited := domains[witness.Machine]; isLimited {
			namesByDomain[domain] = append(namesByDomain[domain], witness.Name)
		}
	}
	findings := slices.Clone(status.FailedWitnesses)
	for _, name := range status.StalledVoters {
		findings = append(findings, "node "+name+" acknowledges no entries, so each commit needs the witnesses")
	}
	for _, domain := range slices.Sorted(maps.Keys(namesByDomain)) {
		if names := namesByDomain[domain]; 2*len(names) >= len(witnesses) {
			findings = append(findings, fmt.Sprintf("%s powers a ledger node and %d of %d witnesses: %s", domain, len(names), len(witnesses), strings.Join(names, ", ")))
		}
	}
	summary := " work, and most of them outlast any domain with a minority of the nodes"
	for _, node := range nodes {
		if datadir.FindNodeDomain(compiled, node.RaftEndpoint.Addr(), nodes) != region.NoDomain {
			continue
		}
		summary = " work; they may share a power domain with a node whose domain is unknown"
		if needsNodeDomains(compiled, nodes) {
			findings = append(findings, "the power domain of "+node.Name+" is unknown, and may hold most witnesses; declare it in orchestrator.nodes, and run lumen apply")
		}
	}
	allNames := column.Map(status.Configuration.ListActiveWitnesses(), func(witness consensus.Witness) string { return witness.Name })
	return rule{
		"witnesses", strings.Join(allNames, ", ") + summary,
		"the loss of one domain or ledger node may stop the ledger",
		"Repair the agents and disks of the witness candidates, or add machines in other domains. The leader changes the witnesses within seconds.",
	}.buildCheck(findings)
}

// needsNodeDomains is false for a region with one domain, and for one that places none of its nodes.
func needsNodeDomains(compiled *plan.Plan, nodes []datadir.Node) bool {
	declared := slices.DeleteFunc(slices.Clone(compiled.Domains), func(domain plan.Domain) bool { return domain.IsRemoved })
	return len(declared) > 1 && slices.ContainsFunc(nodes, func(node datadir.Node) bool { return node.Domain != "" })
}
