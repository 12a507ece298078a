package protocolsim

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// FirstGatedSeed is the lowest seed with gated services. Its seeds are otherwise like those with replacements.
const FirstGatedSeed = 30_000_000

const maxCallInterval = 700 * time.Millisecond

// otherSupervisor starts the gated instances of one machine, for one boot.
type otherSupervisor struct {
	callTime  clock.Instant // before which it is still starting itself
	calls     []*call
	callerIDs map[region.InstanceID]string // of each instance's last launch
}

// call is a process of lumen wait.
type call struct {
	service region.ServiceID
	id      string
	// repeats is the open grant whose process the supervisor restarts without the agent's knowledge, if any.
	repeats region.Grant
	// connection is how core knows the call.
	connection *agent.Caller
	core       *agent.Core
}

// callerHistory has the services for which each agent process has had a caller.
type callerHistory map[region.Nonce]map[region.ServiceID]bool

func (s *simulation) declareGatedServices() {
	for id := range s.manifest.Services {
		if service := &s.manifest.Services[id]; service.Type == manifest.TypeDaemon && s.random.drawChance(0.6) {
			service.Type, service.UnreadyTimeout = manifest.TypeGated, 0
		}
	}
}

func (s *simulation) isGated(id region.InstanceID) bool {
	return !id.IsPreparation() && s.plans.getLatest().GetService(id.Original()).Type == manifest.TypeGated
}

// startOtherSupervisor follows a boot.
func (s *simulation) startOtherSupervisor(m *machine) {
	if s.settings.hasGatedServices {
		m.otherSupervisor = otherSupervisor{callTime: s.now.Add(s.random.drawDuration(drawOne(s.random, time.Second, 12*time.Second))), callerIDs: map[region.InstanceID]string{}}
	}
}

// adoptCallers follows the start of an agent. A live process whose record is lost keeps its instance, under no known ID.
func (s *simulation) adoptCallers(m *machine, nonce region.Nonce) {
	if !s.settings.hasGatedServices {
		return
	}
	for _, id := range s.emulator.ListHosted(m.id) {
		if m.isRecorded[id] && s.isGated(id) {
			m.core.AdoptCaller(id, m.callerIDs[id])
		} else if s.isGated(id) && s.emulator.GetState(id).Phase.IsOpen() {
			m.core.AdoptCaller(id, "unknown")
		}
	}
	m.core.SetUnchecked(true)
	s.invariants.callers[nonce] = map[region.ServiceID]bool{}
	s.repeatInput(m.process, maxCallInterval, func(clock.Instant) {
		s.stepOtherSupervisor(m)
		for _, waiting := range m.calls {
			if waiting.core != m.core {
				waiting.core, waiting.connection = m.core, &agent.Caller{Service: s.plans.getLatest().Services[waiting.service].Name, ID: waiting.id}
				m.core.AddCaller(waiting.connection)
				s.invariants.callers[nonce][waiting.service] = true
			}
		}
	})
}

// stepOtherSupervisor keeps a call for each declared instance without a process. During the faults it also has
// workloads that the plan lacks, withdraws calls, and restarts processes.
func (s *simulation) stepOtherSupervisor(m *machine) {
	if m.isGateOpen {
		for _, passed := range slices.Clone(m.calls) {
			s.endCall(m, passed)
			if passed.repeats != (region.Grant{}) {
				s.closeRepeatedGrant(passed.repeats)
			}
		}
		return
	}
	if s.now < m.callTime {
		return
	}
	latest, isDisturbed := s.plans.getLatest(), s.now < clock.Instant(s.settings.faultPhase)
	missingCounts := make([]int, len(latest.Services))
	for _, id := range latest.ListGatedInstances(m.id) {
		missingCounts[latest.GetServiceID(id)] += countIf(!s.emulator.GetState(id).Phase.IsOpen())
	}
	for _, waiting := range slices.Clone(m.calls) {
		if waiting.repeats == (region.Grant{}) && s.random.drawChance(0.05) && (isDisturbed || missingCounts[waiting.service] <= 0) {
			s.result.Counts["withdrawn call"]++
			s.endCall(m, waiting)
		} else {
			missingCounts[waiting.service]--
		}
	}
	for id, missingCount := range missingCounts {
		isUnplanned := isDisturbed && latest.Services[id].Type == manifest.TypeGated && s.random.drawChance(0.02)
		if missingCount > 0 || isUnplanned {
			m.calls = append(m.calls, &call{service: region.ServiceID(id), id: fmt.Sprint(s.random.Uint64())})
		}
	}
	if hosted := s.emulator.ListHosted(m.id); isDisturbed && len(hosted) > 0 && s.random.drawChance(0.15) {
		s.restartUnseen(m, drawOne(s.random, hosted...))
	}
}

