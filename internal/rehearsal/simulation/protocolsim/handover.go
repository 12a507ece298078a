package protocolsim

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const maxSchedulerInterval = 2 * time.Second

// normalScheduler is the node agent of the region's normal scheduler on one machine.
type normalScheduler struct {
	// Without a gate it starts at every boot, once it has had the machine.
	hasGate, hasRun bool

	// These last for one boot.
	isAtGate, isGateOpen bool
	foreign              []region.InstanceID // the instances that it runs
}

func (s *simulation) handOverRegion(*host, time.Duration) {
	if !s.settings.hasPlanChanges || s.settings.hasAutomaticHandover { // the normal scheduler knows only the first plan
		s.queueControl(ledger.Control{Action: ledger.ActionHandover, IsForced: s.random.drawChance(0.8)})
	}
}

func (s *simulation) handOverAndArm(near *host, duration time.Duration) {
	s.handOverRegion(near, duration)
	s.scheduleFaultStep(duration, func() { s.queueControl(ledger.Control{Action: ledger.ActionArm}) })
}

// stepNormalScheduler reaches the gate, or starts or ends one instance, whatever its dependencies.
func (s *simulation) stepNormalScheduler(m *machine) {
	s.scheduleAction(s.random.drawDuration(maxSchedulerInterval), func() { s.stepNormalScheduler(m) })
	m.isAtGate = m.isBooted && m.hasGate
	declared := s.plan.Machines[m.id].Instances
	if isRunning := m.isGateOpen || m.isBooted && m.hasRun && !m.hasGate; !isRunning || len(declared) == 0 {
		return
	}
	id, state := drawOne(s.random, declared...), s.invariants.getLatestEntry().state
	// Lumen answers for its own starts only, so this scheduler trips no breaker by itself.
	isOverBudget := func(domain region.DomainID) bool { return state.GetDraw(domain) > state.GetBudget(domain) }
	switch service := s.plan.GetService(id); {
	case slices.Contains(m.foreign, id):
		if s.random.drawChance(0.1) {
			s.endForeignProcess(m, id)
		}
	case service.Type == manifest.TypeGated && !m.isGateOpen: // it waits in lumen wait
	case service.Type != manifest.TypeOneshot && service.Admission == plan.Admitted && !s.emulator.GetState(id).Phase.IsOpen() &&
		!slices.ContainsFunc(s.plan.GetDomainPath(m.id), isOverBudget):
		m.foreign = append(m.foreign, id)
		s.recordForeignEvent(history.ForeignStart, id)
	}
}

func (s *simulation) endForeignProcess(m *machine, id region.InstanceID) {
	m.foreign = slices.DeleteFunc(m.foreign, func(other region.InstanceID) bool { return other == id })
	s.recordForeignEvent(history.ForeignExit, id)
}

func (s *simulation) recordForeignEvent(kind history.Kind, id region.InstanceID) {
	placement := s.plan.Instances[id]
	s.emulator.SetForeign(s.now, id, kind == history.ForeignStart)
	s.recordEvent(history.Event{Kind: kind, Machine: placement.Machine, Service: placement.Service, Index: placement.Index})
}

func (s *simulation) powerOffNormalScheduler(m *machine) {
	for len(m.foreign) > 0 {
		s.endForeignProcess(m, m.foreign[0])
	}
	m.isAtGate, m.isGateOpen = false, false
}

// followHandover is the part of an agent's driver that serves the gate and the observations.
func (s *simulation) followHandover(m *machine, output *agent.Output) {
	if output.HasObservedChanged {
		m.observed = output.Observed
	}
	if len(output.Launches) > 0 && slices.ContainsFunc(s.machines, func(other *machine) bool { return len(other.foreign) > 0 }) {
		s.result.Counts["launch beside the normal scheduler"]++
	}
	switch {
	case m.core.GetOwner() == ledger.OwnerScheduler && !m.isGateOpen:
		s.noteStep(m.process, "open gate")
		s.checkGateAfterOutage(m)
		m.process.addEffect(func() { m.isGateOpen, m.hasRun = true, true })
	case m.isAtGate:
		m.core.NoteGateWaiter()
	}
}

