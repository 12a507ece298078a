package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// Where every port is dense, a search visits only the machines that the ledger accepts, and misses none.
func TestSearchVisitsExactlyTheSuitableMachines(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		machineCount := rapid.IntRange(2, 200).Draw(r, "machine count")
		var machines, agents, fillers strings.Builder
		for index := range machineCount {
			fmt.Fprintf(&machines, "  - {name: m%d, address: 127.1.0.%d, domain: %s, pool: %s}\n", index, index+1,
				rapid.SampledFrom([]string{"a1", "b1", "a2"}).Draw(r, "domain"), rapid.SampledFrom([]string{"cpu", "gpu"}).Draw(r, "pool"))
			if index == 0 || rapid.Bool().Draw(r, "has agent") {
				fmt.Fprintf(&agents, "m%d, ", index)
			}
			if index%8 == 1 || index > 0 && rapid.Bool().Draw(r, "has filler") {
				fmt.Fprintf(&fillers, "m%d, ", index)
			}
		}
		l := newTestLeader(t, PolicyDefault, fmt.Sprintf(`domains:
  - {name: site, budget_watts: 1000}
  - {name: a, parent: site, budget_watts: 1000}
  - {name: b, parent: site, budget_watts: 1000}
  - {name: a1, parent: a, budget_watts: 1000}
  - {name: b1, parent: b, budget_watts: 1000}
  - {name: a2, parent: a, budget_watts: 1000}
machines:
%sservices:
  - {name: web, replace: always, port: 80, depends_on: [{service: agent, scope: machine}], machines: [m0]}
  - {name: agent, machines: [%s]}
  - {name: filler, port: 80, machines: [%s]}`, &machines, &agents, &fillers))
		web, hosts, end := regiontest.FindInstance(l.plan, "web/0"), newHostIndex(l.plan), uint(machineCount)
		exclusions := hosts.listExclusions(web, l.state.ListLocalEdges(l.plan.GetServiceID(web)))
		for position, machine := range hosts.machines {
			if actual, expected := findPosition(exclusions, uint(position), end) == uint(position), l.state.CanHost(machine, web); actual != expected {
				r.Fatalf("machine %d is visited: %v, expected %v", machine, actual, expected)
			}
			for _, domain := range l.plan.GetDomainPath(machine) {
				if next := position + 1; uint(next) < hosts.domainEnds[domain] && !slices.Contains(l.plan.GetDomainPath(hosts.machines[next]), domain) {
					r.Fatalf("position %d is before the end of domain %d, and outside it", next, domain)
				}
			}
		}
	})
}

func TestLargeServiceCountsItsStalledInstancesAgain(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, "  replace_after: 1s\n"+fiveMachines+fmt.Sprintf(`services:
  - {name: disk, max_attempts: 1, start_estimate: 1h, min_ready: 2, machines: [m1, m2, m3]}
  - {name: web, replace: always, start_watts: 0, min_ready: 1, depends_on: [{service: disk, scope: machine}], machines: [m1, %s]}`,
		strings.Repeat("m2, ", maxExactCountSize)))
	l.suspendMachines(0)
	l.advanceTime(5 * time.Second)
	web := l.plan.GetServiceID(regiontest.FindInstance(l.plan, "web/0"))
	if stalled, isKept := l.replacer.stalledCounts[web]; !isKept || stalled.count != 0 {
		t.Fatalf("stalledCounts[web] = %+v, %v, expected a kept count of 0", stalled, isKept)
	}
	l.reportInstance(regiontest.FindInstance(l.plan, "disk/1"), region.PhaseExited)
	l.advanceTime(maxPlacementDelay + time.Second)
	if count := len(l.state.ListReplacements()); count != 1 {
		t.Errorf("%d replacements, expected 1", count)
	}
}

// The search begins at the machines of site itself, which take nothing.
func TestSearchChecksThePowerOfADomainBelowOneWithMachines(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, `domains:
  - {name: site, budget_watts: 1000}
  - {name: full, parent: site, budget_watts: 50}
  - {name: free, parent: site, budget_watts: 500}
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site, spare_slots: 0}
  - {name: m3, address: 127.1.0.3, domain: full}
  - {name: m4, address: 127.1.0.4, domain: free}
services: [{name: web, replace: always, start_watts: 100, run_watts: 100, machines: [m1]}]`)
	l.suspendMachines(0)
	l.advanceTime(10 * time.Minute)
	l.expectReplacements("web/20000000 m4 starting")
}
