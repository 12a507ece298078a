package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// rebuildDelay is the time per instance for which changes of the observed edges are collected, since each may rebuild the admitted set.
const rebuildDelay = 10 * time.Microsecond

// outdatePriorities follows a change of the observed edges.
func (s *admissionState) outdatePriorities(now clock.Instant) {
	if s.admitted != nil && s.priorityTime == 0 {
		s.priorityTime = now.Add(rebuildDelay * time.Duration(1+len(s.instances)))
		s.updateTime = min(s.updateTime, s.priorityTime)
	}
}

// updatePriorities rebuilds the admitted set, as a plan change does, if observed edges have changed a priority. Otherwise a
// shortage could leave out what a service of a higher priority waits for. No member leaves because its observed dependency is left out.
func (s *admissionState) updatePriorities(now clock.Instant) (stepCount int) {
	if s.priorityTime == 0 || now < s.priorityTime {
		return 0
	}
	s.priorityTime = 0
	if slices.Equal(s.admitted.priorities, s.computeAdmissionPriorities()) {
		return len(s.plan.Edges)
	}
	var limited []region.DomainID
	for id := range region.DomainID(len(s.budgets)) {
		if s.admitted.isLimited(id) {
			limited = append(limited, id)
		}
	}
	s.admitted = nil
	s.limitDomains(limited)
	return len(s.instances)
}
