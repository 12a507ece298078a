package inspect

import (
	"cmp"
	"slices"
	"sync"

	"lumen.example/lumen.git/client"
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
	census
	machines []machineSummary

	blockers []blocker // the first stands for no obstacle
	// blockerIndexes is indexed by severity, then by subject.
	blockerIndexes   [2 * obstacleKindCount][]blockerIndex
	instanceBlockers []blockerIndex
	services         []serviceWait

	getPrediction   func() *forecast.Prediction
	getProgress     func() *client.Progress
	getCycles       func() client.Cycles
	getDestinations func() []region.MachineID
}

type blockerIndex int32

// blocker is an obstacle with the work that waits behind it.
type blocker struct {
	obstacle
	// instance is one that the obstacle delays directly, unless the kind is cycle or noInstances.
	instance                    region.InstanceID
	serviceCount, instanceCount int
	isStall                     bool
	similarCount                int // of the blockers that mergeSimilarBlockers has added
	uncountedInstanceCount      int // of the service that is being diagnosed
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

	gate           wait
	localEdges     []*plan.Edge
	groupRejection ledger.Rejection

	// replacement is nil unless min_ready rests on replacements.
	replacement *replacementWait
	// isBehindReplacement means that blocker delays a replacement, and not instance.
	isBehindReplacement bool
	mustNotRunTwice     bool
}

// Diagnose consumes a filled capture.
func Diagnose(capture *Capture) *Diagnosis {
	state := capture.ledger
	compiled := state.Plan()
	d := &Diagnosis{
		capture: capture, state: state, plan: compiled, cycles: newCycleIndex(compiled), blockers: make([]blocker, 1),
		instanceBlockers: make([]blockerIndex, len(compiled.Instances)), services: make([]serviceWait, len(compiled.Services)),
	}
	d.getPrediction, d.getProgress = sync.OnceValue(d.predictRecovery), sync.OnceValue(d.summarizeProgress)
	d.getDestinations, d.getCycles = sync.OnceValue(d.sortDestinations), sync.OnceValue(d.findCycles)
	d.takeCensus()
	d.summarizeMachines()
	for id := range region.ServiceID(len(compiled.Services)) {
		if admission := compiled.Services[id].Admission; admission == plan.Refused || admission == plan.Blocked {
			d.diagnoseRefusal(id)
		}
	}
	for _, id := range compiled.Order {
		d.diagnoseService(id)
	}
	d.markStalls()
	return d
}

// State returns the ledger that was diagnosed. The caller must not modify it.
func (d *Diagnosis) State() *ledger.State { return d.state }

// internBlocker modifies the Diagnosis only the first time that it sees an obstacle, which is within Diagnose.
func (d *Diagnosis) internBlocker(found obstacle, instance region.InstanceID) blockerIndex {
	if found.kind == noObstacle {
		return 0
	}
	indexes := &d.blockerIndexes[found.getSeverity()]
	if missingCount := int(found.subject) + 1 - len(*indexes); missingCount > 0 {
		*indexes = append(*indexes, make([]blockerIndex, missingCount)...)
	}
	index := &(*indexes)[found.subject]
	if *index == 0 {
		*index = blockerIndex(len(d.blockers))
		d.blockers = append(d.blockers, blocker{obstacle: found, instance: instance})
	}
	return *index
}

func (d *Diagnosis) diagnoseRefusal(id region.ServiceID) {
	index := d.internBlocker(obstacle{cycle, true, uint32(d.cycles.findRepresentative(id))}, 0)
	for _, instance := range d.plan.Services[id].Instances {
		if !d.state.ReadySet().IsReady(instance) {
			d.instanceBlockers[instance] = index
			d.blockers[index].instanceCount++
		}
	}
	d.services[id].blocker = index
	d.blockers[index].serviceCount++
}

