package emulation

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// preparation is the prepare command of an instance in its machine's present boot.
type preparation struct {
	generation  region.Generation
	launchCount uint16
	phase       region.Phase
}

func (e *Emulator) getPreparation(instance region.InstanceID) preparation {
	if int(instance) >= len(e.preparations) {
		return preparation{}
	}
	return e.preparations[instance]
}

func (e *Emulator) getPreparationState(id region.InstanceID) region.InstanceState {
	prepared := e.getPreparation(id.Original())
	return region.InstanceState{Grant: region.Grant{Instance: id, Generation: prepared.generation}, Phase: prepared.phase}
}

// LaunchPreparation is Launch for a preparation whose agent may have an earlier plan. A timeout of 0 means none.
func (e *Emulator) LaunchPreparation(now clock.Instant, grant region.Grant, timeout time.Duration) {
	instance := grant.Instance.Original()
	e.preparations = append(e.preparations, make([]preparation, len(e.config.Plan.Instances)-len(e.preparations))...)
	prepared := &e.preparations[instance]
	*prepared = preparation{grant.Generation, prepared.launchCount + 1, region.PhaseStarting}
	e.recordPreparation(now, instance, history.PreparationStart)
	duration, kind := e.getStart(instance).PrepareDuration, preparationFinished
	if timeout > 0 && timeout < duration {
		duration, kind = timeout, preparationTimedOut
	}
	if duration != scenario.Never {
		e.timers.Push(now.Add(e.config.Speed.ToClock(duration)), timer{instance, uint32(prepared.launchCount), kind})
	}
}

func (e *Emulator) expirePreparation(now clock.Instant, expired timer) {
	prepared := &e.preparations[expired.instance]
	if uint32(prepared.launchCount) != expired.launchCount || prepared.phase != region.PhaseStarting {
		return
	}
	prepared.phase = region.PhaseCompleted
	if expired.kind == preparationTimedOut {
		prepared.phase = region.PhaseExited
	}
	e.recordPreparation(now, expired.instance, history.PreparationExit)
	e.config.Report(e.getPreparationState(expired.instance.PreparationID()))
}

// killPreparation also undoes the effect of a preparation that has succeeded.
func (e *Emulator) killPreparation(now clock.Instant, instance region.InstanceID) {
	phase := e.getPreparation(instance).phase
	if phase == region.PhaseStarting {
		e.recordPreparation(now, instance, history.PreparationExit)
	}
	if phase != region.PhaseIdle {
		e.preparations[instance].phase = region.PhaseIdle
	}
}

// getRemainingDuration returns what is left of an instance's start after its preparation in this boot.
func (e *Emulator) getRemainingDuration(instance region.InstanceID) time.Duration {
	if e.getPreparation(instance).phase != region.PhaseCompleted {
		return e.getStart(instance).Duration
	}
	return e.getStart(instance).GetPreparedDuration()
}

func (e *Emulator) recordPreparation(now clock.Instant, instance region.InstanceID, kind history.Kind) {
	placement := &e.config.Plan.Instances[instance]
	e.config.Record.Record(history.Event{
		Time: now, Kind: kind, Machine: placement.Machine,
		Service: placement.Service, Index: e.config.Plan.GetOrdinal(instance), Generation: e.preparations[instance].generation,
	})
}

// AppendStates adds to an inventory the last attempt of instance and its preparation, as far as they were in this boot.
func (e *Emulator) AppendStates(inventory []region.InstanceState, instance region.InstanceID) []region.InstanceState {
	if state := e.GetState(instance); state.Phase != region.PhaseIdle {
		inventory = append(inventory, state)
	}
	if e.getPreparation(instance).phase != region.PhaseIdle {
		inventory = append(inventory, e.getPreparationState(instance.PreparationID()))
	}
	return inventory
}
