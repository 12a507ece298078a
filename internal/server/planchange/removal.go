package planchange

import (
	"fmt"
	"strings"

	"lumen.example/lumen.git/internal/plan"
)

// A removal is large if it takes over 1 in largeRemovalDivisor rows of a kind, and at least minLargeRemoval.
// In a small region it is large if it takes over half of the machines, services or instances.
const largeRemovalDivisor, minLargeRemoval = 10, 10

var sizeNames = [len(plan.Size{})]string{plan.SizeMachines: "machines", plan.SizeServices: "services", plan.SizeInstances: "instances", plan.SizeEdges: "edges"}

// describeLargeRemoval returns what next lacks of active, if that is as much as a truncated export would lack, and otherwise "".
func describeLargeRemoval(active, next *plan.Plan) string {
	return describeLargeDecrease(active.MeasureSize(), active.MeasureRemainder(next))
}

func losesMajorityOfKind(former, remainder plan.Size, kind int) bool {
	return kind != plan.SizeEdges && 2*remainder[kind] < former[kind]
}

func losesMajority(former, remainder plan.Size) bool {
	for kind := range former {
		if losesMajorityOfKind(former, remainder, kind) {
			return true
		}
	}
	return false
}

func describeLargeDecrease(former, remainder plan.Size) string {
	var parts []string
	for kind, formerCount := range former {
		removedCount := formerCount - remainder[kind]
		if removedCount >= minLargeRemoval && removedCount*largeRemovalDivisor > formerCount || losesMajorityOfKind(former, remainder, kind) {
			parts = append(parts, fmt.Sprintf("%d of %d %s", removedCount, formerCount, sizeNames[kind]))
		}
	}
	return strings.Join(parts, ", ")
}
