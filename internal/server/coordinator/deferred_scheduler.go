package coordinator

import (
	"sync"
	"sync/atomic"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/scheduler"
)

// deferredScheduler is built after the activation of its plan, from a copy of the ledger. It is the slowest part of
// a plan change, and in standby only rebooted machines wait for it (journal/plan-differences.md).
type deferredScheduler struct {
	copied *ledger.State
	timers *scheduler.Timers // follows the entries meanwhile
	build  func()
	built  atomic.Pointer[scheduler.Scheduler]
}

// replaceScheduler follows an activation.
func (c *Coordinator) replaceScheduler(now clock.Instant, changes *ledger.Changes) {
	var timers *scheduler.Timers
	if c.deferred != nil {
		timers = c.deferred.timers
	} else {
		timers = c.scheduler.TakeTimers()
	}
	timers.Observe(now, c.state, changes)
	if prepared := c.preparation.findUsedSuccessor(); prepared != nil {
		c.adoptScheduler(now, prepared.scheduler, prepared.ledger.Missed, timers)
		return
	}
	deferred, config := &deferredScheduler{copied: c.state.GetSharedCopy(), timers: timers}, c.config.Scheduler
	deferred.build = sync.OnceFunc(func() { deferred.built.Store(scheduler.New(now, deferred.copied, config)) })
	c.scheduler, c.deferred = nil, deferred
}

func (c *Coordinator) adoptScheduler(now clock.Instant, built *scheduler.Scheduler, missed *ledger.Changes, timers *scheduler.Timers) {
	c.scheduler, c.deferred = built, nil
	built.AdoptState(now, c.state, missed)
	built.InheritTimers(now, timers)
}

// PrepareScheduler returns nil once Scheduler does not. Until then the leader proposes no grant and opens no gate, and the
// result builds the scheduler, on any goroutine. After each activation, call the two in turn.
func (c *Coordinator) PrepareScheduler(now clock.Instant) (build func()) {
	switch deferred := c.deferred; {
	case deferred == nil:
	case deferred.built.Load() == nil:
		return deferred.build
	default:
		c.adoptScheduler(now, deferred.built.Load(), c.state.ListChangesSince(deferred.copied), deferred.timers)
	}
	return nil
}

// CompleteScheduler is PrepareScheduler for a caller that cannot go on without the scheduler.
func (c *Coordinator) CompleteScheduler(now clock.Instant) {
	for build := c.PrepareScheduler(now); build != nil; build = c.PrepareScheduler(now) {
		build()
	}
}
