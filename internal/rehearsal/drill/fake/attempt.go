package fake

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

const pollInterval = 20 * ipc.Millisecond

// Attempt is one start of an instance, in a process of its own or inline in an agent.
type Attempt struct {
	Pipe      ipc.Pipe
	Table     *ipc.Table
	Grant     region.Grant
	Service   region.ServiceID
	IsOneshot bool
	PID       int32 // 0 if inline
	// SleepUntil returns false to abandon the attempt.
	SleepUntil func(deadline ipc.Nanoseconds) bool
}

// RecordPhase tells the drill that the attempt has reached phase.
func (a *Attempt) RecordPhase(phase region.Phase) {
	a.Pipe.Send(ipc.Header{Kind: ipc.KindPhase, State: region.InstanceState{Grant: a.Grant, Phase: phase}, PID: a.PID}, nil)
}

// FinishStart waits for the outcome of a start that began at startTime and fails at timeoutTime. It
// records and returns PhaseWarming, PhaseCompleted or PhaseExited. An abandoned attempt stays in PhaseStarting.
func (a *Attempt) FinishStart(startTime, timeoutTime ipc.Nanoseconds) region.Phase {
	phase := a.awaitOutcome(startTime, timeoutTime)
	if phase != region.PhaseStarting {
		a.RecordPhase(phase)
	}
	return phase
}

func (a *Attempt) awaitOutcome(startTime, timeoutTime ipc.Nanoseconds) region.Phase {
	truth, service := a.Table.GetInstance(a.Grant.Instance), &a.Table.Services[a.Service]
	deadline := startTime + min(a.Table.GetRemainingDuration(a.Grant.Instance), ipc.Never-startTime)
	for ; a.SleepUntil(min(deadline, timeoutTime)); deadline = ipc.ReadClock() + pollInterval {
		switch {
		case deadline > timeoutTime:
			return region.PhaseExited
		case a.Grant.Instance.IsPreparation():
			return region.PhaseCompleted
		case truth.RemainingFailures.Load() > 0:
			truth.RemainingFailures.Add(-1)
			return region.PhaseExited
		case service.MissingMembers.Load() > 0 || service.IsBlocked.Load() || service.IsHeld.Load() || truth.IsBlocked.Load():
		case a.IsOneshot:
			return region.PhaseCompleted
		default:
			return region.PhaseWarming
		}
	}
	return region.PhaseStarting
}
