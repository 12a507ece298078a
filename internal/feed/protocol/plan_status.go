package protocol

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// PlanStatus tells a subscriber which plans to fetch. A relay passes it on even if it lacks them itself.
type PlanStatus struct {
	Active plan.Revision
	// FirstGeneration is that of the first grants under Active.
	FirstGeneration region.Generation
	// Staged may become active next. It is the zero value if there is none.
	Staged plan.Revision
}

func (s PlanStatus) encode() *lumenpb.PlanStatus {
	if s == (PlanStatus{}) {
		return nil
	}
	return &lumenpb.PlanStatus{Active: s.Active.Encode(), FirstGeneration: uint32(s.FirstGeneration), Staged: s.Staged.Encode()}
}

func decodePlanStatus(message *lumenpb.PlanStatus) PlanStatus {
	return PlanStatus{plan.DecodeRevision(message.GetActive()), region.Generation(message.GetFirstGeneration()), plan.DecodeRevision(message.GetStaged())}
}
