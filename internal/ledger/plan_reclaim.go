package ledger

import (
	"fmt"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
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
		// A false fence closes the grants of processes that still run, and only a revoked machine cannot report them.
		// An unaccounted machine may run any replacement.
		machine := s.plan.Instances[id].Machine
		isFenced := s.machines[machine].IsFenced && !s.plan.IsRevoked(machine)
		// A stop order must still hold the instance if it is declared again.
		isHeld := s.HasRules(Version3) && s.instances[id].IsHeld() && !s.plan.IsRevoked(machine)
		return !s.mayHaveProcess(id) && !hasReplacement[id] && !isFenced && !isHeld && s.unaccountedCount == 0
	}
}

// IsMachineUnused reports whether no replacement refers to a revoked machine, so that the next plan may give its ID to another.
func (s *State) IsMachineUnused(id region.MachineID) bool {
	return len(s.ListHostedReplacements(id)) == 0 && !s.machines[id].Status.IsConfirmed()
}

// IsDomainUnused reports whether no grant may still be charged to a domain that has no machine, so that the next plan may
// give its ID to another. Such a domain gets no new charge, so the activation need not check again.
func (s *State) IsDomainUnused(id region.DomainID) bool {
	isCharged := slices.ContainsFunc(s.plans.formerDomains, func(charge formerCharge) bool { return charge.domain == id })
	for _, replaced := range s.replacements {
		isCharged = isCharged || replaced.charge.domain == id
	}
	for _, preparation := range s.preparations.open {
		isCharged = isCharged || preparation.domain == id
	}
	return !isCharged
}

func (s *State) checkReusedRows(next *plan.Plan) error {
	reused, isUnused := plan.ListReusedRows(s.plan, next), s.BuildUnusedFilter()
	for _, id := range reused.Instances {
		if !isUnused(id) {
			return fmt.Errorf("the change reuses the ID of the removed instance %s, which may now run; repeat the command", s.plan.FormatInstance(id))
		}
	}
	for _, id := range reused.Machines {
		if !s.IsMachineUnused(id) {
			return fmt.Errorf("the change reuses the ID of the removed machine %s, which is still in use; repeat the command", s.plan.Machines[id].Name)
		}
	}
	return nil
}

// copyInstances returns a record for each row of next. A reused row gets a generation above those of its former
// instance, whose closed grants an agent may still hold.
func (s *State) copyInstances(next *plan.Plan, reused []region.InstanceID) []Instance {
	instances := make([]Instance, len(next.Instances))
	copy(instances, s.instances)
	for _, id := range reused {
		instances[id] = Instance{}
		if s.instances[id].Generation != 0 {
			instances[id].Generation = next.BaseGeneration
		}
	}
	return instances
}

// mayBeOfFormerInstance reports whether an item of an inventory may precede a reuse of its ID. A registration can be that old.
// A completion may also precede a change of its service's type.
func (s *State) mayBeOfFormerInstance(found region.InstanceState) bool {
	if s.HasRules(Version3) && found.Phase == region.PhaseCompleted && s.plan.GetService(found.Instance.Original()).Type != manifest.TypeOneshot {
		return true
	}
	return found.Generation < min(s.plan.BaseGeneration, s.GetInstance(found.Instance).Generation)
}

// resetReusedRows clears the other tables that are indexed by instance, machine or service.
func resetReusedRows(carried *records, reused plan.ReusedRows, added Machine) {
	for _, id := range reused.Instances {
		if carried.downtime.downtimes != nil {
			carried.downtime.downtimes[id] = 0
		}
		if len(carried.preparations.states) > 0 {
			carried.preparations.states[id] = PreparationPending
		}
	}
	carried.unplannedCallers, carried.durations = maps.Clone(carried.unplannedCallers), slices.Clone(carried.durations)
	for _, id := range reused.Machines {
		carried.machines[id] = added
		delete(carried.unplannedCallers, id)
	}
	for _, id := range reused.Services {
		if int(id) < len(carried.durations) {
			carried.durations[id] = StartDuration{}
		}
	}
}

// MayUseFormerIDs reports whether an agent whose view is at viewIndex lacks two or more plans. One of its instance IDs
// may then have passed to another machine and back, and a probe result or a caller carries no generation that would show it.
func (s *State) MayUseFormerIDs(viewIndex region.LedgerIndex) bool {
	versions := s.plans.versions
	return len(versions) >= 2 && viewIndex < versions[len(versions)-2].Event.Index
}
