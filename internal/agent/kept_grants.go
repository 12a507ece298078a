package agent

import (
	"context"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
)

// keptGrantTimeout bounds the time for which a grant that cannot be launched holds its power and its start limits. The machine
// of a late agent is usually confirmed again by then, and a returned grant would take three entries and enlarge the next wave.
const keptGrantTimeout time.Duration = feed.MachineTimeout

// awaitsSuspendedMachines reports whether to keep the grant of an instance whose gate is closed.
func (c *Core) awaitsSuspendedMachines(now clock.Instant, id region.InstanceID) bool {
	local := c.grants[id]
	if local.suspensionTime == 0 {
		local.suspensionTime = now
		c.grants[id] = local
	}
	return now.Sub(local.suspensionTime) < keptGrantTimeout && c.view.AreHardDependenciesRecorded(id, c.config.Machine)
}

// ReviewBlockedLaunch says what becomes of a launch whose last check failed at blockTime. It repeats the rules of takeLaunches, because
// the view that ends the wait can also bring an order or another plan. If neither result is true, the grant must be returned.
func (c *Core) ReviewBlockedLaunch(now, blockTime clock.Instant, grant region.Grant) (mayProceed, mayWait bool) {
	if c.registration == 0 || !c.isOfActivePlan(grant) || !c.isOwnedByLumen(grant.Instance) || slices.Contains(c.assignment.Held, grant.Instance) ||
		slices.Contains(c.assignment.Stops, grant) || slices.Contains(c.assignment.Preemptions, grant) || slices.Contains(c.assignment.Advisories, grant) {
		return false, false
	}
	_, isFresh := c.view.GetAge(now)
	if isFresh && c.IsConfirmed() && c.view.AreHardDependenciesReady(grant.Instance, c.config.Machine) {
		return true, false
	}
	return false, now.Sub(blockTime) < keptGrantTimeout && c.view.AreHardDependenciesRecorded(grant.Instance, c.config.Machine)
}

// awaitLaunch is supervisor.Config.AwaitLaunch.
func (p *process) awaitLaunch(ctx context.Context, grant region.Grant) bool {
	for blockTime := clock.Now(); ; clock.Sleep(ctx, feed.BurstInterval) {
		var mayProceed, mayWait bool
		done := make(chan struct{})
		select {
		case p.inspections <- func(core *Core, _ supervisor.Runner) {
			defer close(done)
			mayProceed, mayWait = core.ReviewBlockedLaunch(clock.Now(), blockTime, grant)
		}:
			<-done
		case <-ctx.Done():
		}
		if !mayWait {
			return mayProceed
		}
	}
}