// restartUnseen calls again for an open grant. A process that was ready has exited, which only a probe shows. One that
// was not goes on, in place of the start that joins its grant.
func (s *simulation) restartUnseen(m *machine, id region.InstanceID) {
	state := s.emulator.GetState(id)
	isCalling := func(waiting *call) bool { return waiting.id == m.callerIDs[id] }
	if !s.isGated(id) || !m.isRecorded[id] || state.Phase != region.PhaseStarting && state.Phase != region.PhaseRunning || slices.ContainsFunc(m.calls, isCalling) {
		return
	}
	if state.Phase == region.PhaseRunning {
		s.emulator.Kill(s.now, id)
		s.reportState(region.InstanceState{Grant: state.Grant, Phase: region.PhaseUnready})
	}
	m.calls = append(m.calls, &call{service: s.plans.getLatest().GetServiceID(id), id: m.callerIDs[id], repeats: state.Grant})
}

func (s *simulation) endCall(m *machine, ended *call) {
	m.calls = slices.DeleteFunc(m.calls, func(other *call) bool { return other == ended })
	if ended.core == m.core {
		m.core.RemoveCaller(ended.connection)
	}
}

func (m *machine) findCall(connection *agent.Caller) *call {
	if index := slices.IndexFunc(m.calls, func(waiting *call) bool { return connection != nil && waiting.connection == connection }); index >= 0 {
		return m.calls[index]
	}
	return nil
}

func (s *simulation) closeRepeatedGrant(grant region.Grant) {
	if state := s.emulator.GetState(grant.Instance); !state.Phase.IsOpen() {
		s.reportState(region.InstanceState{Grant: grant, Phase: region.PhaseExitedAfterReady})
	}
}

// followCallers is the part of an agent's driver and supervisor that serves lumen wait.
func (s *simulation) followCallers(m *machine, output *agent.Output) {
	if output.HasRegistered && s.settings.hasGatedServices {
		s.recheckExternalGrants(m, output.ExternalGrants)
	}
	for _, grant := range output.Launches {
		if s.isGated(grant.Instance) {
			s.releaseCall(m, grant)
		}
	}
	for _, repeat := range output.RepeatedCalls {
		waiting, state := m.findCall(repeat.Caller), s.emulator.GetState(repeat.Grant.Instance)
		switch isLive := state.Grant == repeat.Grant && state.Phase.IsOpen(); {
		case m.callerIDs[repeat.Grant.Instance] != waiting.id && (isLive || m.pendingLaunches[repeat.Grant]):
			s.reportFailure("wrong grant: a call on %s is matched with %s, which another caller runs", m.name, s.plans.getLatest().FormatInstance(state.Instance))
		case isLive:
			s.result.Counts["joined grant"]++
			s.endCall(m, waiting)
		case !m.pendingLaunches[repeat.Grant]:
			s.result.Counts["grant closed by a call"]++
			waiting.repeats = region.Grant{}
			m.states = append(m.states, region.InstanceState{Grant: repeat.Grant, Phase: region.PhaseReturned})
			s.requestFlush(m.process)
		}
	}
}

// recheckExternalGrants is the check by which a new agent finds that no process has them. Until then it ends no suspension.
func (s *simulation) recheckExternalGrants(m *machine, grants []region.Grant) {
	s.result.Counts["gated grant without a record"] += len(grants)
	var delay time.Duration
	if len(grants) > 0 {
		delay = s.random.drawDuration(maxStopDuration)
	}
	s.scheduleInput(m.process, delay, func(clock.Instant) {
		for _, grant := range grants {
			m.states = append(m.states, region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		}
		m.core.SetUnchecked(false)
	})
}

func (s *simulation) releaseCall(m *machine, grant region.Grant) {
	released := m.findCall(m.core.GetCaller(grant.Instance))
	if released == nil {
		s.reportFailure("start without a caller: %s is launched on %s", s.plans.getLatest().FormatInstance(grant.Instance), m.name)
		return
	}
	if earlier := s.emulator.GetState(released.repeats.Instance); earlier.Grant == released.repeats && earlier.Phase.IsOpen() && m.isRecorded[earlier.Instance] {
		s.reportFailure("second grant: a repeated call on %s gets %s", m.name, s.plans.getLatest().FormatInstance(grant.Instance))
	}
	s.result.Counts["released caller"]++
	s.result.Counts["added caller"] += countIf(grant.Instance.IsReplacement())
	s.result.Counts["released caller without lumen gate"] += countIf(m.core.GetOwner() == ledger.OwnerUndecided)
	m.callerIDs[grant.Instance] = released.id
	s.endCall(m, released)
}

// checkGatedGrants takes two consecutive states of the ledger. A grant needs a caller of the agent that is registered.
func (s *simulation) checkGatedGrants(previous, state *ledger.State) {
	for _, m := range s.machines {
		for _, id := range state.ListHosted(m.id) {
			if !s.settings.hasGatedServices || !state.IsGated(id) || int(id.Original()) >= len(previous.Plan().Instances) {
				continue
			}
			record, machine := state.GetInstance(id), state.GetMachine(m.id)
			isGranted := record.Phase == region.PhaseStarting && record.Generation > previous.GetInstance(id).Generation
			if isGranted && !s.invariants.callers[machine.Nonce][state.Plan().GetServiceID(id)] {
				s.reportFailure("grant without a caller: %s at index %d", state.Plan().FormatInstance(id), state.Index())
			}
			if record.IsHeldAfterDowntime() {
				s.reportFailure("held caller: gated %s is held at index %d", state.Plan().FormatInstance(id), state.Index())
			}
		}
	}
}
