package plan

import (
	"lumen/internal/manifest"
	"lumen/internal/region"
)

// GetSteadyWatts returns what an instance draws once it is ready and warm.
func (s *Service) GetSteadyWatts() region.Milliwatts {
	if s.Type == manifest.TypeOneshot {
		return 0
	}
	return s.RunWatts
}
