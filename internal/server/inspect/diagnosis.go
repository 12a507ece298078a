package inspect

import (
	"math"
	"slices"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/forecast"
)

// Diagnosis holds the root cause of every instance and service that is not ready. It is safe for
// concurrent use, and its results must not be modified.
type Diagnosis struct {
	capture *Capture
	state   *ledger.State
	plan    *plan.Plan
	cycles  *cycleIndex
	draws   *ledger.DrawReader
	shards  [][]region.ServiceID // one for each worker of a pass over all instances
	regionSummary
	machines []machineSummary

	blockers []blocker // the first stands for no blocker
	// blockerIndexes is indexed by severity, then by subject.
	blockerIndexes [2 * blockerKindCount][]blockerIndex
	blockerCounts  []blockerCount // parallel to blockers
	groupNumbers   []groupNumber  // by instance
	services       []serviceWait
	foundBuffer    []blockerIndex // of diagnoseGroups

	suspectedCycles [][]region.ServiceID

	getPrediction   func() *forecast.Prediction
	getProgress     func() *client.Progress
	getCycles       func() client.Cycles
	getDependencies func() client.Dependencies
	getDestinations func() []region.MachineID
	getStopTargets  func() stopTargets
}

type blockerIndex int32

// blocker is a root cause with the work that waits behind it.
type blocker struct {
	blockerKey
	// instance is one that the blocker delays directly, unless the kind is cycle or noInstances.
	instance                    region.InstanceID
	serviceCount, instanceCount int
	isStall                     bool
	similarCount                int // of the blockers that mergeSimilarBlockers has added
}

// blockerCount is the part of a blocker that each waiting instance updates. While machines boot, each is a
// blocker, and their whole rows would outgrow the CPU cache.
type blockerCount struct {
	// current counts the instances of the service that is being diagnosed, and total those of all services.
	current, total int32
	repairCost     uint8
}

// wait is a blocker, and the edge through which it is reached if it is a dependency's.
type wait struct {
	blocker blockerIndex
	edge    *plan.Edge
	// localInstance is the instance that an edge with machine scope waits for.
	localInstance region.InstanceID
}

type serviceWait struct {
	// blocker keeps the service below min_ready, by delaying instance.
	blocker  blockerIndex
	instance region.InstanceID

	inferred inferredWait

	gate wait
	// unheardDependency is the result of findUnheardDependency, unless an edge is closed.
	unheardDependency blockerKey
	// closedEdges are in force, have region scope, and lead to a service below min_ready.
	closedEdges []plan.Edge
	localEdges  []*plan.Edge
	localWaits  []localWait // in the order of the instances
	// stalledCount is the number of instances that need an operator, whatever the dependencies of the whole service do.
	stalledCount   int
	groups         []instanceGroup
	groupRejection ledger.Rejection
	missingCount   int // as from countMissing

	// replacement is nil unless min_ready rests on replacements.
	replacement *replacementWait
	// isBehindReplacement means that blocker delays a replacement, and not instance.
	isBehindReplacement bool
	mustNotRunTwice     bool
}

// Diagnose consumes a filled capture.
func Diagnose(capture *Capture) *Diagnosis {
	return diagnoseInShards(capture, capture.ledger.Plan().SplitServices())
}

func diagnoseInShards(capture *Capture, shards [][]region.ServiceID) *Diagnosis {
	state := capture.ledger
	compiled := state.Plan()
	d := &Diagnosis{
		capture: capture, state: state, plan: compiled, draws: state.NewDrawReader(), shards: shards,
		blockers: make([]blocker, 1), blockerCounts: make([]blockerCount, 1),
	}
	d.getPrediction, d.getProgress = sync.OnceValue(d.predictRecovery), sync.OnceValue(d.summarizeProgress)
	d.getStopTargets, d.getDependencies = sync.OnceValue(d.findStopTargets), sync.OnceValue(d.listDependencies)
	d.getDestinations, d.getCycles = sync.OnceValue(d.sortDestinations), sync.OnceValue(d.findCycles)
	parallel.Run(d.summarizeRegion, d.summarizeMachines, func() {
		d.cycles, d.services = newCycleIndex(compiled), make([]serviceWait, len(compiled.Services))
		d.groupNumbers = make([]groupNumber, len(compiled.Instances))
		d.findInferredWaits()
	})
	d.completeMachines()
	parallel.Run(d.checkInstances, d.internBootingMachines)
	for id := range region.ServiceID(len(compiled.Services)) {
		if admission := compiled.Services[id].Admission; admission == plan.Refused || admission == plan.Blocked {
			d.diagnoseRefusal(id)
		}
	}
	for _, id := range compiled.Order {
		d.diagnoseService(id)
	}
	for index, count := range d.blockerCounts {
		d.blockers[index].instanceCount += int(count.total)
	}
	d.countBootingInstances()
	d.markStalls()
	return d
}

