package verify

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// evidence says which former readiness may still count for one start.
type evidence struct {
	horizon    clock.Instant // a loss before this is known everywhere
	rebootTime clock.Instant // of the starting machine; a power loss up to this is known
}

func (e evidence) admits(instance *instanceState) bool {
	return instance.ready || instance.readyEnd >= e.horizon && instance.powerLoss > e.rebootTime
}

// collectEvidence returns what may count for a decision at moment about a start on machine.
func (c *Checker) collectEvidence(machine region.MachineID, moment clock.Instant) evidence {
	result := evidence{horizon: c.header.Origin, rebootTime: c.machines[machine].rebootTime}
	// Lost messages and elections delay detection without a recorded fault. Where protocol events
	// exist, checkReadyRecords therefore measures the delay from the ledger's own entries.
	if c.protocol == nil {
		result.horizon = c.computeHorizon(moment)
	}
	return result
}

func (c *Checker) checkDependencies(id region.InstanceID, decision clock.Instant) {
	service, machine := c.layout.ServiceOf[id], c.layout.MachineOf[id]
	if c.layout.Excluded[service] {
		c.reportViolation(ruleRefused, "%s started, but its service is on or behind a cycle of hard dependencies", c.layout.FormatInstance(id))
		return
	}
	atLaunch := c.collectEvidence(machine, decision)
	for index := range c.layout.Hard[service] {
		edge := &c.layout.Hard[service][index]
		if !c.mayBeSatisfied(edge, machine, atLaunch) {
			c.reportViolation(ruleHardDependency, "%s started while %s", c.layout.FormatInstance(id), c.describeDependency(edge, machine))
			return
		}
	}
	if c.protocol != nil {
		c.checkReadyRecords(id, decision)
	}
	c.checkSoftDependencies(id)
}

func (c *Checker) mayBeSatisfied(edge *manifest.Dependency, machine region.MachineID, allowed evidence) bool {
	// The times below are not kept across plan versions.
	if target := &c.services[edge.Service]; !edge.MachineScope && c.layout.Versions == nil {
		if target.readyCount >= c.layout.Services[edge.Service].MinReady || target.readyEnd >= allowed.horizon && target.readyEnd > allowed.rebootTime {
			return true
		}
		if target.firstReady == clock.Never || target.lastLoss < allowed.horizon {
			return false
		}
	} else if !edge.MachineScope && c.hasMinReady(edge.Service) {
		return true
	}
	return c.hasEnoughInstances(edge, machine, func(id region.InstanceID) bool { return allowed.admits(&c.instances[id]) })
}

func (c *Checker) hasMinReady(service region.ServiceID) bool {
	return c.usesLatestVersion() && c.services[service].readyCount >= c.layout.Services[service].MinReady
}

// hasEnoughInstances reports whether the instances for which isReady holds satisfy edge on machine.
func (c *Checker) hasEnoughInstances(edge *manifest.Dependency, machine region.MachineID, isReady func(region.InstanceID) bool) bool {
	if edge.MachineScope {
		return !slices.ContainsFunc(c.layout.ListLocalInstances(edge.Service, machine), func(id region.InstanceID) bool { return c.layout.IsDeclared(id) && !isReady(id) })
	}
	missingCount := c.layout.Services[edge.Service].MinReady
	for id, end := c.layout.GetInstanceRange(edge.Service); id < end && missingCount > 0; id++ {
		if c.layout.IsDeclared(id) && isReady(id) {
			missingCount--
		}
	}
	return missingCount == 0
}

func (c *Checker) describeDependency(edge *manifest.Dependency, machine region.MachineID) string {
	target, state := &c.layout.Services[edge.Service], &c.services[edge.Service]
	if edge.MachineScope {
		return fmt.Sprintf("dependency %s is not ready on machine %s", target.Name, c.layout.Machines[machine].Name)
	}
	description := fmt.Sprintf("dependency %s has %d ready instances and min_ready %d", target.Name, state.readyCount, target.MinReady)
	if state.readyEnd != distantPast {
		description += fmt.Sprintf("; it was last ready at %.3f s", c.toSeconds(state.readyEnd))
	}
	return description
}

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
		if !mayHaveFailed && !c.mayBeSatisfied(edge, machine, atGrant) {
			c.reportViolation(ruleSoftDependency, "%s started while soft %s; soft_timeout passes at %.3f s at the earliest",
				c.layout.FormatInstance(id), c.describeDependency(edge, machine), c.toSeconds(deadline))
			return
		}
	}
}

// computeSoftDeadline returns the earliest end of soft_timeout. The hard dependencies must have been ready.
func (c *Checker) computeSoftDeadline(service region.ServiceID) clock.Instant {
	begin := c.services[service].softTimerReset
	if firstBoot := c.services[service].firstBoot; firstBoot != clock.Never {
		begin = max(begin, firstBoot)
	}
	for _, edge := range c.layout.Hard[service] {
		if !edge.MachineScope {
			begin = max(begin, c.services[edge.Service].firstReady)
		}
	}
	timeout := c.header.Speed.ToClock(c.layout.Services[service].SoftTimeout)
	return min(c.services[service].softDeadlineBound, begin.Add(timeout-time.Duration(maxClockDrift*float64(timeout))))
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
		if !slices.ContainsFunc(c.layout.Services[id].DependsOn, mayBeWaived) {
			c.services[id].softTimerReset = c.now
		}
	}
}
