package scheduler

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
)

// observedTimers is the part of an observation that outlasts a plan change, so that frequent changes postpone no trial and
// no restart. Heartbeats repeat the lookups.
type observedTimers struct {
	services  []serviceTimers
	gainCount int
}

func (o *observation) takeTimers() observedTimers {
	return observedTimers{column.Map(o.services, func(service observedService) serviceTimers { return service.serviceTimers }), o.gainCount}
}

func (s *Scheduler) inheritObservedTimers(now clock.Instant, t observedTimers) {
	s.observed.gainCount = t.gainCount
	s.outdateGraphs(now) // the ledger may have changed them since the copy that New has read
	for id, timers := range t.services {
		if len(s.plan.Services[id].Instances) > 0 {
			s.observed.services[id].serviceTimers = timers
		}
	}
	for id := range region.ServiceID(len(s.services)) {
		s.observeAvailability(now, id)
	}
	for _, id := range s.plan.Order {
		s.observed.services[id].isResuming = true
		s.refreshWait(id)
	}
}
