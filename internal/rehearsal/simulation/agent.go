package simulation

import (
	"slices"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
)

// agent is the memory of one modelled agent process. It is zero while the machine has none.
type agent struct {
	protocol.Heartbeat // messages share its Instances, so those are never modified
	nonce              region.Nonce
	lookups            attribution.Table
	handledIndex       region.LedgerIndex // of the last fresh update, whose grants it has handled
}

func (s *simulator) receiveUpdate(message *update) {
	agent := &s.machines[message.Machine].agent
	if message.index < agent.ViewIndex {
		return
	}
	agent.ViewIndex = message.index
	if message.Nonce != agent.nonce {
		s.sendRegistration(s.buildRegistration(message.Machine, message.Registration))
		return
	}
	if agent.Registration == 0 {
		agent.Registration = message.Registration
		s.reportCallers(agent)
		s.sendHeartbeat(message.Machine)
	}
	if message.Sequence == agent.Sequence {
		agent.Instances, agent.Callers = nil, nil
	}
	if message.isFresh {
		agent.handledIndex = message.index
		s.handleGrants(message)
		for _, grant := range message.Preemptions {
			s.preemptProcess(grant, history.PreemptionDetail, region.PhaseExited)
		}
		for _, grant := range message.Advisories {
			s.preemptProcess(grant, history.DetailAdvisoryPreemption, region.PhaseReturned)
		}
		for _, grant := range message.Stops {
			s.stopProcess(grant)
		}
	}
}

// reportCallers models supervisors that ask for each gated instance from the boot on, and again after each exit.
func (s *simulator) reportCallers(agent *agent) {
	if gated := s.plan.ListGatedInstances(agent.Machine); len(gated) > 0 {
		agent.Callers = &ledger.Callers{Instances: gated}
		agent.Sequence++
	}
}

func (s *simulator) buildRegistration(id region.MachineID, previous region.LedgerIndex) *ledger.Registration {
	machine := &s.machines[id]
	registration := &ledger.Registration{Machine: id, Previous: previous, BootID: machine.bootID, Nonce: machine.agent.nonce}
	for _, instance := range s.emulator.ListHosted(id) {
		registration.Inventory = s.emulator.AppendStates(registration.Inventory, instance)
	}
	return registration
}

// handleGrants launches each new grant, or returns it if its gate has closed.
func (s *simulator) handleGrants(message *update) {
	stream := &s.machines[message.Machine].stream
	for _, grant := range message.Grants {
		if s.isHandled(grant) {
			continue
		}
		if grant.Instance.IsPreparation() {
			s.handledPreparations.Set(uint(grant.Instance.Original()))
		} else {
			*s.handledGenerations.Get(grant.Instance) = grant.Generation
		}
		s.emulator.PlaceReplacement(grant.Instance, message.Machine)
		stream.grants = slices.DeleteFunc(stream.grants, func(other region.Grant) bool { return other == grant })
		if slices.Contains(message.blockedLaunches, grant.Instance) {
			s.statistics.ReturnedGrants++
			s.reportState(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		} else {
			s.emulator.Launch(s.now, grant)
		}
	}
}

func (s *simulator) preemptProcess(grant region.Grant, detail string, finalPhase region.Phase) {
	if s.emulator.GetState(grant.Instance) == (region.InstanceState{Grant: grant, Phase: region.PhaseStarting}) {
		placement := s.emulator.GetPlacement(grant.Instance)
		s.recordEvent(history.Event{
			Kind: history.StopReceived, Detail: detail,
			Machine: placement.Machine, Service: placement.Service, Index: s.plan.GetOrdinal(grant.Instance), Generation: grant.Generation,
		})
		s.emulator.Preempt(s.now, grant, finalPhase)
	}
}

func (s *simulator) isHandled(grant region.Grant) bool {
	if grant.Instance.IsPreparation() {
		return s.handledPreparations.Test(uint(grant.Instance.Original()))
	}
	return grant.Generation <= *s.handledGenerations.Get(grant.Instance)
}

// reportState adds state to its agent's unacknowledged report and sends that. Without an agent, the
// next one finds the state for its inventory.
func (s *simulator) reportState(state region.InstanceState) {
	if !state.Instance.IsPreparation() {
		state = s.exits.Get(state.Instance).ClassifyState(s.now, 1, region.InstanceState{}, state)
	}
	id := s.emulator.GetPlacement(state.Instance).Machine
	agent := &s.machines[id].agent
	if agent.nonce == 0 {
		return
	}
	if state.Phase.IsReady() {
		agent.removeLookups(state.Instance)
	}
	isReplaced := func(other region.InstanceState) bool { return other.Instance == state.Instance }
	agent.Instances = append(slices.DeleteFunc(slices.Clone(agent.Instances), isReplaced), state)
	agent.Sequence++
	s.sendHeartbeat(id)
}
