package emulation

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// Crash ends the process of instance and reports its exit. It returns false, and does nothing, unless
// that process has become ready.
func (e *Emulator) Crash(now clock.Instant, instance region.InstanceID) bool {
	hasBeenReady := e.processes.Get(instance).hasBeenReady()
	if hasBeenReady {
		e.reportPhase(now, instance, region.PhaseExited, history.ProcessExit)
	}
	return hasBeenReady
}

// Hang freezes the process of instance until Resume. It serves no dependent and keeps its watts, and its
// agent learns of that from failed probes. Hang returns false, and does nothing, unless the process has become ready.
func (e *Emulator) Hang(now clock.Instant, instance region.InstanceID) bool {
	process := e.processes.Get(instance)
	if !process.hasBeenReady() || process.hangCount == math.MaxUint8 {
		return false
	}
	e.setProbeFailures(now, instance, process.hangCount+1, process.isInCollapse)
	return true
}

// setProbeFailures changes the causes for which a process that has become ready fails its probes.
func (e *Emulator) setProbeFailures(now clock.Instant, instance region.InstanceID, hangCount uint8, isInCollapse bool) {
	process := e.processes.Get(instance)
	wasServing, wasFailing := process.isServing(), process.failsProbes()
	process.hangCount, process.isInCollapse = hangCount, isInCollapse
	e.updateServingCount(now, instance, wasServing)
	if isFailing := process.failsProbes(); isFailing && !wasFailing {
		e.setPhase(now, instance, process.phase, history.ProcessUnready)
		e.setTimer(now, instance, probesFailed, computeProbeDelay())
	} else if wasFailing && !isFailing {
		e.setPhase(now, instance, process.phase, history.ProcessReady)
		e.reportProbeResult(now, instance)
	}
}

func (p *process) failsProbes() bool { return p.hangCount > 0 || p.isInCollapse }

// FailsProbes reports whether the process of grant exists, and is frozen or in a collapse that fails probes.
func (e *Emulator) FailsProbes(grant region.Grant) bool {
	process := e.processes.Get(grant.Instance)
	return process.generation == grant.Generation && process.failsProbes()
}

// computeProbeDelay returns how long an emulated agent takes to notice a hang. A plan has no probes, so
// these have the default settings.
func computeProbeDelay() time.Duration {
	probe := manifest.NewProbe(manifest.ProbeDefault)
	return time.Duration(probe.FailureThreshold) * probe.Interval
}

// IsHung reports whether the process of grant exists and is frozen.
func (e *Emulator) IsHung(grant region.Grant) bool {
	process := e.processes.Get(grant.Instance)
	return process.generation == grant.Generation && process.hangCount > 0
}

// Resume undoes one Hang, if the process of grant still exists.
func (e *Emulator) Resume(now clock.Instant, grant region.Grant) {
	if process := e.processes.Get(grant.Instance); e.IsHung(grant) {
		e.setProbeFailures(now, grant.Instance, process.hangCount-1, process.isInCollapse)
	}
}

func (p *process) hasBeenReady() bool { return p.phase.IsOpen() && p.phase != region.PhaseStarting }

// reportProbeResult makes the phase of a process that has been ready agree with its probes.
func (e *Emulator) reportProbeResult(now clock.Instant, instance region.InstanceID) {
	process := e.processes.Get(instance)
	if process.phase.IsReady() != process.failsProbes() {
		return
	}
	opposites := map[region.Phase]region.Phase{
		region.PhaseWarming: region.PhaseWarmingUnready, region.PhaseWarmingUnready: region.PhaseWarming,
		region.PhaseRunning: region.PhaseUnready, region.PhaseUnready: region.PhaseRunning,
	}
	e.reportPhase(now, instance, opposites[process.phase])
}

// DelayLaunches plays a hang_disk, slow_disk or slow_launch fault on machine, which must begin now.
func (e *Emulator) DelayLaunches(machine region.MachineID, fault *scenario.Fault) {
	e.launchFaults[machine] = append(e.launchFaults[machine], fault)
}

// delayStart returns the duration of a start that begins now, with the delays of its machine's faults.
func (e *Emulator) delayStart(now clock.Instant, instance region.InstanceID) time.Duration {
	duration, elapsed := e.getRemainingDuration(instance), e.config.Speed.ToScenario(now.Sub(0))
	var delay time.Duration
	for _, fault := range e.launchFaults[e.GetPlacement(instance).Machine] {
		switch remaining := fault.For - (elapsed - fault.At); {
		case fault.Action == scenario.HangDisk && fault.For == scenario.Never:
			return scenario.Never
		case fault.Action == scenario.HangDisk:
			delay = max(delay, remaining)
		case remaining > 0:
			delay = max(delay, fault.Delay)
		}
	}
	return duration + min(delay, scenario.Never-duration)
}

// HasHungStart reports whether the process of instance is in a start that does not finish by itself.
func (e *Emulator) HasHungStart(instance region.InstanceID) bool {
	process := e.processes.Get(instance)
	return process.phase == region.PhaseStarting && !process.awaitsQuorum && !process.awaitsDependency && e.getStart(instance).Duration == scenario.Never
}

// FinishStart ends a hung start as if its duration had passed.
func (e *Emulator) FinishStart(now clock.Instant, instance region.InstanceID) {
	e.finishStart(now, instance)
}

// CountTransientFailures returns how many attempts have failed, of instances whose later attempts succeed.
func (e *Emulator) CountTransientFailures() int { return e.transientFailureCount }
