package planchange

import (
	"fmt"
	"strings"

	"lumen.example/lumen.git/internal/plan"
)

// A removal is large if it takes over 1 in largeRemovalDivisor rows of a kind, and at least minLargeRemoval.
// In a small region it is large if it takes over half of the machines, services or instances.
const largeRemovalDivisor, minLargeRemoval = 10, 10

// describeLargeRemoval returns what next lacks of active, if that is as much as a truncated export would
// lack, and otherwise "". Instances and edges count net, because an ordinary export moves many of them.
func describeLargeRemoval(active, next *plan.Plan) string {
	var parts []string
	addPart := func(kind string, removedCount, formerCount int, countsHalf bool) {
		if removedCount >= minLargeRemoval && removedCount*largeRemovalDivisor > formerCount || countsHalf && 2*removedCount > formerCount {
			parts = append(parts, fmt.Sprintf("%d of %d %s", removedCount, formerCount, kind))
		}
	}
	addRows := func(kind string, rowCount int, isRemoved func(compiled *plan.Plan, id int) bool) {
		removedCount, formerCount := 0, 0
		for id := range rowCount {
			if !isRemoved(active, id) {
				if formerCount++; isRemoved(next, id) {
					removedCount++
				}
			}
		}
		addPart(kind, removedCount, formerCount, true)
	}
	addRows("machines", len(active.Machines), func(compiled *plan.Plan, id int) bool { return compiled.Machines[id].IsRemoved })
	addRows("services", len(active.Services), func(compiled *plan.Plan, id int) bool { return compiled.Services[id].Admission == plan.Removed })
	instanceCount, edgeCount := active.CountInstances()-active.CountRemovedInstances(), len(active.ListDeclaredEdges())
	addPart("instances", instanceCount-(next.CountInstances()-next.CountRemovedInstances()), instanceCount, true)
	addPart("edges", edgeCount-len(next.ListDeclaredEdges()), edgeCount, false)
	return strings.Join(parts, ", ")
}
