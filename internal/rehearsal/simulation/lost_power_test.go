package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

// The kinds of evidence, as the lines that follow the ledger nodes and the last fields of the site.
var evidenceKinds = map[string]struct{ orchestrator, site string }{
	"shared_feed":   {"", ", shared_feed: true"},
	"fence_command": {"  fence_command: [fence_test]\n", ""},
}

// formatRacks returns a site of rackCount racks, r1 and up, with one machine each, m1 and up.
func formatRacks(evidenceKind string, rackCount, budgetWatts int) string {
	evidence := evidenceKinds[evidenceKind]
	domains, machines := fmt.Sprintf("domains:\n- {name: site, budget_watts: %d%s}\n", budgetWatts, evidence.site), "machines:\n"
	for rack := 1; rack <= rackCount; rack++ {
		domains += fmt.Sprintf("- {name: r%d, parent: site, budget_watts: %d}\n", rack, budgetWatts)
		machines += fmt.Sprintf("- {name: m%d, address: 127.1.0.%[1]d, domain: r%[1]d}\n", rack)
	}
	return evidence.orchestrator + domains + machines + "services:\n"
}

func formatBudgetFault(budgetWatts int) string {
	return fmt.Sprintf("{at: 0s, action: set_budget, domain: site, budget_watts: %d}", budgetWatts)
}

func runWithEachEvidence(t *testing.T, test func(t *testing.T, evidenceKind string)) {
	for name := range evidenceKinds {
		t.Run(name, func(t *testing.T) { test(t, name) })
	}
}

// expectReadyCounts compares the number of instances of each service that have ever been ready.
func (r tracedRun) expectReadyCounts(expected map[string]int) {
	r.t.Helper()
	for service, count := range expected {
		actual := 0
		for event := range r.times {
			if strings.HasPrefix(event, "ready "+service+"/") {
				actual++
			}
		}
		if actual != count {
			r.t.Errorf("%s has %d ready instances, expected %d:\n%s", service, actual, count, formatResult(r.Result))
		}
	}
}

func TestLiveRacksStartBesideADarkOneUnderALoweredBudget(t *testing.T) {
	const services = `
- {name: base, priority: 0, start_watts: 15, run_watts: 10, machines: [m1, m2, m3]}
- {name: app, start_watts: 15, run_watts: 10, depends_on: [base], machines: [m1, m2, m3, m1, m2, m3]}
- {name: batch, priority: 3, start_watts: 10, run_watts: 10, machines: [m1, m2, m3]}`
	for name, test := range map[string]struct {
		evidenceKind string
		budgetWatts  int
	}{"the dark rack's charge fits too": {"", 120}, "shared_feed": {"shared_feed", 80}, "fence_command": {"fence_command", 80}} {
		t.Run(name, func(t *testing.T) {
			files := inputs{manifest: formatRacks(test.evidenceKind, 3, 200) + services, boot: "m3,never", faults: formatBudgetFault(test.budgetWatts)}
			runTraced(t, files.loadConfig(t)).expectReadyCounts(map[string]int{"base": 2, "app": 4, "batch": 2})
		})
	}
}

// The dark machine is still charged 40 W for batch, which the lowered budget leaves out. gate delays high.
func TestPrioritiesHoldAmongLiveMachinesWithoutEvidence(t *testing.T) {
	run := runTraced(t, inputs{boot: "m3,never", faults: formatBudgetFault(80), manifest: formatRacks("", 3, 200) + `
- {name: gate, priority: 1, start_watts: 0, machines: [m1]}
- {name: high, priority: 1, start_watts: 20, run_watts: 20, min_ready: 2, depends_on: [gate], machines: [m1, m2]}
- {name: low, priority: 3, start_watts: 20, run_watts: 20, machines: [m1, m2]}
- {name: batch, priority: 4, start_watts: 40, run_watts: 40, machines: [m3]}`}.loadConfig(t))
	run.expectReadyCounts(map[string]int{"high": 2, "low": 0})
}

// With m4's share of top reserved, high does not fit and low does.
func TestLeftoverPowerWaitsForWhatADarkMachineYields(t *testing.T) {
	runWithEachEvidence(t, func(t *testing.T, evidenceKind string) {
		config := inputs{boot: "m4,never", faults: formatBudgetFault(100), manifest: formatRacks(evidenceKind, 4, 200) + `
- {name: top, priority: 0, start_watts: 20, run_watts: 20, machines: [m1, m2, m3, m4]}
- {name: high, priority: 1, start_watts: 40, run_watts: 40, machines: [m1]}
- {name: low, priority: 3, start_watts: 15, run_watts: 15, machines: [m2]}`}.loadConfig(t)
		runTraced(t, config).expectReadyCounts(map[string]int{"top": 3, "high": 1, "low": 0})
	})
}

