package emulation

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// dependencyTracker holds what really serves, whatever the ledger has recorded.
type dependencyTracker struct {
	services []serviceDependencies // indexed by region.ServiceID
	// waiters may also hold instances that have stopped waiting.
	waiters map[dependency][]region.InstanceID
}

// serviceDependencies has the weakest requirements of any plan so far: a plan change does not alter a
// program that was granted before it.
type serviceDependencies struct {
	hardEdges              []plan.Edge
	minReady, servingCount int
	failsProbes            bool // because of a collapse
}

// dependency is a service in the whole region, or on one machine.
type dependency struct {
	service region.ServiceID
	machine region.MachineID
	isLocal bool
}

func (t *dependencyTracker) followPlan(next *plan.Plan, reused []region.ServiceID) {
	t.waiters = map[dependency][]region.InstanceID{}
	for id := range next.Services {
		var hardEdges []plan.Edge
		for _, edgeID := range next.Services[id].Dependencies {
			if edge := next.Edges[edgeID]; !edge.Soft {
				hardEdges = append(hardEdges, edge)
			}
		}
		added := serviceDependencies{hardEdges: hardEdges, minReady: next.Services[id].MinReady}
		if id == len(t.services) {
			t.services = append(t.services, added)
			continue
		} else if slices.Contains(reused, region.ServiceID(id)) {
			t.services[id] = added
			continue
		}
		known := &t.services[id]
		known.hardEdges = slices.DeleteFunc(known.hardEdges, func(edge plan.Edge) bool { return !slices.Contains(hardEdges, edge) })
		known.minReady = min(known.minReady, next.Services[id].MinReady)
	}
}

// LowerMinReady makes an operator's statement true that the dependents of a service work with count instances of it.
func (e *Emulator) LowerMinReady(now clock.Instant, id region.ServiceID, count int) {
	service := &e.dependencies.services[id]
	service.minReady = min(service.minReady, count)
	if e.starts != nil {
		e.starts.LowerMinReady(now, id, count)
	}
	e.retryWaiters(now, dependency{service: id})
}

// AwaitsDependency reports whether the process of instance would be ready if a hard dependency were not gone.
func (e *Emulator) AwaitsDependency(instance region.InstanceID) bool {
	return e.processes.Get(instance).awaitsDependency
}

// SetForeign says whether the region's normal scheduler runs a ready process of instance.
func (e *Emulator) SetForeign(now clock.Instant, instance region.InstanceID, isRunning bool) {
	wasServing := e.processes.Get(instance).isServing()
	e.processes.Get(instance).isForeign = isRunning
	e.updateServingCount(now, instance, wasServing)
}

// isServing is also true for a process that fails its probes in a collapse: the starts of its dependents only slow down.
func (p *process) isServing() bool {
	return (p.phase.IsReady() || p.phase.IsUnready()) && p.hangCount == 0 || p.isForeign
}

func (e *Emulator) findMissingDependency(instance region.InstanceID) (missing dependency, isMissing bool) {
	placement := e.GetPlacement(instance)
	isGone := func(id region.InstanceID) bool { return !e.processes.Get(id).isServing() }
	for _, edge := range e.dependencies.services[placement.Service].hardEdges {
		if target := &e.dependencies.services[edge.To]; !edge.MachineScope && target.servingCount < target.minReady {
			return dependency{service: edge.To}, true
		}
		if edge.MachineScope && slices.ContainsFunc(e.config.Plan.ListLocalInstances(placement.Machine, edge.To), isGone) {
			return dependency{edge.To, placement.Machine, true}, true
		}
	}
	return dependency{}, false
}

// updateServingCount follows a change of the process of instance, and retries the starts that wait for it.
func (e *Emulator) updateServingCount(now clock.Instant, instance region.InstanceID, wasServing bool) {
	if e.processes.Get(instance).isServing() == wasServing {
		return
	}
	placement := e.GetPlacement(instance)
	service := &e.dependencies.services[placement.Service]
	change := 1
	if wasServing {
		change = -1
	}
	service.servingCount += change
	if e.starts != nil {
		e.starts.AddReady(now, placement.Service, change)
	}
	if wasServing {
		return
	}
	if service.servingCount >= service.minReady {
		e.retryWaiters(now, dependency{service: placement.Service})
	}
	e.retryWaiters(now, dependency{placement.Service, placement.Machine, true})
}

func (e *Emulator) retryWaiters(now clock.Instant, returned dependency) {
	for _, waiter := range e.dependencies.waiters[returned] {
		if e.processes.Get(waiter).awaitsDependency {
			e.setTimer(now, waiter, startFinished, 0)
		}
	}
	delete(e.dependencies.waiters, returned)
}
