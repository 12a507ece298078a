package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Losses is an immutable summary of which machines are lost, and of the replacements that could not be created.
type Losses struct {
	// IsClockRunning is false while no majority of the machines is confirmed, so that replace_after does not pass.
	IsClockRunning bool

	speed      clock.Speed
	lost       *bitset.BitSet
	startTimes []time.Duration
	// expiredTime is the latest start of a silence that has lasted for replace_after.
	expiredTime time.Duration
	unplaced    map[region.ServiceID]bool
}

// CaptureLosses copies one flat array of the machines.
func (s *Scheduler) CaptureLosses(now clock.Instant) Losses {
	silence := s.silence
	silence.advance(now)
	captured := Losses{
		IsClockRunning: silence.isRunning(), speed: s.speed, lost: silence.lost.Clone(), startTimes: slices.Clone(silence.startTimes),
		expiredTime: silence.elapsed - silence.timeout, unplaced: map[region.ServiceID]bool{},
	}
	for id, need := range s.replacer.needs {
		// The next round may follow retryTime by one interval.
		if need.missingCount > 0 && need.retryTime != 0 && now < need.retryTime.Add(2*minRoundInterval) {
			captured.unplaced[id] = true
		}
	}
	return captured
}

// IsLost is Scheduler.IsMachineLost at the time of the capture.
func (l *Losses) IsLost(machine region.MachineID) bool { return l.lost.Test(uint(machine)) }

// GetTimeToLoss returns the scenario time until a silent machine is lost, if the clock keeps running.
func (l *Losses) GetTimeToLoss(machine region.MachineID) time.Duration {
	if l.IsLost(machine) {
		return 0
	}
	return max(0, -l.GetSilenceExcess(machine))
}

// GetSilenceExcess returns the scenario time by which the silence of a machine exceeds replace_after. It may be negative.
func (l *Losses) GetSilenceExcess(machine region.MachineID) time.Duration {
	return l.speed.ToScenario(l.expiredTime - l.startTimes[machine])
}

// IsUnplaced reports whether a service lacks replacements, and the latest round of placement created none for it.
func (l *Losses) IsUnplaced(service region.ServiceID) bool { return l.unplaced[service] }
