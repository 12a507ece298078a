package ledger

import (
	"cmp"
	"math"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Invariant: evidence gives a daemon with a max_attempts above 1 at most that many further attempts in one boot, and no other
// instance any attempt beyond its max_attempts. Every instance has finitely many excuses in a boot.

// maxUnlimitedExcuses applies without max_attempts. Wrong evidence could otherwise hide a crash loop permanently,
// which would keep its power, its rank and its machine.
const maxUnlimitedExcuses = 16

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
func (s *State) CountExcusableAttempts(id region.InstanceID) int {
	instance, service := s.GetInstance(id), s.plan.GetService(id.Original())
	isForbidden := service.MaxAttempts == 1 || service.MaxAttempts > 1 && service.Type != manifest.TypeDaemon
	if instance.Failures == 0 || isForbidden || !s.IsInferenceEnabled(AllInferences) || s.GetPlacement(id).IsRemoved {
		return 0
	}
	limit := min(cmp.Or(service.MaxAttempts, maxUnlimitedExcuses), math.MaxUint16)
	return min(int(instance.Failures), max(0, limit-int(instance.ExcusedCount)))
}

func (s *State) applyExcuse(excuse Excuse) {
	instance := s.GetInstance(excuse.Instance)
	count := min(int(instance.Failures)-int(excuse.RemainingFailures), s.CountExcusableAttempts(excuse.Instance))
	if count <= 0 || instance.Generation != excuse.Generation {
		return
	}
	instance.Failures -= uint16(count)
	instance.ExcusedCount += uint16(count)
	s.setInstance(excuse.Instance, instance)
	s.changes.Excuses = append(s.changes.Excuses, AppliedExcuse{excuse.Grant, count})
}
