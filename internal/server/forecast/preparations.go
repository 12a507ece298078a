package forecast

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// estimateStartSeconds returns the start_estimate of a service, less what preparations save on average. Those that
// are yet to be granted count only for a service whose gate is closed, and whose earlier ones have been granted.
func estimateStartSeconds(state *ledger.State, id region.ServiceID) float64 {
	service := &state.Plan().Services[id]
	if !service.Prepare.IsDeclared {
		return service.StartEstimate.Seconds()
	}
	var counts [ledger.PreparationSkipped + 1]int
	for _, instance := range service.Instances {
		counts[state.GetPreparation(instance)]++
	}
	preparedCount := counts[ledger.PreparationOpen] + counts[ledger.PreparationSucceeded]
	if preparedCount > 0 && state.CheckGate(id).Reason != ledger.ReasonNone {
		preparedCount += counts[ledger.PreparationPending]
	}
	return service.StartEstimate.Seconds() - service.Prepare.Estimate.Seconds()*float64(preparedCount)/float64(max(1, len(service.Instances)))
}
