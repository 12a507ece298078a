package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// interruptLaunch may follow a launch with a fault that the random ones hit too rarely for every range of seeds:
// an absence with an open start, or a restart of the agent during a preparation.
func (s *simulation) interruptLaunch(m *machine, grant region.Grant) {
	const absenceDuration = 40 * time.Second
	switch {
	case !s.isInFaultPhase():
	case grant.Instance.IsPreparation() && s.random.drawChance(0.05):
		s.scheduleFaultStep(time.Millisecond, func() { s.killProcess(m.host, s.random.drawDuration(100*time.Millisecond)) })
	case s.random.drawChance(0.004):
		s.scheduleFaultStep(time.Millisecond, func() { s.isolateHost(m.host, absenceDuration) })
	}
}
