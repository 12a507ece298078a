package emulation

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// Preempt ends the process of grant and reports its exit, unless it has become ready. The interrupted
// attempt does not count toward the scenario's failures.
func (e *Emulator) Preempt(now clock.Instant, grant region.Grant) {
	if e.GetState(grant.Instance) == (region.InstanceState{Grant: grant, Phase: region.PhaseStarting}) {
		e.reportPhase(now, grant.Instance, region.PhaseExited, history.ProcessExit)
	}
}
