package verify

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func (c *Checker) setStarting(id region.InstanceID, starting bool) {
	if c.instances[id].starting == starting {
		return
	}
	change := -1
	c.addToLimiters(id, -1)
	c.instances[id].starting = starting
	c.addToLimiters(id, +1)
	if starting {
		change = 1
	}
	c.machines[c.layout.MachineOf[id]].startingCount += change
	c.services[c.layout.ServiceOf[id]].startingCount += change
}

func (c *Checker) setSurging(id region.InstanceID, surging bool) {
	c.addToLimiters(id, -1)
	c.instances[id].surging = surging
	c.addToLimiters(id, +1)
}

func (i *instanceState) holdsLimit(limit manifest.DependentLimitID) bool {
	return i.starting || i.surging && limit.IsLoad()
}

func (c *Checker) getHolderCount(limit manifest.DependentLimitID) *int {
	return &c.services[limit.Service()].holderCounts[limit%manifest.LimitsPerService]
}

// addToLimiters counts (change 1) or discounts (change -1) an instance in the limits of its dependencies.
func (c *Checker) addToLimiters(id region.InstanceID, change int) {
	for _, limit := range c.layout.Limiters[c.layout.ServiceOf[id]] {
		if c.instances[id].holdsLimit(limit) {
			*c.getHolderCount(limit) += change
		}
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
		count -= c.countReleasedStarts(func(other region.InstanceID) bool {
			return c.instances[other].starting && c.layout.ServiceOf[other] == serviceID
		})
		if count > service.MaxStarts {
			c.reportViolation(ruleStartLimit, format, c.layout.FormatInstance(id), count, "max_starts", service.MaxStarts, "service "+service.Name)
		}
	}
	for _, limit := range c.layout.Limiters[serviceID] {
		value, count := c.layout.GetDependentLimit(limit), *c.getHolderCount(limit)
		if count <= value {
			continue
		}
		count -= c.countReleasedStarts(func(other region.InstanceID) bool {
			return c.instances[other].holdsLimit(limit) && slices.Contains(c.layout.Limiters[c.layout.ServiceOf[other]], limit)
		})
		if count > value {
			c.reportViolation(ruleStartLimit, format, c.layout.FormatInstance(id), count, limit.Key(), value, "service "+c.layout.Services[limit.Service()].Name)
		}
	}
}

// countReleasedStarts counts the holders of a limit that a long suspension may have taken
// out of the count. They stay out after the machine returns: others were granted in their absence.
func (c *Checker) countReleasedStarts(isHolder func(region.InstanceID) bool) int {
	count := 0
	for _, machine := range c.silentMachines {
		end := c.findLongSuspensionEnd(&c.machines[machine])
		for _, id := range c.layout.Hosted[machine] {
			if c.instances[id].earliestGrant <= end && isHolder(id) {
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
