package truth

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	collapseDelay = 30 * time.Second
	// collapseDivisor divides the capacity during a collapse.
	collapseDivisor = 10
)

// capacity is the load of one service of capacities_file.
type capacity struct {
	scenario.Capacity
	service     *service
	load        int
	hasServed   bool // the load counts only once the service has reached min_ready
	isCollapsed bool
	rate        float64       // of the starts that load it
	changeTime  clock.Instant // when the collapse begins or ends if the load stays on this side, or clock.Never
}

func (c *capacity) computeRatio() float64 {
	if !c.hasServed {
		return 0
	}
	instanceCount := max(1, c.service.instanceCount)
	present := c.Starts * float64(min(c.service.readyCount, instanceCount)) / float64(instanceCount) // replacements add nothing beyond that
	if c.isCollapsed {
		present /= collapseDivisor
	}
	return float64(c.load) / max(1, present)
}

// updateCapacity follows a change of the load, the ready instances or the collapse.
func (s *Starts) updateCapacity(c *capacity) {
	ratio, rate := c.computeRatio(), 1.0
	if ratio > 1 {
		rate = s.actual.ComputeRate(ratio)
	}
	if rate != c.rate {
		c.rate = rate
		s.requestRefresh()
	}
	isChanging, delay := c.CollapseRatio > 0 && ratio > c.CollapseRatio, collapseDelay
	if c.isCollapsed {
		isChanging, delay = ratio <= 1 && c.Recovery != scenario.Never, c.Recovery
	}
	if !isChanging {
		c.changeTime = clock.Never
	} else if c.changeTime == clock.Never {
		c.changeTime = s.now.Add(s.speed.ToClock(delay))
		s.timers.Push(c.changeTime, timer{capacity: c})
	}
}

func (s *Starts) toggleCollapse(c *capacity) {
	c.isCollapsed, c.changeTime = !c.isCollapsed, clock.Never
	effect := Effect{Kind: EndCollapse, Service: c.Service, FailsProbes: c.FailsProbes}
	if c.isCollapsed {
		effect.Kind = BeginCollapse
	}
	s.effects = append(s.effects, effect)
	s.updateService(c.service)
}

// ToCollapseEvent returns the record of a BeginCollapse or an EndCollapse.
func (e Effect) ToCollapseEvent(now clock.Instant) history.Event {
	if e.Kind == BeginCollapse {
		return history.Event{Time: now, Kind: history.CollapseBegin, Service: e.Service}
	}
	return history.Event{Time: now, Kind: history.CollapseEnd, Service: e.Service}
}
