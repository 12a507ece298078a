package agent

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

// CT5
func TestStopOrderIsRepeatedAfterItsWithdrawal(t *testing.T) {
	a := newTestAgent(t)
	a.expectLaunches(a.buildUpdate(1), 1)
	order := []region.Grant{{Instance: app, Generation: 1}}
	for index, step := range []struct {
		orders        []region.Grant
		expectedCount int
	}{{order, 1}, {order, 0}, {nil, 0}, {order, 1}, {order, 0}} {
		update := a.buildUpdate(1)
		update.Assignments[0].Stops = step.orders
		if stops := a.expectLaunches(update).Stops; len(stops) != step.expectedCount {
			t.Errorf("stops after update %d = %v, expected %d", index, stops, step.expectedCount)
		}
	}
}
