package inspect

import (
	"slices"

	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// groupCacheSize is above the number of leaf domains of the largest region, each of which may be a blocker.
const groupCacheSize = 4096

type checkFlags uint8

const (
	// isAboutCapacity means that the instance has no blocker of its own, and that the check holds its findCapacityBlocker.
	isAboutCapacity checkFlags = 1 << iota
	// ignoresDependencies means that the instance runs already, or is under an order.
	ignoresDependencies
	// expectsReplacement is the result of isReplacementExpected.
	expectsReplacement
	// hasLocalWaits means that serviceWait.localWaits has the instance, which then shares its group with no other.
	hasLocalWaits
	// isBooting means a darkMachine that is not overdue. The subject is 0, so that one group holds all such machines.
	isBooting
)

// instanceCheck is the part of an instance's diagnosis that needs no other service's.
type instanceCheck struct {
	// These are the fields of a blockerKey, whose padding holds the flags.
	kind      blockerKind
	isOverdue bool
	flags     checkFlags
	subject   uint32
}

func (c instanceCheck) getKey() blockerKey { return blockerKey{c.kind, c.isOverdue, c.subject} }

// getOwnKey returns the result of findOwnBlocker.
func (c instanceCheck) getOwnKey() blockerKey {
	if c.flags&isAboutCapacity != 0 {
		return blockerKey{}
	}
	return c.getKey()
}

// instanceGroup stands for instances of one service that are not ready and have the same check, and so the same blocker.
// Workers form the groups in parallel. The one pass that must follow the order of dependencies then visits no instance.
type instanceGroup struct {
	instanceCheck
	first   region.InstanceID
	count   int32
	blocker blockerIndex
	// isPerMachine means that blocker is the booting machine of first, and that each other instance waits for its own.
	isPerMachine bool
}

// groupNumber is 1 plus an index into serviceWait.groups, or 0 for an instance that is ready or removed.
type groupNumber uint32

// groupBuilder collects the groups of one service at a time, in the order of their first instances.
type groupBuilder struct {
	groups []instanceGroup
	// recentIndexes is a cache, by a hash of the check. A collision only makes two groups of one.
	recentIndexes [groupCacheSize]uint32
}

func (b *groupBuilder) addInstance(id region.InstanceID, check instanceCheck) groupNumber {
	index := &b.recentIndexes[(check.subject+uint32(check.getKey().getSeverity())*1021+uint32(check.flags)*251)%groupCacheSize]
	if int(*index) >= len(b.groups) || b.groups[*index].instanceCheck != check || check.flags&hasLocalWaits != 0 {
		*index, b.groups = uint32(len(b.groups)), append(b.groups, instanceGroup{instanceCheck: check, first: id})
	}
	b.groups[*index].count++
	return groupNumber(*index + 1)
}

func (s *serviceWait) getGroup(number groupNumber) *instanceGroup { return &s.groups[number-1] }

// getInstanceBlocker returns 0 for an instance that is ready or removed.
func (d *Diagnosis) getInstanceBlocker(id region.InstanceID) blockerIndex {
	if d.groupNumbers[id] == 0 {
		return 0
	}
	placement := &d.plan.Instances[id]
	group := d.services[placement.Service].getGroup(d.groupNumbers[id])
	if group.isPerMachine {
		return d.blockerIndexes[darkMachine][placement.Machine]
	}
	return group.blocker
}

// getCheck takes an instance that is not ready.
func (d *Diagnosis) getCheck(id region.InstanceID) instanceCheck {
	placement := &d.plan.Instances[id]
	check := d.services[placement.Service].getGroup(d.groupNumbers[id]).instanceCheck
	if check.flags&isBooting != 0 {
		check.subject = uint32(placement.Machine)
	}
	return check
}

func (d *Diagnosis) isComplete(id region.ServiceID) bool {
	return d.byService[id].Ready == len(d.plan.Services[id].Instances)
}

// checkInstances forms the groups of the admitted services.
func (d *Diagnosis) checkInstances() {
	// checkGroup modifies the state, so it cannot run beside the workers.
	for id := range region.ServiceID(len(d.services)) {
		if d.state.CountMissingMembers(id) > 0 && d.plan.Services[id].Admission == plan.Admitted {
			d.services[id].groupRejection = d.checkGroup(id)
		}
	}
	parallel.Map(d.shards, func(services []region.ServiceID) struct{} {
		var builder groupBuilder
		for _, id := range services {
			if d.plan.Services[id].Admission == plan.Admitted && !d.isComplete(id) {
				d.checkService(id, &builder)
			}
		}
		return struct{}{}
	})
}

// hasBlocker reports whether diagnoseService will find a blocker for an admitted service.
func (d *Diagnosis) hasBlocker(id region.ServiceID) bool {
	return d.countMissing(id) > 0 && !d.isComplete(id) || len(d.plan.Services[id].Instances) == 0
}

func (d *Diagnosis) checkService(id region.ServiceID, builder *groupBuilder) {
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
	if len(result.closedEdges) == 0 {
		result.unheardDependency = d.findUnheardDependency(id)
	}
	// A plan change may have made it replace: never while its replacement runs.
	result.mustNotRunTwice = service.GetLossPolicy() == manifest.ReplaceAfterFence || len(d.state.ListServiceReplacements(id)) > 0 || d.state.MayLackPlanVersions()
	result.missingCount = d.countMissing(id)
	isReplaceable := service.GetLossPolicy() != manifest.ReplaceNever
	for instance := range ledger.PrefetchMachines(d.state, service.Instances, d.machines) {
		if !d.state.ReadySet().IsReady(instance) {
			d.groupNumbers[instance] = builder.addInstance(instance, d.checkInstance(instance, result, isReplaceable))
		}
	}
	result.groups, builder.groups = slices.Clone(builder.groups), builder.groups[:0]
}

func (d *Diagnosis) checkInstance(id region.InstanceID, service *serviceWait, isReplaceable bool) instanceCheck {
	machine := d.plan.Instances[id].Machine
	found, flags, isConfirmed := d.findOwnBlocker(id), checkFlags(0), d.state.ReadySet().IsConfirmed(machine)
	switch {
	case isConfirmed && d.state.GetInstance(id).Phase.IsOpen() || found.isOrder():
		flags |= ignoresDependencies
	case isConfirmed && len(service.localEdges) > 0:
		if waits := d.appendLocalWaits(service.localWaits, id, service); len(waits) > len(service.localWaits) {
			service.localWaits, flags = waits, flags|hasLocalWaits
		}
	case isReplaceable && found.isOutage() && d.isReplacementExpected(id, found):
		flags |= expectsReplacement
	case found.isBooting():
		found.subject, flags = 0, isBooting
	}
	if found.kind == noBlocker && len(service.closedEdges) == 0 {
		found, flags = d.findCapacityBlocker(id), flags|isAboutCapacity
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
		waits[index].blocker = d.getInstanceBlocker(waits[index].dependency)
	}
	return waits
}

// countInstances returns how many instances of the service are not ready, and have a check that matches.
func (s *serviceWait) countInstances(matches func(instanceCheck) bool) (count int) {
	for i := range s.groups {
		if matches(s.groups[i].instanceCheck) {
			count += int(s.groups[i].count)
		}
	}
	return count
}

// listInstances returns the instances that serviceWait.countInstances counts.
func (d *Diagnosis) listInstances(id region.ServiceID, matches func(instanceCheck) bool) []region.InstanceID {
	service := &d.services[id]
	count := service.countInstances(matches)
	listed := make([]region.InstanceID, 0, count)
	for _, instance := range d.plan.Services[id].Instances {
		if len(listed) == count {
			break
		}
		if number := d.groupNumbers[instance]; number != 0 && matches(service.getGroup(number).instanceCheck) {
			listed = append(listed, instance)
		}
	}
	return listed
}

// needsOperator takes a result of resolveLocalWaits.
func (d *Diagnosis) needsOperator(wait localWait) bool {
	found := &d.blockers[wait.blocker]
	return found.isOverdue || found.isOrder()
}
