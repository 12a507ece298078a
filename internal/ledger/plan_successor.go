package ledger

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Successor is the state under the staged plan, derived ahead of the activation from an earlier copy. The activation
// then accounts only for the records that have changed since. Its result is the same as without a Successor.
type Successor struct {
	// State must not be modified. The activation takes its content, and leaves it empty.
	State *State
	// Missed is set by that activation, to the changes since the copy. It omits the services and the waivers.
	Missed *Changes
}

// DeriveSuccessor returns the state under the staged plan, and visits every instance. It returns nil if no valid plan is staged.
func (s *State) DeriveSuccessor() *Successor {
	earlier := State{plan: s.plan, records: s.records, unaccountedCount: s.unaccountedCount}
	if earlier.plans.staged == nil {
		return nil
	}
	next, err := earlier.plans.staged.Decode()
	if err != nil {
		return nil
	}
	earlier.generation++
	return &Successor{State: deriveState(next, earlier.carryRecords(next))}
}

// OfferSuccessor replaces the function from which an activation gets the Successor of its plan. It may be nil, or return nil.
func (s *State) OfferSuccessor(getSuccessor func() *Successor) { s.getSuccessor = getSuccessor }

func (s *State) deriveNextState(next *plan.Plan, carried records) *State {
	if s.getSuccessor != nil {
		if successor := s.getSuccessor(); successor != nil && successor.State.plan == next {
			return successor.takeState(carried)
		}
	}
	return deriveState(next, carried)
}

// takeState returns what deriveState would return for current.
func (p *Successor) takeState(current records) *State {
	s := new(*p.State)
	*p.State, p.Missed = State{}, s.compareRecords(current)
	s.deriveReplacements(-1)
	for _, id := range p.Missed.Instances {
		s.account(id, -1)
	}
	for _, id := range p.Missed.Statuses {
		s.accountMachine(id, -1)
	}
	s.records = current
	for _, id := range p.Missed.MinReadies {
		s.deriveMinReady(id)
	}
	for _, id := range p.Missed.Statuses {
		s.deriveMachine(id)
	}
	for _, id := range p.Missed.Instances {
		s.deriveInstance(id)
	}
	s.deriveReplacements(+1)
	s.settleServices()
	s.judgeOutage()
	return s
}

// ListChangesSince returns, as in Successor.Missed, the changes since Clone made copied under the present plan.
func (s *State) ListChangesSince(copied *State) *Changes { return copied.compareRecords(s.records) }

// compareRecords lists each machine and instance at most once. A changed machine changes all its instances.
func (s *State) compareRecords(current records) *Changes {
	changes := &Changes{BudgetChanged: !slices.Equal(s.budgets, current.budgets)}
	if !maps.Equal(s.lowered, current.lowered) {
		changes.MinReadies = slices.Concat(s.ListLoweredServices(), current.ListLoweredServices())
	}
	hasChanged := make([]bool, len(s.instances))
	for i, former := range s.machines {
		id, machine := region.MachineID(i), &current.machines[i]
		former.Sequence = machine.Sequence
		if former == *machine { // each report raises Sequence, from which nothing is derived
			continue
		}
		changes.Statuses = append(changes.Statuses, id)
		if former.IsFenced != machine.IsFenced || former.MayBeLate != machine.MayBeLate {
			changes.Fences = append(changes.Fences, id)
		}
		if former.IsUnpowered != machine.IsUnpowered {
			changes.Unpowered = append(changes.Unpowered, id)
		}
		changes.BudgetChanged = changes.BudgetChanged || former.StaysOff != machine.StaysOff
		for _, instance := range s.plan.ListHostedInstances(id) {
			hasChanged[instance] = true
		}
	}
	for id, former := range s.instances {
		if hasChanged[id] || former != current.instances[id] || s.GetPreparation(region.InstanceID(id)) != current.GetPreparation(region.InstanceID(id)) ||
			s.stopRecords.isPowerReleased(region.InstanceID(id)) != current.stopRecords.isPowerReleased(region.InstanceID(id)) {
			changes.Instances = append(changes.Instances, region.InstanceID(id))
		}
	}
	return changes
}
