package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

const twoRacks = `
domains: [{name: site, budget_watts: 1000}, {name: a, parent: site, budget_watts: 1000}, {name: b, parent: site, budget_watts: 1000}]
machines:
  - {name: m1, address: 127.1.0.1, domain: a}
  - {name: m2, address: 127.1.0.2, domain: a}
  - {name: m3, address: 127.1.0.3, domain: b}
  - {name: m4, address: 127.1.0.4, domain: b}
  - {name: m5, address: 127.1.0.5, domain: site}
services:`

func drawServices(random *rand.Rand) (text string) {
	text = "\n  - {name: host, priority: 1, start_watts: 4, run_watts: 2, min_ready: 1, machines: [m1, m2, m3, m4, m5]}"
	for id := range 3 + random.IntN(6) {
		var machines, dependencies []string
		for range 1 + random.IntN(6) {
			machines = append(machines, fmt.Sprint("m", 1+random.IntN(5)))
		}
		for _, dependency := range random.Perm(id)[:min(id, random.IntN(3))] {
			dependencies = append(dependencies, fmt.Sprint("s", dependency))
		}
		if random.IntN(3) == 0 {
			dependencies = append(dependencies, "{service: host, scope: machine}")
		}
		runWatts := random.IntN(12)
		text += fmt.Sprintf("\n  - {name: s%d, priority: %d, run_watts: %d, start_watts: %d, min_ready: %d, machines: [%s], depends_on: [%s]%s}",
			id, random.IntN(5), runWatts, runWatts+random.IntN(30), 1+random.IntN(len(machines)), strings.Join(machines, ", "), strings.Join(dependencies, ", "),
			[]string{"", "", "", ", replace: always", ", start_together: true"}[random.IntN(5)])
	}
	return text
}

func (l *testLeader) applyRandomEvent(random *rand.Rand) {
	id, machine := region.InstanceID(random.IntN(len(l.instances))), region.MachineID(random.IntN(len(l.plan.Machines)))
	service := l.plan.GetService(id).Name
	switch isConfirmed := l.state.ReadySet().IsConfirmed(l.plan.Instances[id].Machine); random.IntN(10) {
	case 0, 1:
		l.applyBatch(ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(region.DomainID(random.IntN(3)), region.Milliwatts(random.IntN(200))*region.Watt)}})
	case 2:
		if isConfirmed && l.state.GetInstance(id).Phase.IsOpen() {
			l.reportInstance(id, region.PhaseExitedAfterReady)
		}
	case 3:
		l.controlService([]ledger.Action{ledger.ActionStop, ledger.ActionStart, ledger.ActionStart}[random.IntN(3)], service)
	case 4:
		l.bootMachine(machine)
	case 5:
		if random.IntN(3) == 0 {
			l.releaseService(service)
		} else {
			l.suspendMachines(machine)
		}
	default:
		for _, other := range slices.Concat(l.plan.GetService(id).Instances, l.state.ListReplacements()) {
			if l.state.GetInstance(other).Phase == region.PhaseStarting && l.state.ReadySet().IsConfirmed(l.state.GetPlacement(other).Machine) {
				l.reportInstance(other, region.PhaseRunning)
			}
		}
	}
}

// findInvariantViolation recomputes from the records what admittedSet keeps incrementally. It returns "" if the invariant holds.
func (l *testLeader) findInvariantViolation() string {
	a := l.admitted
	steadyDraws, memberCounts := make([]region.Milliwatts, len(a.loads)), make([]int, len(l.services))
	var unstarted []region.InstanceID
	for _, service := range l.plan.Order {
		for _, id := range a.listInstances(service) {
			record := a.getRecord(id)
			if record.level != noLevel || record.isCharged {
				memberCounts[service]++
				for _, domain := range l.plan.GetDomainPath(a.getPlacement(id).Machine) {
					steadyDraws[domain] += l.plan.Services[service].GetSteadyWatts()
				}
			}
			if record.level != noLevel && !record.isCharged {
				unstarted = append(unstarted, id)
			}
		}
	}
	for _, id := range l.plan.Order {
		if l.state.ReadySet().IsServiceReady(id) && len(l.state.ListServiceReplacements(id)) == 0 && a.byService[id].class != classLive {
			return l.plan.Services[id].Name + " is ready, and its dependents are not admitted"
		}
	}
	for _, id := range unstarted {
		record, placement, service := a.getRecord(id), a.getPlacement(id), l.plan.GetService(id.Original())
		for _, domain := range l.plan.GetDomainPath(placement.Machine) {
			free := getCapacity(l.state, domain) - steadyDraws[domain]
			if service.GetSteadyWatts() > 0 && (free < 0 || free < getSurgeWatts(service) && record.level != leftoverLevel && !record.isPinned() && !slices.Contains(l.tightDomains, domain)) {
				return fmt.Sprintf("%s is a member, and domain %d has %v W free", l.plan.FormatInstance(id), domain, free.Watts())
			}
		}
		for _, edgeID := range service.Dependencies {
			edge := l.plan.Edges[edgeID]
			if !edge.MachineScope && memberCounts[edge.To] < l.state.GetMinReady(edge.To) ||
				edge.MachineScope && !record.isLost && slices.ContainsFunc(l.plan.ListLocalInstances(placement.Machine, edge.To), l.IsLeftOut) {
				return fmt.Sprintf("%s is a member without %s", l.plan.FormatInstance(id), l.plan.Services[edge.To].Name)
			}
		}
	}
	return ""
}

