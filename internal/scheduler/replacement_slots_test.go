package scheduler

import (
	"fmt"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// newSingleHostLeader returns a leader that has lost m1. Only m2, with maxStarts, can host a replacement.
func newSingleHostLeader(t *testing.T, maxStarts int, services string) *testLeader {
	l := newTestLeader(t, PolicyDefault, fmt.Sprintf(`  replace_after: 1s
domains: [{name: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site, max_starts: %d}
  - {name: m3, address: 127.1.0.3, domain: site, spare_slots: 0}
services:%s`, maxStarts, services))
	l.suspendMachines(0)
	return l
}

func TestRejectedGrantOfAReplacementUnparksItsMachine(t *testing.T) {
	l := newSingleHostLeader(t, 1, `
  - {name: web, replace: always, depends_on: [{service: db, kind: soft}], machines: [m1]}
  - {name: db, machines: [m3]}
  - {name: first, priority: 1, machines: [m2]}
  - {name: unrelated, priority: 3, machines: [m2]}`)
	l.expectStarting(startCounts{"db": 1, "first": 1})
	l.reportStarts("db", region.PhaseRunning)
	l.expectReplacements("web/20000000 m2 idle")
	l.reportStarts("first", region.PhaseRunning)
	var batch ledger.Batch
	l.FillBatch(l.now.Add(500*time.Millisecond), &batch)
	if len(batch.Replacements.Grants) != 1 {
		t.Fatalf("proposed %+v, expected one grant", batch.Replacements)
	}
	batch.Suspensions = []region.MachineID{2} // which closes the gate of web
	l.applyBatch(batch)
	l.expectStarting(startCounts{"unrelated": 1})
}

func TestMachineWithAnOverdueReplacementKeepsNoStart(t *testing.T) {
	l := newSingleHostLeader(t, 2, `
  - {name: hung, replace: always, machines: [m1]}
  - {name: db, machines: [m1]}
  - {name: critical, priority: 0, depends_on: [db], machines: [m2]}
  - {name: base, machines: [m3]}
  - {name: unrelated, depends_on: [base], machines: [m2]}`)
	l.expectReplacements("hung/20000000 m2 starting")
	l.reportStarts("base", region.PhaseRunning)
	l.expectStarting(startCounts{})
	l.advanceTime(3 * time.Minute)
	l.expectStarting(startCounts{"unrelated": 1})
}

// The replacement of web waits for db, and can never fit. It must leave room for the replacement of db.
func TestReplacementThatCannotFitReservesNoPower(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, "  replace_after: 1s\n"+fiveMachines+`services:
  - {name: db, replace: always, start_watts: 10, machines: [m2]}
  - {name: web, replace: always, start_watts: 800, depends_on: [db], machines: [m1]}
  - {name: filler, start_watts: 300, run_watts: 300, machines: [m5]}`)
	l.applyBatch(ledger.Batch{Wave: ledger.Wave{Generation: l.state.Generation(), Instances: l.plan.GetService(regiontest.FindInstance(l.plan, "filler/0")).Instances}})
	l.suspendMachines(0)
	l.advanceTime(5 * time.Second)
	web := region.NewReplacementID(regiontest.FindInstance(l.plan, "web/0"), 1)
	l.applyBatch(ledger.Batch{Replacements: ledger.ReplacementCommands{Creations: []plan.Replacement{{ID: web, Machine: 2}}}})
	l.advanceTime(time.Second)
	if !l.state.HasReplacement(web) {
		t.Fatal("web has no replacement")
	}
	if l.isAdmitted(web) {
		t.Error("the replacement of web is admitted, although its start_watts cannot fit")
	}
}

// first and second wait for slow, and each could take the slot that the other has vacated. lossDelay shifts the rounds of second against those of db.
func TestVacatedSlotGoesToItsBeneficiary(t *testing.T) {
	for lossDelay := time.Second; lossDelay < maxPlacementDelay; lossDelay += 3 * time.Second {
		l := newSingleHostLeader(t, 0, `
  - {name: first, replace: always, depends_on: [slow], machines: [m1]}
  - {name: second, replace: always, depends_on: [slow], machines: [m3]}
  - {name: db, replace: always, depends_on: [base], machines: [m1]}
  - {name: slow, start_estimate: 1h, machines: [m2]}
  - {name: base, start_estimate: 1h, machines: [m2]}`)
		l.expectReplacements("first/20000000 m2 idle")
		l.advanceTime(lossDelay)
		l.suspendMachines(2)
		l.advanceTime(time.Minute)
		l.reportStarts("base", region.PhaseRunning)
		holder := l.state.ListReplacements()[0]
		for end := l.now.Add(time.Minute); l.now < end && l.state.HasReplacement(holder); {
			l.advanceTime(time.Second)
		}
		l.expectReplacements("db/20000000 m2 starting")
	}
}

// LM4. Every attempt fails after its duration.
func TestFailingReplacementsDoNotDisplaceEachOther(t *testing.T) {
	const pair = "\n  - {name: api, replace: always, max_attempts: %[1]d, machines: [m1]}\n  - {name: web, replace: always, max_attempts: %[1]d, machines: [m1]"
	for _, format := range []string{" [{name: web, replace: always, min_ready: 2, max_attempts: %d, machines: [m1, m1]}]", pair + "}", pair + ", depends_on: [api]}"} {
		for _, duration := range []time.Duration{0, 90 * time.Second, 5 * time.Minute} {
			for _, maxAttempts := range []int{0, 2, 5} {
				services := fmt.Sprintf(format, maxAttempts)
				l, launchCounts := newSingleHostLeader(t, 0, services), map[region.InstanceID]uint16{}
				for l.now.Sub(0) < time.Hour {
					l.advanceTime(5 * time.Second)
					for _, id := range l.state.ListReplacements() {
						if l.state.GetInstance(id).Phase == region.PhaseStarting && l.now.Sub(l.replacer.tracked[id].startTime) >= duration {
							launchCounts[id]++
							l.reportInstance(id, region.PhaseExited)
						}
					}
				}
				for id, launchCount := range launchCounts {
					if failureCount := l.state.GetInstance(id).Failures; failureCount != launchCount || maxAttempts > 0 && int(launchCount) != maxAttempts {
						t.Errorf("%s\nwith attempts of %v: %d launches and %d recorded failures", services, duration, launchCount, failureCount)
					}
				}
			}
		}
	}
}
