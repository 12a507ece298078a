package ledger

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// MaxObservedDependencies bounds the observed edges from one service, and so the ledger's size.
const MaxObservedDependencies = 32

// ServicePair names an edge that the plan need not have.
type ServicePair struct{ Service, Dependency region.ServiceID }

// Compare orders by Service, then by Dependency.
func (p ServicePair) Compare(other ServicePair) int {
	return cmp.Or(cmp.Compare(p.Service, other.Service), cmp.Compare(p.Dependency, other.Dependency))
}

// EdgeEvidence says what became of a start that asked for a missing service.
type EdgeEvidence uint8

// The numeric values are part of the entry and snapshot formats.
const (
	EvidenceLateStart EdgeEvidence = iota
	EvidenceFailedStart
)

// String returns "late" or "failed".
func (e EdgeEvidence) String() string {
	if e == EvidenceFailedStart {
		return "failed"
	}
	return "late"
}

// ObservedEdge says that a service seems to need another, which it does not declare as hard. No check of a grant
// reads it, so it can only delay a start, or justify WaivedByCycle. It outlasts recoveries and plan changes.
type ObservedEdge struct {
	ServicePair
	Evidence      EdgeEvidence
	IsIdentified  bool                 // as in region.Lookup
	Ordinal       region.InstanceIndex // of one instance that asked
	InstanceCount uint32               // of those that had asked by then
	Moment                             // of the entry that last recorded it; the ledger sets it
}

// observedEdges is sorted by ServicePair. It is never modified, so copies may share it.
type observedEdges []ObservedEdge

func (e observedEdges) findEdge(pair ServicePair) (index int, exists bool) {
	return slices.BinarySearchFunc(e, pair, func(edge ObservedEdge, pair ServicePair) int { return edge.Compare(pair) })
}

// ListObservedEdges returns all, ordered by ServicePair. Later entries do not modify the result.
func (r *records) ListObservedEdges() []ObservedEdge { return r.observedEdges }

// ListObservedDependencies returns the part of ListObservedEdges that begins at one service.
func (r *records) ListObservedDependencies(id region.ServiceID) []ObservedEdge {
	first, _ := r.observedEdges.findEdge(ServicePair{Service: id})
	edges := r.observedEdges[first:]
	return edges[:sort.Search(len(edges), func(index int) bool { return edges[index].Service != id })]
}

// FindObservedEdge returns the record of a pair, if it has one.
func (r *records) FindObservedEdge(pair ServicePair) (edge ObservedEdge, exists bool) {
	index, exists := r.observedEdges.findEdge(pair)
	if !exists {
		return ObservedEdge{}, false
	}
	return r.observedEdges[index], true
}

// IsObservable reports whether compiled declares both services of a pair, and no hard edge from the first to the second.
func IsObservable(compiled *plan.Plan, pair ServicePair) bool {
	service := &compiled.Services[pair.Service]
	return pair.Service != pair.Dependency && service.Admission == plan.Admitted && compiled.Services[pair.Dependency].Admission != plan.Removed &&
		!slices.ContainsFunc(service.Dependencies, func(id plan.EdgeID) bool { return compiled.Edges[id].To == pair.Dependency && !compiled.Edges[id].Soft })
}

func (s *State) applyObservedEdges(added []ObservedEdge, dropped []ServicePair) {
	if len(added)+len(dropped) == 0 || !s.IsInferenceEnabled(InferenceObservedEdges) {
		return
	}
	s.observedEdges = slices.Clone(s.observedEdges)
	for _, pair := range dropped {
		if index, exists := s.observedEdges.findEdge(pair); exists {
			s.observedEdges = slices.Delete(s.observedEdges, index, index+1)
			s.changes.DroppedEdges = append(s.changes.DroppedEdges, pair)
		}
	}
	for _, edge := range added {
		edge.Moment = Moment{s.index, s.Time()}
		switch index, exists := s.observedEdges.findEdge(edge.ServicePair); {
		case exists:
			s.observedEdges[index] = edge
		case IsObservable(s.plan, edge.ServicePair) && len(s.ListObservedDependencies(edge.Service)) < MaxObservedDependencies:
			s.observedEdges = slices.Insert(s.observedEdges, index, edge)
		default:
			continue
		}
		s.changes.ObservedEdges = append(s.changes.ObservedEdges, edge)
	}
	if len(s.changes.DroppedEdges) > 0 {
		s.expireCycleWaivers()
	}
}

// carryObservedEdges returns those whose services next still has under their IDs, and that it does not declare as hard.
func (s *State) carryObservedEdges(next *plan.Plan) observedEdges {
	isKept := func(id region.ServiceID) bool { return next.HasService(id, s.plan.Services[id].Name) }
	return slices.DeleteFunc(slices.Clone(s.observedEdges), func(edge ObservedEdge) bool {
		return !isKept(edge.Service) || !isKept(edge.Dependency) || !IsObservable(next, edge.ServicePair)
	})
}

func (e ObservedEdge) encode() *lumenpb.ObservedEdge {
	return &lumenpb.ObservedEdge{
		Service: uint32(e.Service), Dependency: uint32(e.Dependency), Evidence: uint32(e.Evidence), IsIdentified: e.IsIdentified,
		Ordinal: uint32(e.Ordinal), InstanceCount: e.InstanceCount, Index: uint64(e.Index), Time: int64(e.Time),
	}
}

func (p ServicePair) encode() *lumenpb.ObservedEdge { return ObservedEdge{ServicePair: p}.encode() }

func decodeObservedEdges(compiled *plan.Plan, messages []*lumenpb.ObservedEdge) (edges []ObservedEdge, err error) {
	for _, message := range messages {
		if int(max(message.Service, message.Dependency)) >= len(compiled.Services) {
			return nil, errOutsidePlan
		}
		edges = append(edges, ObservedEdge{
			ServicePair: ServicePair{region.ServiceID(message.Service), region.ServiceID(message.Dependency)},
			Evidence:    EdgeEvidence(message.Evidence), IsIdentified: message.IsIdentified,
			Ordinal: region.InstanceIndex(message.Ordinal), InstanceCount: message.InstanceCount,
			Moment: Moment{region.LedgerIndex(message.Index), time.Duration(message.Time)},
		})
	}
	return edges, nil
}

func decodeServicePairs(compiled *plan.Plan, messages []*lumenpb.ObservedEdge) ([]ServicePair, error) {
	edges, err := decodeObservedEdges(compiled, messages)
	return column.Map(edges, func(edge ObservedEdge) ServicePair { return edge.ServicePair }), err
}
