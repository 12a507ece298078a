package drill

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// servingState says whether an instance or a service can serve its dependents.
type servingState uint8

// Only a loss blocks dependents, so the table's lag behind the processes delays no ordinary start.
const (
	neverServed servingState = iota
	serving
	lost
)

func (s *servingState) update(isServing bool) (hasLossChanged bool) {
	previous := *s
	if isServing {
		*s = serving
	} else if previous == serving {
		*s = lost
	}
	return (previous == lost) != (*s == lost)
}

// dependencyState is what really serves, from which the table's flags for gone dependencies follow.
type dependencyState struct {
	instances     region.InstanceTable[servingState]
	services      []servingState
	servingCounts []int // by service
	// loweredMinReadies holds what an operator has stated that a service's dependents need. That stays true.
	loweredMinReadies map[region.ServiceID]int
}

// followDependencies extends the state to the present plan, whose edges may differ.
func (t *instanceTracker) followDependencies() {
	state := &t.dependencies
	state.instances.Extend(len(t.plan.Instances))
	state.services = append(state.services, make([]servingState, len(t.plan.Services)-len(state.services))...)
	state.servingCounts = append(state.servingCounts, make([]int, len(t.plan.Services)-len(state.servingCounts))...)
	for id := range region.ServiceID(len(t.plan.Services)) {
		state.services[id].update(t.isServiceServing(id))
	}
	for id := range region.ServiceID(len(t.plan.Services)) {
		t.storeServiceBlock(id)
	}
	for id := range region.InstanceID(len(t.plan.Instances)) {
		if t.table.GetInstance(id).IsBlocked.Load() {
			t.storeInstanceBlock(id)
		}
	}
}

func (t *instanceTracker) isServiceServing(id region.ServiceID) bool {
	count, lowered := t.dependencies.servingCounts[id], t.dependencies.loweredMinReadies[id]
	return count >= t.plan.Services[id].MinReady || lowered > 0 && count >= lowered
}

// lowerMinReady lets the fakes that wait for a service go on with count instances of it.
func (t *instanceTracker) lowerMinReady(now clock.Instant, id region.ServiceID, count int) {
	state := &t.dependencies
	if t.table == nil || count >= cmp.Or(state.loweredMinReadies[id], t.plan.Services[id].MinReady) {
		return
	}
	if state.loweredMinReadies == nil {
		state.loweredMinReadies = map[region.ServiceID]int{}
	}
	state.loweredMinReadies[id] = count
	if t.starts != nil {
		t.starts.LowerMinReady(now, id, count)
	}
	t.followDependencies()
}

func (t *instanceTracker) setServing(now clock.Instant, id region.InstanceID, isServing bool) {
	state, placement := &t.dependencies, t.getPlacement(id)
	if t.table == nil || isServing == (*state.instances.Get(id) == serving) {
		return
	}
	if state.instances.Get(id).update(isServing) {
		for _, hosted := range t.listHosted(placement.Machine) {
			t.storeInstanceBlock(hosted)
		}
	}
	change := -1
	if isServing {
		change = 1
	}
	state.servingCounts[placement.Service] += change
	if t.starts != nil {
		t.starts.AddReady(now, placement.Service, change)
	}
	if service := &t.plan.Services[placement.Service]; state.services[placement.Service].update(t.isServiceServing(placement.Service)) {
		for _, edge := range service.Dependents {
			t.storeServiceBlock(t.plan.Edges[edge].From)
		}
	}
}

func (t *instanceTracker) storeServiceBlock(id region.ServiceID) {
	isBlocked := false
	for _, edgeID := range t.plan.Services[id].Dependencies {
		edge := t.plan.Edges[edgeID]
		isBlocked = isBlocked || !edge.Soft && !edge.MachineScope && t.dependencies.services[edge.To] == lost
	}
	t.table.Services[id].IsBlocked.Store(isBlocked)
}

func (t *instanceTracker) storeInstanceBlock(id region.InstanceID) {
	isBlocked, isLost := false, func(local region.InstanceID) bool { return t.dependencies.instances.Declared[local] == lost }
	for _, edgeID := range t.plan.GetService(id.Original()).Dependencies {
		edge := t.plan.Edges[edgeID]
		isBlocked = isBlocked || !edge.Soft && edge.MachineScope && slices.ContainsFunc(t.plan.ListLocalInstances(t.getPlacement(id).Machine, edge.To), isLost)
	}
	t.table.GetInstance(id).IsBlocked.Store(isBlocked)
}
