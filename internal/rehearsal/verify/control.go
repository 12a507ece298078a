package verify

import (
	"errors"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// controlState holds what operators have ordered.
type controlState struct {
	// The newest entry with a control, and the node that recorded it first. Others only repeat it.
	index region.LedgerIndex
	node  region.NodeID
	// stopTime is when the last control that may end a process was first applied, at stopIndex.
	stopTime      clock.Instant
	rollbackIndex region.LedgerIndex // of the latest
	stopIndex     region.LedgerIndex
	waived        map[waivedEdge]bool
	holds         map[instanceKey]holdPeriod
	preempted     map[grantKey]region.LedgerIndex
	evicted       map[grantKey]bool
	wasFenced     map[region.MachineID]bool
	// unreadyTimes holds grants of services with an unready_timeout, which Lumen may stop without an operator.
	unreadyTimes map[grantKey]clock.Instant
	gateOpenings gateOpenings
	inference    inferenceState
}

// instanceKey identifies an instance across plan versions, which renumber the checker's instance IDs.
type instanceKey struct {
	service region.ServiceID
	ordinal region.InstanceIndex
}

type grantKey struct {
	instanceKey
	generation region.Generation
}

func identifyInstance(event *history.Event) instanceKey {
	return instanceKey{event.Service, event.Index}
}

func identifyGrant(event *history.Event) grantKey {
	return grantKey{identifyInstance(event), event.Generation}
}

type waivedEdge struct{ dependent, dependency region.ServiceID }

func (c *Checker) validateControl(event *history.Event) error {
	if isHoldEvent(event) {
		return c.validateInstance(event)
	}
	switch event.Detail {
	case history.PreemptionDetail, history.DetailEviction, history.DetailOverloadPreemption, history.DetailYieldPreemption, history.DetailExcuse:
		return c.validateInstance(event)
	case history.DetailMinReady:
		return validateID("service", int(event.Service), len(c.services))
	}
	return errors.Join(validateID("domain", int(event.Domain), len(c.domains)), validateID("machine", int(event.Machine), len(c.machines)))
}

func (c *Checker) applyControl(event *history.Event) {
	if isHoldEvent(event) {
		c.applyHold(event)
		return
	}
	controls := &c.protocol.controls
	if event.Detail == "rollback" {
		controls.rollbackIndex = max(controls.rollbackIndex, event.LedgerIndex)
		return
	}
	if event.LedgerIndex < controls.index || event.LedgerIndex == controls.index && event.Node != controls.node {
		return
	}
	controls.index, controls.node = event.LedgerIndex, event.Node
	switch event.Detail {
	case "set_budget":
		c.domains[event.Domain].commitBudget(event.Budget, c.now)
	case history.PreemptionDetail:
		controls.preempted[identifyGrant(event)] = event.LedgerIndex
	case history.DetailOverloadPreemption, history.DetailYieldPreemption:
		c.checkAdvisoryPreemption(event)
	case history.DetailExcuse:
		c.checkExcuse(event)
	case "disable_inference":
		controls.inference.disabledBits |= event.Digest
	case "enable_inference":
		controls.inference.disabledBits &^= event.Digest
	case history.DetailEviction:
		controls.evicted[identifyGrant(event)] = true
		c.checkEviction(event)
	case history.DetailMinReady:
		c.applyMinReady(event)
	case "handover":
		for id := range region.ServiceID(len(c.services)) {
			c.endMinReady(id)
		}
	case history.DetailOpenGate:
		c.checkGateOpening(event)
	case "waive":
		controls.waived[waivedEdge{event.Service, region.ServiceID(event.Digest)}] = true
	case history.DetailStayOff, history.DetailAllowOn:
		c.applyStayOff(event.Machine, event.Detail == history.DetailStayOff)
	case history.DetailAutomaticFence:
		c.checkAutomaticFence(event.Machine, event.LedgerIndex)
		fallthrough
	case "fence":
		controls.wasFenced[event.Machine] = true
		for _, id := range c.layout.Hosted[event.Machine] {
			c.protocol.grants[id].held = false
			for index := range c.protocol.records[id] {
				c.protocol.records[id][index].endCertainty(event.LedgerIndex - 1)
			}
		}
		fallthrough
	case "stop", "retry", "apply":
		if event.LedgerIndex > controls.stopIndex {
			controls.stopIndex, controls.stopTime = event.LedgerIndex, c.now
		}
	}
}

func (c *Checker) checkStop(event *history.Event) {
	switch event.Detail {
	case history.PreemptionDetail:
		c.checkPreemption(event)
		return
	case history.DetailAdvisoryPreemption:
		c.checkPreemptedStart(event, c.protocol.controls.inference.preempted[identifyGrant(event)])
		return
	}
	controls := &c.protocol.controls
	isOrdered := controls.stopIndex != 0 && controls.stopTime >= c.machines[event.Machine].bootTime
	if !isOrdered && !controls.evicted[identifyGrant(event)] && !c.hasUnreadyTimeoutPassed(event) {
		c.reportViolation(ruleStopOrder, "%s is stopped, but no operator has ordered a stop since %s booted",
			c.layout.FormatInstance(c.locateInstance(event)), c.layout.Machines[event.Machine].Name)
	}
}
