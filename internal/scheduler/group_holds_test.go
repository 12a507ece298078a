package scheduler

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// The member stands for one that an earlier plan started. m1 admits one of the two that the quorum still needs.
func TestGroupAboveMachineLimitsHoldsNoCapacity(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, `
domains: [{name: site, budget_watts: 35}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site, max_starts: 1}
  - {name: m2, address: 127.1.0.2, domain: site}
services:
  - {name: group, priority: 0, min_ready: 3, start_together: all, start_watts: 10, machines: [m2, m1, m1]}
  - {name: unrelated, start_watts: 20, machines: [m2]}`)
	l.applyBatch(ledger.Batch{Generation: l.state.Generation() + 1})
	l.applyBatch(ledger.Batch{Registrations: []ledger.Registration{{
		Machine: 1, Previous: l.state.GetMachine(1).Registration, BootID: l.state.GetMachine(1).BootID, Nonce: 2,
		Inventory: []region.InstanceState{{Grant: region.Grant{Generation: l.state.Generation()}, Phase: region.PhaseStarting}},
	}}})
	l.applyBatch(ledger.Batch{Confirmations: []ledger.Confirmation{{Machine: 1, HeardIndex: l.state.Index()}}})
	l.expectStarting(startCounts{"group": 1, "unrelated": 1})
}

// The group's missing member cannot start while base is silent, so it must not keep m1 from others.
func TestGroupBehindAClosedGateHoldsNoCapacity(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, threeSerialMachines+`services:
  - {name: base, priority: 0, machines: [m3]}
  - {name: unrelated, machines: [m1]}
  - {name: group, priority: 0, start_together: all, depends_on: [base], machines: [m1, m2]}`)
	l.expectStarting(startCounts{"base": 1, "unrelated": 1})
	l.reportStarts("base", region.PhaseRunning)
	l.reportStarts("unrelated", region.PhaseRunning)
	l.expectStarting(startCounts{"group": 2})
	l.applyBatch(ledger.Batch{Suspensions: []region.MachineID{2}})
	l.bootMachine(0)
	l.expectStarting(startCounts{"group": 1, "unrelated": 1})
}
