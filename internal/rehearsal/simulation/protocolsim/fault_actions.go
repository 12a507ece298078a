package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// recordFault records a fault's beginning and, after duration, its end. It then calls end.
func (s *simulation) recordFault(target *host, action scenario.Action, duration time.Duration, end func()) {
	s.recordHostEvent(target, history.NodeFaultBegin, history.AgentFaultBegin, string(action))
	s.scheduleFaultStep(duration, func() {
		s.recordHostEvent(target, history.NodeFaultEnd, history.AgentFaultEnd, string(action))
		end()
	})
}

func (h *host) selectAction(nodeAction, machineAction scenario.Action) scenario.Action {
	if h.node != nil {
		return nodeAction
	}
	return machineAction
}

func (s *simulation) killProcess(target *host, duration time.Duration) {
	s.recordFault(target, target.selectAction(scenario.KillLeader, scenario.KillAgent), duration, func() {
		target.killCount--
		s.reconcileHost(target)
	})
	target.killCount++
	s.reconcileHost(target)
}

func (s *simulation) eraseAgentDirectory(target *host, duration time.Duration) {
	s.killProcess(target, duration)
	clear(target.machine.isRecorded)
	target.machine.storedPlan, target.machine.formerPlan = s.plan, s.plan
	// With a node dead, the ledger rightly waits forever for witnesses that lost their state.
	if !s.settings.hasDeadMinority {
		target.machine.witnessState = consensus.WitnessState{Incarnation: consensus.Incarnation(s.random.Uint64())}
	}
}

func (s *simulation) pauseProcess(target *host, duration time.Duration) {
	if paused := target.process; paused != nil {
		paused.pauseCount++
		if len(paused.effects) > 0 {
			s.result.Counts["pause between a flush and its effects"]++
		}
		s.recordFault(target, target.selectAction(scenario.PauseLeader, scenario.PauseAgent), duration, func() { s.resumeProcess(paused) })
	}
}

func (s *simulation) stallReplica(target *host, duration time.Duration) {
	target.node.stalledUntil = s.now.Add(duration)
}

func (s *simulation) isolateHost(target *host, duration time.Duration) {
	s.recordFault(target, target.selectAction(scenario.IsolateLeader, scenario.Isolate), duration, func() {})
	s.partitionHosts(map[*host]bool{target: true}, duration)
}

// splitNetwork separates target and some other hosts from the rest, so a deposed leader keeps agents.
func (s *simulation) splitNetwork(target *host, duration time.Duration) {
	isSeparated := map[*host]bool{}
	for _, other := range s.hosts {
		isSeparated[other] = other == target || s.random.drawChance(0.3)
	}
	s.partitionHosts(isSeparated, duration)
}

func (s *simulation) partitionHosts(isSeparated map[*host]bool, duration time.Duration) {
	for _, sender := range s.hosts {
		for _, recipient := range s.hosts {
			if isSeparated[sender] != isSeparated[recipient] {
				s.blockLink(sender, recipient, duration)
			}
		}
	}
}

// blockRandomLinks makes one-way partitions: of all that target sends, all that it receives, or a mix.
func (s *simulation) blockRandomLinks(target *host, duration time.Duration) {
	outgoingRate := drawOne(s.random, 0, 0.5, 1)
	for _, other := range s.hosts {
		if s.random.drawChance(outgoingRate) {
			s.blockLink(target, other, duration)
		}
		if s.random.drawChance(1 - outgoingRate) {
			s.blockLink(other, target, duration)
		}
	}
}

func (s *simulation) bufferMessages(target *host, duration time.Duration) {
	target.heldUntil = s.now.Add(duration)
}

func (s *simulation) cutHostPower(target *host, duration time.Duration) {
	s.spreadPowerCut(target, duration)
	restorePower := func() {
		target.powerCutCount--
		s.reconcileHost(target)
	}
	if target.node != nil {
		s.recordFault(target, scenario.PowerCut, duration, restorePower)
	} else {
		s.scheduleFaultStep(duration, restorePower)
	}
	target.powerCutCount++
	s.reconcileHost(target)
}

func (s *simulation) cutDomainPower(target *host, duration time.Duration) {
	s.cutSubtreePower(target.domain, duration)
}

func (s *simulation) cutRegionPower(_ *host, duration time.Duration) {
	s.cutSubtreePower(region.NoDomain, duration)
}

// cutSubtreePower cuts all hosts within domain at once. They boot at different times.
func (s *simulation) cutSubtreePower(domain region.DomainID, duration time.Duration) {
	maxBootDelay := drawOne(s.random, 100*time.Millisecond, 3*time.Second, 8*time.Second)
	for _, target := range s.hosts {
		if isWithinDomain(s.manifest, target.domain, domain) {
			s.cutHostPower(target, duration+s.random.drawDuration(maxBootDelay))
		}
	}
}

// crashInstance ends one ready process of target, if it has any.
func (s *simulation) crashInstance(target *host, _ time.Duration) {
	for _, id := range drawPermutation(s.random, s.emulator.ListHosted(target.machine.id)) {
		if s.emulator.Crash(s.now, id) {
			s.faults.crashedInstances.Set(uint(id.Original()))
			return
		}
	}
}

// hangInstance freezes one ready process of target, if it has any, and often for longer than its probes tolerate.
func (s *simulation) hangInstance(target *host, duration time.Duration) {
	for _, id := range drawPermutation(s.random, s.emulator.ListHosted(target.machine.id)) {
		if grant := s.emulator.GetState(id).Grant; s.emulator.Hang(s.now, id) {
			s.faults.crashedInstances.Set(uint(id.Original())) // its unready_timeout may end it
			s.scheduleFaultStep(duration+drawOne(s.random, 0, 30*time.Second), func() { s.emulator.Resume(s.now, grant) })
			return
		}
	}
}

// changeBudget sets the budget of target's domain to between 50% and 150% of the declared one.
func (s *simulation) changeBudget(target *host, duration time.Duration) {
	declared := s.plan.Domains[target.domain].Budget
	s.faults.budgets[target.domain] = declared * region.Milliwatts(s.random.drawInt(50, 150)) / 100
	s.scheduleFaultStep(duration, func() { s.faults.budgets[target.domain] = declared })
}