// diagnoseService needs the diagnoses of the service's dependencies.
func (d *Diagnosis) diagnoseService(id region.ServiceID) {
	service, result := &d.plan.Services[id], &d.services[id]
	if len(service.Instances) == 0 {
		result.blocker = d.internBlocker(obstacle{noInstances, true, uint32(id)}, 0)
		d.blockers[result.blocker].serviceCount++
		return
	}
	if d.byService[id].Ready == len(service.Instances) {
		return
	}
	d.diagnoseGate(id)
	// A plan change may have made it replace: never while its replacement runs.
	result.mustNotRunTwice = service.GetLossPolicy() == manifest.ReplaceAfterFence || len(d.state.ListServiceReplacements(id)) > 0
	var found []blockerIndex
	for _, instance := range service.Instances {
		if d.state.ReadySet().IsReady(instance) {
			continue
		}
		index := d.findWait(instance).blocker
		d.instanceBlockers[instance] = index
		if d.blockers[index].uncountedInstanceCount++; d.blockers[index].uncountedInstanceCount == 1 {
			found = append(found, index)
		}
	}

	// min_ready is reached through the instances whose obstacles are the cheapest to remove.
	slices.SortStableFunc(found, func(a, b blockerIndex) int {
		return cmp.Compare(d.blockers[a].getRepairCost(), d.blockers[b].getRepairCost())
	})
	missingCount := d.state.GetMinReady(id) - d.state.ReadySet().CountReady(id)
	for _, index := range found {
		counted := &d.blockers[index]
		if missingCount > 0 {
			result.blocker = index
		}
		missingCount -= counted.uncountedInstanceCount
		counted.instanceCount, counted.uncountedInstanceCount = counted.instanceCount+counted.uncountedInstanceCount, 0
	}
	if result.blocker != 0 {
		result.instance = service.Instances[slices.IndexFunc(service.Instances, func(instance region.InstanceID) bool {
			return d.instanceBlockers[instance] == result.blocker
		})]
		d.attachGroupMembers(id)
		if service.GetLossPolicy() != manifest.ReplaceNever {
			d.diagnoseReplacements(id)
		}
		d.blockers[result.blocker].serviceCount++
	}
}

// attachGroupMembers moves the members that could start, were it not for the others, to the group's blocker.
func (d *Diagnosis) attachGroupMembers(id region.ServiceID) {
	if d.state.CountMissingMembers(id) == 0 {
		return
	}
	for _, instance := range d.plan.Services[id].Instances {
		if own := &d.blockers[d.instanceBlockers[instance]]; own.kind == nextWave {
			own.instanceCount--
			d.instanceBlockers[instance] = d.services[id].blocker
			d.blockers[d.services[id].blocker].instanceCount++
		}
	}
}

func (d *Diagnosis) diagnoseGate(id region.ServiceID) {
	service, result := &d.plan.Services[id], &d.services[id]
	for _, edgeID := range service.Dependencies {
		switch edge := &d.plan.Edges[edgeID]; {
		case !d.isEdgeInForce(edgeID):
		case edge.MachineScope:
			result.localEdges = append(result.localEdges, edge)
		default:
			result.gate = d.chooseWorse(result.gate, wait{blocker: d.services[edge.To].blocker, edge: edge}, service.Instances[0])
		}
	}
	if result.gate.blocker == 0 {
		result.groupRejection = d.checkGroup(id)
	}
}

// findWait returns the most serious obstacle of an admitted instance that is not ready.
func (d *Diagnosis) findWait(id region.InstanceID) wait {
	placement := &d.plan.Instances[id]
	service, isConfirmed := &d.services[placement.Service], d.state.ReadySet().IsConfirmed(placement.Machine)
	worst := wait{blocker: d.internBlocker(d.findOwnObstacle(id), id)}
	if isConfirmed && d.state.GetInstance(id).Phase.IsOpen() || d.blockers[worst.blocker].isOrder() {
		return worst
	}
	if d.blockers[service.gate.blocker].getSeverity() > d.blockers[worst.blocker].getSeverity() {
		worst = service.gate
	}
	for _, edge := range service.localEdges {
		if !isConfirmed || !d.machines[placement.Machine].lacksLocalDependency {
			break
		}
		for _, local := range d.plan.ListLocalInstances(placement.Machine, edge.To) {
			worst = d.chooseWorse(worst, wait{d.instanceBlockers[local], edge, local}, id)
		}
	}
	if worst.blocker == 0 {
		return wait{blocker: d.internBlocker(d.findCapacityObstacle(id), id)}
	}
	return worst
}

// chooseWorse returns the more serious of two waits of instance. other must have an edge. A soft edge
// passes on no abnormal obstacle, because soft_timeout ends that wait.
func (d *Diagnosis) chooseWorse(current, other wait, instance region.InstanceID) wait {
	if other.edge.Soft && d.blockers[other.blocker].isAbnormal() {
		other.blocker = d.internBlocker(obstacle{softDependency, false, uint32(other.edge.From)}, instance)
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
