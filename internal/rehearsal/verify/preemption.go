package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// checkPreemption judges a stop that no operator has ordered, by the plan version of its record.
func (c *Checker) checkPreemption(event *history.Event) {
	id := c.locateInstance(event)
	name := c.layout.FormatInstance(id)
	recordIndex, isRecorded := c.protocol.controls.preempted[identifyGrant(event)]
	version := c.layout
	if decided := c.layout.FindActiveVersion(recordIndex); isRecorded && int(event.Service) < len(decided.Services) {
		version = decided
	}
	hasLostInstance := func(edge manifest.Dependency) bool {
		dependency, declared := &c.services[edge.Service], &version.Services[edge.Service]
		// A plan change or a restored min_ready can close a gate without a loss. The ledger then lacks what is not yet reported.
		readyCount := dependency.readyCount
		if c.gateChangeTime != 0 && c.gateChangeTime >= c.instances[id].earliestGrant {
			readyCount = min(readyCount, c.countCertainRecords(edge.Service, c.protocol.log.findIndexAppliedBy(c.gateChangeTime)))
		}
		return dependency.lastLoss != distantPast || readyCount < declared.MinReady ||
			edge.MachineScope && readyCount < len(declared.Instances)
	}
	if c.checkPreemptedStart(event, isRecorded) &&
		version.Services[event.Service].StartTogether == manifest.TogetherNone && !slices.ContainsFunc(version.Hard[event.Service], hasLostInstance) {
		c.reportViolation(rulePreemption, "%s is preempted, although it is in no group and no hard dependency has lost an instance", name)
	}
}

// checkPreemptedStart checks what an agent must observe for every kind of preemption, and reports whether it has.
func (c *Checker) checkPreemptedStart(event *history.Event, isRecorded bool) bool {
	id := c.locateInstance(event)
	name := c.layout.FormatInstance(id)
	switch {
	case !isRecorded:
		c.reportViolation(rulePreemption, "%s is preempted in generation %d, for which the ledger has no such record", name, event.Generation)
	case slices.ContainsFunc(c.protocol.records[id], func(record readyRecord) bool { return record.generation == event.Generation }):
		c.reportViolation(rulePreemption, "%s is preempted in generation %d, in which its agent has reported it ready", name, event.Generation)
	default:
		return true
	}
	return false
}

func (c *Checker) countCertainRecords(service region.ServiceID, index region.LedgerIndex) (count int) {
	for id := range c.layout.ListInstances(service) {
		if c.protocol.mustHaveRecord(id, index) {
			count++
		}
	}
	return count
}