func (s *simulation) probeObserved(m *machine) {
	for _, id := range m.observed {
		phase := region.PhaseUnobserved
		if slices.Contains(m.foreign, id) {
			phase = region.PhaseObserved
		}
		m.states = append(m.states, region.InstanceState{Grant: region.Grant{Instance: id}, Phase: phase})
	}
}

// undoHandover cuts the power of a region that has been handed over, which must then arm itself and
// recover. It returns "" once no normal scheduler runs.
func (s *simulation) undoHandover(state *ledger.State) string {
	isForeign := func(m *machine) bool {
		return m.isGateOpen || !m.hasGate && state.GetMachine(m.id).Owner != ledger.OwnerLumen
	}
	if slices.ContainsFunc(s.machines, isForeign) {
		s.writeTrace("power cut after a handover")
		s.result.Counts["power cut after a handover"]++
		s.faults.finalOutageIndex = state.Index()
		for _, m := range s.machines {
			m.hasGate = true
		}
		s.cutRegionPower(nil, s.drawFaultDuration())
	}
	if s.now < s.faults.endTime {
		return "the power is off"
	}
	if state.IsStandby() {
		return "the region is in standby"
	}
	return s.releaseDowntimeHolds(state)
}

func hasHandoverAfter(state *ledger.State, index region.LedgerIndex) bool {
	return hasControlAfter(state, index, ledger.ActionHandover)
}

func (s *simulation) checkGateAfterOutage(m *machine) {
	if s.faults.finalOutageIndex != 0 && !hasHandoverAfter(s.invariants.getLatestEntry().state, s.faults.finalOutageIndex) {
		s.reportFailure("missed outage: the gate of %s opens after a power cut of the whole region", m.name)
	}
}

// checkOpenedGates requires that, in standby, the gate of a rebooted machine stays closed while the ledger
// has kept hearing a machine that lost power before that reboot was registered. Delayed heartbeats can keep such a
// machine confirmed and unheard. It must then count as silent.
func (s *simulation) checkOpenedGates(previous, state *ledger.State) {
	for _, m := range s.machines {
		before, after := previous.GetMachine(m.id), state.GetMachine(m.id)
		wasOpen := before.Owner == ledger.OwnerScheduler && before.BootID == after.BootID
		if after.Owner != ledger.OwnerScheduler || wasOpen || hasHandoverAfter(state, previous.Index()) {
			continue
		}
		registrationTime, registered, affectedCount := s.now, state, 0
		if position, found := s.invariants.findEntry(after.BootIndex); found {
			registrationTime, registered = s.invariants.entries[position].time, s.invariants.entries[position].state
		}
		for _, other := range s.machines {
			record := state.GetMachine(other.id)
			end, hasEnded := s.invariants.powerOffTimes[record.BootID]
			if hasEnded && end < registrationTime && registered.GetMachine(other.id).Status.IsConfirmed() && record.SuspensionIndex < after.BootIndex &&
				(record.Status != ledger.StatusUnheard || state.Watermark() < after.BootIndex) {
				s.reportFailure("early gate: that of %s opens at index %d, while %s is confirmed and lost power before that boot", m.name, state.Index(), other.name)
			}
			affectedCount += countIf(record.Status != ledger.StatusHeard || isNewlyRebooted(previous, other.id))
		}
		if state.Index() == previous.Index()+1 && isNewlyRebooted(previous, m.id) && 2*affectedCount >= len(s.machines) {
			s.reportFailure("missed outage: the gate of %s opens at index %d, while half of the machines are unheard or rebooted", m.name, state.Index())
		}
	}
}

func isNewlyRebooted(state *ledger.State, id region.MachineID) bool {
	return state.GetMachine(id).Owner == ledger.OwnerUndecided && !hasHandoverAfter(state, state.GetMachine(id).BootIndex-1)
}