// db and its dependent need 40 W and a surge of 10 W once m4 is back. filler could use all of that.
func TestMinReadyOfALateMachineYieldsOnlyToMinReady(t *testing.T) {
	const services = `
- {name: db, start_watts: 30, run_watts: 20, machines: [m4]}
- {name: app, start_watts: 20, run_watts: 20, depends_on: [db], machines: [m1]}
- {name: filler, priority: %d, min_ready: %d, start_watts: 10, run_watts: 10, machines: [m1, m2, m3, m1, m2, m3, m1, m2, m3]}`
	runWithEachEvidence(t, func(t *testing.T, evidenceKind string) {
		runFiller := func(priority, minReady int, boot string) tracedRun {
			manifest := formatRacks(evidenceKind, 4, 200) + fmt.Sprintf(services, priority, minReady)
			return runTraced(t, inputs{manifest: manifest, boot: "m4," + boot, faults: formatBudgetFault(90)}.loadConfig(t))
		}
		runFiller(2, 2, "never").expectReadyCounts(map[string]int{"filler": 4})
		runFiller(3, 9, "never").expectReadyCounts(map[string]int{"filler": 4})
		runFiller(2, 9, "never").expectReadyCounts(map[string]int{"filler": 9})
		runFiller(3, 2, "1200").expectReadyCounts(map[string]int{"db": 1, "app": 1})
	})
}

// Every instance fits only if the large surges go first.
func TestLateHallAndSecondPowerCutEndInAFullRecoveryUnderTightBudgets(t *testing.T) {
	const services = `
- {name: db, start_watts: 50, run_watts: 10, min_ready: 100%, machines: [m1, m4]}
- {name: web, start_watts: 12, run_watts: 10, replace: always, machines: [m1, m2, m3, m4]}
- {name: app, start_watts: 12, run_watts: 10, depends_on: [db], machines: [m1, m2, m3, m4]}`
	runWithEachEvidence(t, func(t *testing.T, evidenceKind string) {
		for _, faults := range []string{"", "{at: 15m, action: power_cut, for: 1m}", "{at: 30m, action: power_cut, for: 1m}", "{at: 601s, action: kill_leader, for: 1m}"} {
			runToRecovery(t, inputs{manifest: formatRacks(evidenceKind, 4, 102) + services, boot: "m4,1200", faults: faults})
		}
	})
}

// P3: only a machine that is off is fenced.
func TestFenceAgentLetsAnAfterFenceServiceMove(t *testing.T) {
	manifest := formatRacks("fence_command", 3, 100) + "- {name: lock, replace: after_fence, machines: [m3]}"
	run := runTraced(t, inputs{manifest: manifest, boot: "m3,never"}.loadConfig(t))
	if starts := run.times["start lock/20000000"]; run.ServicesUnserved != 0 || len(starts) != 1 || starts[0] < 600 || starts[0] > 606 {
		t.Errorf("lock/20000000 started at %v, expected just after replace_after:\n%s", starts, formatResult(run.Result))
	}
	run = runTraced(t, inputs{manifest: manifest, boot: "m3,1200", faults: "{at: 30m, action: kill_leader}"}.loadConfig(t))
	if len(run.Stalls)+len(run.times["start lock/0"]) > 0 {
		t.Errorf("expected neither a start nor a stall of lock/0 on its late machine:\n%s", formatResult(run.Result))
	}
	run = runToRecovery(t, inputs{manifest: manifest, faults: "{at: 1m, action: isolate, machine: m3, for: 30m}"})
	run.expectReadyCounts(map[string]int{"lock": 1})
}

var lostPowerSeedCount = flag.Uint64("lost-power-seeds", 200, "number of regions of TestRandomShortageHasNoUnexplainedStall")

