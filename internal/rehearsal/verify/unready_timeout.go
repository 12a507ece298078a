package verify

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
)

// noteUnreadyReport keeps the first time at which an agent reported a grant unready.
func (c *Checker) noteUnreadyReport(event *history.Event) {
	controls, grant := &c.protocol.controls, identifyGrant(event)
	if _, isKnown := controls.unreadyTimes[grant]; isKnown || !event.Phase.IsUnready() {
		return
	}
	if controls.unreadyTimes == nil {
		controls.unreadyTimes = map[grantKey]clock.Instant{}
	}
	controls.unreadyTimes[grant] = c.now
}

// hasUnreadyTimeoutPassed reports whether unready_timeout justifies the stop of event. It allows a tenth
// for the rate of the agent's clock. The agent may have used the plan of the grant or the latest one.
func (c *Checker) hasUnreadyTimeoutPassed(event *history.Event) bool {
	grant := identifyGrant(event)
	unreadyTime, wasUnready := c.protocol.controls.unreadyTimes[grant]
	hasPassed := func(timeout time.Duration) bool {
		return wasUnready && timeout > 0 && c.now.Sub(unreadyTime) >= c.header.Speed.ToClock(timeout)*9/10
	}
	return hasPassed(c.getPolicy(c.locateInstance(event)).UnreadyTimeout) || hasPassed(c.layout.Services[event.Service].UnreadyTimeout)
}
