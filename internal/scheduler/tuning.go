package scheduler

// Tuning overrides constants of the default policy, for experiments.
type Tuning map[string]float64

// DefaultTuning applies where Config.Tuning is nil.
var DefaultTuning Tuning

func (s *Scheduler) tune(key string, value float64) float64 {
	if override, found := s.tuning[key]; found {
		return override
	}
	return value
}
