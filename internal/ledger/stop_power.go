package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// HadPowerAtStop reports whether the latest grant of a declared instance in this boot was open and within its budgets when it was stopped,
// and trimStopReserves has not cleared that since.
func (s *State) HadPowerAtStop(id region.InstanceID) bool { return s.stopRecords.getHadPower(id) }

func (r *stopRecords) getHadPower(id region.InstanceID) bool {
	return int(id) < len(r.hadPower) && r.hadPower[id]
}

// setHadPower ignores a replacement, whose record reserves its power.
func (r *records) setHadPower(id region.InstanceID, hadPower bool) {
	if stops := &r.stopRecords; !id.IsReplacement() && stops.getHadPower(id) != hadPower {
		stops.hadPower = append(stops.hadPower, make([]bool, len(r.instances)-len(stops.hadPower))...)
		stops.hadPower[id] = hadPower
	}
}

// recordPowerAtStop omits a stop in a domain above its budget, which sheds load.
func (s *State) recordPowerAtStop(id region.InstanceID) {
	machine := s.GetPlacement(id).Machine
	isAboveBudget := func(domain region.DomainID) bool { return s.GetDraw(domain) > s.GetBudget(domain) }
	if s.hasOpenGrant(id) && !slices.ContainsFunc(s.plan.GetDomainPath(machine), isAboveBudget) {
		s.setHadPower(id, true)
	}
}

// trimStopReserves clears HadPowerAtStop, silent machines, lowest priority and dependents first, until the budgets hold those instances beside what runs.
// A stop then sheds load whether it precedes the lowering of a budget or follows it.
func (s *State) trimStopReserves() {
	if !slices.Contains(s.stopRecords.hadPower, true) {
		return
	}
	headrooms, services := s.computeSteadyHeadrooms(), slices.Clone(s.plan.Order)
	slices.SortStableFunc(services, func(a, b region.ServiceID) int {
		return s.plan.Services[a].EffectivePriority - s.plan.Services[b].EffectivePriority
	})
	isExceeded := func(domain region.DomainID) bool { return headrooms[domain] < 0 }
	for _, isConfirmed := range []bool{false, true} { // the scheduler may have given away the reserves of a silent machine
		for _, serviceID := range slices.Backward(services) {
			service := &s.plan.Services[serviceID]
			for _, id := range service.Instances {
				machine := s.plan.Instances[id].Machine
				path := s.plan.GetDomainPath(machine)
				if s.HadPowerAtStop(id) && s.machines[machine].Status.IsConfirmed() == isConfirmed && slices.ContainsFunc(path, isExceeded) {
					s.setHadPower(id, false)
					for _, domain := range path {
						headrooms[domain] += service.GetSteadyWatts()
					}
				}
			}
		}
	}
}

// computeSteadyHeadrooms returns what each budget leaves once the preparations have ended, and the starts and the
// instances with HadPowerAtStop have their steady draw.
func (s *State) computeSteadyHeadrooms() []region.Milliwatts {
	headrooms := make([]region.Milliwatts, len(s.plan.Domains))
	for domain := range region.DomainID(len(headrooms)) {
		headrooms[domain] = s.GetBudget(domain) - s.GetDraw(domain)
	}
	addHeadroom := func(id region.InstanceID, watts region.Milliwatts) {
		for _, domain := range s.plan.GetDomainPath(s.GetPlacement(id).Machine) {
			headrooms[domain] += watts
		}
	}
	for id := range region.InstanceID(len(s.instances)) {
		if s.plan.IsDeclared(id) && s.HadPowerAtStop(id) || s.instances[id].Phase.DrawsStartWatts() {
			addHeadroom(id, s.GetInstanceDraw(id)-s.plan.GetService(id).GetSteadyWatts())
		}
		if s.IsPreparing(id) {
			addHeadroom(id, s.GetPreparationDraw(id))
		}
	}
	for id, record := range s.replacements {
		if record.Phase.DrawsStartWatts() {
			addHeadroom(id, s.GetInstanceDraw(id)-s.plan.GetService(id.Original()).GetSteadyWatts())
		}
	}
	return headrooms
}
