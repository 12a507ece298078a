package ledger

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// PreparationState is the record of an instance's preparation in the present boot of its machine.
type PreparationState uint8

// The numeric values are part of the snapshot format. Only a reboot leads back to PreparationPending.
const (
	PreparationPending PreparationState = iota
	// PreparationOpen means granted. It is charged like a start, and the instance gets no grant (P2, P3).
	PreparationOpen
	PreparationSucceeded
	PreparationFailed
	// PreparationSkipped means that the instance started first, or that the grant closed without a result.
	PreparationSkipped
)

// openPreparation is what a preparation was granted with, which a plan change does not alter (P2).
type openPreparation struct {
	generation region.Generation
	watts      region.Milliwatts
	domain     region.DomainID
}

// preparationRecords is indexed by the rows of the plan.
type preparationRecords struct {
	states []PreparationState // empty until a plan declares prepare
	open   map[region.InstanceID]openPreparation
}

// copyForPlan returns an independent copy, with a state for each row of compiled if any may need one.
func (r preparationRecords) copyForPlan(compiled *plan.Plan) preparationRecords {
	copied := r.clone()
	if len(r.states) > 0 || compiled.HasPreparations() {
		copied.states = append(copied.states, make([]PreparationState, len(compiled.Instances)-len(r.states))...)
	}
	return copied
}

// carryPreparations skips a prepare that next adds, until the next boot, for each instance that has had a grant.
// No record says whether that was in this boot.
func (s *State) carryPreparations(next *plan.Plan) preparationRecords {
	carried := s.preparations.copyForPlan(next)
	for service := range region.ServiceID(len(s.plan.Services)) {
		if s.plan.Services[service].Prepare.IsDeclared || !next.Services[service].Prepare.IsDeclared {
			continue
		}
		for _, id := range s.plan.ListServiceInstances(service) {
			if carried.states[id] == PreparationPending && s.instances[id].Generation != 0 {
				carried.states[id] = PreparationSkipped
			}
		}
	}
	return carried
}

func (r preparationRecords) clone() preparationRecords {
	copied := preparationRecords{slices.Clone(r.states), make(map[region.InstanceID]openPreparation, len(r.open))}
	maps.Copy(copied.open, r.open)
	return copied
}

// GetPreparation returns the record of an instance's preparation. A replacement is never prepared.
func (r *records) GetPreparation(id region.InstanceID) PreparationState {
	if int(id) >= len(r.preparations.states) {
		return PreparationPending
	}
	return r.preparations.states[id]
}

// IsPreparing reports whether the preparation of an instance is open, so that its process may exist.
func (r *records) IsPreparing(id region.InstanceID) bool {
	return len(r.preparations.open) > 0 && r.GetPreparation(id) == PreparationOpen
}

// CountOpenPreparations returns the number of open preparations in the region.
func (r *records) CountOpenPreparations() int { return len(r.preparations.open) }

// ListOpenPreparations returns the instances that are being prepared, in ascending order.
func (r *records) ListOpenPreparations() []region.InstanceID {
	return slices.Sorted(maps.Keys(r.preparations.open))
}

// GetPreparationGrant returns the grant of an instance's open preparation.
func (r *records) GetPreparationGrant(id region.InstanceID) region.Grant {
	return region.Grant{Instance: id.PreparationID(), Generation: r.preparations.open[id].generation}
}

// GetPreparationDraw returns the power that is charged for the preparation of an instance.
func (r *records) GetPreparationDraw(id region.InstanceID) region.Milliwatts {
	return r.preparations.open[id].watts
}

// mayHaveProcess reports whether an instance has an open grant or an open preparation.
func (s *State) mayHaveProcess(id region.InstanceID) bool {
	return s.hasOpenGrant(id) || s.IsPreparing(id)
}

// CheckPreparation makes every check of a start, except those of the region-scope dependencies and of start_together.
func (s *State) CheckPreparation(id region.InstanceID) Rejection {
	service := s.plan.GetService(id)
	if rejection := s.checkMode(service); rejection.Reason != ReasonNone {
		return rejection
	}
	if s.isStandby {
		return Rejection{Reason: ReasonHandedOver}
	}
	if !service.Prepare.IsDeclared || s.GetPreparation(id) != PreparationPending {
		return Rejection{Reason: ReasonNotIdle}
	}
	// The generation of the last start, in an earlier boot, does not bar a preparation.
	if reason := s.CheckRecord(id); reason != ReasonNone && reason != ReasonGeneration {
		return Rejection{Reason: reason}
	}
	if rejection := s.checkPlacement(id); rejection.Reason != ReasonNone {
		return rejection
	}
	return s.checkCapacity(s.plan.Instances[id], service.Prepare.Watts)
}

func (s *State) applyPreparations(ids []region.InstanceID, generation region.Generation) {
	for _, id := range ids {
		if generation == s.generation && s.CheckPreparation(id).Reason == ReasonNone {
			s.openPreparation(id, generation)
			s.changes.Assignments = append(s.changes.Assignments, s.plan.Instances[id].Machine)
		}
	}
}

func (s *State) openPreparation(id region.InstanceID, generation region.Generation) {
	s.preparations.states[id] = PreparationOpen
	s.preparations.open[id] = openPreparation{generation, s.plan.GetService(id).Prepare.Watts, s.plan.Machines[s.plan.Instances[id].Machine].Domain}
	s.accountPreparation(id, +1)
	s.changes.Preparations = append(s.changes.Preparations, id)
}

