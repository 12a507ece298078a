package protocolsim

import (
	"slices"
	"strconv"
	"time"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/agent/relay"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	maxLookupInterval = 500 * time.Millisecond
	maxProbeDelay     = time.Second
)

// machine is the host of an agent, its witness and its instances.
type machine struct {
	*host
	id            region.MachineID
	bootID        region.BootID
	stoppedBootID region.BootID
	witnessState  consensus.WitnessState
	isKeptOff     bool // by keepMachineOff
	// isRecorded holds the instances whose last launch in this boot is in the agent's directory.
	isRecorded map[region.InstanceID]bool
	// formerPlan is the one that a power cut may leave on the disk, because an activation is not synced.
	storedPlan, formerPlan *plan.Plan

	agentMemory
	normalScheduler
	otherSupervisor
}

// agentMemory belongs to the machine's latest agent process.
type agentMemory struct {
	agentPlans
	core                   *agent.Core
	relay                  *relay.Core            // nil unless the machine is a candidate
	streams                []stream               // to the relay
	agentRole, relayRole   *subscriberRole        // replaced when the relay group changes
	states                 []region.InstanceState // from the supervisor
	witness                *consensus.WitnessCore // nil while it is stopped
	pendingLaunches        map[region.Grant]bool  // they wait for the disk
	observed               []region.InstanceID
	isFetchingReplacements bool
}

func (s *simulation) addMachines() {
	for id, declared := range s.manifest.Machines {
		added := &machine{
			host: s.addHost(declared.Name, declared.Domain), id: region.MachineID(id),
			witnessState: consensus.WitnessState{Incarnation: consensus.InitialIncarnation}, isRecorded: map[region.InstanceID]bool{},
			storedPlan: s.plan, formerPlan: s.plan,
		}
		added.machine, added.powerCutCount, s.machines = added, 1, append(s.machines, added)
		added.hasGate = true
		if s.settings.hasOperator {
			added.hasGate = s.random.drawChance(0.85)
			s.stepNormalScheduler(added)
		}
		if boot := s.scenario.Boot[id]; boot != scenario.Never {
			s.scheduleAction(boot, func() {
				added.powerCutCount--
				s.reconcileHost(added.host)
			})
		}
	}
}

// switchMachinePower follows a change of isBooted.
func (s *simulation) switchMachinePower(m *machine) {
	if m.isBooted {
		if isShutDownInOrder(m.id) {
			m.stoppedBootID = m.bootID
		}
		m.bootID = region.BootID(strconv.FormatUint(s.random.Uint64(), 36))
		s.recordEvent(history.Event{Kind: history.MachineBoot, Machine: m.id})
		s.startOtherSupervisor(m)
		return
	}
	for _, instance := range s.emulator.ListHosted(m.id) {
		s.emulator.Kill(s.now, instance)
	}
	clear(m.isRecorded)
	if m.storedPlan != m.formerPlan {
		m.storedPlan = drawOne(s.random, m.storedPlan, m.formerPlan)
	}
	s.powerOffNormalScheduler(m)
	s.invariants.powerOffTimes[m.bootID] = s.now
	s.recordEvent(history.Event{Kind: history.MachinePowerOff, Machine: m.id})
}

func (s *simulation) startAgent(m *machine) {
	config := agent.CoreConfig{
		Machine: m.id, BootID: m.bootID, Nonce: region.Nonce(s.random.Uint64() | 1),
		FollowAllServices: s.random.drawChance(0.1), HasPassedGate: m.isGateOpen, StoppedBootID: m.stoppedBootID, PacesLaunches: true,
		Inventory: s.adoptInstances(m), Recorder: func(event history.Event) {
			s.recordEvent(event)
			if event.Kind == history.RegistrationAccepted {
				s.noteStep(m.process, "registration")
			}
		},
	}
	config.Plan = s.loadPlan(m, config.Inventory)
	m.agentMemory = agentMemory{core: agent.NewCore(s.readClock(m.host), config), agentPlans: agentPlans{viewPlan: config.Plan, offeredPlans: []*plan.Plan{config.Plan}}}
	m.pendingLaunches = map[region.Grant]bool{}
	s.connectAgent(m)
	s.adoptCallers(m, config.Nonce)
	m.process.flush = func(now clock.Instant) clock.Instant { return s.flushAgent(m, now) }
	s.repeatInput(m.process, maxLookupInterval, func(now clock.Instant) { s.lookUpService(m, now) })
	if s.settings.hasOperator {
		s.repeatInput(m.process, maxProbeDelay, func(clock.Instant) { s.probeObserved(m) })
	}
}

// connectAgent replaces the agent's streams and its relay.
func (s *simulation) connectAgent(m *machine) {
	m.routePlan, m.isRerouting, m.relay, m.relayRole, m.streams = m.core.GetRoutingPlan(), false, nil, nil, nil
	candidates := m.routePlan.GetRelayGroup(m.id).Candidates
	if s.settings.hasDirectStreams {
		candidates = nil
	}
	m.core.SetUpstreams(s.readClock(m.host), feed.Topology{RelayCount: len(candidates), NodeCount: len(s.nodes)}, 0)
	m.agentRole = s.newSubscriberRole(candidates, s.settings.dialDelay, func(now clock.Instant, from feed.UpstreamIndex, update *protocol.Update) {
		s.receiveUpdate(m, now, from, update)
	})
	if slices.Contains(candidates, m.id) {
		s.startRelay(m)
		m.offerPlans(s.readClock(m.host), m.offeredPlans...)
	}
}

