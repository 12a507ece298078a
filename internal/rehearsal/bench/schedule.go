package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// maxStaleness is the bound of promise P5.
const maxStaleness = 5 * time.Second

// schedule is the load of a run. Every worker derives the same one from the seed, so each can check
// an answer about any instance without communication. Offsets count from the start of the load.
type schedule struct {
	plan           *plan.Plan
	duration       time.Duration        // an instance with a later offset never reports
	offsets        []time.Duration      // by instance, without the dependents: when it becomes ready
	serviceOffsets [][]time.Duration    // by service: the sorted offsets below duration
	dependencies   [][]region.ServiceID // by service: what each of its instances looks up
	// killedInstances holds, by service, those of the machine that stops at killOffset. They report first.
	killedInstances map[region.ServiceID][]region.InstanceID
	killOffset      time.Duration
}

func newSchedule(compiled *plan.Plan, config Config) *schedule {
	s := &schedule{
		plan: compiled, duration: config.Duration, offsets: make([]time.Duration, len(compiled.Instances)-config.DependentCount),
		serviceOffsets:  make([][]time.Duration, len(compiled.Services)),
		killedInstances: map[region.ServiceID][]region.InstanceID{}, killOffset: config.getKillOffset(),
	}
	isSurvivor := findSurvivors(compiled, config)
	random := rand.New(rand.NewPCG(config.Region.Seed, 1))
	for position, instance := range random.Perm(len(s.offsets)) {
		offset := time.Duration(float64(position) / config.Rate * float64(time.Second))
		service := compiled.Instances[instance].Service
		if isKilled := config.isKilled(compiled.Instances[instance].Machine); isKilled || isSurvivor[region.InstanceID(instance)] {
			if isKilled {
				s.killedInstances[service] = append(s.killedInstances[service], region.InstanceID(instance))
			}
			s.serviceOffsets[service] = slices.Insert(s.serviceOffsets[service], 0, 0)
			continue
		}
		s.offsets[instance] = offset
		if offset < s.duration {
			s.serviceOffsets[service] = append(s.serviceOffsets[service], offset)
		}
	}
	s.dependencies, _ = drawLookupTargets(config, len(compiled.Services)-config.DependentCount)
	return s
}

// findSurvivors returns one other instance of each service of the killed machine. It reports first too, so that the service keeps an answer.
func findSurvivors(compiled *plan.Plan, config Config) map[region.InstanceID]bool {
	survivors := map[region.InstanceID]bool{}
	if config.countKilledMachines() == 0 {
		return survivors
	}
	for _, killed := range compiled.Machines[config.KilledMachine].Instances {
		siblings := compiled.GetService(killed).Instances
		if index := slices.IndexFunc(siblings, func(id region.InstanceID) bool { return !config.isKilled(compiled.Instances[id].Machine) }); index >= 0 {
			survivors[siblings[index]] = true
		}
	}
	return survivors
}

func (s *schedule) countReady(service region.ServiceID, offset time.Duration) int {
	count, _ := slices.BinarySearch(s.serviceOffsets[service], offset+1)
	return count
}

// mayLoseAllRecords reports whether an answer after the kill may have only the dead machine's records. That lookup must wait.
func (s *schedule) mayLoseAllRecords(service region.ServiceID, sent time.Duration) bool {
	killedCount := len(s.killedInstances[service])
	return killedCount > 0 && sent > s.killOffset && s.countReady(service, sent-maxStaleness) <= killedCount
}

// getOmissionTime returns how long before sent the first record was scheduled that the answer's count lacks, or 0.
// After a kill it is a lower bound, since the count may or may not include the dead instances.
func (s *schedule) getOmissionTime(service region.ServiceID, answer discovery.Answer, sent time.Duration) time.Duration {
	offsets, count := s.serviceOffsets[service], answer.ReadyCount
	if sent > s.killOffset {
		count += len(s.killedInstances[service])
	}
	if count >= len(offsets) {
		return 0
	}
	return max(0, sent-offsets[count])
}

// getDeadListingTime returns how long before sent an instance died that the answer lists, or 0.
func (s *schedule) getDeadListingTime(service region.ServiceID, answer discovery.Answer, sent time.Duration) time.Duration {
	if !slices.ContainsFunc(s.killedInstances[service], func(id region.InstanceID) bool { return slices.Contains(answer.Instances, id) }) {
		return 0
	}
	return max(0, sent-s.killOffset)
}

// hasRepeats needs one pass for the usual answer, an ascending list that has been rotated.
func hasRepeats(instances []region.InstanceID) bool {
	if len(instances) == 0 {
		return false
	}
	descentCount, previous := 0, instances[len(instances)-1]
	for _, instance := range instances {
		if instance <= previous {
			descentCount++
		}
		previous = instance
	}
	return descentCount > 1 && len(slices.Compact(slices.Sorted(slices.Values(instances)))) < len(instances)
}

// checkAnswer checks the answer to a lookup that ran between two offsets. Staleness counts from an
// instance's scheduled time, not from its commit, so a slow write also fails the check.
func (s *schedule) checkAnswer(service region.ServiceID, answer discovery.Answer, sent, received time.Duration) error {
	offsets := s.serviceOffsets[service]
	if count := answer.ReadyCount; count > len(offsets) || count > 0 && offsets[count-1] > received {
		return fmt.Errorf("%w: ready_count is %d, but %d instances have reported", errWrong, answer.ReadyCount, s.countReady(service, received))
	}
	if len(answer.Instances) != min(answer.ReadyCount, discovery.DefaultLimit) {
		return fmt.Errorf("%w: %d instances are listed with ready_count %d", errWrong, len(answer.Instances), answer.ReadyCount)
	}
	if hasRepeats(answer.Instances) {
		return fmt.Errorf("%w: an instance is repeated in %v", errWrong, answer.Instances)
	}
	// Compile gives the instances of a service consecutive IDs.
	declared, latestOffset := s.plan.Services[service].Instances, min(received, s.duration-1)
	for _, instance := range answer.Instances {
		if int(instance-declared[0]) >= len(declared) || s.offsets[instance] > latestOffset {
			return fmt.Errorf("%w: %s is unready or of another service", errWrong, s.plan.FormatInstance(instance))
		}
	}
	if listingTime := s.getDeadListingTime(service, answer, sent); listingTime > maxDeadListingTime {
		return fmt.Errorf("%w: it lists a machine that died %v ago", errWrong, listingTime)
	}
	if s.getOmissionTime(service, answer, sent) >= maxStaleness || answer.Age >= maxStaleness {
		return fmt.Errorf("%w: ready_count is %d at age %v, expected at least %d", errStale, answer.ReadyCount, answer.Age, s.countReady(service, sent-maxStaleness))
	}
	return nil
}
