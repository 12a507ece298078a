package simulation

import "testing"

const shortRegion = `
domains: [{name: site, budget_watts: 100}]
machines: [{name: m1, address: 127.1.0.1, domain: site}, {name: m2, address: 127.1.0.2, domain: site}]
services:`

func TestShortageAdmitsMinReadyBeforeOtherInstancesOfAPriority(t *testing.T) {
	declareService := func(name, priority string, count int) string {
		return "\n  - {name: " + name + ", priority: " + priority + ", start_watts: 5, run_watts: 5, machines: " + repeatMachines("m1", count) + "}"
	}
	for name, test := range map[string]struct {
		services         string
		expectedUnserved int
	}{
		"every min_ready fits":           {declareService("a", "2", 12) + declareService("b", "2", 12) + declareService("c", "2", 12), 0},
		"the cheapest min_ready fit":     {declareService("a", "2", 36) + declareService("b", "2", 16) + declareService("c", "2", 16), 1},
		"a higher priority takes it all": {declareService("a", "2", 2) + declareService("b", "1", 20), 1},
	} {
		run := runTraced(t, inputs{manifest: shortRegion + test.services}.loadConfig(t))
		if run.ServicesUnserved != test.expectedUnserved || run.InstancesReady != 20 {
			t.Errorf("%s: expected %d unserved services and 20 ready instances:\n%s", name, test.expectedUnserved, formatResult(run.Result))
		}
	}
}

// The ledger still charges m2 for 40 W from before the outage, so the surge of high cannot use them.
func TestShortageKeepsHeadroomBesideTheChargeOfADarkMachine(t *testing.T) {
	run := runTraced(t, inputs{boot: "m2,never", manifest: shortRegion + `
  - {name: base, priority: 1, machines: [m1]}
  - {name: high, priority: 1, start_watts: 40, depends_on: [base], machines: [m1]}
  - {name: low, min_ready: 1, start_watts: 10, run_watts: 10, machines: [m2, m2, m2, m2, m1, m1, m1, m1, m1, m1, m1]}`,
	}.loadConfig(t))
	if len(run.times["ready high/0"]) != 1 {
		t.Errorf("expected high/0 to become ready:\n%s", formatResult(run.Result))
	}
}
