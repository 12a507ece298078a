package analysis

import (
	"iter"
	"math/bits"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// lossMask has one bit for each of the losses that are evaluated together. A loss is a set of
// machines that never boot.
type lossMask uint64

// The highest bit stands for the loss of no machine, which every other loss is compared with.
const (
	lossBatchSize          = 63
	baselineMask  lossMask = 1 << lossBatchSize
	allLossesMask          = ^lossMask(0)
)

func (m lossMask) iterateBits() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := m; rest != 0 && yield(bits.TrailingZeros64(uint64(rest))); {
			rest &= rest - 1
		}
	}
}

// classID indexes lossModel.classes. The class with a service's own ID has no local dependencies.
type classID uint32

// instanceClass holds the instances of one service that wait for the same classes on their own
// machines, and are therefore blocked by the same losses.
type instanceClass struct {
	service region.ServiceID
	size    int
	// The class waits for all that parent waits for, and for localDependency.
	parent, localDependency classID
	blocked                 lossMask
	lostInstances           []lostInstances
}

// lostInstances counts the instances of a class on the machines of one loss.
type lostInstances struct {
	bit, count int32
	machine    region.MachineID // the first of them
}

// lossModel finds the services that cannot reach min_ready without given machines. It follows hard
// edges, counts the replacements that need no operator, and ignores budgets.
type lossModel struct {
	compiled         *plan.Plan
	classes          []instanceClass
	serviceClasses   [][]classID          // by service; a parent precedes its children
	machineClasses   [][]classID          // by machine, one for each instance
	hardDependencies [][]region.ServiceID // by service, without machine scope
	hardDependents   [][]region.ServiceID // by service, of either scope
	// dirty marks the services to evaluate. The others keep the result of the previous batch.
	dirty []bool
	spare *spareCapacity
	// isProtected marks the services that are taken to lose no instance.
	isProtected []bool

	// The results of evaluateLosses, by service. A blocked service can start no instance at all.
	unserved, blocked []lossMask
}

func newLossModel(compiled *plan.Plan) *lossModel {
	serviceCount := len(compiled.Services)
	m := &lossModel{
		compiled:         compiled,
		classes:          make([]instanceClass, serviceCount),
		serviceClasses:   make([][]classID, serviceCount),
		machineClasses:   make([][]classID, len(compiled.Machines)),
		hardDependencies: make([][]region.ServiceID, serviceCount),
		hardDependents:   make([][]region.ServiceID, serviceCount),
		dirty:            slices.Repeat([]bool{true}, serviceCount),
		spare:            newSpareCapacity(compiled),
		isProtected:      make([]bool, serviceCount),
		unserved:         make([]lossMask, serviceCount),
		blocked:          make([]lossMask, serviceCount),
	}
	for _, id := range compiled.Order {
		m.classes[id].service = id
		m.serviceClasses[id] = []classID{classID(id)}
		for _, edgeID := range compiled.Services[id].Dependencies {
			edge := compiled.Edges[edgeID]
			if edge.Soft {
				continue
			}
			m.hardDependents[edge.To] = append(m.hardDependents[edge.To], id)
			if !edge.MachineScope {
				m.hardDependencies[id] = append(m.hardDependencies[id], edge.To)
			}
		}
	}
	for id := range compiled.Machines {
		m.machineClasses[id] = make([]classID, 0, len(compiled.Machines[id].Instances))
	}
	for id, class := range m.classifyInstances() {
		if instance := compiled.Instances[id]; compiled.Services[instance.Service].Admission == plan.Admitted {
			m.classes[class].size++
			m.machineClasses[instance.Machine] = append(m.machineClasses[instance.Machine], class)
		}
	}
	return m
}

// classifyInstances splits classes along each hard edge with machine scope, and returns the class
// of each instance.
func (m *lossModel) classifyInstances() []classID {
	compiled := m.compiled
	instanceClasses := make([]classID, len(compiled.Instances))
	for id, instance := range compiled.Instances {
		instanceClasses[id] = classID(instance.Service)
	}
	children := map[[2]classID]classID{}
	for _, target := range compiled.Order {
		var targetClasses map[region.MachineID]classID
		for _, edgeID := range compiled.Services[target].Dependents {
			edge := compiled.Edges[edgeID]
			if edge.Soft || !edge.MachineScope {
				continue
			}
			if targetClasses == nil {
				targetClasses = map[region.MachineID]classID{}
				for _, id := range compiled.Services[target].Instances {
					targetClasses[compiled.Instances[id].Machine] = instanceClasses[id]
				}
			}
			for _, id := range compiled.Services[edge.From].Instances {
				localDependency, found := targetClasses[compiled.Instances[id].Machine]
				if !found {
					continue
				}
				key := [2]classID{instanceClasses[id], localDependency}
				child, found := children[key]
				if !found {
					child = classID(len(m.classes))
					children[key] = child
					m.classes = append(m.classes, instanceClass{service: edge.From, parent: instanceClasses[id], localDependency: localDependency})
					m.serviceClasses[edge.From] = append(m.serviceClasses[edge.From], child)
				}
				instanceClasses[id] = child
			}
		}
	}
	return instanceClasses
}

