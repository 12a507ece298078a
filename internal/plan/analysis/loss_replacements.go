package analysis

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// spareCapacity decides, for one batch of losses, whether the surviving machines can take replacements. It checks
// the slots of a pool for all services together, and ports and local dependencies for each service alone.
type spareCapacity struct {
	compiled *plan.Plan
	pools    []*pool    // by machine
	lost     []lossMask // by machine
	ports    [][]uint16 // by machine; unlike the rows of its instances, they are adjacent in memory
	hosts    map[hostKey]*hostSearch
	losses   []Loss
}

type pool struct {
	machines  []region.MachineID // those with a slot
	slotCount int
	usedSlots [lossBatchSize + 1]int // by loss: lost or taken
}

type hostKey struct {
	service region.ServiceID
	pool    *pool
	port    uint16
}

// hostSearch holds the suitable machines among the first scannedCount of a pool.
type hostSearch struct {
	suitable     []region.MachineID
	scannedCount int
}

func newSpareCapacity(compiled *plan.Plan) *spareCapacity {
	c := &spareCapacity{compiled: compiled, lost: make([]lossMask, len(compiled.Machines)), hosts: map[hostKey]*hostSearch{}}
	c.ports = column.Map(compiled.Machines, func(machine plan.Machine) []uint16 { return make([]uint16, 0, len(machine.Instances)) })
	for _, instance := range compiled.Instances {
		c.ports[instance.Machine] = append(c.ports[instance.Machine], instance.Port)
		if port := compiled.Services[instance.Service].ProbePort; port != 0 {
			c.ports[instance.Machine] = append(c.ports[instance.Machine], port)
		}
	}
	byName := map[string]*pool{}
	for id := range region.MachineID(len(compiled.Machines)) {
		machine := &compiled.Machines[id]
		if byName[machine.Pool] == nil {
			byName[machine.Pool] = &pool{}
		}
		own := byName[machine.Pool]
		c.pools = append(c.pools, own)
		if machine.SpareSlots > 0 {
			own.machines, own.slotCount = append(own.machines, id), own.slotCount+machine.SpareSlots
		}
	}
	return c
}

func (c *spareCapacity) beginBatch(losses []Loss) {
	// A replacement takes a slot only in the pool of a lost machine.
	for _, loss := range c.losses {
		for _, id := range loss.machines {
			c.lost[id] = 0
			clear(c.pools[id].usedSlots[:])
		}
	}
	c.losses = append(c.losses[:0], losses...)
	for bit, loss := range losses {
		for _, id := range loss.machines {
			c.lost[id] |= 1 << bit
			c.pools[id].usedSlots[bit] += c.compiled.Machines[id].SpareSlots
		}
	}
}

// takeSlots reports whether count replacements of a service fit in the pool of one of its lost machines.
func (c *spareCapacity) takeSlots(service region.ServiceID, lostMachine region.MachineID, bit, count int) bool {
	original, own := c.compiled.Instances[c.compiled.ListLocalInstances(lostMachine, service)[0]], c.pools[lostMachine]
	if own.usedSlots[bit]+count > own.slotCount {
		return false
	}
	key := hostKey{service, own, original.Port}
	if c.hosts[key] == nil {
		c.hosts[key] = &hostSearch{}
	}
	search, missingCount := c.hosts[key], count
	for index := 0; missingCount > 0; index++ {
		for ; index == len(search.suitable) && search.scannedCount < len(own.machines); search.scannedCount++ {
			if machine := own.machines[search.scannedCount]; c.isSuitable(machine, original) {
				search.suitable = append(search.suitable, machine)
			}
		}
		if index == len(search.suitable) {
			return false
		}
		if host := search.suitable[index]; c.lost[host]&(1<<bit) == 0 && c.compiled.GetPorts(original) != (plan.Ports{}) {
			missingCount--
		} else if c.lost[host]&(1<<bit) == 0 {
			missingCount -= c.compiled.Machines[host].SpareSlots
		}
	}
	own.usedSlots[bit] += count
	return true
}

func (c *spareCapacity) isSuitable(host region.MachineID, original plan.Instance) bool {
	for _, port := range c.compiled.GetPorts(original) {
		if port != 0 && slices.Contains(c.ports[host], port) {
			return false
		}
	}
	_, lacksDependency := c.compiled.FindMissingLocalDependency(original, host)
	return !lacksDependency
}
