package manifest

import (
	"time"

	"lumen.example/lumen.git/internal/base/column"
)

// CycleBreaking says which of the soft edges on cycles are broken.
type CycleBreaking uint8

const (
	// BreakMinimal breaks only edges that would close a cycle with those that are kept.
	BreakMinimal CycleBreaking = iota
	// BreakFastest also breaks those that lengthen the critical path. It is not the default, because more services then
	// start before a soft dependency. Choose it where cycles decide the recovery's time (journal/cycle-breaking.md).
	BreakFastest
)

var cycleBreakingNames = []string{BreakMinimal: "minimal", BreakFastest: "fastest"}

// ListStartEstimates returns each start_estimate, by service.
func (m *Manifest) ListStartEstimates() []time.Duration {
	return column.Map(m.Services, func(service Service) time.Duration { return service.StartEstimate })
}
