package planchange

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// useRecordedDurations chooses the broken edges of a compiled manifest by the durations that the ledger has recorded.
func useRecordedDurations(state *ledger.State, declared *plan.Plan) {
	durations := column.Map(declared.Services, func(service plan.Service) time.Duration {
		if id, found := state.Plan().FindService(service.Name); found && state.Plan().Services[id].StartEstimate == service.StartEstimate {
			return state.GetExpectedDuration(id)
		}
		return service.StartEstimate
	})
	estimates := column.Map(declared.Services, func(service plan.Service) time.Duration { return service.StartEstimate })
	if len(declared.BrokenEdges) > 0 && !slices.Equal(durations, estimates) {
		declared.BreakCyclesAgain(durations)
	}
}

var brokenNames = map[bool]string{false: "kept", true: "broken"}

func markBrokenEdges(compiled *plan.Plan) map[plan.Edge]bool {
	isBroken := make(map[plan.Edge]bool, len(compiled.BrokenEdges))
	for _, edge := range compiled.BrokenEdges {
		isBroken[edge] = true
	}
	return isBroken
}
