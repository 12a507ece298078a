package simulation

import (
	"fmt"
	"testing"
)

// formatSiteBesideShortage returns the machines m0 and up: one in the site for each of maxStarts, and 7 in a domain that holds one instance of extra.
// Those keep a majority confirmed while the site is without power.
func formatSiteBesideShortage(budgetWatts int, maxStarts ...int) string {
	text := fmt.Sprintf("\ndomains: [{name: site, budget_watts: %d}, {name: other, budget_watts: 15}]\nmachines:\n", budgetWatts)
	for index := range len(maxStarts) + 7 {
		settings := "domain: other"
		if index < len(maxStarts) {
			settings = fmt.Sprint("domain: site, max_starts: ", maxStarts[index])
		}
		text += fmt.Sprintf("  - {name: m%d, address: 127.1.0.%d, %s}\n", index, index+1, settings)
	}
	return text + fmt.Sprintf("services:\n  - {name: extra, start_watts: 10, run_watts: 10, machines: [m%d, m%[1]d]}", len(maxStarts))
}

// G5. web/0 starts while m0 is silent. The group then fits only at once, and the refusals of the others use up maxReorderSteps.
func TestGroupStartsAfterTheSearchForOrdersHasReachedItsLimit(t *testing.T) {
	expectReadyInstances(t, inputs{
		faults: "{at: 10m, action: power_cut, machine: m0, for: 30s}, {at: 10m, action: power_cut, machine: m1, for: 12s}",
		manifest: formatSiteBesideShortage(270, 0, 0) + `
  - {name: dns, priority: 0, start_watts: 75, run_watts: 15, start_estimate: 12s, max_starts: 1, machines: [m1, m1, m1]}
  - {name: group, depends_on: [dns], start_together: true, min_ready: 3, start_watts: 75, run_watts: 15, machines: [m1, m0, m0]}
  - {name: auth, depends_on: [dns], priority: 0, start_watts: 20, run_watts: 5, machines: [m0, m1, m0]}
  - {name: index, depends_on: [{service: group, scope: machine}], priority: 4, start_watts: 35, run_watts: 5, machines: [m0, m0]}
  - {name: web, min_ready: 4, start_watts: 30, run_watts: 15, max_starts: 1, machines: [m1, m1, m1, m1, m1]}
  - {name: batch, priority: 4, start_watts: 30, run_watts: 15, max_starts: 1, machines: [m0, m0, m1]}`,
	}, "group/0", "auth/0", "web/4")
}

// G5. The only order that remains starts disk on m0, then two members of setup there, and only then disk on m1.
func TestRefusedInstanceDoesNotHideItsSiblingOnAnotherMachine(t *testing.T) {
	expectReadyInstances(t, inputs{
		faults: `{at: 5m, action: power_cut, machine: m0, for: 3s}, {at: 5m, action: power_cut, machine: m1, for: 3s}, {at: 5m, action: power_cut, machine: m2, for: 23s},
  {at: 5m, action: power_cut, machine: m3, for: 10s}, {at: 5m, action: power_cut, machine: m4, for: 9s}`,
		durations: "dns,1,28,0",
		manifest: formatSiteBesideShortage(118, 2, 0, 0, 1, 1) + `
  - {name: dns, min_ready: 2, priority: 0, start_watts: 5, start_estimate: 1s, machines: [m1, m4]}
  - {name: disk, depends_on: [dns], min_ready: 2, priority: 4, start_watts: 10, run_watts: 5, start_estimate: 17s, max_starts: 1, machines: [m0, m2, m0, m1, m0]}
  - {name: setup, type: oneshot, depends_on: [{service: disk, scope: machine}, dns], start_together: all, start_watts: 31, run_watts: 1, warmup: 5s, start_estimate: 14s, machines: [m0, m1, m0]}
  - {name: auth, min_ready: 3, priority: 0, start_watts: 6, run_watts: 1, warmup: 5s, start_estimate: 15s, machines: [m2, m3, m2]}
  - {name: pair, depends_on: [disk], start_together: all, priority: 4, start_watts: 6, run_watts: 1, warmup: 30s, start_estimate: 11s, machines: [m4, m0]}
  - {name: web, depends_on: [{service: dns, kind: soft, scope: machine}], start_watts: 20, run_watts: 15, warmup: 30s, start_estimate: 2s, machines: [m1, m1]}`,
	}, "disk/3", "setup/0", "setup/1")
}
