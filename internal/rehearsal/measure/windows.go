package measure

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// A window waits for a multiple of the age or the estimate of its starts, and no start is older than the run.
// Its longest wait is a drain behind starts that it cannot preempt: maxWindowHoldFactor times that, or times minWindowHoldBase.
const (
	maxWindowHoldFactor = 24
	minWindowHoldBase   = time.Minute
)

// Window is the last record of an inferred limit on the starts that need a service, or on its own. One that was removed keeps its last limit and evidence.
type Window struct {
	Service string `json:"service"`
	history.Window
	BeginSeconds float64 `json:"begin_seconds"`
	DrainCount   int     `json:"drain_count"`

	index      region.LedgerIndex // each ledger node records an event, and again when it replays its log
	changeTime time.Duration
}

func (t *Tracker) observeWindow(event *history.Event) {
	changed, err := history.ParseWindow(event.Detail)
	if err != nil {
		return
	}
	name := t.layout.Services[event.Service].Name
	position := slices.IndexFunc(t.totals.Windows, func(known Window) bool { return known.Service == name && known.IsOwn == changed.IsOwn })
	if position < 0 {
		position, t.totals.Windows = len(t.totals.Windows), append(t.totals.Windows, Window{Service: name, BeginSeconds: ToSeconds(t.now)})
	}
	known := &t.totals.Windows[position]
	if event.LedgerIndex <= known.index {
		return
	}
	if changed.State == history.WindowDraining && known.State != history.WindowDraining {
		known.DrainCount++
	} else if changed.State == history.WindowRemoved {
		changed.Limit, changed.Evidence = known.Limit, known.Evidence
	}
	known.Window, known.index, known.changeTime = changed, event.LedgerIndex, t.now
}

// extendForWindows returns deadline, or the later time by which each window that may withhold a start must have changed.
// The starts that fill a window may hang or keep failing, and are then no progress.
func (t *Tracker) extendForWindows(deadline time.Duration) time.Duration {
	extended := deadline
	for _, window := range t.totals.Windows {
		if window.State == history.WindowRemoved {
			extended = max(extended, window.changeTime) // its starts have yet to be launched
			continue
		}
		beginTime, isWithholding := max(deadline, window.changeTime), false
		base := max(minWindowHoldBase, beginTime)
		for id := range region.ServiceID(len(t.services)) {
			if t.isWindowMember(window, id) {
				base, isWithholding = max(base, t.layout.Services[id].StartEstimate), isWithholding || t.hasUnblockedIdleInstance(id)
			}
		}
		if isWithholding {
			extended = max(extended, addTimes(beginTime, maxWindowHoldFactor*min(base, never/maxWindowHoldFactor)))
		}
	}
	return extended
}

// isWindowMember includes undeclared edges, which Lumen may have observed.
func (t *Tracker) isWindowMember(window Window, id region.ServiceID) bool {
	if window.IsOwn {
		return t.layout.Services[id].Name == window.Service
	}
	return slices.ContainsFunc(t.layout.Hard[id], func(edge manifest.Dependency) bool { return t.layout.Services[edge.Service].Name == window.Service })
}

func (t *Tracker) hasUnblockedIdleInstance(service region.ServiceID) bool {
	for id, found := range t.listBlockers(service) {
		if found.kind == blockerNone && !t.instances[id].live {
			return true
		}
	}
	return false
}
