package measure

import (
	"lumen.example/lumen.git/internal/base/region"
)

// This file takes what only the recording of a cluster shows, and no scenario declares.

// SetMinReady sets the min_ready that holds from now on. The layout must have the lowest value of the run.
func (t *Tracker) SetMinReady(service region.ServiceID, count int) {
	t.setServiceCounts(service, t.services[service].readyCount, count)
	t.expectProgress(0)
}

// AbandonMachine notes that a machine does not return, so that its instances are no longer startable. It needs a
// tracker without tight bounds, which read Startable concurrently.
func (t *Tracker) AbandonMachine(machine region.MachineID) {
	t.machines[machine].lossTime = t.now
	t.silencedMachines = append(t.silencedMachines, machine)
	for _, id := range t.layout.Hosted[machine] {
		if t.isPending(id) {
			t.pendingInstances--
			t.services[t.layout.ServiceOf[id]].pendingCount--
			t.progress.InstancesStartable--
		}
		t.analysis.StartableCount += setFlag(&t.analysis.Startable[id], false)
	}
	t.evaluateConditions() // as in lumen status, the wait for the machine does not count
}

// OrderDescriber returns the order of an operator that keeps an instance from starting, or "".
type OrderDescriber func(service region.ServiceID, index region.InstanceIndex) string

// SetOrders must precede Finish. An instance that waits under an order is no stall.
func (t *Tracker) SetOrders(describeOrder OrderDescriber) { t.describeOrder = describeOrder }

func (t *Tracker) findOrder(id region.InstanceID) string {
	if t.describeOrder == nil || t.instances[id].live {
		return ""
	}
	first, _ := t.layout.GetInstanceRange(t.layout.ServiceOf[id])
	return t.describeOrder(t.layout.ServiceOf[id], region.InstanceIndex(id-first))
}
