package simulation

import (
	"iter"
	"math/bits"
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// instanceSet has one bit for each instance of a small region.
type instanceSet uint64

const maxSetSize = 64

func (s instanceSet) has(id region.InstanceID) bool { return s>>id&1 != 0 }

func newInstanceSet(instances []region.InstanceID) (set instanceSet) {
	for _, id := range instances {
		set |= 1 << id
	}
	return set
}

// recoveryGoal has the instances that must become ready, and the members without which their groups do not form.
type recoveryGoal struct{ instances, neededMembers instanceSet }

// survivors is what was left when the ledger last recorded the loss of a ready instance.
type survivors struct{ present, ready instanceSet }

// canRecover reports whether goal can be reached beside the survivors. A start that lacks a dependency or its
// quorum may be preempted. Keeping it admits no further order: where its start_watts fit throughout, its restart fits too.
func (s survivors) canRecover(compiled *plan.Plan, goal recoveryGoal) bool {
	unblocked := s.present
	for index, placement := range compiled.Instances {
		id, service := region.InstanceID(index), &compiled.Services[placement.Service]
		members := newInstanceSet(service.Instances)
		lacksMember := members&s.ready == 0 && members&goal.neededMembers&^s.present != 0
		lacksQuorum := service.StartTogether != manifest.TogetherNone && bits.OnesCount64(uint64(members&s.present)) < service.MinReady
		if !s.ready.has(id) && (lacksQuorum || lacksMember || lacksDependency(compiled, placement, s.ready)) {
			unblocked &^= 1 << id
		}
	}
	return canReach(compiled, unblocked, goal, map[instanceSet]bool{})
}

// canReach reports whether any order of starts adds the instances of goal to those that are running. If none does,
// no scheduler could recover without stopping one of those. It tries every order, and shares no code with the scheduler.
func canReach(compiled *plan.Plan, running instanceSet, goal recoveryGoal, isVisited map[instanceSet]bool) bool {
	if goal.instances&^running == 0 {
		return true
	}
	if isVisited[running] {
		return false
	}
	isVisited[running] = true
	for starts := range listPossibleStarts(compiled, running, goal) {
		if canReach(compiled, running|starts, goal, isVisited) {
			return true
		}
	}
	return false
}

// listPossibleStarts yields each instance or quorum of goal that can start beside running.
func listPossibleStarts(compiled *plan.Plan, running instanceSet, goal recoveryGoal) iter.Seq[instanceSet] {
	return func(yield func(instanceSet) bool) {
		for id := range compiled.Services {
			service := &compiled.Services[id]
			members, startCount := newInstanceSet(service.Instances), 1
			if service.StartTogether != manifest.TogetherNone {
				startCount = max(1, service.MinReady-bits.OnesCount64(uint64(members&running)))
			}
			idle := members & goal.instances &^ running
			for starts := idle; starts != 0; starts = (starts - 1) & idle { // every subset
				canForm := members&running != 0 || members&goal.neededMembers&^starts == 0
				if canForm && bits.OnesCount64(uint64(starts)) == startCount && canStart(compiled, running, starts) && !yield(starts) {
					return
				}
			}
		}
	}
}

// lacksPower reports whether no order could reach goal after the last kill, and the run has started all that still fits.
func (r *livenessRun) lacksPower(goal recoveryGoal) bool {
	return !r.survivors.canRecover(r.plan, goal) && len(slices.Collect(listPossibleStarts(r.plan, r.getReadyProcesses(), goal))) == 0
}

// canStart omits the service-level start limits, which admit every generated group.
func canStart(compiled *plan.Plan, running, starts instanceSet) bool {
	draws, startCounts := make([]region.Milliwatts, len(compiled.Domains)), map[region.MachineID]int{}
	for index, placement := range compiled.Instances {
		id, service := region.InstanceID(index), &compiled.Services[placement.Service]
		var watts region.Milliwatts
		if running.has(id) {
			watts = service.GetSteadyWatts()
		} else if starts.has(id) {
			watts = service.StartWatts
			startCounts[placement.Machine]++
			limit := compiled.Machines[placement.Machine].MaxStarts
			if limit > 0 && startCounts[placement.Machine] > limit || lacksDependency(compiled, placement, running) {
				return false
			}
		}
		for _, domain := range compiled.GetDomainPath(placement.Machine) {
			draws[domain] += watts
			if draws[domain] > compiled.Domains[domain].Budget {
				return false
			}
		}
	}
	return true
}

func lacksDependency(compiled *plan.Plan, placement plan.Instance, running instanceSet) bool {
	return slices.ContainsFunc(compiled.Services[placement.Service].Dependencies, func(id plan.EdgeID) bool {
		switch edge := compiled.Edges[id]; {
		case edge.Soft:
			return false
		case edge.MachineScope:
			return newInstanceSet(compiled.ListLocalInstances(placement.Machine, edge.To))&^running != 0
		default:
			target := &compiled.Services[edge.To]
			return bits.OnesCount64(uint64(newInstanceSet(target.Instances)&running)) < target.MinReady
		}
	})
}

// The exemption must not cover the state of B3 before the fault, and must cover a kill of db after the recovery.
func TestExhaustiveSearchExemptsOnlyImpossibleRecoveries(t *testing.T) {
	compiled := regiontest.CompilePlan(t, `
domains: [{name: site, budget_watts: 79}]`+threeMachines+`services:
  - {name: db, machines: [m2], start_watts: 60}
  - {name: cache, machines: [m1, m3], start_watts: 30, run_watts: 15}`)
	findSet := func(name string) instanceSet { return 1 << regiontest.FindInstance(compiled, name) }
	database, oneCache, bothCaches := findSet("db/0"), findSet("cache/0"), findSet("cache/0")|findSet("cache/1")
	for running, expected := range map[instanceSet]bool{0: true, oneCache: true, database | oneCache: true, bothCaches: false} {
		if actual := (survivors{running, running}).canRecover(compiled, recoveryGoal{instances: database | bothCaches}); actual != expected {
			t.Errorf("canRecover beside the instances %03b = %v, expected %v", running, actual, expected)
		}
	}
}
