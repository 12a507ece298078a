package verify

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// overdueMargin is the scenario time beyond start_estimate for which a start is on time.
const overdueMargin = 2 * time.Minute

func (c *Checker) checkSoftDependencies(id region.InstanceID) {
	service, machine := c.layout.ServiceOf[id], c.layout.MachineOf[id]
	// Only the ledger checks soft edges, so they are judged at the grant.
	atGrant := c.collectEvidence(machine, c.instances[id].earliestGrant)
	for index := range c.layout.Soft[service] {
		edge := &c.layout.Soft[service][index]
		target := &c.layout.Services[edge.Service]
		if !edge.MachineScope && c.hasMinReady(edge.Service) ||
			c.protocol != nil && c.protocol.controls.waived[waivedEdge{service, edge.Service}] {
			continue
		}
		deadline := c.computeSoftDeadline(service)
		if c.now >= deadline.Add(-c.header.Speed.ToClock(roundingError)) {
			return
		}
		mayHaveFailed := c.layout.CountDeclared(edge.Service)-c.services[edge.Service].failedCount < target.MinReady
		if !mayHaveFailed && !c.mayBeSatisfied(edge, machine, atGrant) && !c.mayShareTimeout(service, edge.Service) && !c.isOnObservedCycle(service, edge.Service) {
			c.reportViolation(ruleSoftDependency, "%s started while soft %s; soft_timeout passes at %.3f s at the earliest",
				c.layout.FormatInstance(id), c.describeDependency(edge, machine), c.toSeconds(deadline))
			return
		}
	}
}

// computeSoftDeadline returns the earliest end of a service's own soft_timeout. The hard dependencies must have been ready.
func (c *Checker) computeSoftDeadline(service region.ServiceID) clock.Instant {
	return min(c.services[service].softDeadlineBound, c.addSoftTimeout(c.computeWaitBegin(service), service))
}

// computeWaitBegin returns the earliest beginning of a service's wait for its soft dependencies, or clock.Never.
func (c *Checker) computeWaitBegin(service region.ServiceID) clock.Instant {
	begin := c.services[service].softTimerReset
	if firstBoot := c.services[service].firstBoot; firstBoot != clock.Never {
		begin = max(begin, firstBoot)
	}
	for _, edge := range c.layout.Hard[service] {
		if !edge.MachineScope {
			begin = max(begin, c.services[edge.Service].firstReady)
		}
	}
	return begin
}

func (c *Checker) addSoftTimeout(begin clock.Instant, service region.ServiceID) clock.Instant {
	if begin == clock.Never {
		return begin
	}
	timeout := c.header.Speed.ToClock(c.layout.Services[service].SoftTimeout)
	return begin.Add(timeout - time.Duration(maxClockDrift*float64(timeout)))
}

// mayShareTimeout reports whether the soft_timeout of dependent may have passed on the clock of target, which began
// with the wait of its first dependent.
func (c *Checker) mayShareTimeout(dependent, target region.ServiceID) bool {
	getDeadline := func() clock.Instant { return c.addSoftTimeout(c.services[target].softClockBegin, dependent) }
	latest := c.now.Add(c.header.Speed.ToClock(roundingError))
	if getDeadline() > latest {
		c.boundSoftClocks()
	}
	return getDeadline() <= latest && !c.hasTimelyStartSince(target, max(getDeadline(), c.computeWaitBegin(dependent)))
}

// boundSoftClocks lowers the softClockBegin of each target to the earliest wait for it so far. It visits every edge.
func (c *Checker) boundSoftClocks() {
	for _, dependent := range c.layout.Order {
		if c.services[dependent].firstBoot == clock.Never {
			continue
		}
		begin := c.computeWaitBegin(dependent)
		for _, edge := range c.layout.Services[dependent].DependsOn {
			if edge.Soft && edge.Service != manifest.OrchestratorID {
				c.services[edge.Service].softClockBegin = min(c.services[edge.Service].softClockBegin, begin)
			}
		}
	}
}

// hasTimelyStartSince reports whether the leader certainly saw one start of a service as on time from moment until now.
// A lost message can suspend a machine without a recorded fault, so a history with protocol events never shows that.
func (c *Checker) hasTimelyStartSince(service region.ServiceID, moment clock.Instant) bool {
	if c.protocol != nil {
		return false
	}
	for id, end := c.layout.GetInstanceRange(service); id < end; id++ {
		instance, estimate := &c.instances[id], c.layout.Services[service].StartEstimate
		if instance.preparation.isLive {
			estimate = c.layout.Services[service].Prepare.Estimate
		}
		onTime := c.header.Speed.ToClock(estimate + overdueMargin)
		if instance.starting && instance.failureCount == 0 && instance.startTime <= moment && c.now < instance.earliestGrant.Add(onTime) &&
			!c.machines[c.layout.MachineOf[id]].faults.reaches(instance.earliestGrant) && !c.ledger.disturbances.reaches(instance.startTime) {
			return true
		}
	}
	return false
}

// resetSoftTimers handles a power loss of every ledger node. No timer survives it, but a waiver does,
// so it resets only the services whose soft dependencies the ledger certainly held as ready.
func (c *Checker) resetSoftTimers() {
	if c.protocol != nil || len(c.silentMachines) > 0 {
		return
	}
	horizon := c.computeHorizon(c.now)
	mayBeWaived := func(edge manifest.Dependency) bool {
		if !edge.Soft || edge.Service == manifest.OrchestratorID {
			return false
		}
		target := &c.services[edge.Service]
		wasReady := target.readyCount >= c.layout.Services[edge.Service].MinReady || target.readyEnd == c.now
		return edge.MachineScope || !wasReady || target.readyBegin > horizon
	}
	for id := range c.services {
		c.services[id].softClockBegin = clock.Never
		if !slices.ContainsFunc(c.layout.Services[id].DependsOn, mayBeWaived) {
			c.services[id].softTimerReset = c.now
		}
	}
}