// drawShortRegion returns a region whose last machine is dead or late, and the site's lowered budget.
func drawShortRegion(seed uint64) (files inputs, budgetWatts int) {
	random := rand.New(rand.NewPCG(seed, 0))
	rackCount, services, steadyWatts := 3+random.IntN(3), "", 0
	for id := range 2 + random.IntN(7) {
		var machines, dependencies []string
		for range 1 + random.IntN(6) {
			machines = append(machines, fmt.Sprint("m", 1+random.IntN(rackCount)))
		}
		for _, dependency := range random.Perm(id)[:min(id, random.IntN(3))] {
			dependencies = append(dependencies, fmt.Sprint("s", dependency))
		}
		runWatts, kind := random.IntN(12), []string{"", "", "", ", replace: always", ", start_together: true"}[random.IntN(5)]
		services += fmt.Sprintf("- {name: s%d, priority: %d, run_watts: %d, start_watts: %d, min_ready: %d, machines: [%s], depends_on: [%s]%s}\n",
			id, random.IntN(5), runWatts, runWatts+random.IntN(10), 1+random.IntN(len(machines)), strings.Join(machines, ", "), strings.Join(dependencies, ", "), kind)
		steadyWatts += runWatts * len(machines)
	}
	budgetWatts = 10 + steadyWatts*(50+random.IntN(60))/100
	files = inputs{manifest: formatRacks([]string{"", "shared_feed", "fence_command"}[random.IntN(3)], rackCount, 1000) + services, faults: formatBudgetFault(budgetWatts)}
	switch random.IntN(4) {
	case 0:
		files.faults += fmt.Sprintf(", {at: %ds, action: power_cut, machine: m%d}", 6+random.IntN(90), rackCount)
	case 1:
		files.boot = fmt.Sprintf("m%d,1200", rackCount)
	default:
		files.boot = fmt.Sprintf("m%d,never", rackCount)
	}
	return files, budgetWatts
}

func TestRandomShortageHasNoUnexplainedStall(t *testing.T) {
	t.Parallel()
	for seed := range *lostPowerSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			files, budgetWatts := drawShortRegion(seed)
			config := files.loadConfig(t)
			final, result := runToFinalRegion(t, config, region.Milliwatts(budgetWatts)*region.Watt)
			if text := formatResult(result); strings.Contains(text, "no progress") {
				t.Errorf("a stall has no cause")
			}
			// Power that is stranded, or was granted before a machine died or returned, is not the scheduler's to share out.
			if hasEvidence := config.Plan.Domains[0].HasSharedFeed || config.Plan.Machines[0].IsQueryable; hasEvidence && strings.HasSuffix(files.boot, "never") {
				final.expectPriorityOrder(t, final.summarize())
			}
			if t.Failed() {
				t.Logf("%s\n%s\n%s\n%s", files.manifest, files.boot, files.faults, formatResult(result))
			}
		})
	}
}

// The 10 W of web/1 go to its replacement, so they must not stay reserved too.
func TestReplacedInstanceWithoutAttemptsKeepsNoReservation(t *testing.T) {
	files := inputs{durations: "web,0,30,0\nweb,1,30,1", manifest: formatRacks("", 3, 41) + `
- {name: web, priority: 0, start_watts: 11, run_watts: 10, min_ready: 2, max_attempts: 1, replace: always, machines: [m1, m2]}
- {name: app, start_watts: 10, run_watts: 10, depends_on: [web], machines: [m1, m2]}`}
	runTraced(t, files.loadConfig(t)).expectReadyCounts(map[string]int{"web": 2, "app": 2})

	// A reboot gives web/1 another attempt, and with it a reservation.
	files.faults = "{at: 10m, action: power_cut, for: 1m}"
	if run := runTraced(t, files.loadConfig(t)); len(run.times["ready web/1"]) != 1 {
		t.Errorf("expected web/1 to be ready after the power cut:\n%s", formatResult(run.Result))
	}
}

// app/1 fits exactly, unless the 1 W of the failing web/0 precedes it. web/0 still fits after it.
func TestReplacedInstanceThatKeepsFailingIsReservedLast(t *testing.T) {
	files := inputs{durations: "web,0,2,always\nweb,1,2,0", manifest: formatRacks("", 3, 13) + `
- {name: web, priority: 0, start_watts: 5, run_watts: 1, min_ready: 2, replace: always, machines: [m1, m2]}
- {name: app, start_watts: 10, run_watts: 1, min_ready: 1, depends_on: [web], machines: [m1, m2]}`}
	runTraced(t, files.loadConfig(t)).expectReadyCounts(map[string]int{"web": 2, "app": 2})
}