// An update visits only the services that are outdated, or whose refusal has ended. A visit of all must change nothing.
func TestIncrementalUpdatesKeepTheInvariantAndOmitNothing(t *testing.T) {
	seeds := []uint64{303, 461} // an eviction that ends an earlier refusal; a start of a member with classLate
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newTestLeader(t, PolicyDefault, "  replace_after: 5s\n"+twoRacks+drawServices(random))
		for step := range 80 {
			l.applyRandomEvent(random)
			l.advanceTime(time.Second)
			if l.admitted == nil {
				continue
			}
			l.updateAdmittedSet(l.now) // for the changes of the last batch
			if violation := l.findInvariantViolation(); violation != "" {
				t.Fatalf("seed %d, step %d: %s", seed, step, violation)
			}
			expected := l.admitted.isLeftOut.Clone()
			for id := range l.admitted.byService {
				l.admitted.byService[id].outdatedRounds = allRounds
			}
			l.updateAdmittedSet(l.now)
			if expected.SymmetricDifferenceCardinality(&l.admitted.isLeftOut) > 0 {
				t.Fatalf("seed %d, step %d: left out %v, and %v after a visit of all services", seed, step, expected, &l.admitted.isLeftOut)
			}
		}
	}
}

func TestAmpleBudgetsNeedNoAdmittedSet(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, fiveMachines+"services: [{name: db, start_watts: 90, run_watts: 10, machines: [m1, m2]}]")
	l.setRootBudget(100)
	if l.admitted != nil {
		t.Error("the admitted set exists under a budget that holds any restart")
	}
}

// Each service has 200 instances of 1 W, so a change of 150 W concerns few of them.
func TestChangeOfACapacityVisitsOnlyTheServicesAtTheBoundary(t *testing.T) {
	services := ""
	for id := range 200 {
		services += fmt.Sprintf("\n  - {name: s%d, priority: %d, start_watts: 2, run_watts: 1, machines: %s}", id, id%priorityCount, repeatMachine(200))
	}
	l := newTestLeader(t, PolicyDefault, strings.ReplaceAll(twoRacks, "1000", "100000")+services)
	l.applyControl(ledger.ActionPause, target.Region, 0)
	l.setRootBudget(20_900)
	for _, watts := range []region.Milliwatts{20_750, 20_600, 20_450, 20_600, 20_750, 20_900} {
		l.applyBatch(ledger.Batch{Controls: []ledger.Control{ledger.NewBudgetControl(0, watts*region.Watt)}})
		l.updateAdmittedSet(l.now)
		memberCount := len(l.instances) - int(l.admitted.isLeftOut.Count())
		if stepCount := l.admitted.stepCount; memberCount != int(watts)-1 || stepCount > len(l.instances)/4 {
			t.Errorf("at %d W: %d members after %d steps, expected %d after at most %d", watts, memberCount, stepCount, watts-1, len(l.instances)/4)
		}
		for id := range region.InstanceID(len(l.instances)) {
			if priority := l.plan.GetService(id).EffectivePriority; priority != 2 && l.IsLeftOut(id) != (priority > 2) {
				t.Fatalf("at %d W: IsLeftOut(%s) = %t", watts, l.plan.FormatInstance(id), l.IsLeftOut(id))
			}
		}
	}
}

// Without the room for the surge of db, filler would take 80 W.
func TestShortageKeepsTheRoomForARestart(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, hundredWatts+`services:
  - {name: db, priority: 0, start_watts: 70, run_watts: 20, machines: [m1]}
  - {name: filler, min_ready: 1, start_watts: 10, run_watts: 10, machines: `+repeatMachine(10)+"}")
	for range 5 {
		l.advanceTime(3 * time.Second)
		l.reportStarts("db", region.PhaseRunning)
		l.reportStarts("filler", region.PhaseRunning)
	}
	if draw := l.state.GetDraw(0); draw != 50*region.Watt {
		t.Errorf("GetDraw(site) = %v W, expected 50", draw.Watts())
	}
	l.exitInstances("db/0")
	l.expectStarting(startCounts{"db": 1})
}

// The lowered budget has no room for a restart of db, and holds only one of api and batch.
func TestInstanceThatHasRunNeedsNoRoomForTheRestartOfAnother(t *testing.T) {
	const services = `services:
  - {name: db, priority: 0, start_watts: 70, run_watts: 20, machines: [m1]}
  - {name: api, start_watts: 60, run_watts: 60, depends_on: [db], machines: [m2]}`
	l := newTestLeader(t, PolicyDefault, hundredWatts+services)
	l.finishSoleStarts("db", "api")
	l.activatePlan(hundredWatts+services+"\n  - {name: batch, start_watts: 70, run_watts: 70, machines: [m3]}", ledger.PlanActivation{})
	l.exitInstances("api/0")
	l.finishSoleStarts("api")
	l.stopRunningService("api")
	l.restartLeader()
	l.expectStarting(startCounts{})
	l.controlService(ledger.ActionStart, "api")
	l.finishSoleStarts("api")
}
