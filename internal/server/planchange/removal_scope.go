package planchange

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// edgeKeyFlag marks the key of a service's edges, so that the approved removal of an edge covers none of the dependent's instances.
const edgeKeyFlag = 1 << 31

// measureLosses returns what next takes from each machine and service of active, by the keys of ledger.RemovalHold.Scope.
func measureLosses(active, next *plan.Plan) map[uint32]plan.Size {
	losses, edgeLosses := map[uint32]plan.Size{}, map[int]int32{}
	for id := range active.Machines {
		if !active.Machines[id].IsRemoved && next.Machines[id].IsRemoved {
			losses[uint32(2*id+1)] = plan.Size{plan.SizeMachines: 1}
		}
	}
	for _, edge := range active.ListDeclaredEdges() {
		edgeLosses[int(edge.From)]++
	}
	for _, edge := range next.ListDeclaredEdges() {
		edgeLosses[int(edge.From)]--
	}
	for id := range active.Services {
		former, present := &active.Services[id], &next.Services[id]
		loss := plan.Size{plan.SizeInstances: int32(max(0, len(former.Instances)-len(present.Instances)))}
		if former.Admission != plan.Removed && present.Admission == plan.Removed {
			loss[plan.SizeServices] = 1
		}
		if loss != (plan.Size{}) {
			losses[uint32(2*id)] = loss
		}
		if count := edgeLosses[id]; count > 0 {
			losses[uint32(2*id)|edgeKeyFlag] = plan.Size{plan.SizeEdges: count}
		}
	}
	return losses
}

// coversLosses is false if the losses outside the scope of hold are all of them, or a large removal by themselves.
// Edges count as an overlap only if nothing else is lost.
func coversLosses(hold ledger.RemovalHold, active *plan.Plan, losses map[uint32]plan.Size) bool {
	size := active.MeasureSize()
	remainder, overlaps, hasOnlyEdges := size, false, true
	for key := range losses {
		hasOnlyEdges = hasOnlyEdges && key&edgeKeyFlag != 0
	}
	for key, loss := range losses {
		if _, isCovered := slices.BinarySearch(hold.Scope, key); isCovered {
			overlaps = overlaps || hasOnlyEdges || key&edgeKeyFlag == 0
			continue
		}
		for kind := range loss {
			remainder[kind] -= loss[kind]
		}
	}
	return len(hold.Scope) == 0 || overlaps && describeLargeDecrease(size, remainder) == ""
}

// listBrokenEdges returns the hard edges whose target next removes, while it keeps the dependent. A workload without a pod
// may be deleted, or only wait for its next pod, and the dependent would then start without it (P1).
func listBrokenEdges(active, next *plan.Plan) []plan.Edge {
	isRemoved := func(id region.ServiceID) bool {
		return id != manifest.OrchestratorID && next.Services[id].Admission == plan.Removed
	}
	return slices.DeleteFunc(active.ListDeclaredEdges(), func(edge plan.Edge) bool { return edge.Soft || isRemoved(edge.From) || !isRemoved(edge.To) })
}

// coversTargets is false if the target of one of edges is outside the scope of hold.
func coversTargets(hold ledger.RemovalHold, edges []plan.Edge) bool {
	return len(hold.Scope) == 0 || !slices.ContainsFunc(edges, func(edge plan.Edge) bool {
		_, isCovered := slices.BinarySearch(hold.Scope, 2*uint32(edge.To))
		return !isCovered
	})
}
