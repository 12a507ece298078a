package plan

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// GetSteadyWatts returns what an instance draws once it is ready and warm.
func (s *Service) GetSteadyWatts() region.Milliwatts {
	if s.Type == manifest.TypeOneshot {
		return 0
	}
	return s.RunWatts
}
