package agent

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// restartRequestInterval is how often the agent repeats a request that the ledger has not granted,
// as while another instance of the service stops. Each request is part of a ledger entry.
const restartRequestInterval = 2 * time.Second

// unreadyTimer measures unready_timeout for one instance that was ready and fails its probes.
type unreadyTimer struct {
	grant   region.Grant
	elapsed time.Duration
	// countedTime is the end of elapsed, or clock.Never if the time did not count at the last Flush.
	countedTime     clock.Instant
	nextRequestTime clock.Instant
	isRequested     bool // reports carry the request
}

// advanceUnreadyTimers asks the ledger to restart the instances whose unready_timeout has passed. The
// ledger decides, because it stops one instance of a service at a time. Heartbeats call this once a second.
func (c *Core) advanceUnreadyTimers(now clock.Instant) {
	_, isFresh := c.view.GetAge(now)
	canCount := isFresh && c.registration != 0 && c.GetOwner() == ledger.OwnerLumen
	for index := range c.unreadyTimers {
		timer := &c.unreadyTimers[index]
		id := timer.grant.Instance
		timeout := c.config.Speed.ToClock(c.getUnreadyTimeout(timer.grant))
		if !canCount || timeout == 0 || !c.view.AreHardDependenciesReady(id, c.config.Machine) || c.grants[id].stoppedGeneration == timer.grant.Generation {
			timer.countedTime, timer.isRequested = clock.Never, false
			continue
		}
		if timer.countedTime != clock.Never {
			timer.elapsed += now.Sub(timer.countedTime)
		}
		timer.countedTime = now
		if timer.elapsed >= timeout && now >= timer.nextRequestTime {
			c.sequence++
			timer.isRequested, timer.nextRequestTime = true, now.Add(restartRequestInterval)
			c.subscription.NoteReport()
		}
	}
}

func (c *Core) getUnreadyTimeout(grant region.Grant) time.Duration {
	if timeout, isKnown := c.config.UnreadyTimeouts[grant]; isKnown {
		return timeout
	}
	return c.config.Plan.Services[c.config.Plan.GetServiceID(grant.Instance)].UnreadyTimeout
}

// retainUnreadyTimeouts precedes a change of plan, whose timeouts apply from the next start.
func (c *Core) retainUnreadyTimeouts() {
	timeouts := map[region.Grant]time.Duration{}
	for id, local := range c.grants {
		if local.Phase.IsOpen() && c.isOwn(local.Grant) && !id.IsPreparation() {
			timeouts[local.Grant] = c.getUnreadyTimeout(local.Grant)
		}
	}
	c.config.UnreadyTimeouts = timeouts
}

// updateUnreadyTimer starts or discards the timer of an instance after its phase has changed.
func (c *Core) updateUnreadyTimer(state region.InstanceState) {
	index := slices.IndexFunc(c.unreadyTimers, func(timer unreadyTimer) bool { return timer.grant.Instance == state.Instance })
	switch isUnready := state.Phase.IsUnready(); {
	case isUnready && index < 0:
		c.unreadyTimers = append(c.unreadyTimers, unreadyTimer{grant: state.Grant, countedTime: clock.Never})
	case !isUnready && index >= 0:
		c.unreadyTimers = slices.Delete(c.unreadyTimers, index, index+1)
	}
}

// appendRestartRequests adds the requests that the next report must carry. They follow the states, so
// that the ledger knows the instance to be unready.
func (c *Core) appendRestartRequests(states []region.InstanceState) []region.InstanceState {
	for _, timer := range c.unreadyTimers {
		if timer.isRequested {
			states = append(states, region.InstanceState{Grant: timer.grant, Phase: region.PhaseUnreadyTimedOut})
		}
	}
	return states
}
