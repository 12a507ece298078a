package fake

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

const pollInterval, maxModelPollInterval = 20 * ipc.Millisecond, 500 * ipc.Millisecond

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
	// IsModelled means that the scenario has dependencies or capacities. The attempt then sends the Lookups
	// that the drill's model asks for through SendRequest, which returns the response or nil.
	IsModelled  bool
	Lookups     []Dependency
	SendRequest func(request []byte) []byte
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

// awaitModel returns PhaseIdle once the drill's model lets the start go on, and otherwise the result of awaitOutcome.
// It polls at 1% of the elapsed time, so that long starts cost little.
func (a *Attempt) awaitModel(startTime, timeoutTime ipc.Nanoseconds) region.Phase {
	row := a.Table.GetInstance(a.Grant.Instance)
	for {
		fails, isDecided := row.GetOutcome(a.Grant.Generation)
		a.sendDueLookups(row.DueLookups.Swap(0))
		switch now := ipc.ReadClock(); {
		case isDecided && !fails:
			return region.PhaseIdle
		case isDecided || now >= timeoutTime:
			return region.PhaseExited
		case !a.SleepUntil(min(timeoutTime, now+max(pollInterval/2, min((now-startTime)/100, maxModelPollInterval)))):
			return region.PhaseStarting
		}
	}
}

func (a *Attempt) awaitOutcome(startTime, timeoutTime ipc.Nanoseconds) region.Phase {
	if a.IsModelled && !a.Grant.Instance.IsPreparation() {
		if phase := a.awaitModel(startTime, timeoutTime); phase != region.PhaseIdle {
			return phase
		}
	}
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