// setPreparation takes any state but PreparationOpen.
func (s *State) setPreparation(id region.InstanceID, state PreparationState) {
	if int(id) >= len(s.preparations.states) || s.preparations.states[id] == state {
		return
	}
	s.accountPreparation(id, -1)
	delete(s.preparations.open, id)
	s.preparations.states[id] = state
	s.changes.Preparations = append(s.changes.Preparations, id)
}

// accountPreparation is the part of account that concerns an open preparation.
func (s *State) accountPreparation(id region.InstanceID, sign int32) {
	if !s.IsPreparing(id) {
		return
	}
	placement, charge := s.plan.Instances[id], s.preparations.open[id]
	s.usage.addStarts(placement, region.PhaseStarting, s.machines[placement.Machine].Status, sign)
	s.usage.chargeDomain(charge.domain, s.GetPreparationDraw(id)*region.Milliwatts(sign))
	if s.isAwaitedByStop(id) {
		s.stops.pendingCount += int(sign)
		s.stops.isOutdated = true
	}
}

// GetPreparationDraw returns the power that is charged for the preparation of an instance.
func (s *State) GetPreparationDraw(id region.InstanceID) region.Milliwatts {
	if id.IsReplacement() || !s.IsPreparing(id) || s.machines[s.plan.Instances[id].Machine].IsUnpowered {
		return 0
	}
	return s.preparations.open[id].watts
}

// skipPreparation follows a start: a preparation must not touch what the instance has used in this boot.
func (s *State) skipPreparation(id region.InstanceID) {
	if len(s.preparations.states) > 0 && s.plan.GetService(id).Prepare.IsDeclared && s.preparations.states[id] == PreparationPending {
		s.preparations.states[id] = PreparationSkipped
	}
}

// abandonPreparation closes an open preparation that is known to have no process.
func (s *State) abandonPreparation(id region.InstanceID) {
	if s.IsPreparing(id) {
		s.setPreparation(id, PreparationSkipped)
	}
}

func (s *State) applyPreparationReport(machine region.MachineID, item region.InstanceState) {
	id := item.Instance.Original()
	if s.IsPreparing(id) && s.plan.Instances[id].Machine == machine && s.GetPreparationGrant(id) == item.Grant && !item.Phase.IsOpen() {
		s.setPreparation(id, classifyPreparation(item.Phase))
	}
}

func classifyPreparation(closed region.Phase) PreparationState {
	switch closed {
	case region.PhaseCompleted:
		return PreparationSucceeded
	case region.PhaseReturned:
		return PreparationSkipped
	default:
		return PreparationFailed
	}
}

// rebindPreparation makes the record of a preparation agree with the inventory of its machine.
func (s *State) rebindPreparation(id region.InstanceID, inventory map[region.InstanceID]region.InstanceState) {
	if int(id) >= len(s.preparations.states) {
		return
	}
	switch found := inventory[id.PreparationID()]; {
	case found.Phase.IsOpen() && s.GetPreparationGrant(id) != found.Grant:
		// The process exists, whatever the ledger recorded, so it must be charged.
		s.abandonPreparation(id)
		s.openPreparation(id, found.Generation)
	case found.Phase.IsOpen():
	case found.Generation != 0:
		s.setPreparation(id, classifyPreparation(found.Phase))
	default:
		s.abandonPreparation(id)
	}
	if inventory[id].Generation != 0 {
		s.skipPreparation(id)
	}
}

// isAwaitedByStop reports whether a stop order waits for the open preparation of an instance, which it does not interrupt.
func (s *State) isAwaitedByStop(id region.InstanceID) bool {
	return s.instances[id].IsHeld() && s.machines[s.plan.Instances[id].Machine].Status != StatusAbsent
}

// markNeededByPreparations marks, by service, the dependencies that such preparations use.
func (s *State) markNeededByPreparations(isNeeded []bool) {
	for id := range s.preparations.open {
		for _, edge := range s.localEdges[s.plan.Instances[id].Service] {
			isNeeded[s.plan.Edges[edge].To] = isNeeded[s.plan.Edges[edge].To] || s.isAwaitedByStop(id)
		}
	}
}

func (r *records) encodePreparations() *lumenpb.PreparationRecords {
	if len(r.preparations.states) == 0 {
		return nil
	}
	message := &lumenpb.PreparationRecords{States: column.Convert[byte](r.preparations.states)}
	for _, id := range r.ListOpenPreparations() {
		open := r.preparations.open[id]
		message.Generations = append(message.Generations, uint32(open.generation))
		message.Milliwatts = append(message.Milliwatts, int64(open.watts))
		message.Domains = append(message.Domains, uint32(open.domain))
	}
	return message
}

func decodePreparations(compiled *plan.Plan, message *lumenpb.PreparationRecords) (preparationRecords, error) {
	decoded := preparationRecords{column.Convert[PreparationState](message.GetStates()), map[region.InstanceID]openPreparation{}}
	if len(decoded.states) > 0 && len(decoded.states) != len(compiled.Instances) || !column.AreBelow(message.GetDomains(), len(compiled.Domains)) {
		return decoded, errOutsidePlan
	}
	var openIDs []region.InstanceID
	for id, state := range decoded.states {
		if state == PreparationOpen {
			openIDs = append(openIDs, region.InstanceID(id))
		}
	}
	if !column.HaveLength(len(openIDs), len(message.GetGenerations()), len(message.GetMilliwatts()), len(message.GetDomains())) {
		return decoded, errColumnLength
	}
	for i, id := range openIDs {
		decoded.open[id] = openPreparation{region.Generation(message.Generations[i]), region.Milliwatts(message.Milliwatts[i]), region.DomainID(message.Domains[i])}
	}
	return decoded.copyForPlan(compiled), nil
}
