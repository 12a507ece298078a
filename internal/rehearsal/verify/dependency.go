package verify

import (
	"fmt"
	"slices"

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
	if c.protocol == nil {
		return evidence{c.computeHorizon(moment), c.machines[machine].rebootTime}
	}
	return evidence{c.computeDetectionHorizon(moment), c.machines[machine].rebootTime}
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
	if target := &c.services[edge.Service]; !edge.MachineScope && c.layout.Versions == nil && target.minReadyPeriods == nil {
		if target.readyCount >= c.layout.Services[edge.Service].MinReady || target.readyEnd >= allowed.horizon && target.readyEnd > allowed.rebootTime {
			return true
		}
		if target.firstReady == clock.Never || target.lastLoss < allowed.horizon {
			return false
		}
	} else if !edge.MachineScope && c.hasMinReady(edge.Service) {
		return true
	}
	return c.hasEnoughInstancesSince(allowed.horizon, edge, machine, func(id region.InstanceID) bool { return allowed.admits(&c.instances[id]) })
}

func (c *Checker) hasMinReady(service region.ServiceID) bool {
	return c.usesLatestVersion() && c.services[service].readyCount >= c.layout.Services[service].MinReady
}

// hasEnoughInstances reports whether the instances for which isReady holds satisfy edge on machine.
func (c *Checker) hasEnoughInstances(edge *manifest.Dependency, machine region.MachineID, isReady func(region.InstanceID) bool) bool {
	return c.hasEnoughInstancesSince(distantPast, edge, machine, isReady)
}

// hasEnoughInstancesSince accepts no lowered min_ready that has ended before horizon.
func (c *Checker) hasEnoughInstancesSince(horizon clock.Instant, edge *manifest.Dependency, machine region.MachineID, isReady func(region.InstanceID) bool) bool {
	if edge.MachineScope {
		return !slices.ContainsFunc(c.layout.ListLocalInstances(edge.Service, machine), func(id region.InstanceID) bool { return c.layout.IsDeclared(id) && !isReady(id) })
	}
	missingCount := c.findLowestMinReady(edge.Service, horizon)
	for id := range c.layout.ListInstances(edge.Service) {
		if missingCount == 0 {
			break
		}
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
