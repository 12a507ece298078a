package verify

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

var (
	rulePreparationOverlap    = rule{"P3", "preparation_overlap"}
	ruleRepeatedPreparation   = rule{"P3", "repeated_preparation"}
	rulePreparationDependency = rule{"P1", "preparation_dependency"}
)

// preparationState describes the prepare command of an instance. While that is live, the instance counts as starting.
type preparationState struct {
	planGeneration region.Generation // selects the plan version that it runs under
	isLive         bool
	isBarred       bool // the instance has been prepared or started in this boot
}

func (c *Checker) observePreparation(event *history.Event) {
	id := c.layout.GetInstanceID(event.Service, event.Index)
	if event.Kind == history.PreparationExit {
		c.endPreparation(id)
		return
	}
	instance, machine := &c.instances[id], &c.machines[event.Machine]
	if instance.live || instance.preparation.isLive {
		c.reportViolation(rulePreparationOverlap, "%s is prepared while another process of it is live", c.layout.FormatInstance(id))
		return
	}
	if instance.preparation.isBarred {
		c.reportViolation(ruleRepeatedPreparation, "%s is prepared, although it has been prepared or started in this boot", c.layout.FormatInstance(id))
	}
	version, decision := c.layout.FindProcessVersion(event), c.computeEarliestDecision(machine, c.now.Add(-event.Delay))
	instance.preparation, machine.known = preparationState{version.FirstGeneration, true, true}, true
	instance.earliestGrant = max(instance.earliestGrant, machine.bootTime)
	if c.protocol == nil {
		instance.earliestGrant = max(instance.earliestGrant, c.estimateEarliestGrant(machine, decision))
	}
	instance.startTime = c.now
	c.addPreparationDraw(id, +1)
	c.setStarting(id, true)

	defer c.restoreVersion(c.useVersion(version))
	if !c.layout.IsDeclared(id) || !c.layout.Services[event.Service].Prepare.IsDeclared {
		c.reportViolation(ruleGrant, "%s is prepared in generation %d, whose plan version declares no prepare for it", c.layout.FormatInstance(id), event.Generation)
	} else if c.layout.Excluded[event.Service] {
		c.reportViolation(ruleRefused, "%s is prepared, but its service is on or behind a cycle of hard dependencies", c.layout.FormatInstance(id))
	}
	atLaunch := c.collectEvidence(event.Machine, decision)
	for index := range c.layout.Hard[event.Service] {
		if edge := &c.layout.Hard[event.Service][index]; edge.MachineScope && !c.mayBeSatisfied(edge, event.Machine, atLaunch) {
			c.reportViolation(rulePreparationDependency, "%s is prepared while %s", c.layout.FormatInstance(id), c.describeDependency(edge, event.Machine))
		}
	}
	c.checkBudgets(id)
	if c.usesLatestVersion() {
		c.checkStartLimits(id)
	}
}

func (c *Checker) addPreparationDraw(id region.InstanceID, sign region.Milliwatts) {
	version := c.layout.FindGrantVersion(c.instances[id].preparation.planGeneration)
	c.addVersionDraw(version, id, sign*version.Services[c.layout.ServiceOf[id]].Prepare.Watts)
}

func (c *Checker) endPreparation(id region.InstanceID) {
	if instance := &c.instances[id]; instance.preparation.isLive {
		c.addPreparationDraw(id, -1)
		c.setStarting(id, false)
		instance.preparation.isLive, instance.earliestGrant = false, c.now
	}
}

// checkPreparationEnded precedes the start of a process.
func (c *Checker) checkPreparationEnded(id region.InstanceID) {
	if c.instances[id].preparation.isLive {
		c.reportViolation(rulePreparationOverlap, "%s started while its prepare command is live", c.layout.FormatInstance(id))
		c.endPreparation(id)
	}
	c.instances[id].preparation.isBarred = true
}

// recountPreparation adds a live preparation to the draws of a new plan version.
func (c *Checker) recountPreparation(id region.InstanceID, draws []region.Milliwatts) {
	if !c.instances[id].preparation.isLive {
		return
	}
	version, service := c.layout.FindGrantVersion(c.instances[id].preparation.planGeneration), c.layout.ServiceOf[id]
	c.layout.AddDraw(draws, version.Machines[c.layout.MachineOf[id]].Domain, version.Services[service].Prepare.Watts)
}
