// Package timeline keeps the progress and the power of one recovery over time, in bounded memory. It does no I/O.
package timeline

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// MaxSamples is the length at which a Series doubles its interval or drops its oldest sample.
	MaxSamples = 240
	// MaxDomains limits a Series to 4 MiB.
	MaxDomains = 1024

	initialInterval = time.Second / 8
)

// Counts is the progress of a recovery.
type Counts struct{ MachinesUp, InstancesStarting, InstancesReady, ServicesReady int }

// Power is the state of one domain.
type Power struct{ Draw, Budget region.Milliwatts }

// Sample describes one interval: the counts at its end, and the highest draw and budget within it.
type Sample struct {
	Counts
	Power []Power // parallel to Series.Domains, and shorter if they were added later; nil in a gap
}

// Series is not safe for concurrent use. Its fields are exported for encoding only.
type Series struct {
	Interval, MaxInterval time.Duration
	DroppedCount          int // of samples before Samples[0]
	Domains               []region.DomainID
	// Only the last of Samples is modified. It and Present have a Power for every domain.
	Samples []Sample
	Present Sample
}

// NewSeries returns a series at time 0. Once its interval has reached maxInterval, it drops its oldest samples.
func NewSeries(compiled *plan.Plan, maxInterval time.Duration) *Series {
	s := &Series{Interval: initialInterval, MaxInterval: maxInterval, Samples: []Sample{{}}}
	s.AddDomains(compiled)
	return s
}

// IsValid reports whether a decoded series meets the conditions that its methods assume.
func (s *Series) IsValid() bool {
	return s.Interval >= initialInterval && s.Interval <= s.MaxInterval && s.DroppedCount >= 0 && len(s.Samples) > 0 && len(s.Samples) <= MaxSamples &&
		column.HaveLength(len(s.Domains), len(s.Present.Power), len(s.Samples[len(s.Samples)-1].Power))
}

// AddDomains follows the plan's other domains too, up to MaxDomains, beginning with those nearest to a root.
func (s *Series) AddDomains(compiled *plan.Plan) {
	isFollowed := make(map[region.DomainID]bool, len(s.Domains))
	for _, id := range s.Domains {
		isFollowed[id] = true
	}
	var added []region.DomainID
	for id := range region.DomainID(len(compiled.Domains)) {
		if !isFollowed[id] {
			added = append(added, id)
		}
	}
	slices.SortStableFunc(added, func(a, b region.DomainID) int {
		return cmp.Compare(len(compiled.Domains[a].Path), len(compiled.Domains[b].Path))
	})
	last := &s.Samples[len(s.Samples)-1]
	for _, id := range added[:min(len(added), MaxDomains-len(s.Domains))] {
		s.Domains, s.Present.Power, last.Power = append(s.Domains, id), append(s.Present.Power, Power{}), append(last.Power, Power{})
	}
}

// SetCounts sets the present counts.
func (s *Series) SetCounts(counts Counts) {
	s.Present.Counts, s.Samples[len(s.Samples)-1].Counts = counts, counts
}

// SetPower sets the present power of Domains[domainIndex].
func (s *Series) SetPower(domainIndex int, power Power) {
	peak := &s.Samples[len(s.Samples)-1].Power[domainIndex]
	s.Present.Power[domainIndex], *peak = power, mergePower(*peak, power)
}

// GetEnd returns the end of the last sample. Advance has no effect before then.
func (s *Series) GetEnd() time.Duration {
	return time.Duration(s.DroppedCount+len(s.Samples)) * s.Interval
}

// Advance continues the present values up to elapsed.
func (s *Series) Advance(elapsed time.Duration) {
	if elapsed >= s.GetEnd() {
		s.appendSamples(elapsed, s.Present.clone())
	}
}

// Skip is Advance over a time in which the values are unknown. The caller then sets all of them.
func (s *Series) Skip(elapsed time.Duration) {
	if elapsed >= s.GetEnd() {
		clear(s.Present.Power)
		s.appendSamples(elapsed, Sample{})
	}
}

// BeginAt is Skip for a new series, whose first sample is then unknown too.
func (s *Series) BeginAt(elapsed time.Duration) {
	s.Skip(elapsed)
	if s.DroppedCount == 0 && len(s.Samples) > 1 {
		s.Samples[0] = Sample{}
	}
}

func (s *Series) appendSamples(elapsed time.Duration, filler Sample) {
	for elapsed/MaxSamples >= s.Interval && s.Interval < s.MaxInterval {
		s.Samples, s.Interval = mergeSamples(s.Samples, 2), 2*s.Interval
	}
	totalCount := int(elapsed/s.Interval) + 1
	if addedCount := totalCount - s.DroppedCount - len(s.Samples); addedCount > 0 {
		s.Samples = append(s.Samples, slices.Repeat([]Sample{filler}, min(addedCount, MaxSamples)-1)...)
		s.Samples = append(s.Samples[max(0, len(s.Samples)+1-MaxSamples):], s.Present.clone())
		s.DroppedCount = totalCount - len(s.Samples)
	}
}

// Clone returns an independent series. It shares the finished samples, so it takes microseconds.
func (s *Series) Clone() *Series {
	copied := *s
	copied.Domains, copied.Samples, copied.Present = slices.Clone(s.Domains), slices.Clone(s.Samples), s.Present.clone()
	copied.Samples[len(s.Samples)-1] = s.Samples[len(s.Samples)-1].clone()
	return &copied
}

func (s Sample) clone() Sample { return Sample{s.Counts, slices.Clone(s.Power)} }

func mergePower(a, b Power) Power { return Power{max(a.Draw, b.Draw), max(a.Budget, b.Budget)} }

// mergeSamples returns one new sample for each factor samples.
func mergeSamples(samples []Sample, factor int) (result []Sample) {
	for group := range slices.Chunk(samples, factor) {
		var merged Sample
		for _, sample := range group {
			if sample.Power == nil {
				continue
			}
			earlier := merged.Power
			merged = sample.clone()
			for index, power := range earlier {
				merged.Power[index] = mergePower(merged.Power[index], power)
			}
		}
		result = append(result, merged)
	}
	return result
}
