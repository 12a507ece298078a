package verify

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// minReadyPeriod is a min_ready that an operator has set. endTime is clock.Never while it holds.
type minReadyPeriod struct {
	count   int
	endTime clock.Instant
}

func (c *Checker) applyMinReady(event *history.Event) {
	c.gateChangeTime = c.now
	service := &c.services[event.Service]
	c.endMinReady(event.Service)
	if count := int(event.Digest); count < c.layout.Services[event.Service].MinReady {
		service.minReadyPeriods = append(service.minReadyPeriods, minReadyPeriod{count, clock.Never})
		service.firstReady = min(service.firstReady, c.now) // a lower bound, from which soft timeouts may run
	}
}

func (c *Checker) endMinReady(id region.ServiceID) {
	if periods := c.services[id].minReadyPeriods; len(periods) > 0 {
		periods[len(periods)-1].endTime = min(periods[len(periods)-1].endTime, c.now)
	}
}

// findLowestMinReady returns the lowest min_ready that a service has had at or after horizon.
func (c *Checker) findLowestMinReady(id region.ServiceID, horizon clock.Instant) int {
	lowest := c.layout.Services[id].MinReady
	for _, period := range c.services[id].minReadyPeriods {
		if period.endTime >= horizon {
			lowest = min(lowest, period.count)
		}
	}
	return lowest
}
