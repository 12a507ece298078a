package scheduler

import (
	"slices"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// A slow start costs a region with true limits more than it may, and saves one without them most of its collapses.
// So it applies once the region has had an overload (journal/windows.md).
const (
	// A service with over 1/largeServiceDivisor of the region's instances begins with 1/largeDivisor of its own.
	largeServiceDivisor = 100
	largeDivisor        = 4
	// One whose starts cannot be preempted begins with 1/unpreemptibleDivisor. A collapse under those would last for hours.
	unpreemptibleDivisor = 8
	minPrecautionLimit   = 8
	// minPrecautionFactor times that limit is the smallest service that gets one.
	minPrecautionFactor = 3
)

func (w *window) isPrecaution() bool { return w.Overload.Signal == ledger.SignalPrecaution }

// updatePrecautions keeps a window on each such service while there is another window. One late service may be merely
// broken, so its window counts only once it is confirmed.
func (s *Scheduler) updatePrecautions(now clock.Instant) {
	hadPrecautions := s.windows.hasPrecautions
	s.windows.hasPrecautions, s.windows.hasOverload = false, false
	for _, w := range s.windows.open {
		if !w.isPrecaution() && (w.State == ledger.WindowConfirmed || w.Overload.ServiceCount != 1 || hadPrecautions) {
			s.windows.hasPrecautions, s.windows.hasOverload = true, s.windows.hasOverload || w.State == ledger.WindowConfirmed
		}
	}
	for _, w := range slices.Clone(s.windows.open) {
		if w.isPrecaution() && !s.windows.hasPrecautions {
			s.removeWindow(w)
		}
	}
	if hadPrecautions || !s.windows.hasPrecautions {
		return
	}
	var keys []ledger.WindowKey
	for _, id := range s.plan.Order {
		service, key := &s.plan.Services[id], ledger.WindowKey{Service: id, IsOwn: true}
		count, divisor := len(service.Instances), largeDivisor
		if service.Type != manifest.TypeDaemon {
			divisor = unpreemptibleDivisor
		} else if largeServiceDivisor*count <= len(s.instances) {
			continue
		}
		keys = s.listSuspects(id, keys)
		if len(keys) == 1 || count < minPrecautionFactor*minPrecautionLimit || service.StartTogether != manifest.TogetherNone || s.windows.byKey[key] != nil {
			continue
		}
		limit := max(minPrecautionLimit, count/divisor)
		if s.state.ReadySet().IsServiceReady(id) { // it has started without one
			limit = count
		}
		overload := ledger.Overload{Signal: ledger.SignalPrecaution, Load: count, Moment: s.getMoment(now)}
		s.addWindow(now, ledger.Window{WindowKey: key, Limit: limit, Threshold: count, Overload: overload}).setState(ledger.WindowConfirmed, 0)
	}
}
