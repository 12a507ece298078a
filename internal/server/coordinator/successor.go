package coordinator

import (
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/scheduler"
)

// maxSuccessorAge is the age at which PrepareSuccessor copies the ledger again. The newer the copy, the shorter the activation.
const maxSuccessorAge = 5 * time.Second

// successor is the ledger state and the scheduler under the staged plan. Building them visits every instance several
// times, so each node does it ahead of the activation, from a copy (journal/plan-changes.md).
type successor struct {
	ledger    *ledger.Successor    // nil if the staged plan is invalid
	scheduler *scheduler.Scheduler // nil also in standby, where it is deferred
}

// successorPreparation is the zero value while no plan is staged.
type successorPreparation struct {
	staged       *ledger.StoredPlan
	copyTime     clock.Instant
	getSuccessor func() successor
}

// PrepareSuccessor returns a function that builds the state and the scheduler under the staged plan, or waits until
// they are built. That function may run on any goroutine. An activation calls it too.
func (c *Coordinator) PrepareSuccessor(now clock.Instant) (build func()) {
	if c.state.StagedPlan() == nil {
		return func() {}
	}
	if now.Sub(c.preparation.copyTime) > maxSuccessorAge {
		c.preparation = successorPreparation{}
	}
	c.followStagedPlan(now)
	getSuccessor := c.preparation.getSuccessor
	return func() { getSuccessor() }
}

func (c *Coordinator) followStagedPlan(now clock.Instant) {
	switch staged := c.state.StagedPlan(); staged {
	case c.preparation.staged:
	case nil:
		c.preparation = successorPreparation{}
		c.state.OfferSuccessor(nil)
	default:
		copied, config, deferred := c.state.Clone(nil), c.config.Scheduler, c.deferred
		getSuccessor := sync.OnceValue(func() successor {
			if deferred != nil { // or changes in quick succession could keep the node without a scheduler
				deferred.build()
			}
			derived := copied.DeriveSuccessor()
			if derived == nil || copied.IsStandby() {
				return successor{ledger: derived}
			}
			return successor{derived, scheduler.New(now, derived.State, config)}
		})
		c.preparation = successorPreparation{staged, now, getSuccessor}
		c.state.OfferSuccessor(func() *ledger.Successor { return getSuccessor().ledger })
	}
}

func (p successorPreparation) findUsedSuccessor() *successor {
	if p.staged == nil {
		return nil
	}
	prepared := p.getSuccessor()
	if prepared.scheduler == nil || prepared.ledger.Missed == nil {
		return nil
	}
	return &prepared
}
