package inspect

import (
	"iter"
	"runtime"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// checksPerPrefetch keeps the prefetched rows within the first-level cache.
	checksPerPrefetch = 512
	// maxCachedBlockers is the number of blockers whose entries in blockerIndexes stay in a core's cache.
	maxCachedBlockers = 30_000
)

type checkFlags uint8

const (
	// isNotReady is set in every check but the zero one of a ready instance.
	isNotReady checkFlags = 1 << iota
	// isAboutCapacity means that the instance has no obstacle of its own, and that the check holds its findCapacityObstacle.
	isAboutCapacity
	// ignoresDependencies means that the instance runs already, or is under an order.
	ignoresDependencies
	// expectsReplacement is the result of isReplacementExpected.
	expectsReplacement
)

// instanceCheck is the part of an instance's diagnosis that needs no other service's. Workers compute it in parallel, so
// the one pass that must follow the order of dependencies reads 8 adjacent bytes for each instance.
type instanceCheck struct {
	// These are the fields of an obstacle, whose padding holds the flags.
	kind      obstacleKind
	isOverdue bool
	flags     checkFlags
	subject   uint32
}

func (c instanceCheck) getObstacle() obstacle { return obstacle{c.kind, c.isOverdue, c.subject} }

// getOwnObstacle returns the result of findOwnObstacle.
func (c instanceCheck) getOwnObstacle() obstacle {
	if c.flags&isAboutCapacity != 0 {
		return obstacle{}
	}
	return c.getObstacle()
}

func (d *Diagnosis) isComplete(id region.ServiceID) bool {
	return d.byService[id].Ready == len(d.plan.Services[id].Instances)
}

// checkInstances fills instanceChecks for the admitted services.
func (d *Diagnosis) checkInstances() {
	// checkGroup modifies the state, so it cannot run beside the workers.
	for id := range region.ServiceID(len(d.services)) {
		if d.state.CountMissingMembers(id) > 0 && d.plan.Services[id].Admission == plan.Admitted {
			d.services[id].groupRejection = d.checkGroup(id)
		}
	}
	parallel.Map(d.shards, func(services []region.ServiceID) struct{} {
		for _, id := range services {
			if d.plan.Services[id].Admission == plan.Admitted && !d.isComplete(id) {
				d.checkService(id)
			}
		}
		return struct{}{}
	})
}

// hasBlocker reports whether diagnoseService will find a blocker for an admitted service.
func (d *Diagnosis) hasBlocker(id region.ServiceID) bool {
	return d.countMissing(id) > 0 && !d.isComplete(id) || len(d.plan.Services[id].Instances) == 0
}

func (d *Diagnosis) checkService(id region.ServiceID) {
	service, result := &d.plan.Services[id], &d.services[id]
	for _, edgeID := range service.Dependencies {
		switch edge := &d.plan.Edges[edgeID]; {
		case !d.isEdgeInForce(edgeID):
		case edge.MachineScope:
			result.localEdges = append(result.localEdges, edge)
		case d.hasBlocker(edge.To):
			result.closedEdges = append(result.closedEdges, *edge)
		}
	}
	// A plan change may have made it replace: never while its replacement runs.
	result.mustNotRunTwice = service.GetLossPolicy() == manifest.ReplaceAfterFence || len(d.state.ListServiceReplacements(id)) > 0
	result.missingCount = d.countMissing(id)
	isReplaceable := service.GetLossPolicy() != manifest.ReplaceNever
	for instance := range ledger.PrefetchMachines(d.state, service.Instances, d.machines) {
		if !d.state.ReadySet().IsReady(instance) {
			d.instanceChecks[instance] = d.checkInstance(instance, result, isReplaceable)
		}
	}
}

func (d *Diagnosis) checkInstance(id region.InstanceID, service *serviceWait, isReplaceable bool) instanceCheck {
	machine := d.plan.Instances[id].Machine
	found, flags, isConfirmed := d.findOwnObstacle(id), isNotReady, d.state.ReadySet().IsConfirmed(machine)
	switch {
	case isConfirmed && d.state.GetInstance(id).Phase.IsOpen() || found.isOrder():
		flags |= ignoresDependencies
	case isConfirmed && len(service.localEdges) > 0:
		service.localWaits = d.appendLocalWaits(service.localWaits, id, service)
	case isReplaceable && found.isOutage() && d.isReplacementExpected(id, found):
		flags |= expectsReplacement
	}
	if found.kind == noObstacle && len(service.closedEdges) == 0 {
		found, flags = d.findCapacityObstacle(id), flags|isAboutCapacity
	}
	return instanceCheck{found.kind, found.isOverdue, flags, found.subject}
}

// localWait says that an edge with machine scope makes instance wait for dependency, which is not ready.
type localWait struct {
	instance, dependency region.InstanceID
	edgeIndex            int32        // in serviceWait.localEdges
	blocker              blockerIndex // of dependency, after resolveLocalWaits
}

func (d *Diagnosis) appendLocalWaits(waits []localWait, id region.InstanceID, service *serviceWait) []localWait {
	machine := d.plan.Instances[id].Machine
	if !d.state.ReadySet().IsConfirmed(machine) || !d.machines[machine].lacksLocalDependency {
		return waits
	}
	for index, edge := range service.localEdges {
		for _, dependency := range d.plan.ListLocalInstances(machine, edge.To) {
			if !d.state.ReadySet().IsRecorded(dependency) {
				waits = append(waits, localWait{instance: id, dependency: dependency, edgeIndex: int32(index)})
			}
		}
	}
	return waits
}

// resolveLocalWaits needs the diagnoses of the dependencies. In a loop of its own, its cache misses overlap.
func (d *Diagnosis) resolveLocalWaits(waits []localWait) []localWait {
	for index := range waits {
		waits[index].blocker = d.instanceBlockers[waits[index].dependency]
	}
	return waits
}

// prefetchChecks also loads the entries in blockerIndexes while those are many, as when each dark machine has one.
func (d *Diagnosis) prefetchChecks(instances []region.InstanceID) {
	column.Prefetch(d.instanceChecks, instances)
	if len(d.blockers) <= maxCachedBlockers {
		return
	}
	var loaded blockerIndex
	for _, id := range instances {
		check := d.instanceChecks[id]
		if indexes := d.blockerIndexes[check.getObstacle().getSeverity()]; int(check.subject) < len(indexes) {
			loaded |= indexes[check.subject]
		}
	}
	runtime.KeepAlive(loaded)
}

// scanChecks yields the instances of an admitted service that are not ready.
func (d *Diagnosis) scanChecks(id region.ServiceID) iter.Seq2[region.InstanceID, instanceCheck] {
	return func(yield func(region.InstanceID, instanceCheck) bool) {
		for chunk := range slices.Chunk(d.plan.Services[id].Instances, checksPerPrefetch) {
			d.prefetchChecks(chunk)
			for _, instance := range chunk {
				if check := d.instanceChecks[instance]; check.flags != 0 && !yield(instance, check) {
					return
				}
			}
		}
	}
}
