package protocolsim

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// launchProcess models the supervisor: it records its intent, and checks the gate again if that took long.
func (s *simulation) launchProcess(m *machine, grant region.Grant) {
	s.emulator.PlaceReplacement(grant.Instance, m.id)
	agentPlan := m.core.View().Plan() // the emulator has the ledger's plan, which may be newer
	startProcess := func() {
		m.isRecorded[grant.Instance] = s.isDiskWritable(m.host)
		if id := grant.Instance.Original(); grant.Instance.IsPreparation() {
			s.emulator.LaunchPreparation(s.now, grant, agentPlan.Services[agentPlan.GetServiceID(id)].Prepare.Timeout)
			s.checkOpenPreparation(id)
		} else {
			s.emulator.Launch(s.now, grant)
			s.checkOpenGrant(grant.Instance)
		}
	}
	delay := s.computeDiskDelay(m.host)
	if delay == 0 {
		startProcess()
		return
	}
	m.pendingLaunches[grant] = true
	s.scheduleInput(m.process, delay, func(now clock.Instant) {
		_, isFresh := m.core.View().GetAge(now)
		if m.pendingLaunches[grant] && isFresh && !m.isGateOpen && m.core.View().AreHardDependenciesReady(grant.Instance, m.id) {
			delete(m.pendingLaunches, grant)
			startProcess()
		} else {
			s.cancelLaunch(m, grant)
		}
	})
}

// cancelLaunch returns grant, if its launch still waits for the disk.
func (s *simulation) cancelLaunch(m *machine, grant region.Grant) {
	if m.pendingLaunches[grant] {
		delete(m.pendingLaunches, grant)
		s.reportState(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
	}
}
