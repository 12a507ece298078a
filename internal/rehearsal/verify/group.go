package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// groupDelay is how long the members of one wave may take to follow the first.
const groupDelay = detectionDelay + recordingDelay

// groupCheck is a start that left a start_together service with fewer than min_ready processes.
type groupCheck struct {
	instance    region.InstanceID
	eventNumber int
	start       clock.Instant
	horizon     clock.Instant      // of its grant
	viewIndex   region.LedgerIndex // that showed its grant
}

func (c *Checker) scheduleGroupCheck(id region.InstanceID) {
	serviceID := c.layout.ServiceOf[id]
	service, state := &c.layout.Services[serviceID], &c.services[serviceID]
	if service.StartTogether == manifest.TogetherNone || state.hasGroupCheck || state.startingCount+state.readyCount >= service.MinReady {
		return
	}
	check := groupCheck{instance: id, eventNumber: c.eventNumber, start: c.now, horizon: c.computeHorizon(c.instances[id].earliestGrant)}
	if c.protocol != nil {
		check.viewIndex = c.protocol.grants[id].viewIndex
	}
	c.groupChecks, state.hasGroupCheck = append(c.groupChecks, check), true
}

func (c *Checker) checkDueGroups() {
	for len(c.groupChecks) > 0 && c.now.Sub(c.groupChecks[0].start) > groupDelay {
		c.checkGroup(c.groupChecks[0])
		c.groupChecks = c.groupChecks[1:]
	}
}

func (c *Checker) checkGroup(check groupCheck) {
	service := c.layout.ServiceOf[check.instance]
	c.services[service].hasGroupCheck = false
	// An agent waits without a fresh view, and returns a grant whose gate has closed.
	if c.ledger.disturbances.reaches(check.horizon) || slices.ContainsFunc(c.layout.Hard[service],
		func(edge manifest.Dependency) bool { return c.mayHaveLostInstance(edge.Service, check.horizon) }) {
		return
	}
	memberCount := 0
	for id, end := c.layout.GetInstanceRange(service); id < end; id++ {
		if c.mayHaveHeldGrant(id, check) {
			memberCount++
		}
	}
	if minReady := c.layout.Services[service].MinReady; memberCount < minReady {
		c.reportViolationAt(check.start, check.eventNumber, ruleStartTogether, "%s started in a group of at most %d, below min_ready %d",
			c.layout.FormatInstance(check.instance), memberCount, minReady)
	}
}

func (c *Checker) mayHaveLostInstance(service region.ServiceID, since clock.Instant) bool {
	return c.services[service].lastLoss >= since || slices.ContainsFunc(c.silentMachines, func(id region.MachineID) bool {
		machine := &c.machines[id]
		return (machine.faults.reaches(since) || machine.suspensions.reaches(since)) && len(c.layout.ListLocalInstances(service, id)) > 0
	})
}

func (c *Checker) mayHaveHeldGrant(id region.InstanceID, check groupCheck) bool {
	instance, machine := &c.instances[id], &c.machines[c.layout.MachineOf[id]]
	switch {
	case instance.live, instance.ready, instance.generation > 0 && instance.earliestGrant >= check.horizon:
		return true
	case machine.bootTime == distantPast:
		return false
	case machine.powerOffTime >= check.horizon, machine.faults.reaches(check.horizon):
		return true
	case c.protocol == nil:
		return false
	}
	agent, grant := &c.protocol.agents[c.layout.MachineOf[id]], &c.protocol.grants[id]
	return agent.viewIndex < check.viewIndex || agent.restarted && agent.registrationTime >= check.horizon || grant.generation > 0
}