// State returns the ledger that was diagnosed. The caller must not modify it.
func (d *Diagnosis) State() *ledger.State { return d.state }

// internBlocker modifies the Diagnosis only the first time that it sees a blocker, which is within Diagnose.
func (d *Diagnosis) internBlocker(found blockerKey, instance region.InstanceID) blockerIndex {
	if found.kind == noBlocker {
		return 0
	}
	indexes := &d.blockerIndexes[found.getSeverity()]
	if missingCount := int(found.subject) + 1 - len(*indexes); missingCount > 0 {
		*indexes = append(*indexes, make([]blockerIndex, missingCount)...)
	}
	index := &(*indexes)[found.subject]
	if *index == 0 {
		*index = blockerIndex(len(d.blockers))
		d.blockers = append(d.blockers, blocker{blockerKey: found, instance: instance})
		d.blockerCounts = append(d.blockerCounts, blockerCount{repairCost: uint8(found.getRepairCost())})
	}
	return *index
}

func (d *Diagnosis) diagnoseRefusal(id region.ServiceID) {
	index := d.internBlocker(blockerKey{cycle, true, uint32(d.cycles.findRepresentative(id))}, 0)
	for _, instance := range d.plan.Services[id].Instances {
		if !d.state.ReadySet().IsReady(instance) {
			d.groupNumbers[instance] = 1
			d.blockers[index].instanceCount++
		}
	}
	d.services[id].blocker, d.services[id].groups = index, []instanceGroup{{blocker: index}}
	d.blockers[index].serviceCount++
}

// diagnoseService needs the diagnoses of the service's dependencies.
func (d *Diagnosis) diagnoseService(id region.ServiceID) {
	service, result := &d.plan.Services[id], &d.services[id]
	if len(service.Instances) == 0 {
		result.blocker = d.internBlocker(blockerKey{noInstances, true, uint32(id)}, 0)
		d.blockers[result.blocker].serviceCount++
		return
	}
	if d.isComplete(id) {
		return
	}
	for index := range result.closedEdges {
		edge := &result.closedEdges[index]
		result.gate = d.chooseWorse(result.gate, wait{blocker: d.services[edge.To].blocker, edge: edge}, service.Instances[0])
	}
	found := d.diagnoseGroups(result)
	result.blocker = d.chooseServiceBlocker(found, result.missingCount)
	for _, index := range found {
		d.blockerCounts[index].current = 0
	}
	if result.blocker != 0 {
		result.instance = result.groups[slices.IndexFunc(result.groups, func(group instanceGroup) bool { return group.blocker == result.blocker })].first
		d.attachGroupMembers(id)
		if service.GetLossPolicy() != manifest.ReplaceNever {
			d.diagnoseReplacements(id)
		}
		d.blockers[result.blocker].serviceCount++
	}
}

// diagnoseGroups sets the blockers of a service's groups, and their current counts. It returns each of those
// blockers once, in a slice that the next call overwrites.
func (d *Diagnosis) diagnoseGroups(service *serviceWait) []blockerIndex {
	localWaits, found := d.resolveLocalWaits(service.localWaits), d.foundBuffer[:0]
	for i := range service.groups {
		group, localCount := &service.groups[i], 0
		for localCount < len(localWaits) && localWaits[localCount].instance == group.first {
			localCount++
		}
		check := group.instanceCheck
		if check.flags&isBooting != 0 {
			check = d.getCheck(group.first)
		}
		worst := d.findWait(group.first, check, service, localWaits[:localCount])
		if own := check.getOwnKey(); own.isOverdue || own.isOrder() || slices.ContainsFunc(localWaits[:localCount], d.needsOperator) {
			service.stalledCount += int(group.count)
		}
		group.blocker, group.isPerMachine, localWaits = worst.blocker, check.flags&isBooting != 0 && worst.edge == nil, localWaits[localCount:]
		count := &d.blockerCounts[group.blocker]
		if count.current == 0 {
			found = append(found, group.blocker)
		}
		count.current += group.count
		if !group.isPerMachine {
			count.total += group.count
		}
	}
	service.localWaits, d.foundBuffer = nil, found
	return found
}

