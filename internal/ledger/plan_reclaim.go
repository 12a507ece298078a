package ledger

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// BuildUnusedFilter returns a function that reports whether no process can carry the ID of a removed instance, so
// that the next plan may give it to another. It is valid until the next entry.
func (s *State) BuildUnusedFilter() func(region.InstanceID) bool {
	hasReplacement := make(map[region.InstanceID]bool, len(s.replacements))
	for id := range s.replacements {
		hasReplacement[id.Original()] = true
	}
	return func(id region.InstanceID) bool {
		// A false fence closes the grants of processes that still run. An unaccounted machine may run any replacement.
		isFenced := s.machines[s.plan.Instances[id].Machine].IsFenced
		return !s.mayHaveProcess(id) && !hasReplacement[id] && !isFenced && s.unaccountedCount == 0
	}
}

func (s *State) checkReusedRows(next *plan.Plan) error {
	isUnused := s.BuildUnusedFilter()
	for _, id := range plan.ListReusedRows(s.plan, next) {
		if !isUnused(id) {
			return fmt.Errorf("the change reuses the ID of the removed instance %s, which may now run; repeat the command", s.plan.FormatInstance(id))
		}
	}
	return nil
}

// copyInstances returns a record for each row of the next plan. A reused row keeps only its generation, which must
// not fall: an agent may still hold a closed grant with that ID.
func (s *State) copyInstances(rowCount int, reused []region.InstanceID) []Instance {
	instances := make([]Instance, rowCount)
	copy(instances, s.instances)
	for _, id := range reused {
		instances[id] = Instance{Generation: instances[id].Generation}
	}
	return instances
}

// resetReusedRows clears the other tables that are indexed by instance.
func resetReusedRows(carried *records, reused []region.InstanceID) {
	for _, id := range reused {
		if carried.downtime.downtimes != nil {
			carried.downtime.downtimes[id] = 0
		}
		if len(carried.preparations.states) > 0 {
			carried.preparations.states[id] = PreparationPending
		}
	}
}
