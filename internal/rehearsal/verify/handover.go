package verify

import (
	"math"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// observedGeneration marks the ready records of processes that Lumen did not start.
const observedGeneration region.Generation = math.MaxUint32

// observeForeignProcess follows a process of the region's normal scheduler. No promise covers its start,
// but Lumen's own starts must allow for its draw, and must not duplicate it.
func (c *Checker) observeForeignProcess(event *history.Event) {
	id, service := c.locateInstance(event), &c.layout.Services[event.Service]
	c.endProcess(id)
	if event.Kind == history.ForeignExit {
		c.withdrawReadiness(id, c.computeProbeDelay(service))
		return
	}
	c.instances[id].live, c.instances[id].planGeneration = true, c.layout.FirstGeneration
	c.addDraw(id, service.RunWatts)
	c.addReadiness(id)
}

// sendObservation takes a probe result without a grant, which also closes the grant that it names.
func (c *Checker) sendObservation(id region.InstanceID, event *history.Event) {
	c.withdrawRecords(id, event)
	observed := *event
	observed.Generation = observedGeneration
	if event.Phase == region.PhaseUnobserved {
		c.withdrawRecords(id, &observed)
		return
	}
	if instance := &c.instances[id]; !instance.ready && instance.readyEnd < c.machines[event.Machine].bootTime {
		c.reportViolation(ruleFalseReport, "%s is reported %s, but no process of it became ready in this boot", c.layout.FormatInstance(id), event.Phase)
	}
	c.addRecord(id, &observed)
}