// countMissing returns how many more ready instances the min_ready of a service needs.
func (d *Diagnosis) countMissing(id region.ServiceID) int {
	return d.state.GetMinReady(id) - d.state.ReadySet().CountReady(id)
}

// chooseServiceBlocker returns the last of found that missingCount instances need, by repair cost and then by position:
// min_ready is reached through the instances whose blockers are the cheapest to remove.
func (d *Diagnosis) chooseServiceBlocker(found []blockerIndex, missingCount int) (chosen blockerIndex) {
	// There are few distinct costs, and sorting found would take longer than a pass for each.
	for cost := uint8(0); missingCount > 0 && cost != math.MaxUint8; {
		nextCost := uint8(math.MaxUint8)
		for _, index := range found {
			if count := &d.blockerCounts[index]; count.repairCost > cost {
				nextCost = min(nextCost, count.repairCost)
			} else if count.repairCost == cost && missingCount > 0 {
				chosen, missingCount = index, missingCount-int(count.current)
			}
		}
		cost = nextCost
	}
	return chosen
}

// attachGroupMembers moves the members that could start, were it not for the others, to the blocker of their start_together service.
func (d *Diagnosis) attachGroupMembers(id region.ServiceID) {
	if d.state.CountMissingMembers(id) == 0 {
		return
	}
	service := &d.services[id]
	for i := range service.groups {
		if members := &service.groups[i]; d.blockers[members.blocker].kind == nextWave {
			d.blockers[members.blocker].instanceCount -= int(members.count)
			members.blocker = service.blocker
			d.blockers[members.blocker].instanceCount += int(members.count)
		}
	}
}

// findWait returns the most serious blocker of an instance of service, which must be admitted and not ready.
func (d *Diagnosis) findWait(id region.InstanceID, check instanceCheck, service *serviceWait, localWaits []localWait) wait {
	own := check.getOwnKey()
	worst := wait{blocker: d.internBlocker(own, id)}
	if check.flags&ignoresDependencies != 0 {
		return worst
	}
	if d.blockers[service.gate.blocker].getSeverity() > own.getSeverity() {
		worst = service.gate
	}
	for _, local := range localWaits {
		worst = d.chooseWorse(worst, wait{local.blocker, service.localEdges[local.edgeIndex], local.dependency}, id)
	}
	if worst.blocker == 0 { // so no edge is closed, and the check is about capacity
		return wait{blocker: d.internBlocker(check.getKey(), id)}
	}
	return worst
}

// chooseWorse returns the more serious of two waits of instance. other must have an edge. A soft edge
// passes on no abnormal blocker, because soft_timeout ends that wait.
func (d *Diagnosis) chooseWorse(current, other wait, instance region.InstanceID) wait {
	if other.edge.Soft && d.blockers[other.blocker].isAbnormal() {
		other.blocker = d.internBlocker(blockerKey{softDependency, false, uint32(other.edge.From)}, instance)
	}
	if d.blockers[other.blocker].getSeverity() > d.blockers[current.blocker].getSeverity() {
		return other
	}
	return current
}

// markStalls exempts the dead machines and broken instances that any large region has: those that
// keep no service below min_ready, while they are fenced or within the 1% that serving does not need.
func (d *Diagnosis) markStalls() {
	overdueCount := 0
	for _, found := range d.blockers {
		if found.isOverdue && !d.isFenced(&found) {
			overdueCount += found.instanceCount
		}
	}
	isTolerable := float64(overdueCount) <= (1-forecast.ServingRatio)*float64(d.region.Total)
	for index := range d.blockers {
		found := &d.blockers[index]
		isExempt := isTolerable && found.isBreakage() || d.isFenced(found)
		found.isStall = found.isOverdue && (found.serviceCount > 0 || found.instanceCount > 0 && !isExempt)
	}
}

func (d *Diagnosis) isFenced(found *blocker) bool {
	return found.isOutage() && d.state.GetMachine(d.plan.Instances[found.instance].Machine).IsFenced
}
