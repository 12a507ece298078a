package simulation

import (
	"strings"
	"testing"
)

func TestStallOfAGroupNamesItsCause(t *testing.T) {
	const machines = `
domains: [{name: site, budget_watts: 25}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:`
	const group = machines + ` [{name: group, start_together: true, start_watts: 10, machines: [m1, m2]}]`
	for expected, files := range map[string]inputs{
		"only 1 can run; group/1 cannot: the members need start_watts 20 in domain site, whose steady draw is 0 of budget_watts 15": {
			manifest: group, boot: "m1,10", faults: "{at: 1s, action: set_budget, domain: site, budget_watts: 15}",
		},
		"only 1 can run; group/1 cannot: its machine has a permanent fault": {
			manifest: group, faults: "{at: 10s, action: power_cut, machine: m2}",
		},
		"group/0 holds its start_watts while it waits for its quorum": {
			manifest: machines + `
  - {name: group, priority: 0, start_together: true, start_watts: 10, machines: [m1, m2]}
  - {name: other, start_watts: 20, machines: [m1]}`,
			faults: "{at: 10s, action: power_cut, machine: m2}",
		},
		"group/0 has not finished its start, and holds max_starts of machine m1": {
			manifest: strings.Replace(machines, "domain: site}", "domain: site, max_starts: 1}", 1) + `
  - {name: group, start_together: true, machines: [m1, m2]}
  - {name: other, priority: 4, machines: [m1]}`,
			faults: "{at: 10s, action: power_cut, machine: m2}",
		},
	} {
		if actual := formatResult(runTraced(t, files.loadConfig(t)).Result); !strings.Contains(actual, expected) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
}
