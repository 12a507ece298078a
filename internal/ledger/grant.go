package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// Wave proposes grants in one generation. The members of a start_together group are adjacent.
type Wave struct {
	Generation region.Generation
	Instances  []region.InstanceID
}

// Reason says why an instance cannot be granted.
type Reason uint8

// The reasons for a rejection.
const (
	ReasonNone            Reason = iota
	ReasonNotAdmitted            // the service is refused or blocked, or the instance is removed
	ReasonDependency             // Rejection.Service is not ready
	ReasonNotIdle                // the instance has an open grant, or has completed
	ReasonGeneration             // the wave is stale, or the instance had a grant in this generation
	ReasonMaxAttempts            // the instance has used its max_attempts
	ReasonMachine                // the machine, or since its boot some other machine, is not heard
	ReasonLocalDependency        // Rejection.Service is not ready on the machine
	ReasonMachineLimit           // the machine's max_starts
	ReasonServiceLimit           // the max_starts of Rejection.Service
	ReasonDependentLimit         // Rejection.Limit, which is one of Rejection.Service
	ReasonBudget                 // the budget of Rejection.Domain
	ReasonIncompleteGroup        // the wave would leave a start_together group below min_ready
	ReasonPaused                 // an operator has paused the region
	ReasonHeld                   // a Hold bars the instance
	ReasonHandedOver             // the region is in standby, or Lumen does not own the machine
	ReasonPortHeld               // a removed instance or a replacement of Rejection.Service still runs on its port
	ReasonReplaced               // it must not run twice, and a replacement of it may be running
	ReasonPreparing              // its preparation has yet to exit
	ReasonNoCaller               // it is gated, and no lumen wait waits for it
	ReasonUnlistedCallers        // of a gate: State.MayLackCallers
)

var reasonNames = [...]string{
	"none", "not_admitted", "dependency", "not_idle", "generation", "max_attempts", "machine", "local_dependency",
	"machine_limit", "service_limit", "dependent_limit", "budget", "incomplete_group", "paused", "held", "handed_over", "port_held",
	"replaced", "preparing", "no_caller", "unlisted_callers",
}

// String returns the name of the reason.
func (r Reason) String() string { return reasonNames[r] }

// Rejection is a Reason with the object that it refers to. The zero value accepts.
type Rejection struct {
	Reason  Reason
	Service region.ServiceID
	Domain  region.DomainID
	Limit   manifest.DependentLimitID
}

// RejectedGrant is a proposed grant that the state machine dropped.
type RejectedGrant struct {
	Instance region.InstanceID
	Rejection
}

func (s *State) checkMode(service *plan.Service) Rejection {
	switch {
	case service.Admission != plan.Admitted:
		return Rejection{Reason: ReasonNotAdmitted}
	case s.IsLeftToScheduler(service):
		return Rejection{Reason: ReasonHandedOver}
	case s.isPaused:
		return Rejection{Reason: ReasonPaused}
	default:
		return Rejection{}
	}
}

// CheckGate checks the mode, and the dependencies that all instances of a service share.
func (s *State) CheckGate(id region.ServiceID) Rejection {
	service := &s.plan.Services[id]
	if rejection := s.checkMode(service); rejection.Reason != ReasonNone {
		return rejection
	}
	for _, edgeID := range service.Dependencies {
		edge := s.plan.Edges[edgeID]
		if !edge.MachineScope && !s.services[edge.To].settled.heardReady && s.waivers[edgeID] == NotWaived {
			return Rejection{Reason: ReasonDependency, Service: edge.To}
		}
	}
	return Rejection{}
}

// CheckRecord checks whether the instance's own record allows another grant.
func (s *State) CheckRecord(id region.InstanceID) Reason {
	switch instance := s.GetInstance(id); {
	case instance.Phase != region.PhaseIdle:
		return ReasonNotIdle
	case s.IsPreparing(id):
		return ReasonPreparing
	case instance.Hold&(HoldGrants|lastingHolds) != 0:
		return ReasonHeld
	case instance.Failures > 0 && isSaturated(int32(instance.Failures), s.plan.GetService(id.Original()).MaxAttempts):
		return ReasonMaxAttempts
	case s.LacksCaller(id):
		return ReasonNoCaller
	case instance.Generation >= s.generation:
		return ReasonGeneration
	default:
		return ReasonNone
	}
}

// CheckStart checks every condition of a grant except CheckGate and the start_together rule.
func (s *State) CheckStart(id region.InstanceID) Rejection {
	if reason := s.CheckRecord(id); reason != ReasonNone {
		return Rejection{Reason: reason}
	}
	if rejection := s.checkPlacement(id); rejection.Reason != ReasonNone {
		return rejection
	}
	return s.CheckSharedCapacity(id)
}

