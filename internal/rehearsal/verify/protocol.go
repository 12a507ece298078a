package verify

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// agentState describes the latest agent process of a machine.
type agentState struct {
	nonce            region.Nonce
	accepted         bool
	restarted        bool          // it follows another agent in the same boot
	registrationTime clock.Instant // of its first RegistrationSent
	// The two latest views that brought it a grant.
	viewIndex, previousViewIndex region.LedgerIndex
}

// grantState describes the latest grant that an instance's agent received.
type grantState struct {
	generation     region.Generation
	nonce          region.Nonce
	viewIndex      region.LedgerIndex
	earliestCommit clock.Instant
	bootTime       clock.Instant // of the machine that received it
	held           bool          // the agent has sent nothing that permits another grant
}

type protocolState struct {
	agents   []agentState
	grants   []grantState
	records  [][]readyRecord // by instance, oldest first
	gates    []gateCache     // by service
	log      appliedLog
	controls controlState
}

func newProtocolState(layout *topology.Topology) *protocolState {
	// A lookup visits all instances of a service, so their first records are adjacent in memory.
	records, firstRecords := make([][]readyRecord, len(layout.ServiceOf)), make([]readyRecord, len(layout.ServiceOf))
	for id := range records {
		records[id] = firstRecords[id : id : id+1]
	}
	return &protocolState{
		controls: controlState{
			waived: map[waivedEdge]bool{}, holds: map[instanceKey]holdPeriod{}, preempted: map[grantKey]region.LedgerIndex{},
			evicted: map[grantKey]bool{}, wasFenced: map[region.MachineID]bool{},
			inference: inferenceState{preempted: map[grantKey]bool{}, counts: map[instanceKey]*bootCounts{}},
		},
		agents:  make([]agentState, len(layout.Machines)),
		grants:  make([]grantState, len(layout.ServiceOf)),
		records: records,
		gates:   newGateCaches(layout),
		log:     appliedLog{digests: map[region.LedgerIndex]uint64{}, statuses: make([][]machineStatus, len(layout.Machines))},
	}
}

func (c *Checker) observeProtocol(event *history.Event) {
	switch event.Kind {
	case history.RegistrationSent:
		if agent := &c.protocol.agents[event.Machine]; agent.nonce != event.Nonce {
			*agent = agentState{nonce: event.Nonce, restarted: agent.nonce != 0, registrationTime: c.now}
		}
		for _, id := range c.layout.Hosted[event.Machine] {
			c.protocol.grants[id].held = false
			for index := range c.protocol.records[id] {
				c.protocol.records[id][index].endCertainty(c.protocol.log.getHighestIndex())
			}
		}
	case history.RegistrationAccepted:
		if agent := &c.protocol.agents[event.Machine]; agent.nonce == event.Nonce {
			agent.accepted, c.machines[event.Machine].known = true, true
			c.closeEarlierRecords(event)
		}
	case history.GrantReceived:
		c.receiveGrant(event)
	case history.ReportSent:
		c.sendReport(event)
	case history.ReportAcknowledged:
		c.acknowledgeReports(event)
	case history.LookupCompleted:
		c.checkLookup(event)
	case history.ControlApplied:
		c.applyControl(event)
	case history.StopReceived:
		c.checkStop(event)
	case history.ForeignStart, history.ForeignExit:
		c.observeForeignProcess(event)
	case history.EntryApplied:
		c.noteTerm(event)
		c.applyEntry(event)
	case history.MessageDelayed:
		c.noteLateMessages()
	case history.MachineSuspended, history.MachineConfirmed:
		c.applyMachineStatus(event)
	}
}

func (c *Checker) receiveGrant(event *history.Event) {
	id := c.locateInstance(event)
	grant, agent := &c.protocol.grants[id], &c.protocol.agents[event.Machine]
	if event.Generation <= grant.generation {
		return // a replayed or rebound grant is harmless unless it is launched
	}
	if c.instances[id].live {
		c.reportViolation(ruleDuplicate, "%s is granted in generation %d while its process of generation %d is live",
			c.layout.FormatInstance(id), event.Generation, c.instances[id].generation)
	} else if grant.held {
		c.reportViolation(ruleLostRecord, "%s is granted in generation %d, but its agent reported neither the exit nor the return of generation %d",
			c.layout.FormatInstance(id), event.Generation, grant.generation)
	}
	if event.LedgerIndex > agent.viewIndex {
		agent.previousViewIndex, agent.viewIndex = agent.viewIndex, event.LedgerIndex
	}
	*grant = grantState{
		generation: event.Generation, nonce: event.Nonce, viewIndex: event.LedgerIndex, bootTime: c.machines[event.Machine].bootTime,
		held:           event.Nonce == agent.nonce && agent.accepted,
		earliestCommit: max(agent.registrationTime, c.protocol.log.findApplyTime(agent.previousViewIndex)),
	}
}

// checkGrant checks that a start has a grant under the current registration, and reports whether it has.
func (c *Checker) checkGrant(id region.InstanceID, event *history.Event) bool {
	grant, agent := &c.protocol.grants[id], &c.protocol.agents[event.Machine]
	// The last process that a killed agent launched may record its start after the next agent registers.
	mayBeLateRecord := grant.nonce != agent.nonce && c.now.Sub(agent.registrationTime) <= recordingDelay &&
		grant.earliestCommit > c.machines[event.Machine].powerOffTime
	switch {
	case grant.generation != event.Generation:
		c.reportViolation(ruleGrant, "%s started in generation %d, but the latest grant that its agent received has generation %d",
			c.layout.FormatInstance(id), event.Generation, grant.generation)
	case (grant.nonce != agent.nonce || !agent.accepted) && !mayBeLateRecord:
		c.reportViolation(ruleGrant, "%s started in generation %d on a grant that is not of the current registration of %s",
			c.layout.FormatInstance(id), event.Generation, c.layout.Machines[event.Machine].Name)
	default:
		c.checkHold(id, event)
		return true
	}
	return false
}

// checkReadyRecords checks a start against the ledger: its hard dependencies need ready records in the
// view that showed the grant, and in a view that was fresh when the agent decided to launch.
func (c *Checker) checkReadyRecords(id region.InstanceID, decision clock.Instant) {
	log, grant, machine := &c.protocol.log, &c.protocol.grants[id], c.layout.MachineOf[id]
	if grant.generation != c.instances[id].generation {
		return
	}
	oldestFresh := max(grant.viewIndex, log.findIndexAppliedBy(decision.Add(-stalenessLimit)))
	for _, edge := range c.layout.Hard[c.layout.ServiceOf[id]] {
		name := c.layout.Services[edge.Service].Name
		if !c.mayHaveBeenRecorded(&edge, machine, grant.viewIndex) {
			c.reportViolation(ruleReadyRecord, "%s was granted by ledger index %d, before the ready records of dependency %s were committed",
				c.layout.FormatInstance(id), grant.viewIndex, name)
			return
		}
		if !c.mayHaveCounted(&edge, machine, oldestFresh) {
			c.reportViolation(ruleReadyRecord, "%s started although the ledger has not shown dependency %s ready since index %d",
				c.layout.FormatInstance(id), name, oldestFresh)
			return
		}
	}
}
