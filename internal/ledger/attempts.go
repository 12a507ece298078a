package ledger

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// StableReadiness is how long an instance must be ready before its attempt has succeeded. An exit
// within that time of first readiness fails the attempt, and readiness for that long resets the count.
const StableReadiness = time.Minute

// ExitClassifier is the part of max_attempts that runs on the machine, which alone knows how long an
// instance was ready: reports are merged and delayed. Each instance has one, and its zero value is usable.
type ExitClassifier struct {
	stableTime clock.Instant // the end of StableReadiness of readyGeneration; 0 if that is unknown
	// readyGeneration is that of the newest grant that was ready.
	readyGeneration region.Generation
}

// NoteFirstReadiness sets the time at which a grant first became ready.
func (c *ExitClassifier) NoteFirstReadiness(readyTime clock.Instant, speed clock.Speed, generation region.Generation) {
	*c = ExitClassifier{readyGeneration: generation, stableTime: readyTime.Add(speed.ToClock(StableReadiness))}
}

// ClassifyState returns what to report for state, which the supervisor has reported after previous.
// An instance that an earlier agent saw ready is taken to be stable, unless NoteFirstReadiness has its time.
func (c *ExitClassifier) ClassifyState(now clock.Instant, speed clock.Speed, previous, state region.InstanceState) region.InstanceState {
	isSameGrant := previous.Grant == state.Grant
	switch {
	case c.readyGeneration == state.Generation:
	case isSameGrant && previous.Phase.IsPastFirstReadiness(), isSameGrant && previous.Phase == region.PhaseAdopted && state.Phase.IsPastFirstReadiness():
		*c = ExitClassifier{readyGeneration: state.Generation}
	case state.Phase.IsPastFirstReadiness():
		c.NoteFirstReadiness(now, speed, state.Generation)
	}
	if state.Phase != region.PhaseExited || c.readyGeneration != state.Generation {
		return state
	}
	switch {
	case isSameGrant && !previous.Phase.IsOpen(): // a repeated report
		state.Phase = previous.Phase
	case now < c.stableTime:
		state.Phase = region.PhaseExitedEarly
	default:
		state.Phase = region.PhaseExitedAfterReady
	}
	return state
}

// countFailure adds a failed attempt, unless Lumen ordered the exit.
func (i *Instance) countFailure() {
	if !i.IsStopping() && !i.IsPreempting() && i.Failures < math.MaxUint16 {
		i.Failures++
	}
}

func (s *State) resetFailures(id region.InstanceID) {
	instance := s.GetInstance(id)
	if instance.Failures == 0 {
		return
	}
	instance.Failures = 0
	s.setInstance(id, instance)
}
