package scheduler

import (
	"math"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
)

// WindowDesign selects when starts are bounded before there is evidence against them. Its zero value does so after the first overload.
type WindowDesign struct {
	IsNeverCautious  bool // start wide, and only cut
	IsAlwaysCautious bool // the precautions apply from the beginning
	// StartsPerInstance instead gives every dependency a window of this many starts for each of its ready instances.
	StartsPerInstance int
}

func (s *Scheduler) beginSlowStart(now clock.Instant) {
	for _, id := range s.plan.Order {
		key, limit := ledger.WindowKey{Service: id}, s.windows.design.StartsPerInstance*len(s.plan.Services[id].Instances)
		if s.windows.byKey[key] == nil && s.countMemberInstances(s.listMembers(key)) > limit/2 {
			overload := ledger.Overload{Signal: ledger.SignalPrecaution, Moment: s.getMoment(now)}
			s.addWindow(now, ledger.Window{WindowKey: key, Limit: limit, Threshold: math.MaxInt32, Overload: overload}).setState(ledger.WindowConfirmed, 0)
		}
	}
}