// evaluateLosses sets unserved and blocked for up to lossBatchSize losses, in one graph traversal.
func (m *lossModel) evaluateLosses(losses []Loss) {
	m.spare.beginBatch(losses)
	for bit := range int32(len(losses)) {
		for _, machine := range losses[bit].machines {
			column.Prefetch(m.classes, m.machineClasses[machine])
			for _, id := range m.machineClasses[machine] {
				class := &m.classes[id]
				if last := len(class.lostInstances) - 1; last >= 0 && class.lostInstances[last].bit == bit {
					class.lostInstances[last].count++
				} else {
					class.lostInstances = append(class.lostInstances, lostInstances{bit, 1, machine})
					m.dirty[class.service] = true
				}
			}
		}
	}
	for _, id := range m.compiled.Order {
		if m.dirty[id] {
			m.evaluateService(id)
		}
	}
}

// evaluateService consumes the lostInstances of the service's classes.
func (m *lossModel) evaluateService(id region.ServiceID) {
	var gateClosed lossMask
	for _, dependency := range m.hardDependencies[id] {
		gateClosed |= m.unserved[dependency]
	}
	blocked, changed := allLossesMask, false
	for index, classID := range m.serviceClasses[id] {
		class := &m.classes[classID]
		previous := class.blocked
		class.blocked = gateClosed
		if index > 0 {
			class.blocked = m.classes[class.parent].blocked | m.classes[class.localDependency].blocked
		}
		changed = changed || class.blocked != previous
		if class.size > 0 {
			blocked &= class.blocked
		}
	}

	service := &m.compiled.Services[id]
	unserved, spareCount := blocked, int32(len(service.Instances)-service.MinReady)
	var missingCounts [lossBatchSize + 1]int32
	addMissing := func(bit int, count int32) {
		missingCounts[bit] += count
		if missingCounts[bit] > spareCount {
			unserved |= 1 << bit
		}
	}
	var lostByBit [lossBatchSize]lostInstances
	for _, classID := range m.serviceClasses[id] {
		class := &m.classes[classID]
		for bit := range (class.blocked &^ blocked).iterateBits() {
			addMissing(bit, int32(class.size))
		}
		for _, lost := range class.lostInstances {
			if class.blocked&(1<<lost.bit) == 0 && !m.isProtected[id] {
				addMissing(int(lost.bit), lost.count)
				lostByBit[lost.bit] = lostInstances{lost.bit, lostByBit[lost.bit].count + lost.count, lost.machine}
			}
		}
		class.lostInstances = class.lostInstances[:0]
	}
	if service.GetLossPolicy() != manifest.ReplaceNever {
		for bit := range (unserved &^ blocked &^ baselineMask).iterateBits() {
			lost, neededCount := lostByBit[bit], missingCounts[bit]-spareCount
			isPermitted := neededCount <= lost.count && (service.GetLossPolicy() == manifest.ReplaceAlways || m.compiled.CanQueryPower(lost.machine))
			if isPermitted && m.spare.takeSlots(id, lost.machine, bit, int(neededCount)) {
				unserved &^= 1 << bit
			}
		}
	}
	if changed || unserved != m.unserved[id] {
		for _, dependent := range m.hardDependents[id] {
			m.dirty[dependent] = true
		}
	}
	m.unserved[id], m.blocked[id] = unserved, blocked
	// A result that may rest on lostInstances is not valid for the next batch.
	m.dirty[id] = unserved != blocked
}

// getCauses returns the losses that leave a service unserved, unless it is so without any loss.
func (m *lossModel) getCauses(id region.ServiceID) lossMask {
	if m.unserved[id]&baselineMask != 0 {
		return 0
	}
	return m.unserved[id]
}
