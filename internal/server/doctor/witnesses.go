package doctor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/consensus"
)

// CheckWitnesses fails if the ledger would stop at the loss of a power domain with a minority of its
// nodes, or if a witness in force cannot sync. status is the leader's.
func CheckWitnesses(status consensus.Status, domains consensus.WitnessDomains) client.Check {
	witnesses, namesByDomain := status.Configuration.Witnesses, map[string][]string{}
	for _, witness := range witnesses {
		if domain, isLimited := domains[witness.Machine]; isLimited {
			namesByDomain[domain] = append(namesByDomain[domain], witness.Name)
		}
	}
	findings := slices.Clone(status.FailedWitnesses)
	for _, domain := range slices.Sorted(maps.Keys(namesByDomain)) {
		if names := namesByDomain[domain]; 2*len(names) >= len(witnesses) {
			findings = append(findings, fmt.Sprintf("%s powers a ledger node and %d of %d witnesses: %s", domain, len(names), len(witnesses), strings.Join(names, ", ")))
		}
	}
	allNames := column.Map(status.Configuration.ListActiveWitnesses(), func(witness consensus.Witness) string { return witness.Name })
	return rule{
		"witnesses", strings.Join(allNames, ", ") + " work, and most of them outlast any domain with a minority of the nodes",
		"the loss of one domain or ledger node may stop the ledger",
		"Repair the agents and disks of the witness candidates, or add machines in other domains. The leader changes the witnesses within seconds.",
	}.buildCheck(findings)
}
