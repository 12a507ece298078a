package protocolsim

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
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
	var blockTime clock.Instant
	var checkLaunch input
	checkLaunch = func(now clock.Instant) {
		_, isFresh := m.core.View().GetAge(now)
		mayProceed, mayWait := isFresh && m.core.View().AreHardDependenciesReady(grant.Instance, m.id), false
		if !mayProceed || blockTime != 0 {
			blockTime = cmp.Or(blockTime, now)
			mayProceed, mayWait = m.core.ReviewBlockedLaunch(now, blockTime, grant)
		}
		switch {
		case m.pendingLaunches[grant] && mayProceed && !m.isGateOpen:
			delete(m.pendingLaunches, grant)
			startProcess()
		case m.pendingLaunches[grant] && mayWait:
			s.result.Counts["kept launch"]++
			s.scheduleInput(m.process, feed.BurstInterval, checkLaunch)
		default:
			s.cancelLaunch(m, grant)
		}
	}
	s.scheduleInput(m.process, delay, checkLaunch)
}

// cancelLaunch returns grant, if its launch still waits for the disk.
func (s *simulation) cancelLaunch(m *machine, grant region.Grant) {
	if m.pendingLaunches[grant] {
		delete(m.pendingLaunches, grant)
		s.reportState(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
	}
}
