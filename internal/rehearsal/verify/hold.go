package verify

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// holdPeriod is the latest hold of an instance that went down in standby.
type holdPeriod struct {
	begin, end region.LedgerIndex // end is 0 while it lasts
}

func isHoldEvent(event *history.Event) bool {
	return event.Detail == history.DetailHold || event.Detail == history.DetailRelease
}

// applyHold takes the beginning or the end of a hold. Every node repeats both.
func (c *Checker) applyHold(event *history.Event) {
	id, holds := identifyInstance(event), c.protocol.controls.holds
	switch period := holds[id]; {
	case event.LedgerIndex <= max(period.begin, period.end):
	case event.Detail == history.DetailHold:
		holds[id] = holdPeriod{begin: event.LedgerIndex}
	default:
		holds[id] = holdPeriod{period.begin, event.LedgerIndex}
	}
}

// checkHold requires that the grant of a start was not first seen in a view from within a hold. An agent that
// was paused may see an earlier grant there, and must return it.
func (c *Checker) checkHold(id region.InstanceID, event *history.Event) {
	period, viewIndex := c.protocol.controls.holds[identifyInstance(event)], c.protocol.grants[id].viewIndex
	if period.begin != 0 && viewIndex > period.begin && (period.end == 0 || viewIndex < period.end) && viewIndex <= c.protocol.log.getHighestIndex() {
		c.reportViolation(ruleHeldGrant, "%s started in generation %d, although it went down in standby and is held since ledger index %d",
			c.layout.FormatInstance(id), event.Generation, period.begin)
	}
}
