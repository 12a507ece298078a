package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lumen/internal/discovery"
	"lumen/internal/plan"
	"lumen/internal/region"
)

const (
	// maxStaleness is the bound of promise P5.
	maxStaleness = 5 * time.Second
	zipfExponent = 1.1
)

// schedule is the load of a run. Every worker derives the same one from the seed, so each can check
// an answer about any instance without communication. Offsets count from the start of the load.
type schedule struct {
	plan           *plan.Plan
	duration       time.Duration        // an instance with a later offset never reports
	offsets        []time.Duration      // by instance: when it becomes ready
	serviceOffsets [][]time.Duration    // by service: the sorted offsets below duration
	dependencies   [][]region.ServiceID // by service: what each of its instances looks up
}

func newSchedule(compiled *plan.Plan, config Config) *schedule {
	s := &schedule{
		plan: compiled, duration: config.Duration, offsets: make([]time.Duration, len(compiled.Instances)),
		serviceOffsets: make([][]time.Duration, len(compiled.Services)), dependencies: make([][]region.ServiceID, len(compiled.Services)),
	}
	random := rand.New(rand.NewPCG(config.Region.Seed, 1))
	for position, instance := range random.Perm(len(compiled.Instances)) {
		offset := time.Duration(float64(position) / config.Rate * float64(time.Second))
		s.offsets[instance] = offset
		if service := compiled.Instances[instance].Service; offset < s.duration {
			s.serviceOffsets[service] = append(s.serviceOffsets[service], offset)
		}
	}
	byPopularity := random.Perm(len(compiled.Services))
	ranks := rand.NewZipf(random, zipfExponent, 1, uint64(len(byPopularity)-1))
	for service, targets := range s.dependencies {
		for len(targets) < min(config.LookupCount, len(byPopularity)) {
			if target := region.ServiceID(byPopularity[ranks.Uint64()]); !slices.Contains(targets, target) {
				targets = append(targets, target)
			}
		}
		s.dependencies[service] = targets
	}
	return s
}

func (s *schedule) countReady(service region.ServiceID, offset time.Duration) int {
	count, _ := slices.BinarySearch(s.serviceOffsets[service], offset+1)
	return count
}

// checkAnswer checks the answer to a lookup that ran between two offsets. Staleness counts from an
// instance's scheduled time, not from its commit, so a slow write also fails the check.
func (s *schedule) checkAnswer(service region.ServiceID, answer discovery.Answer, sent, received time.Duration) error {
	if limit := s.countReady(service, received); answer.ReadyCount > limit {
		return fmt.Errorf("%w: ready_count is %d, but %d instances have reported", errWrong, answer.ReadyCount, limit)
	}
	if len(answer.Instances) != min(answer.ReadyCount, discovery.DefaultLimit) {
		return fmt.Errorf("%w: %d instances are listed with ready_count %d", errWrong, len(answer.Instances), answer.ReadyCount)
	}
	for i, instance := range answer.Instances {
		hasReported := s.offsets[instance] <= received && s.offsets[instance] < s.duration
		if !hasReported || s.plan.Instances[instance].Service != service || slices.Contains(answer.Instances[:i], instance) {
			return fmt.Errorf("%w: %s is unready, repeated or of another service", errWrong, s.plan.FormatInstance(instance))
		}
	}
	if required := s.countReady(service, sent-maxStaleness); answer.ReadyCount < required || answer.Age >= maxStaleness {
		return fmt.Errorf("%w: ready_count is %d at age %v, expected at least %d", errStale, answer.ReadyCount, answer.Age, required)
	}
	return nil
}
