package agent

import (
	"slices"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

// stopOrders is what the runner's goroutines know of the core. The zero value confirms no stop.
type stopOrders struct {
	areAllValid  bool // the gate is closed, or the machine is fenced
	isRegistered bool
	grants       []region.Grant
}

// publishStopOrders must precede Runner.Stop.
func (p *process) publishStopOrders(core *Core) {
	orders := stopOrders{areAllValid: core.GetOwner() != ledger.OwnerScheduler, isRegistered: core.registration != 0}
	if core.assignment != nil {
		orders.areAllValid, orders.grants = orders.areAllValid || core.assignment.IsFenced, slices.Clone(core.assignment.Stops)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopOrders = orders
}

func (p *process) getStopStatus(grant region.Grant) supervisor.StopStatus {
	isFresh := false
	p.store.Read(func(view *readyset.View) {
		if view != nil {
			_, isFresh = view.GetAge(clock.Now())
		}
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch orders := p.stopOrders; {
	case orders.areAllValid:
		return supervisor.StopValid
	case !orders.isRegistered || !isFresh:
		return supervisor.StopUnconfirmed
	case slices.Contains(orders.grants, grant):
		return supervisor.StopValid
	default:
		return supervisor.StopObsolete
	}
}
