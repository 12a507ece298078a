package feed

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// SetPlan makes the publisher serve the relay groups of another plan.
func (p *Publisher) SetPlan(compiled *plan.Plan) {
	if p.plan.Swap(compiled) == compiled {
		return
	}
	p.completeDeltas = nil
	clear(p.byMachine)
	for _, subscriber := range p.subscribers {
		if subscriber.isRelay {
			subscriber.machines = listRelayedMachines(compiled, subscriber.machine)
		}
		subscriber.resendTime = 0
		p.indexSubscriber(subscriber)
	}
}

// Plan returns the plan that requests are checked against. Unlike the other methods, it is safe for concurrent use.
func (p *Publisher) Plan() *plan.Plan { return p.plan.Load() }

// listRelayedMachines returns an empty list for a relay that only another plan makes a candidate.
func listRelayedMachines(compiled *plan.Plan, relay region.MachineID) []region.MachineID {
	if group := compiled.GetRelayGroup(relay); slices.Contains(group.Candidates, relay) {
		return group.Machines
	}
	return []region.MachineID{}
}

// SetPlanStatus follows SetPlan. It pushes a changed status, so that a plan change waits for no heartbeat.
func (p *Publisher) SetPlanStatus(status protocol.PlanStatus) {
	if p.planStatus != status {
		p.planStatus = status
		p.replyToAll()
	}
}

func (s *Subscriber) speaksFor(machine region.MachineID) bool {
	_, found := slices.BinarySearch(s.machines, machine)
	return found
}

// dropForeignMachines handles a relay whose group is that of another plan. Ending its stream would keep
// it from learning of this one.
func (s *Subscriber) dropForeignMachines(request *protocol.Request) {
	request.Heartbeats = slices.DeleteFunc(slices.Clone(request.Heartbeats), func(h protocol.Heartbeat) bool { return !s.speaksFor(h.Machine) })
	request.Registrations = slices.DeleteFunc(slices.Clone(request.Registrations), func(r ledger.Registration) bool { return !s.speaksFor(r.Machine) })
}

// planTracker is what a Subscription knows of plans.
type planTracker struct {
	status  protocol.PlanStatus
	index   region.LedgerIndex // of the update that brought status
	offered []*plan.Plan
}

// PlanStatus returns the newest status that any upstream has sent.
func (s *Subscription) PlanStatus() protocol.PlanStatus { return s.plans.status }

func (s *Subscription) notePlanStatus(update *protocol.Update) {
	known, received := s.plans.status, update.Plans
	if received.Active.IsNewerThan(known.Active) || received.Active == known.Active && update.Delta.Index >= s.plans.index {
		s.plans.status, s.plans.index = received, update.Delta.Index
		if received != known {
			s.holdNeededPlan()
		}
	}
}

// GetNeededPlan returns the plan that the view must hold next, if there is one.
func (s *Subscription) GetNeededPlan() (revision plan.Revision, isNeeded bool) {
	own := s.config.View.Plan().Revision
	revision = s.plans.status.Active
	if !revision.IsNewerThan(own) {
		revision = s.plans.status.Staged
	}
	return revision, revision.IsNewerThan(own)
}

// OfferPlans replaces the plans that the process has loaded.
func (s *Subscription) OfferPlans(plans ...*plan.Plan) {
	s.plans.offered = plans
	s.holdNeededPlan()
}

func (s *Subscription) holdNeededPlan() {
	var next *plan.Plan
	revision, isNeeded := s.GetNeededPlan()
	for _, offered := range s.plans.offered {
		if isNeeded && offered.Revision == revision {
			next = offered
		}
	}
	if view := s.config.View; view.NextPlan() != next {
		view.HoldPlan(next)
		s.MarkDirty()
	}
}

// GetUpstream returns the upstream in use, which is the best source of a plan. It is negative if there is none.
func (s *Subscription) GetUpstream() UpstreamIndex { return s.selector.current }

// InheritPlans continues with what an earlier subscription of the same view knew of plans.
func (s *Subscription) InheritPlans(earlier *Subscription) { s.plans = earlier.plans }
