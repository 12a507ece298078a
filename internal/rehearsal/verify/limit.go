package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

func (c *Checker) setStarting(id region.InstanceID, starting bool) {
	if c.instances[id].starting == starting {
		return
	}
	change := -1
	c.instances[id].starting = starting
	if starting {
		change = 1
	}
	service := c.layout.ServiceOf[id]
	c.machines[c.layout.MachineOf[id]].startingCount += change
	c.services[service].startingCount += change
	for _, limiter := range c.layout.Limiters[service] {
		c.services[limiter].dependentStartingCount += change
	}
}

func (c *Checker) checkStartLimits(id region.InstanceID) {
	const format = "the start of %s makes %d concurrent starts, above %s %d of %s"
	serviceID, machineID := c.layout.ServiceOf[id], c.layout.MachineOf[id]
	service, machine := &c.layout.Services[serviceID], &c.layout.Machines[machineID]
	if count := c.machines[machineID].startingCount; machine.MaxStarts > 0 && count > machine.MaxStarts {
		c.reportViolation(ruleStartLimit, format, c.layout.FormatInstance(id), count, "max_starts", machine.MaxStarts, "machine "+machine.Name)
	}
	if count := c.services[serviceID].startingCount; service.MaxStarts > 0 && count > service.MaxStarts {
		count -= c.countReleasedStarts(func(other region.ServiceID) bool { return other == serviceID })
		if count > service.MaxStarts {
			c.reportViolation(ruleStartLimit, format, c.layout.FormatInstance(id), count, "max_starts", service.MaxStarts, "service "+service.Name)
		}
	}
	for _, limiterID := range c.layout.Limiters[serviceID] {
		limiter, count := &c.layout.Services[limiterID], c.services[limiterID].dependentStartingCount
		if count <= limiter.MaxDependentStarts {
			continue
		}
		count -= c.countReleasedStarts(func(other region.ServiceID) bool { return slices.Contains(c.layout.Limiters[other], limiterID) })
		if count > limiter.MaxDependentStarts {
			c.reportViolation(ruleStartLimit, format, c.layout.FormatInstance(id), count, "max_dependent_starts", limiter.MaxDependentStarts, "service "+limiter.Name)
		}
	}
}

// countReleasedStarts counts the starts of the limited services that a long suspension may have taken
// out of the count. They stay out after the machine returns: others were granted in their absence.
func (c *Checker) countReleasedStarts(isLimited func(region.ServiceID) bool) int {
	count := 0
	for _, machine := range c.silentMachines {
		if c.machines[machine].startingCount == 0 {
			continue
		}
		end := c.findLongSuspensionEnd(&c.machines[machine])
		for _, id := range c.layout.Hosted[machine] {
			if instance := &c.instances[id]; instance.starting && instance.earliestGrant <= end && isLimited(c.layout.ServiceOf[id]) {
				count++
			}
		}
	}
	return count
}

// findLongSuspensionEnd returns the end of the machine's last suspension that may have lasted
// limitReleaseDelay, or distantPast.
func (c *Checker) findLongSuspensionEnd(machine *machineState) clock.Instant {
	silences, tail := machine.faults, recoveryDelay
	if c.protocol != nil {
		silences, tail = machine.suspensions, recordingDelay
	}
	for _, silence := range slices.Backward(silences) {
		end := min(silence.end, c.now).Add(tail)
		for _, disturbance := range c.ledger.disturbances { // no machine is confirmed without a leader
			if c.protocol == nil && disturbance.begin <= end {
				end = max(end, min(disturbance.end, c.now).Add(tail))
			}
		}
		if min(end, c.now.Add(recordingDelay)).Sub(silence.begin) >= limitReleaseDelay {
			return end
		}
	}
	return distantPast
}
