package inspect

import (
	"slices"

	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
)

// Each machine that has yet to boot is a blocker of its own. A group for each would make the serial pass visit most instances,
// so a service has one group for all, and the functions here attribute its instances (journal/diagnosis-cost.md).

func (d *Diagnosis) internBootingMachines() {
	for id := range d.machines {
		if outage, hosted := d.machines[id].outage, d.plan.Machines[id].Instances; outage.isBooting() && len(hosted) > 0 {
			d.internBlocker(outage, hosted[0])
		}
	}
}

// countBootingInstances adds the instances of each group with isPerMachine to the blockers of their machines.
func (d *Diagnosis) countBootingInstances() {
	indexes := d.blockerIndexes[darkMachine]
	for _, shard := range slices.Backward(parallel.Map(d.shards, d.countBootingShard)) {
		for machine, waiting := range shard {
			if waiting.count > 0 {
				found := &d.blockers[indexes[machine]]
				found.instance, found.instanceCount = waiting.first, found.instanceCount+int(waiting.count)
			}
		}
	}
}

// bootingCount describes the instances that wait for one machine.
type bootingCount struct {
	first region.InstanceID
	count int32
}

func (d *Diagnosis) countBootingShard(services []region.ServiceID) []bootingCount {
	byMachine := make([]bootingCount, len(d.blockerIndexes[darkMachine]))
	for _, service := range slices.Backward(services) {
		number := groupNumber(1 + slices.IndexFunc(d.services[service].groups, func(group instanceGroup) bool { return group.isPerMachine }))
		if number == 0 {
			continue
		}
		for _, id := range slices.Backward(d.plan.Services[service].Instances) {
			if d.groupNumbers[id] == number {
				waiting := &byMachine[d.plan.Instances[id].Machine]
				*waiting = bootingCount{id, waiting.count + 1}
			}
		}
	}
	return byMachine
}
