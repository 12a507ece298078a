package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// HadPowerAtStop reports whether the latest grant of a declared instance in this boot was open and within its budgets when it was stopped.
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
	if s.hasOpenGrant(id) && s.machines[machine].Status.IsConfirmed() && !slices.ContainsFunc(s.plan.GetDomainPath(machine), isAboveBudget) {
		s.setHadPower(id, true)
	}
}
