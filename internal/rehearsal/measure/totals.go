package measure

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// maxExpectedCollapses is how often a service may collapse and recover before that stops counting as progress.
const maxExpectedCollapses = 10

// Totals lists and counts what happened during the whole run.
type Totals struct {
	BreakerTrips    []BreakerTrip `json:"breaker_trips"`
	Collapses       []Collapse    `json:"collapses"`
	Windows         []Window      `json:"windows"`
	AttemptCount    int           `json:"attempt_count"`
	PreemptionCount int           `json:"preemption_count"`
	ShedCount       int           `json:"shed_count"`
}

// BreakerTrip is one trip of the breaker of a domain.
type BreakerTrip struct {
	Domain  string  `json:"domain"`
	Seconds float64 `json:"seconds"`
}

// Collapse is a period in which a service did not serve because of its load.
type Collapse struct {
	Service      string   `json:"service"`
	BeginSeconds float64  `json:"begin_seconds"`
	EndSeconds   *float64 `json:"end_seconds"` // nil if it has not ended
}

func (t *Tracker) countTrip(domain region.DomainID) {
	t.totals.BreakerTrips = append(t.totals.BreakerTrips, BreakerTrip{t.layout.Domains[domain].Name, ToSeconds(t.now)})
}

// countStop counts a process once, although each agent of its machine may receive the order.
func (t *Tracker) countStop(state *instanceState, detail string) {
	switch {
	case !state.live || state.isStopped:
	case detail == history.PreemptionDetail, detail == history.DetailAdvisoryPreemption:
		t.totals.PreemptionCount++
	case detail == history.DetailShedding:
		t.totals.ShedCount++
	}
}

func (t *Tracker) setCollapsed(id region.ServiceID, isCollapsed bool) {
	counts, name := &t.services[id], t.layout.Services[id].Name
	change := setFlag(&counts.isCollapsed, isCollapsed)
	if change > 0 {
		counts.collapseCount++
		t.totals.Collapses = append(t.totals.Collapses, Collapse{Service: name, BeginSeconds: ToSeconds(t.now)})
	} else if index := slices.IndexFunc(t.totals.Collapses, func(c Collapse) bool { return c.Service == name && c.EndSeconds == nil }); index >= 0 {
		t.totals.Collapses[index].EndSeconds = new(ToSeconds(t.now))
	}
	if counts.collapseCount <= maxExpectedCollapses {
		t.expectProgress(0)
	}
	t.collapsedCount += change
	t.setServiceCounts(id, counts.readyCount, counts.minReady)
}

// getRecoveryDelay returns the longest time that a present collapse may outlast its load.
func (t *Tracker) getRecoveryDelay() (delay time.Duration) {
	for _, row := range t.actual.Capacities {
		if t.services[row.Service].isCollapsed && row.Recovery != never {
			delay = max(delay, row.Recovery)
		}
	}
	return delay
}
