package emulation

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// Preempt ends the process of grant and reports that as finalPhase, unless it has become ready. The interrupted
// attempt does not count toward the scenario's failures.
func (e *Emulator) Preempt(now clock.Instant, grant region.Grant, finalPhase region.Phase) {
	if e.GetState(grant.Instance) == (region.InstanceState{Grant: grant, Phase: region.PhaseStarting}) {
		e.reportPhase(now, grant.Instance, finalPhase, history.ProcessExit)
	}
}
