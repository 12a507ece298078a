package agent

import (
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
)

// maxLoopInterval is the time between two passes of the run loop above which the agent has been paused.
const maxLoopInterval = 2 * feed.HeartbeatInterval

// pauseWatch keeps an agent that was paused or absent from ending its machine's suspension before it
// has checked its instances again. Any of them may have died meanwhile.
type pauseWatch struct {
	lastPass   clock.Instant   // 0 before the first
	isOutdated bool            // no full recheck has begun since the pause
	checked    <-chan struct{} // of the recheck in progress, or nil
}

// checkForPause must follow each input of the core, and precede the taking of the supervisor's states.
func (w *pauseWatch) checkForPause(now clock.Instant, core *Core, runner supervisor.Runner) {
	if w.lastPass == 0 || now.Sub(w.lastPass) > maxLoopInterval {
		w.isOutdated, w.checked = true, nil
	}
	if w.lastPass != 0 && now.Sub(w.lastPass) > feed.MachineTimeout {
		core.mayAwaitSuspension = true
	}
	w.lastPass = now
	switch {
	case !w.isOutdated || !core.hasAdopted:
	case !core.IsConfirmed():
		w.isOutdated, w.checked = false, runner.Recheck()
	case core.mayAwaitSuspension && w.checked == nil:
		w.checked = runner.RecheckConfirmed()
	}
	select {
	case <-w.checked:
		w.checked, core.mayAwaitSuspension = nil, false
		core.subscription.MarkDirty()
	default:
	}
	core.SetUnchecked(w.isOutdated || w.checked != nil)
}

// SetUnchecked says whether the reported states may be outdated. While they are, no heartbeat ends a suspension.
func (c *Core) SetUnchecked(isUnchecked bool) {
	if c.isUnchecked && !isUnchecked {
		c.subscription.MarkDirty()
	}
	c.isUnchecked = isUnchecked
}

// withholdsHeartbeats reports whether a heartbeat could cancel a suspension that waits for a stalled leader or for a transfer.
func (c *Core) withholdsHeartbeats() bool { return c.mayAwaitSuspension && c.IsConfirmed() }

// getAttestedIndex returns the ledger index as of which a heartbeat attests the reported states.
func (c *Core) getAttestedIndex() region.LedgerIndex {
	if c.isUnchecked && !c.IsConfirmed() {
		return 0
	}
	return c.view.Index()
}
