package simulation

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

const unreadyPollInterval = time.Second

// watchFailingProbes models the agent's timer of unready_timeout, until the process of grant passes its probes.
func (s *simulator) watchFailingProbes(grant region.Grant) {
	timeout, machine := s.plan.GetService(grant.Instance.Original()).UnreadyTimeout, &s.machines[s.emulator.GetPlacement(grant.Instance).Machine]
	var elapsed time.Duration
	var poll func()
	poll = func() {
		if timeout == 0 || !s.emulator.FailsProbes(grant) {
			return
		}
		s.scheduleEvent(unreadyPollInterval, poll)
		leader := s.cluster.primary
		if s.emulator.GetState(grant.Instance).Phase.IsReady() || !machine.isConnected || !leader.IsLeading() ||
			!leader.State().ReadySet().AreHardDependenciesReady(grant.Instance.Original()) {
			return
		}
		if elapsed >= timeout && len(machine.agent.Instances) == 0 { // the request must not replace an unacknowledged state
			s.reportState(region.InstanceState{Grant: grant, Phase: region.PhaseUnreadyTimedOut})
		}
		elapsed += unreadyPollInterval
	}
	poll()
}

// stopProcess obeys a stop order. A frozen process does not handle SIGTERM, so it ends after stop_timeout.
func (s *simulator) stopProcess(grant region.Grant) {
	if s.emulator.FailsProbes(grant) && !s.emulator.IsHung(grant) {
		s.emulator.Crash(s.now, grant.Instance)
		return
	}
	s.scheduleFaultStep(s.plan.GetService(grant.Instance).StopTimeout, func() {
		if s.emulator.GetState(grant.Instance).Grant == grant {
			s.emulator.Crash(s.now, grant.Instance)
		}
	})
}
