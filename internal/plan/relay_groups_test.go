package plan_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestRelayGroupsFollowDomainsAndAvoidAUsedPort(t *testing.T) {
	var body strings.Builder
	fmt.Fprintf(&body, `
domains:
  - {name: site, budget_watts: 9}
  - {name: large, parent: site, budget_watts: 9}
  - {name: a, parent: site, budget_watts: 9}
  - {name: b, parent: site, budget_watts: 9}
services: [{name: web, port: %d, machines: [m200]}]
machines:
`, plan.RelayPort)
	for id, domain := range append(slices.Repeat([]string{"large"}, 200), "a", "a", "b") {
		fmt.Fprintf(&body, "  - {name: m%d, address: 127.1.0.%d, domain: %s}\n", id, id+1, domain)
	}
	compiled := regiontest.CompilePlan(t, body.String())
	for machine, expected := range map[region.MachineID][]region.MachineID{99: {0, 33, 66}, 100: {100, 133, 166}, 200: {201, 202}} {
		if actual := compiled.GetRelayGroup(machine); !slices.Equal(actual.Candidates, expected) || !slices.Contains(actual.Machines, machine) {
			t.Errorf("GetRelayGroup(%d) = %v, expected the candidates %v", machine, actual, expected)
		}
	}
}
