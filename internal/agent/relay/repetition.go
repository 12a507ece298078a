package relay

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
)

// recipient identifies the leader that has the reports in transit.
type recipient struct {
	upstreams feed.UpstreamSet
	termIndex region.LedgerIndex
}

// followRecipient forgets what an earlier leader has got, and reports whether the recipient has changed.
func (c *Core) followRecipient(route feed.Route) (hasChanged bool) {
	current := recipient{route.Reports, c.termIndex}
	if c.recipient == current {
		return false
	}
	c.recipient = current
	for i := range c.members {
		c.members[i].repetition = feed.Backoff{}
	}
	return true
}

// noteLoss ends the holds that may wait for a request which a queue has replaced, or a connection has lost.
func (c *Core) noteLoss(lossTime clock.Instant) {
	if lossTime <= c.lossTime {
		return
	}
	c.lossTime = lossTime
	for i := range c.members {
		if sent := &c.members[i].repetition; sent.IsAwaited() && sent.AttemptTime() <= lossTime {
			*sent = feed.Backoff{}
			c.NoteReport()
		}
	}
}

// isReportHeld reports whether a machine's report waits for the acknowledgement of its previous one. Each report repeats
// all that is uncommitted, so while commits are slow the repetitions alone would fill the link that Raft needs. Nothing
// waits while they are fast. Nor does a report that may end a ready record: the leader must stop proving that record fresh (P5).
func (c *Core) isReportHeld(now clock.Instant, state *member) bool {
	sent := state.repetition
	holdTime := sent.GetInterval(2 * c.commitDelay.Peak())
	return sent.IsAwaited() && holdTime >= 2*feed.BurstInterval && now.Sub(sent.AttemptTime()) < holdTime &&
		!slices.ContainsFunc(state.heartbeat.Instances, func(item region.InstanceState) bool { return !item.Phase.IsReady() })
}

// noteCommit takes an acknowledgement that is new.
func (c *Core) noteCommit(now clock.Instant, state *member) {
	if !state.repetition.IsAwaited() {
		return
	}
	wasHeld := c.isReportHeld(now, state)
	c.commitDelay.NoteSample(now, state.repetition.EndWait(now), feed.HeartbeatInterval)
	if wasHeld && state.hasUncommittedReport() {
		c.NoteReport()
	}
}

// omitReport returns a heartbeat that shows only that the machine lives. Without a view index it confirms nothing.
func omitReport(heartbeat protocol.Heartbeat) protocol.Heartbeat {
	heartbeat.Sequence, heartbeat.Instances, heartbeat.Callers, heartbeat.IsAtGate, heartbeat.ViewIndex = 0, nil, nil, false, 0
	return heartbeat
}
