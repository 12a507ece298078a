package scheduler

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
)

// phaseTimeout is how long beyond its estimate a start may keep the later phases waiting, if nothing else progresses.
const phaseTimeout = 30 * time.Second

// phases withholds the tasks of an order until those of all lower phases have started their instances.
type phases struct {
	order     []task
	isNew     bool
	isStaged  bool   // some task has a phase above 0
	awaited   []task // those that may be unfinished, by phase
	openPhase int32
	deadline  clock.Instant
	phaseProgress
}

// phaseProgress is the part of phases that outlasts a plan change.
type phaseProgress struct {
	// The scheduler's counts have been these since progressTime.
	idleCount, timelyCount int
	progressTime           clock.Instant
	recovery               ledger.Moment
	hasStalled             bool // the forecast was wrong, and the recovery goes on without phases
}

func (p *phases) setOrder(order []task) {
	p.order, p.isNew, p.awaited = order, true, nil
	p.isStaged = slices.ContainsFunc(order, func(ranked task) bool { return ranked.phase > 0 })
	if p.isStaged {
		p.awaited = sortByScore(order, func(ranked task) score { return score{value: -float64(ranked.phase)} })
	}
}

func (p *phases) listOpenTasks(now clock.Instant, s *Scheduler) (tasks []task, hasChanged bool) {
	p.checkProgress(now, s)
	for len(p.awaited) > 0 && (s.services[p.awaited[0].service].idleCount == 0 || s.isSatisfied(p.awaited[0])) {
		p.awaited = p.awaited[1:]
	}
	openPhase := int32(math.MaxInt32)
	if len(p.awaited) > 0 && !p.hasStalled {
		openPhase = p.awaited[0].phase
	} else {
		p.deadline = clock.Never
	}
	hasChanged = p.isNew || openPhase != p.openPhase
	p.isNew, p.openPhase = false, openPhase
	if !hasChanged || !p.isStaged {
		return p.order, hasChanged
	}
	return slices.DeleteFunc(slices.Clone(p.order), func(ranked task) bool { return ranked.phase > openPhase }), true
}

// checkProgress sets hasStalled, and the deadline of the next check. A start that hangs, fails or lacks its machine must not
// keep unrelated ones waiting.
func (p *phases) checkProgress(now clock.Instant, s *Scheduler) {
	if len(p.awaited) == 0 || p.idleCount != s.idleCount && s.timelyCount > 0 || p.timelyCount != s.timelyCount || s.warmingCount > 0 {
		p.progressTime = now
	}
	p.idleCount, p.timelyCount = s.idleCount, s.timelyCount
	p.deadline = p.progressTime.Add(s.speed.ToClock(phaseTimeout))
	if now >= p.deadline {
		var longest time.Duration
		for id := range s.services {
			if s.services[id].timelyCount > 0 {
				longest = max(longest, s.plan.Services[id].StartEstimate)
			}
		}
		p.deadline = p.deadline.Add(s.speed.ToClock(longest))
	}
	p.hasStalled = now >= p.deadline || p.hasStalled && p.recovery == s.state.RecoveryStart()
	p.recovery = s.state.RecoveryStart()
}
