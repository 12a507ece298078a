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

// successorPreparation is the zero value until PrepareSuccessor is called for the staged plan.
type successorPreparation struct {
	staged       *ledger.StoredPlan
	copyTime     clock.Instant
	getSuccessor func() successor
}

// PrepareSuccessor returns a function that builds the state and the scheduler under the staged plan, or waits until
// they are built. That function may run on any goroutine. The activation of that plan calls it too.
func (c *Coordinator) PrepareSuccessor(now clock.Instant) (build func()) {
	staged := c.state.StagedPlan()
	if staged == nil {
		return func() {}
	}
	if c.preparation.staged == nil || now.Sub(c.preparation.copyTime) > maxSuccessorAge {
		copied, config, deferred := c.state.Clone(nil), c.config.Scheduler, c.deferred
		c.preparation = successorPreparation{staged, now, sync.OnceValue(func() successor {
			if deferred != nil { // or changes in quick succession could keep the node without a scheduler
				deferred.build()
			}
			derived := copied.DeriveSuccessor()
			if derived == nil || copied.IsStandby() {
				return successor{ledger: derived}
			}
			return successor{derived, scheduler.New(now, derived.State, config)}
		})}
	}
	getSuccessor := c.preparation.getSuccessor
	c.state.OfferSuccessor(func() *ledger.Successor { return getSuccessor().ledger })
	return func() { getSuccessor() }
}

func (c *Coordinator) discardOutdatedSuccessor() {
	if c.preparation.staged != nil && c.preparation.staged != c.state.StagedPlan() {
		c.preparation = successorPreparation{}
		c.state.OfferSuccessor(nil)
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
