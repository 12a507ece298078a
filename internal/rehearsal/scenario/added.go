package scenario

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// GetStart returns the behavior of the instance of service with the given ordinal. One that a plan
// change has added starts in its estimate.
func (s *Scenario) GetStart(service region.ServiceID, ordinal region.InstanceIndex, estimate time.Duration) Start {
	if int(service) < len(s.Starts) && int(ordinal) < len(s.Starts[service]) {
		return s.Starts[service][ordinal]
	}
	if s.HasRealStarts {
		return Start{}
	}
	return Start{Duration: estimate}
}
