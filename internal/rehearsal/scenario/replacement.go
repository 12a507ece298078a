package scenario

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// GetReplacementStart returns the behavior of each replacement of service: it hangs or always fails if most of several
// instances do, and otherwise takes the median of the finite durations, or estimate. It visits every instance.
func (s *Scenario) GetReplacementStart(service region.ServiceID, estimate time.Duration) Start {
	result := Start{Duration: estimate}
	if int(service) >= len(s.Starts) {
		return result
	}
	var finite []time.Duration
	starts, failingCount := s.Starts[service], 0
	for _, start := range starts {
		if start.Duration == Never {
			continue
		}
		finite = append(finite, start.Duration)
		if start.Failures == Always {
			failingCount++
		}
	}
	slices.Sort(finite)
	if len(finite) > 0 {
		result.Duration = (finite[(len(finite)-1)/2] + finite[len(finite)/2]) / 2
	}
	switch hungCount := len(starts) - len(finite); {
	case len(starts) == 1 || 2*(hungCount+failingCount) <= len(starts):
	case hungCount >= failingCount:
		result.Duration = Never
	default:
		result.Failures = Always
	}
	return result
}
