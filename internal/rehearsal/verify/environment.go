package verify

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

type machineState struct {
	powered bool
	// known means that the ledger must treat the machine's next boot as a reboot.
	known                              bool
	bootTime, rebootTime, powerOffTime clock.Instant // the latest of each
	startingCount                      int
	faultCount, pauseCount             int                // in progress
	gateOpeningIndex                   region.LedgerIndex // of its latest history.DetailOpenGate
	faults, pauses, suspensions        intervalList
}

func (m *machineState) isAvailable() bool { return m.powered && m.faultCount == 0 }

type nodeState struct {
	faultCount    int  // above 0 if the node may be down
	certainlyDown bool // no fault has ended since the last one began
	unpowered     bool
}

type ledgerHealth struct {
	nodes               map[region.NodeID]nodeState
	unavailableMachines int
	disturbances        intervalList  // when the leader may have changed or the ledger may have waited
	majorityLoss        clock.Instant // since when a majority is certainly down, or clock.Never
}

func (c *Checker) observeEnvironment(event *history.Event) {
	if (event.Kind == history.AgentFaultEnd || event.Kind == history.NodeFaultEnd) && scenario.Action(event.Detail).DelaysMessages() {
		c.noteLateMessages()
	}
	switch event.Kind {
	case history.NodeFaultBegin, history.NodeFaultEnd:
		c.observeNodeFault(event)
	case history.BudgetRequested:
		c.domains[event.Domain].requestBudget(event.Budget, c.now)
	case history.BudgetCommitted:
		c.domains[event.Domain].commitBudget(event.Budget, c.now)
	case history.BreakerTrip:
		c.reportViolation(ruleBreaker, "the breaker of domain %s, rated at %s watts, tripped: %.200q",
			c.layout.Domains[event.Domain].Name, event.Budget, event.Detail)
	case history.UnexpectedExit:
		if event.Node != 0 {
			c.reportViolation(ruleUnexpectedExit, "ledger node %d ended without a fault: %.200q", event.Node, event.Detail)
		} else {
			c.reportViolation(ruleUnexpectedExit, "the agent of %s ended without a fault: %.200q", c.layout.Machines[event.Machine].Name, event.Detail)
		}
	default:
		c.observeMachine(event)
	}
}

func (c *Checker) observeMachine(event *history.Event) {
	machine := &c.machines[event.Machine]
	if machine.isAvailable() {
		c.ledger.unavailableMachines++
	}
	action := scenario.Action(event.Detail)
	mayBePause := action != scenario.Isolate && action != scenario.KillAgent
	switch event.Kind {
	case history.MachineBoot:
		c.bootMachine(event.Machine)
	case history.MachinePowerOff:
		c.powerOffMachine(event.Machine)
	case history.AgentFaultBegin:
		c.markSilent(event.Machine)
		machine.faultCount++
		if mayBePause {
			machine.pauseCount++
		}
	case history.AgentFaultEnd:
		if !action.IsDegradation() {
			c.postponeUnseenLosses(event.Machine)
		}
		machine.faultCount = max(0, machine.faultCount-1)
		if mayBePause {
			machine.pauseCount = max(0, machine.pauseCount-1)
		}
	}
	machine.faults.setActive(machine.faultCount > 0, c.now)
	machine.pauses.setActive(machine.pauseCount > 0, c.now)
	if machine.isAvailable() {
		c.ledger.unavailableMachines--
	}
	c.updateLedgerHealth()
}

// markSilent must precede the first interval of a machine's faults or suspensions.
func (c *Checker) markSilent(id region.MachineID) {
	if machine := &c.machines[id]; len(machine.faults)+len(machine.suspensions) == 0 {
		c.silentMachines = append(c.silentMachines, id)
	}
}

func (c *Checker) bootMachine(id region.MachineID) {
	machine := &c.machines[id]
	machine.powered, machine.bootTime = true, c.now
	if machine.known {
		machine.rebootTime = c.now
	}
	if !c.hasBooted {
		c.hasBooted = true
		c.noteReplacementHost()
	}
	for _, instance := range c.layout.Hosted[id] {
		c.instances[instance].preparation.isBarred = false
		service := &c.services[c.layout.ServiceOf[instance]]
		service.firstBoot = min(service.firstBoot, c.now)
	}
}

func (c *Checker) powerOffMachine(id region.MachineID) {
	c.machines[id].powered, c.machines[id].powerOffTime = false, c.now
	for _, instance := range c.layout.Hosted[id] {
		c.endProcess(instance)
		c.endPreparation(instance)
		c.withdrawReadiness(instance, 0)
		c.instances[instance].powerLoss = min(c.instances[instance].powerLoss, c.now)
	}
	if c.protocol != nil {
		c.protocol.agents[id] = agentState{registrationTime: distantPast}
	}
}

// postponeUnseenLosses restarts, at the end of an agent's fault, the probes that may not have run during it.
// An exit is not postponed: an agent must check its processes before it is heard again.
func (c *Checker) postponeUnseenLosses(id region.MachineID) {
	begin := c.machines[id].faults.extendWindow(interval{c.now, c.now}, recordingDelay, 0)
	for _, hosted := range c.layout.Hosted[id] {
		if instance := &c.instances[hosted]; !instance.ready && instance.needsProbes && instance.readyEnd >= begin && instance.powerLoss == clock.Never {
			c.setReadyEnd(hosted, max(instance.readyEnd, c.now.Add(c.computeProbeDelay(c.getPolicy(hosted)))))
		}
	}
}

func (c *Checker) observeNodeFault(event *history.Event) {
	node := c.ledger.nodes[event.Node]
	if event.Kind == history.NodeFaultBegin {
		node = nodeState{node.faultCount + 1, node.certainlyDown || !scenario.Action(event.Detail).IsDegradation(), node.unpowered || scenario.Action(event.Detail) == scenario.PowerCut}
	} else {
		node = nodeState{faultCount: max(0, node.faultCount-1)}
	}
	c.ledger.nodes[event.Node] = node
	c.ledger.disturbances.setActive(true, c.now) // any change of a node may cause an election
	c.updateLedgerHealth()
	for index := range c.layout.Orchestrator.Nodes {
		if !c.ledger.nodes[region.NodeID(index+1)].unpowered {
			return
		}
	}
	// The next leader suspends every machine, whether or not it has seen that machine before.
	for id := range c.machines {
		c.machines[id].known = true
	}
	c.resetSoftTimers()
}

func (c *Checker) updateLedgerHealth() {
	possiblyDown, certainlyDown, nodeCount := 0, 0, len(c.layout.Orchestrator.Nodes)
	for _, node := range c.ledger.nodes {
		possiblyDown += min(node.faultCount, 1)
		if node.certainlyDown {
			certainlyDown++
		}
	}
	// With a node down the quorum needs witnesses, and any machine may be one.
	c.ledger.disturbances.setActive(2*possiblyDown > nodeCount || possiblyDown > 0 && c.ledger.unavailableMachines > 0, c.now)
	if 2*certainlyDown > nodeCount {
		c.ledger.majorityLoss = min(c.ledger.majorityLoss, c.now)
	} else {
		c.ledger.majorityLoss = clock.Never
	}
}