func (s *simulation) startRelay(m *machine) {
	m.relay = relay.NewCore(s.readClock(m.host), relay.CoreConfig{
		Plan: m.routePlan, Machine: m.id, Nonce: region.Nonce(s.random.Uint64() | 1), NodeCount: len(s.nodes),
	})
	m.relayRole = s.newSubscriberRole(nil, 0, func(now clock.Instant, from feed.UpstreamIndex, update *protocol.Update) {
		s.checkExit(m.host, m.relay.ReceiveUpdate(now, from, update))
		s.checkView(m, m.relay.View(), now)
		if slices.ContainsFunc(update.Assignments, func(assignment protocol.Assignment) bool { return len(assignment.Grants) > 0 }) {
			s.noteStep(m.process, "relayed grant")
		}
	})
}

// adoptInstances returns a new agent's inventory. Without a record it finds only live processes, and
// learns their readiness from a later probe.
func (s *simulation) adoptInstances(m *machine) (inventory []region.InstanceState) {
	for _, id := range s.emulator.ListHosted(m.id) {
		inventory = append(inventory, s.adoptPreparation(m, id)...)
		state := s.emulator.GetState(id)
		switch {
		case !m.isRecorded[id] && !state.Phase.IsOpen():
			continue
		case !m.isRecorded[id]:
			state.Phase = region.PhaseAdopted
			s.noteStep(m.process, "adoption without a record")
			s.scheduleInput(m.process, s.random.drawDuration(maxProbeDelay), func(clock.Instant) {
				if probed := s.emulator.GetState(id); probed.Phase.IsOpen() && probed.Phase != region.PhaseStarting {
					s.reportState(probed)
				}
			})
		case state.Phase == region.PhaseIdle: // it crashed
			state.Phase = region.PhaseExited
		}
		inventory = append(inventory, state)
	}
	return inventory
}

// reportState queues a phase change for the instance's agent, if there is one.
func (s *simulation) reportState(state region.InstanceState) {
	if m := s.machines[s.emulator.GetPlacement(state.Instance).Machine]; m.process != nil {
		m.states = append(m.states, state)
		s.requestFlush(m.process)
	}
}

func (s *simulation) receiveUpdate(m *machine, now clock.Instant, upstream feed.UpstreamIndex, update *protocol.Update) {
	s.checkExit(m.host, m.core.ReceiveUpdate(now, upstream, update))
	if !update.IsUnavailable {
		s.checkView(m, m.core.View(), now)
	}
}

func (s *simulation) preemptProcess(m *machine, grant region.Grant, finalPhase region.Phase) {
	m.process.addEffect(func() {
		s.cancelLaunch(m, grant)
		s.emulator.Preempt(s.now, grant, finalPhase)
	})
}

func (s *simulation) flushAgent(m *machine, now clock.Instant) clock.Instant {
	for _, state := range m.states {
		m.core.ReportState(now, state)
	}
	m.states = m.states[:0]
	s.followPlans(m, now)
	s.fetchReplacements(m)
	output := m.core.Flush(now)
	s.followHandover(m, &output)
	s.followCallers(m, &output)
	for _, grant := range output.Stops {
		s.stopProcess(m, grant)
	}
	for _, grant := range output.Preemptions {
		s.result.Counts["preemption"]++
		s.preemptProcess(m, grant, region.PhaseExited)
	}
	for _, grant := range output.Advisories {
		s.advisePreemption(m, grant)
	}
	for _, grant := range output.Launches {
		s.noteStep(m.process, "launch")
		s.checkLaunchView(m)
		s.interruptLaunch(m, grant)
		m.process.addEffect(func() { s.launchProcess(m, grant) })
	}
	s.sendRequest(m.process, m.agentRole, output.Route, output.Request)
	output.Deadline = min(output.Deadline, m.core.SetDialTime(m.agentRole.dials.GetDialTime()))
	if m.relay == nil {
		return output.Deadline
	}
	relayed := m.relay.Flush(now)
	s.sendRequest(m.process, m.relayRole, relayed.Route, relayed.Request)
	return min(output.Deadline, relayed.Deadline)
}

// lookUpService is a discovery client. Services with lower IDs are asked for far more often.
func (s *simulation) lookUpService(m *machine, now clock.Instant) {
	compiled := m.core.View().Plan()
	service := region.ServiceID(s.random.IntN(1 + s.random.IntN(len(compiled.Services))))
	answer, outcome := discovery.Lookup(m.core.View(), now, discovery.Query{
		Service: compiled.Services[service].Name, Limit: drawOne(s.random, 0, 0, 1, 2), Machine: m.id, Rotation: s.random.Uint32(),
	})
	if outcome == discovery.Unfollowed {
		s.result.Counts["newly followed service"]++
		m.core.FollowService(service)
	}
	lookup := history.Lookup{SendTime: s.now}
	if outcome == discovery.Answered {
		s.result.Counts["answered lookup"]++
		lookup = history.Lookup{
			SendTime: s.now, Answered: true, LedgerIndex: answer.LedgerIndex, Age: answer.Age, ReadyCount: answer.ReadyCount,
			Instances: column.Map(answer.Instances, func(id region.InstanceID) region.InstanceIndex { return compiled.LocateInstance(id, 0).Index }),
		}
	}
	s.recordEvent(history.Event{Kind: history.LookupCompleted, Machine: m.id, Service: service, Lookup: &lookup})
}
