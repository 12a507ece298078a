package planchange

import (
	"slices"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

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
		loss := plan.Size{plan.SizeInstances: int32(max(0, len(former.Instances)-len(present.Instances))), plan.SizeEdges: max(0, edgeLosses[id])}
		if former.Admission != plan.Removed && present.Admission == plan.Removed {
			loss[plan.SizeServices] = 1
		}
		if loss != (plan.Size{}) {
			losses[uint32(2*id)] = loss
		}
	}
	return losses
}

// coversLosses is false if the losses outside the scope of hold are all of them, or a large removal by themselves.
func coversLosses(hold ledger.RemovalHold, active *plan.Plan, losses map[uint32]plan.Size) bool {
	size := active.MeasureSize()
	remainder, overlaps := size, false
	for key, loss := range losses {
		if _, isCovered := slices.BinarySearch(hold.Scope, key); isCovered {
			overlaps = true
			continue
		}
		for kind := range loss {
			remainder[kind] -= loss[kind]
		}
	}
	return len(hold.Scope) == 0 || overlaps && describeLargeDecrease(size, remainder) == ""
}