// The searches found these.
func TestReplacementTakesNoPowerThatADeclaredInstanceCouldUse(t *testing.T) {
	for name, test := range map[string]struct {
		evidenceKind, services string
		budgetWatts            int
		expected               map[string]int
	}{
		"from its own dependency": {"shared_feed", `
- {name: db, priority: 3, run_watts: 11, start_watts: 13, min_ready: 4, machines: [m3, m1, m2, m4, m3, m1]}
- {name: web, run_watts: 7, start_watts: 14, min_ready: 2, machines: [m4, m1], depends_on: [db], replace: always}`, 56, map[string]int{"db": 4}},
		"from a higher priority that fits once the dead machine yields": {"fence_command", `
- {name: db, priority: 1, run_watts: 9, start_watts: 17, min_ready: 1, machines: [m1, m4]}
- {name: logs, priority: 4, run_watts: 2, start_watts: 10, min_ready: 2, machines: [m2, m4], replace: always}
- {name: app, run_watts: 11, start_watts: 15, machines: [m1], depends_on: [db]}`, 27, map[string]int{"db": 1, "app": 1}},
		"from a dependent, by coming after the yield": {"fence_command", `
- {name: base, priority: 3, run_watts: 4, start_watts: 12, min_ready: 3, machines: [m1, m4, m1], replace: always}
- {name: db, priority: 0, run_watts: 7, start_watts: 7, min_ready: 2, machines: [m2, m4, m3, m2, m1], depends_on: [base]}
- {name: app, run_watts: 3, start_watts: 8, min_ready: 1, machines: [m2, m4, m4], depends_on: [db]}
- {name: batch, priority: 4, run_watts: 4, start_watts: 5, min_ready: 4, machines: [m3, m2, m2, m1], start_together: true}`, 56, map[string]int{"app": 1}},
		"from a higher priority, before the yield": {"shared_feed", `
- {name: base, priority: 4, run_watts: 4, start_watts: 7, min_ready: 2, machines: [m1, m3, m2, m4], replace: always}
- {name: locks, priority: 0, run_watts: 2, start_watts: 9, min_ready: 4, machines: [m4, m4, m4, m1], depends_on: [base], start_together: true}
- {name: db, run_watts: 9, start_watts: 15, min_ready: 1, machines: [m3, m2], replace: always}
- {name: batch, priority: 3, run_watts: 3, start_watts: 5, min_ready: 3, machines: [m4, m4, m4]}
- {name: logs, priority: 4, run_watts: 7, start_watts: 9, min_ready: 2, machines: [m3, m4], depends_on: [db, base], replace: always}
- {name: web, priority: 1, run_watts: 9, start_watts: 10, min_ready: 2, machines: [m1, m4, m1, m2], depends_on: [db, locks]}
- {name: app, priority: 1, run_watts: 7, start_watts: 8, machines: [m3]}`, 65, map[string]int{"app": 1, "logs": 0}},
		"for all dependents, while it waits for a dead dependency": {"shared_feed", `
- {name: db, priority: 0, machines: [m4]}
- {name: auth, priority: 0, machines: [m4], depends_on: [db], replace: always}
- {name: web, priority: 0, run_watts: 10, start_watts: 10, min_ready: 1, machines: [m1, m2, m3], depends_on: [auth]}
- {name: app, run_watts: 10, start_watts: 10, machines: [m1]}`, 35, map[string]int{"app": 1}},
		"in an order that counts on the dead machine": {"shared_feed", `
- {name: db, priority: 0, run_watts: 9, start_watts: 12, min_ready: 3, machines: [m4, m1, m4, m1, m1]}
- {name: auth, run_watts: 9, start_watts: 11, min_ready: 3, machines: [m1, m4, m2], depends_on: [db], replace: always}
- {name: locks, priority: 3, run_watts: 2, start_watts: 2, machines: [m4], depends_on: [auth, db], start_together: true}
- {name: app, priority: 0, run_watts: 6, start_watts: 14, min_ready: 4, machines: [m2, m1, m2, m2], depends_on: [auth, db]}`, 67, map[string]int{"db": 3, "auth": 3}},
		"for a surge, while it waits for a dead dependency": {"fence_command", `
- {name: db, priority: 0, machines: [m4]}
- {name: web, priority: 0, run_watts: 2, start_watts: 4, machines: [m4], depends_on: [db], replace: always}
- {name: slow, start_estimate: 15m, machines: [m1]}
- {name: app, run_watts: 1, start_watts: 9, machines: [m1], depends_on: [slow]}`, 10, map[string]int{"slow": 1, "app": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			files := inputs{manifest: formatRacks(test.evidenceKind, 4, 1000) + test.services, boot: "m4,never", faults: formatBudgetFault(test.budgetWatts)}
			runTraced(t, files.loadConfig(t)).expectReadyCounts(test.expected)
		})
	}
}
