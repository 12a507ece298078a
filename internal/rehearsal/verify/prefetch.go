package verify

import (
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// prefetcher loads the rows that a batch of events will need into the CPU cache. Consecutive events concern
// unrelated instances, so the checker would otherwise wait for each miss in turn. It changes no verdict.
type prefetcher struct {
	instances []region.InstanceID
	services  []region.ServiceID
	machines  []region.MachineID
	// startMachines are those of ProcessStart events, whose checks read more tables.
	startMachines []region.MachineID
}

// addEvent ignores an event whose IDs are out of range: it has not been validated yet.
func (p *prefetcher) addEvent(c *Checker, event *history.Event) {
	if event.Kind > history.ProcessExit || uint(event.Service) >= uint(len(c.layout.Services)) || uint(event.Machine) >= uint(len(c.layout.Machines)) {
		return
	}
	p.services, p.machines = append(p.services, event.Service), append(p.machines, event.Machine)
	if first, end := c.layout.GetInstanceRange(event.Service); uint(event.Index) < uint(end-first) {
		p.instances = append(p.instances, first+region.InstanceID(event.Index))
	}
	if event.Kind == history.ProcessStart {
		p.startMachines = append(p.startMachines, event.Machine)
	}
}

// loadRows ends the batch.
func (p *prefetcher) loadRows(c *Checker) {
	column.Prefetch(c.instances, p.instances)
	column.Prefetch(c.layout.ServiceOf, p.instances)
	column.Prefetch(c.layout.MachineOf, p.instances)
	column.Prefetch(c.services, p.services)
	column.Prefetch(c.layout.Limiters, p.services)
	column.Prefetch(c.machines, p.machines)
	column.Prefetch(c.layout.Machines, p.machines)
	column.Prefetch(c.layout.Ancestors, p.startMachines)
	*p = prefetcher{p.instances[:0], p.services[:0], p.machines[:0], p.startMachines[:0]}
}
