package simulation

import (
	"strconv"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// faultCounts counts the active faults of a machine or ledger node, which may overlap.
type faultCounts struct {
	powerCuts int32
	kills     int32
	// disconnections are pauses and partitions. The process keeps its memory, and all messages to
	// and from it are lost.
	disconnections int32
}

func (c *faultCounts) addFault(action scenario.Action, increment int32) {
	switch action {
	case scenario.PowerCut:
		c.powerCuts += increment
	case scenario.Isolate, scenario.PauseAgent, scenario.IsolateLeader, scenario.PauseLeader, scenario.CutLeader, scenario.HangDisk:
		c.disconnections += increment
	default:
		c.kills += increment
	}
}

type machine struct {
	isConnected bool // it has an agent that can exchange messages
	agent       agent
	stream      subscription
	faults      faultCounts
	powerCycle  int           // counts power cuts, so that one cancels a boot in progress
	bootID      region.BootID // empty until it has booted
}

func (s *simulator) scheduleBoot(id region.MachineID) {
	machine, duration := &s.machines[id], s.config.Scenario.Boot[id]
	if duration == scenario.Never {
		return
	}
	powerCycle := machine.powerCycle
	s.scheduleEvent(duration, func() {
		if machine.powerCycle == powerCycle {
			machine.bootID = region.BootID(strconv.Itoa(powerCycle))
			s.recordEvent(history.Event{Kind: history.MachineBoot, Machine: id})
			s.reconcileAgent(id)
		}
	})
}

func (s *simulator) beginMachineFault(id region.MachineID, action scenario.Action) {
	machine := &s.machines[id]
	machine.faults.addFault(action, +1)
	if action == scenario.PowerCut {
		s.cutPower(id)
	} else {
		s.recordEvent(history.Event{Kind: history.AgentFaultBegin, Machine: id, Detail: string(action)})
	}
	s.reconcileAgent(id)
}

func (s *simulator) endMachineFault(id region.MachineID, action scenario.Action) {
	machine := &s.machines[id]
	machine.faults.addFault(action, -1)
	if action != scenario.PowerCut {
		s.recordEvent(history.Event{Kind: history.AgentFaultEnd, Machine: id, Detail: string(action)})
	} else if machine.faults.powerCuts == 0 {
		s.scheduleBoot(id)
	}
	s.reconcileAgent(id)
}

func (s *simulator) cutPower(id region.MachineID) {
	machine := &s.machines[id]
	machine.powerCycle++
	if machine.bootID == "" {
		return
	}
	machine.bootID = ""
	for _, instance := range s.emulator.ListHosted(id) {
		s.emulator.Kill(s.now, instance)
		s.handledPreparations.Clear(uint(instance))
	}
	s.recordEvent(history.Event{Kind: history.MachinePowerOff, Machine: id})
}

// reconcileAgent starts, ends, connects or disconnects the agent after a boot or a change of faults.
func (s *simulator) reconcileAgent(id region.MachineID) {
	machine := &s.machines[id]
	s.disturbanceTime = s.now
	isRunning := machine.bootID != "" && machine.faults.kills == 0
	if !isRunning {
		machine.agent = agent{}
	} else if machine.agent.nonce == 0 {
		machine.agent.Machine, machine.agent.nonce = id, region.Nonce(s.random.Uint64()|1)
	}
	machine.isConnected = isRunning && machine.faults.disconnections == 0
	s.sendUpdate(id)
}
