package ledger

import (
	"math"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Invariant: evidence gives a daemon with a max_attempts above 1 at most that many further attempts in one boot, and no other
// instance any attempt beyond its max_attempts.

// Excuse lowers the count of failed attempts of an instance or a replacement whose latest grant is Grant. It states the
// result, and not the difference, so that a repeat has no effect.
type Excuse struct {
	region.Grant
	RemainingFailures uint16
}

// AppliedExcuse is an Excuse that has taken effect.
type AppliedExcuse struct {
	region.Grant
	AttemptCount int
}

// CountExcusableAttempts returns how many of the failed attempts in a row of an instance or a replacement an Excuse may remove.
// Without max_attempts an excuse permits no attempt that the manifest forbids, so it has no limit.
func (s *State) CountExcusableAttempts(id region.InstanceID) int {
	instance, service := s.GetInstance(id), s.plan.GetService(id.Original())
	switch {
	case instance.Failures == 0 || !s.IsInferenceEnabled(AllInferences) || s.GetPlacement(id).IsRemoved:
		return 0
	case service.MaxAttempts == 0:
		return int(instance.Failures)
	case service.MaxAttempts == 1 || service.Type != manifest.TypeDaemon:
		return 0
	default:
		return min(int(instance.Failures), max(0, min(service.MaxAttempts, math.MaxUint16)-int(instance.ExcusedCount)))
	}
}

func (s *State) applyExcuse(excuse Excuse) {
	instance := s.GetInstance(excuse.Instance)
	count := min(int(instance.Failures)-int(excuse.RemainingFailures), s.CountExcusableAttempts(excuse.Instance))
	if count <= 0 || instance.Generation != excuse.Generation {
		return
	}
	instance.Failures -= uint16(count)
	instance.ExcusedCount = uint16(min(int(instance.ExcusedCount)+count, math.MaxUint16))
	s.setInstance(excuse.Instance, instance)
	s.changes.Excuses = append(s.changes.Excuses, AppliedExcuse{excuse.Grant, count})
}
