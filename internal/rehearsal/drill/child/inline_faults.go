package child

import (
	"context"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

const faultPollInterval = 10 * ipc.Millisecond

// watchFaults reports the rest of an attempt that has become ready and that the scenario may kill,
// freeze or collapse, and returns its last phase. The warmup ends at warmTime.
func (r *inlineRunner) watchFaults(ctx context.Context, state region.InstanceState, warmTime ipc.Nanoseconds) region.Phase {
	spec, truth := r.getSpec(state.Instance), r.link.table.GetInstance(state.Instance)
	probe, service := spec.Probe, &r.link.table.Services[spec.Service]
	lastSuccess := ipc.ReadClock()
	if state.Phase.IsUnready() {
		lastSuccess = -ipc.Never / 2
	}
	for state.Phase.IsOpen() && sleepUntil(ctx, ipc.ReadClock()+faultPollInterval) {
		now, previous := ipc.ReadClock(), state.Phase
		if !truth.IsHung.Load() && !service.FailsProbes.Load() {
			lastSuccess = now
		}
		isReady := now-lastSuccess <= ipc.Nanoseconds(probe.Interval)*ipc.Nanoseconds(probe.FailureThreshold)
		switch actual := r.link.table.GetState(state.Instance); {
		case actual.Grant == state.Grant && !actual.Phase.IsOpen():
			state.Phase = region.PhaseExited
		case now < warmTime && isReady:
			state.Phase = region.PhaseWarming
		case now < warmTime:
			state.Phase = region.PhaseWarmingUnready
		case isReady:
			state.Phase = region.PhaseRunning
		default:
			state.Phase = region.PhaseUnready
		}
		if state.Phase != previous {
			r.config.Report(state)
		}
	}
	return state.Phase
}
