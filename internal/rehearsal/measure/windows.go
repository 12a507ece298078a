package measure

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// Window is the last record of an inferred limit on the starts that need a service, or on its own. One that was removed keeps its last limit and evidence.
type Window struct {
	Service string `json:"service"`
	history.Window
	BeginSeconds float64 `json:"begin_seconds"`
	DrainCount   int     `json:"drain_count"`

	index region.LedgerIndex // each ledger node records an event, and again when it replays its log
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
	known.Window, known.index = changed, event.LedgerIndex
}
