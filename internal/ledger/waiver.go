package ledger

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// WaiverCause says why a soft edge does not gate its dependent.
type WaiverCause uint8

// The numeric values are part of the entry and snapshot formats.
const (
	NotWaived WaiverCause = iota
	WaivedByFailure
	WaivedByTimeout
	WaivedByOperator
	WaivedByCycle // observed edges close a cycle through it; needs Version4
)

// Waiver suspends one soft edge.
type Waiver struct {
	Edge  plan.EdgeID
	Cause WaiverCause
}

// GetWaiver returns the cause for which an edge is waived on any machine.
func (s *State) GetWaiver(edge plan.EdgeID) WaiverCause { return s.waivers[edge] }

// AcceptsWaiver reports whether the edge is soft and in force, and the cause holds. Only the
// leader has a clock, so a timeout is taken on trust while the target is not ready.
func (s *State) AcceptsWaiver(waiver Waiver) bool {
	return s.plan.Edges[waiver.Edge].Soft && !s.IsWaivedEverywhere(waiver.Edge) && s.HasCause(waiver) &&
		(waiver.Cause != WaivedByCycle || s.IsInferenceEnabled(InferenceObservedEdges) && len(s.FindObservedCycle(waiver.Edge)) > 0)
}

// HasCause reports whether the state of the edge's target justifies the waiver.
func (s *State) HasCause(waiver Waiver) bool {
	edge := s.plan.Edges[waiver.Edge]
	target := s.services[edge.To].settled
	switch {
	case waiver.Cause == WaivedByFailure:
		return target.failed
	case edge.MachineScope:
		return waiver.Cause != NotWaived && !target.allReady
	case s.HasRules(Version3): // as in CheckGate
		return waiver.Cause != NotWaived && !target.heardReady
	default:
		return waiver.Cause != NotWaived && !target.ready
	}
}

func (s *State) setWaiver(edge plan.EdgeID, cause WaiverCause) {
	isLimited := s.waivedMachines[edge] != nil
	if isLimited {
		s.waivedMachines = maps.Clone(s.waivedMachines)
		delete(s.waivedMachines, edge)
	}
	if s.waivers[edge] != cause || isLimited {
		s.waivers[edge] = cause
		s.changes.Waivers = append(s.changes.Waivers, edge)
	}
}

func (s *State) expireWaiversOfTarget(target region.ServiceID) {
	for _, edge := range s.plan.Services[target].Dependents {
		if cause := s.waivers[edge]; cause != NotWaived && !s.HasCause(Waiver{edge, cause}) {
			s.setWaiver(edge, NotWaived)
		}
	}
}

// expireWaiversOfDependent is called when a grant closes. Grants on suspended machines do not
// keep a waiver alive, or one dark machine would carry it over into the next cold start.
// An operator's waiver outlasts the closing of such a grant, which may be from before the outage.
func (s *State) expireWaiversOfDependent(dependent region.ServiceID, machine region.MachineID) {
	if s.services[dependent].Open > 0 {
		return
	}
	keepsOperatorWaivers := s.HasRules(Version3) && !s.machines[machine].Status.IsConfirmed()
	for _, edge := range s.plan.Services[dependent].Dependencies {
		if !keepsOperatorWaivers || s.waivers[edge] != WaivedByOperator {
			s.setWaiver(edge, NotWaived)
		}
	}
}

// edgeKey identifies an edge across plans, by its two services.
type edgeKey uint64

func (s *State) getEdgeKey(id plan.EdgeID) edgeKey {
	return edgeKey(s.plan.Edges[id].From)<<32 | edgeKey(s.plan.Edges[id].To)
}

// applyWaive replaces an automatic waiver, which would end sooner.
func (s *State) applyWaive(control *Control) {
	var recent []edgeKey
	for _, edge := range s.ListWaivedEdges(control) {
		waiver := Waiver{edge, WaivedByOperator}
		if s.AcceptsWaiver(waiver) || s.HasRules(Version3) && s.waivers[edge] != NotWaived && s.HasCause(waiver) {
			s.setWaiver(edge, WaivedByOperator)
			recent = append(recent, s.getEdgeKey(edge))
		}
	}
	if s.HasRules(Version3) {
		s.addRecentWaivers(recent)
	}
}

func (s *State) addRecentWaivers(keys []edgeKey) {
	s.recentWaivers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.recentWaivers, keys))))
}

// expireWaiversOfRecovery keeps only keptWaivers: what operators have waived since the outage of the recovery that begins.
func (s *State) expireWaiversOfRecovery(keptWaivers []edgeKey) {
	keptWaivers = slices.Sorted(slices.Values(keptWaivers))
	for id, cause := range s.waivers {
		if _, isRecent := slices.BinarySearch(keptWaivers, s.getEdgeKey(plan.EdgeID(id))); cause != WaivedByOperator || !isRecent {
			s.setWaiver(plan.EdgeID(id), NotWaived)
		}
	}
}
