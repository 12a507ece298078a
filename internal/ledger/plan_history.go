package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

const (
	maxPlanVersions = 1000
	// Every snapshot holds the retained bundles. The newest two are kept whatever their size.
	maxRetainedBundles = 10
	maxRetainedBytes   = 32 << 20
)

// PlanVersion is the record of one activation.
type PlanVersion struct {
	Revision plan.Revision
	// FirstGeneration is raised by the activation, so a grant's generation names the plan that it was checked against.
	FirstGeneration region.Generation
	Event           Event
	Bundle          []byte // an encoded plan.Bundle; nil once it is no longer retained
}

// PlanChunk is a part of an encoded plan.Bundle of Size bytes, which may hold the difference from the active plan.
// One at Offset 0 replaces the staged plan.
type PlanChunk struct {
	Revision     plan.Revision
	Size, Offset int
	Data         []byte
}

// planRecords is copied by value into snapshots, so no element of its slices is ever modified.
type planRecords struct {
	versions                   []PlanVersion // oldest first, without the plan of lumen init
	received                   PlanChunk     // the staged chunks, joined
	active, staged             *StoredPlan   // nil for the plan of lumen init, and until the last chunk
	formerWatts, formerDomains formerCharges // by service and by machine
}

// ListPlanVersions returns the newest activations, oldest first. Later entries do not modify the result.
func (s *State) ListPlanVersions() []PlanVersion { return s.plans.versions }

// AppliedPlan returns the bundle of Plan, or nil if that is the plan of lumen init.
func (s *State) AppliedPlan() *StoredPlan { return s.plans.active }

// StagedPlan returns the plan that is replicated and not yet active, or nil.
func (s *State) StagedPlan() *StoredPlan { return s.plans.staged }

// PlanGeneration returns the FirstGeneration of the active plan, or 0 for the plan of lumen init.
func (s *State) PlanGeneration() region.Generation {
	if len(s.plans.versions) == 0 {
		return 0
	}
	return s.plans.versions[len(s.plans.versions)-1].FirstGeneration
}

func (r *planRecords) discardStaged() { r.received, r.staged = PlanChunk{}, nil }

func (r *planRecords) applyChunk(chunk *PlanChunk) {
	if chunk.Offset == 0 {
		r.received, r.staged = PlanChunk{Revision: chunk.Revision, Size: chunk.Size}, nil
	}
	received := &r.received
	if chunk.Revision != received.Revision || chunk.Offset != len(received.Data) || len(chunk.Data) == 0 {
		return
	}
	received.Data = append(received.Data, chunk.Data...)
	if len(received.Data) == received.Size {
		r.staged = &StoredPlan{Revision: received.Revision, encoded: received.Data, predecessor: r.active}
	}
}

func (r *planRecords) appendVersion(version PlanVersion) {
	r.versions = slices.Concat(r.versions[max(0, len(r.versions)+1-maxPlanVersions):], []PlanVersion{version})
	byteCount := 0
	for i := range slices.Backward(r.versions) {
		byteCount += len(r.versions[i].Bundle)
		if count := len(r.versions) - i; count > maxRetainedBundles || count > 2 && byteCount > maxRetainedBytes {
			r.versions[i].Bundle = nil
		}
	}
}
