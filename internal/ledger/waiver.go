package ledger

import (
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
)

// Waiver suspends one soft edge.
type Waiver struct {
	Edge  plan.EdgeID
	Cause WaiverCause
}

// GetWaiver returns the cause for which an edge is waived.
func (s *State) GetWaiver(edge plan.EdgeID) WaiverCause { return s.waivers[edge] }

// AcceptsWaiver reports whether the edge is soft and in force, and the cause holds. Only the
// leader has a clock, so a timeout is taken on trust while the target is not ready.
func (s *State) AcceptsWaiver(waiver Waiver) bool {
	return s.plan.Edges[waiver.Edge].Soft && s.waivers[waiver.Edge] == NotWaived && s.HasCause(waiver)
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
	default:
		return waiver.Cause != NotWaived && !target.ready
	}
}

func (s *State) setWaiver(edge plan.EdgeID, cause WaiverCause) {
	if s.waivers[edge] != cause {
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
func (s *State) expireWaiversOfDependent(dependent region.ServiceID) {
	if s.services[dependent].Open > 0 {
		return
	}
	for _, edge := range s.plan.Services[dependent].Dependencies {
		s.setWaiver(edge, NotWaived)
	}
}
