package emulation

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/truth"
)

// launchModelled reports whether the scenario's dependencies and capacities decide when this start ends.
func (e *Emulator) launchModelled(now clock.Instant, instance region.InstanceID, duration time.Duration) bool {
	if e.starts == nil {
		return false
	}
	if duration != scenario.Never {
		duration = e.config.Speed.ToClock(duration)
	}
	return e.starts.Launch(now, instance, e.GetPlacement(instance).Service, duration)
}

// GetProgressTime returns the last time at which a start did work that the scenario's durations do not foresee, or 0.
func (e *Emulator) GetProgressTime(now clock.Instant) clock.Instant {
	if e.starts == nil {
		return 0
	}
	return e.starts.GetProgressTime(now)
}

func (e *Emulator) applyEffects(now clock.Instant) {
	for effect, exists := e.starts.PopEffect(now); exists; effect, exists = e.starts.PopEffect(now) {
		switch effect.Kind {
		case truth.FinishStart:
			e.finishStart(now, effect.Instance)
		case truth.FailStart:
			e.reportPhase(now, effect.Instance, region.PhaseExited, history.ProcessExit)
		case truth.SendLookup:
			e.config.LookUp(e.GetState(effect.Instance).Grant, effect.Service)
		case truth.BeginCollapse, truth.EndCollapse:
			e.config.Record.Record(effect.ToCollapseEvent(now))
			if effect.FailsProbes && e.config.Plan.Services[effect.Service].Type != manifest.TypeOneshot {
				e.setServiceProbes(now, effect.Service, effect.Kind == truth.BeginCollapse)
			}
		}
	}
}

// setServiceProbes makes the processes of a service fail their probes, or pass them again.
func (e *Emulator) setServiceProbes(now clock.Instant, service region.ServiceID, fails bool) {
	e.dependencies.services[service].failsProbes = fails
	instances := slices.Clone(e.config.Plan.ListServiceInstances(service))
	for _, replacements := range e.hosted {
		instances = append(instances, replacements...)
	}
	slices.Sort(instances)
	for _, id := range instances {
		if process := e.processes.Get(id); process.hasBeenReady() && e.GetPlacement(id).Service == service {
			e.setProbeFailures(now, id, process.hangCount, fails)
			if fails {
				e.config.NoteFailingProbes(e.GetState(id).Grant)
			}
		}
	}
}

// markReadyInCollapse finishes a start of a service whose probes fail. It adds capacity, and gets no ready record.
func (e *Emulator) markReadyInCollapse(now clock.Instant, instance region.InstanceID) {
	phase := region.PhaseUnready
	if warmup := e.getService(instance).Warmup; warmup > 0 {
		phase = region.PhaseWarmingUnready
		e.setTimer(now, instance, warmupFinished, warmup)
	}
	e.processes.Get(instance).isInCollapse = true
	e.reportPhase(now, instance, phase, history.ProcessReady, history.ProcessUnready)
	e.config.NoteFailingProbes(e.GetState(instance).Grant)
}

// EndErrors continues as if the scenario had neither dependencies nor capacities. Each start then takes its whole duration again.
func (e *Emulator) EndErrors(now clock.Instant) {
	e.starts = nil
	for service := range e.dependencies.services {
		if e.dependencies.services[service].failsProbes {
			e.setServiceProbes(now, region.ServiceID(service), false)
		}
	}
	for machine := range region.MachineID(len(e.config.Plan.Machines)) {
		for _, id := range e.ListHosted(machine) {
			if process := e.processes.Get(id); process.phase == region.PhaseStarting && !process.awaitsQuorum && !process.awaitsDependency {
				e.setTimer(now, id, startFinished, e.getRemainingDuration(id))
			}
		}
	}
}
