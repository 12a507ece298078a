package supervisor

import "lumen.example/lumen.git/internal/base/region"

// Behind an open gate, the normal scheduler restarts an external instance under the same grant, so the
// grant's probe can become outdated. The active plan then judges it, as it does an observed instance.

// getProbeSource returns the attempt whose settings the probes use.
func (a *attempt) getProbeSource() *attempt {
	if a.probeSource == nil && a.record.UsesPlanProbe {
		a.probeSource = a.buildPlanProbe()
	}
	if a.probeSource == nil {
		return a
	}
	return a.probeSource
}

// buildPlanProbe returns nil unless the active plan can probe the instance.
func (a *attempt) buildPlanProbe() *attempt {
	source := a.supervisor.newAttempt(a.record)
	if !source.hasSpec || source.spec.IsRemoved || !source.spec.IsSameInstance(a.spec) || !source.hasRepeatedProbe() {
		return nil
	}
	source.spec.Type, source.auxiliary = a.spec.Type, a.auxiliary
	return source
}

// followPlanProbe reports whether an unready instance has got another probe.
func (a *attempt) followPlanProbe() bool {
	isGateOpen := a.supervisor.config.IsGateOpen
	// Every start fails its probe at first. That probe can be outdated only if the normal scheduler may have started a successor.
	isUnready := a.record.Phase.IsUnready() || a.record.Phase == region.PhaseStarting && a.record.IsStopWithdrawn
	if !a.isExternal() || !isUnready || isGateOpen == nil || !isGateOpen() {
		return false
	}
	source := a.buildPlanProbe()
	if source == nil || source.spec.hasSameProbe(a.getProbeSource().spec) {
		return false
	}
	a.probeSource, a.record.UsesPlanProbe = source, true
	a.saveRecord()
	return true
}