// checkPlacement checks that an instance may run on its machine, and that the machine has a free start.
func (s *State) checkPlacement(id region.InstanceID) Rejection {
	placement := s.GetPlacement(id)
	if placement.IsRemoved || id.IsReplacement() && !s.IsAdmissible(id) {
		return Rejection{Reason: ReasonNotAdmitted}
	}
	if len(s.replacements)+s.unaccountedCount > 0 && s.mayRunElsewhere(id.Original()) {
		return Rejection{Reason: ReasonReplaced}
	}
	if !s.isHeardSinceBoot(placement.Machine) {
		return Rejection{Reason: ReasonMachine}
	}
	if !s.IsOwnedByLumen(placement.Machine, id) {
		return Rejection{Reason: ReasonHandedOver}
	}
	for _, edgeID := range s.localEdges[placement.Service] {
		edge := s.plan.Edges[edgeID]
		if !s.IsWaivedOn(edgeID, placement.Machine) && !s.ready.IsEdgeSatisfied(edge, placement.Machine) {
			return Rejection{Reason: ReasonLocalDependency, Service: edge.To}
		}
	}
	if holder, isHeld := s.findPortHolder(placement); isHeld && !s.IsGated(id) { // its supervisor assigns the ports
		return Rejection{Reason: ReasonPortHeld, Service: holder}
	}
	if s.IsMachineSaturated(placement.Machine) {
		return Rejection{Reason: ReasonMachineLimit}
	}
	return Rejection{}
}

// CountMissingMembers returns the least number of grants that a wave may give to a service, if
// it gives any: what a start_together group lacks of min_ready. It is 0 for other services.
func (s *State) CountMissingMembers(id region.ServiceID) int {
	service, counts := &s.plan.Services[id], &s.services[id]
	if service.StartTogether == manifest.TogetherNone {
		return 0
	}
	memberCount := counts.Open + counts.Completed
	if s.HasRules(Version3) {
		memberCount -= counts.openStopping
	}
	return max(0, service.MinReady-int(memberCount))
}

func (s *State) applyWave(wave Wave) {
	for remaining := wave.Instances; len(remaining) > 0; {
		service, count := s.plan.Instances[remaining[0]].Service, 1
		for count < len(remaining) && s.plan.Instances[remaining[count]].Service == service {
			count++
		}
		s.grantInstances(service, remaining[:count], wave.Generation)
		remaining = remaining[count:]
	}
}

func (s *State) grantInstances(service region.ServiceID, ids []region.InstanceID, generation region.Generation) {
	shared := s.CheckGate(service)
	if generation != s.generation {
		shared = Rejection{Reason: ReasonGeneration}
	} else if shared.Reason == ReasonNone && !s.completesGroup(service, ids) {
		shared = Rejection{Reason: ReasonIncompleteGroup}
	}
	for _, id := range ids {
		rejection := shared
		if rejection.Reason == ReasonNone {
			rejection = s.CheckStart(id)
		}
		if rejection.Reason != ReasonNone {
			s.changes.Rejected = append(s.changes.Rejected, RejectedGrant{id, rejection})
			continue
		}
		s.openGrant(id)
	}
}

func (s *State) openGrant(id region.InstanceID) {
	record := s.GetInstance(id)
	s.setInstance(id, Instance{Generation: s.generation, Failures: record.Failures, Phase: region.PhaseStarting, Hold: record.Hold & HoldPreempted, AttemptRecord: record.AttemptRecord})
	s.changes.Assignments = append(s.changes.Assignments, s.GetPlacement(id).Machine)
}

// completesGroup reports whether enough of ids pass CheckStart to satisfy the start_together rule.
func (s *State) completesGroup(service region.ServiceID, ids []region.InstanceID) bool {
	missing := s.CountMissingMembers(service)
	if missing == 0 {
		return true
	}
	trial := s.NewTrial()
	defer trial.RollBack(0)
	charged := make(map[region.InstanceID]bool, missing)
	for _, id := range ids {
		if !charged[id] && s.CheckStart(id).Reason == ReasonNone {
			charged[id] = true
			trial.Charge(id)
		}
	}
	return trial.Len() >= missing
}

// listLocalEdges returns the edges with machine scope, by dependent service.
func listLocalEdges(compiled *plan.Plan) [][]plan.EdgeID {
	edges := make([][]plan.EdgeID, len(compiled.Services))
	for id, edge := range compiled.Edges {
		if edge.MachineScope {
			edges[edge.From] = append(edges[edge.From], plan.EdgeID(id))
		}
	}
	return edges
}
