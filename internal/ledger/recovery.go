package ledger

import (
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// NewRecoverySnapshot returns the first state of a ledger that replaces a lost one. Each
// machine is unaccounted until its registration brings its inventory.
func NewRecoverySnapshot(compiled *plan.Plan, epoch region.Epoch, budgets []region.Milliwatts) *Snapshot {
	initial := NewState(compiled).records
	initial.index, initial.generation, initial.budgets = epoch.GetBaseIndex(), epoch.GetBaseGeneration(), budgets
	for id := range initial.machines {
		// The first leader suspends an unheard machine, and awaits it before it proves any view fresh.
		if !compiled.Machines[id].IsRevoked { // A revoked one has no grant, and cannot register.
			initial.machines[id] = Machine{Status: StatusUnheard, IsUnaccounted: true}
		}
	}
	return &Snapshot{initial}
}

// KeepAppliedPlan gives a recovery snapshot the bundle of its plan, which is nil for the plan of lumen init.
// It follows KeepRecords.
func (s *Snapshot) KeepAppliedPlan(stored *StoredPlan) *Snapshot {
	if stored != nil {
		s.plans.appendVersion(PlanVersion{stored.Revision, s.generation, Event{Moment: Moment{s.index, s.chronology.time}, Action: "recover", Target: target.Region.String()}, stored.GetEncoded()})
	}
	return s
}

// HasPauseOrStop reports whether the region is paused or stopped, or a stop order holds a declared instance.
func (s *State) HasPauseOrStop() bool {
	return s.isPaused || s.IsRegionStopped() || s.hasHeldInstance()
}

// hasDormantStop reports whether a stop order would apply to a replacement, after a rollback, or once a silent machine is confirmed.
func (s *State) hasDormantStop() bool {
	hasOrder := func(id region.InstanceID) bool {
		index := s.stopRecords.getIndex(id)
		return s.GetInstance(id).IsHeld() && index != transferredOrder || index == revocableExpiry
	}
	for machine := range region.MachineID(len(s.machines)) {
		if !s.plan.IsRevoked(machine) && (s.machines[machine].stopIndex != 0 || slices.ContainsFunc(s.ListHosted(machine), hasOrder)) {
			return true
		}
	}
	return false
}

// mayHaveUnknownGrant reports whether an unaccounted machine may run an instance, or a replacement of it.
func (s *State) mayHaveUnknownGrant(id region.InstanceID) bool {
	return s.unaccountedCount > 0 && (s.machines[s.plan.Instances[id].Machine].IsUnaccounted || s.plan.GetService(id).Replace != manifest.ReplaceNever)
}

// chargeWorstCase adds (sign +1) or removes (sign -1) the most that a machine's instances can draw, once in each domain that
// their grants may have. max_starts is no bound, because it does not limit the instances in their warmup.
func (s *State) chargeWorstCase(machine region.MachineID, sign region.Milliwatts) {
	watts := region.Milliwatts(s.plan.Machines[machine].SpareSlots) * s.getWorstReplacement()
	for _, id := range s.plan.ListHostedInstances(machine) {
		watts += s.getWorstCase(id)
	}
	for _, domain := range s.listWorstCaseDomains(machine) {
		s.usage.draw[domain] += sign * watts
	}
}

// listPossibleCharges returns the entries of a row under which an unaccounted machine may hold a grant.
func (s *State) listPossibleCharges(charges formerCharges, id uint32) formerCharges {
	if !s.HasRules(Version3) {
		return nil
	}
	start := sort.Search(len(charges), func(i int) bool { return charges[i].id >= id })
	return charges[start:sort.Search(len(charges), func(i int) bool { return charges[i].id > id })]
}

func (s *State) listWorstCaseDomains(machine region.MachineID) []region.DomainID {
	domains := slices.Clone(s.plan.GetDomainPath(machine))
	for _, former := range s.listPossibleCharges(s.plans.formerDomains, uint32(machine)) {
		domains = append(domains, s.plan.Domains[former.domain].Path...)
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}

func (s *State) getWorstReplacement() region.Milliwatts {
	watts := s.usage.maxReplacementWatts
	for _, former := range s.plans.formerWatts {
		if s.HasRules(Version3) && s.plan.Services[former.id].Replace != manifest.ReplaceNever {
			watts = max(watts, former.startWatts)
		}
	}
	return watts
}

func (s *State) getWorstCase(id region.InstanceID) region.Milliwatts {
	service := s.plan.GetService(id)
	if service.Admission != plan.Admitted && s.plan.Revision.ChangeCount == 0 { // an earlier plan may have admitted any service
		return 0
	}
	watts := max(service.StartWatts, service.Prepare.Watts)
	for _, former := range s.listPossibleCharges(s.plans.formerWatts, uint32(s.plan.GetServiceID(id))) {
		watts = max(watts, former.startWatts)
	}
	return watts
}

// accountCarriedGrant takes back the part of an open grant's charge that the worst case of its machine already covers.
func (s *State) accountCarriedGrant(machine region.MachineID, id region.InstanceID, sign int32) {
	if !s.machines[machine].IsUnaccounted || !s.hasOpenGrant(id) {
		return
	}
	if watts, domain := s.getGrantCharge(id); domain == s.plan.Machines[machine].Domain || s.HasRules(Version3) {
		s.usage.chargeDomain(domain, -region.Milliwatts(sign)*min(watts, s.getWorstCase(id)))
	}
}

// accountWorstCases adds (sign +1) or removes (sign -1) all that is charged because machines are unaccounted.
func (s *State) accountWorstCases(sign int32) {
	for machine := range region.MachineID(len(s.machines)) {
		if !s.machines[machine].IsUnaccounted {
			continue
		}
		s.chargeWorstCase(machine, region.Milliwatts(sign))
		for _, id := range s.plan.ListHostedInstances(machine) {
			s.account(id, sign)
		}
	}
}

// mayBeReady reports whether an instance has a ready record, or may have had one in the lost ledger.
// The latter counts as a suspended record, so that lookups wait instead of answering "none" (P5).
func (s *State) mayBeReady(id region.InstanceID) bool {
	placement := s.plan.Instances[id]
	return !placement.IsRemoved &&
		(s.instances[id].Phase.IsReady() || s.machines[placement.Machine].IsUnaccounted && s.plan.GetService(id).Admission == plan.Admitted)
}

func (s *State) releaseWorstCase(id region.MachineID) {
	if s.machines[id].IsUnaccounted {
		s.updateMachine(id, func(machine *Machine) { machine.IsUnaccounted, machine.WasFenced = false, false })
		mayHaveLackedVersions := s.MayLackPlanVersions()
		s.unaccountedCount--
		s.chargeWorstCase(id, -1)
		s.changes.BudgetChanged = true
		if s.unaccountedCount == 0 || mayHaveLackedVersions && !s.MayLackPlanVersions() { // what must not run twice has waited for this on every machine
			s.lacksSourceQuorum = false // or the removal of registered machines would begin the wait again
			for machine := range region.MachineID(len(s.machines)) {
				s.changes.Grantable = append(s.changes.Grantable, machine)
			}
		}
		for _, instance := range s.plan.Machines[id].Instances {
			s.ready.SetRecorded(instance, s.mayBeReady(instance))
			s.changes.Records = append(s.changes.Records, instance)
		}
	}
}
