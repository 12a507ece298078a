package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// usage is what open grants hold of the budgets and start limits.
type usage struct {
	plan            *plan.Plan
	draw            []region.Milliwatts           // by domain, over its subtree, idle watts included
	freedIdle       []region.Milliwatts           // by domain: the idle_watts of the machines with StaysOff
	machineStarts   []int32                       // by machine
	machineWarmups  []int32                       // by machine: what its warmups hold of dependentCounts
	serviceStarts   []int32                       // by service
	dependentCounts []int32                       // by manifest.DependentLimitID
	limits          [][]manifest.DependentLimitID // by service: its plan.FindDependentLimits

	maxReplacementWatts region.Milliwatts // the highest start_watts of a service with replace
}

func newUsage(compiled *plan.Plan) usage {
	u := usage{
		plan:            compiled,
		draw:            make([]region.Milliwatts, len(compiled.Domains)),
		freedIdle:       make([]region.Milliwatts, len(compiled.Domains)),
		machineStarts:   make([]int32, len(compiled.Machines)),
		machineWarmups:  make([]int32, len(compiled.Machines)),
		serviceStarts:   make([]int32, len(compiled.Services)),
		dependentCounts: make([]int32, compiled.CountDependentLimits()),
		limits:          make([][]manifest.DependentLimitID, len(compiled.Services)),
	}
	for id := range compiled.Domains {
		u.draw[id] = compiled.Domains[id].IdleWatts
	}
	for id := range compiled.Services {
		if service := &compiled.Services[id]; service.Replace != manifest.ReplaceNever {
			u.maxReplacementWatts = max(u.maxReplacementWatts, service.StartWatts)
		}
		u.limits[id] = compiled.FindDependentLimits(region.ServiceID(id))
	}
	return u
}

func (u *usage) add(placement plan.Instance, phase region.Phase, status MachineStatus, sign int32) {
	if !phase.IsOpen() {
		return
	}
	u.charge(placement.Machine, getGrantWatts(&u.plan.Services[placement.Service], phase)*region.Milliwatts(sign))
	u.addStarts(placement, phase, status, sign)
}

// addStarts is the part of add that concerns the start limits.
func (u *usage) addStarts(placement plan.Instance, phase region.Phase, status MachineStatus, sign int32) {
	if phase == region.PhaseStarting {
		u.machineStarts[placement.Machine] += sign
	}
	if status == StatusAbsent || !phase.DrawsStartWatts() {
		return
	}
	if phase == region.PhaseStarting {
		u.serviceStarts[placement.Service] += sign
	}
	for _, limit := range u.limits[placement.Service] {
		if limit.IsHeldIn(phase) {
			u.dependentCounts[limit] += sign
			if phase != region.PhaseStarting {
				u.machineWarmups[placement.Machine] += sign
			}
		}
	}
}

func (u *usage) charge(machine region.MachineID, watts region.Milliwatts) {
	for _, domain := range u.plan.GetDomainPath(machine) {
		u.draw[domain] += watts
	}
}

func (u *usage) chargeDomain(lowest region.DomainID, watts region.Milliwatts) {
	for _, domain := range u.plan.Domains[lowest].Path {
		u.draw[domain] += watts
	}
}

func getGrantWatts(service *plan.Service, phase region.Phase) region.Milliwatts {
	switch {
	case phase.DrawsStartWatts():
		return service.StartWatts
	case phase.IsOpen():
		return service.RunWatts
	default:
		return 0
	}
}

// GetInstanceDraw returns the power that is charged for an instance.
func (s *State) GetInstanceDraw(id region.InstanceID) region.Milliwatts {
	machine := s.GetPlacement(id).Machine
	if !id.IsReplacement() && s.isChargedAsDeclared(machine, id) {
		return s.plan.GetService(id).GetSteadyWatts()
	}
	if s.machines[machine].IsUnpowered {
		return 0
	}
	if id.IsReplacement() {
		record := s.replacements[id]
		return record.charge.getWatts(record.Phase)
	}
	watts, _ := s.getGrantCharge(id)
	return watts
}

// GetDraw returns the power that is charged to a domain, idle watts included.
func (s *State) GetDraw(domain region.DomainID) region.Milliwatts { return s.usage.draw[domain] }

// GetBudget returns the present budget of a domain.
func (s *State) GetBudget(domain region.DomainID) region.Milliwatts { return s.budgets[domain] }

// CountServiceStarts returns what counts toward the max_starts of a service.
func (s *State) CountServiceStarts(service region.ServiceID) int {
	return int(s.usage.serviceStarts[service])
}

// CountLimitHolders returns what counts toward a limit that is set.
func (s *State) CountLimitHolders(limit manifest.DependentLimitID) int {
	return int(s.usage.dependentCounts[limit])
}

// CountMachineStarts returns the number of starting instances and open preparations on a machine.
func (s *State) CountMachineStarts(machine region.MachineID) int {
	return int(s.usage.machineStarts[machine])
}

// HasLimitedWarmup reports whether a warmup on a machine counts toward a max_dependent_load.
func (s *State) HasLimitedWarmup(machine region.MachineID) bool {
	return s.usage.machineWarmups[machine] > 0
}

// IsMachineSaturated reports whether a machine has reached its max_starts.
func (s *State) IsMachineSaturated(machine region.MachineID) bool {
	return isSaturated(s.usage.machineStarts[machine], s.plan.Machines[machine].MaxStarts)
}

// ListDependentLimits is plan.FindDependentLimits without an allocation. The caller must not modify the result.
func (s *State) ListDependentLimits(service region.ServiceID) []manifest.DependentLimitID {
	return s.usage.limits[service]
}

// CheckStartLimits checks one more start of a service against the service-level start limits.
func (s *State) CheckStartLimits(service region.ServiceID) Rejection {
	if isSaturated(s.usage.serviceStarts[service], s.plan.Services[service].MaxStarts) {
		return Rejection{Reason: ReasonServiceLimit, Service: service}
	}
	for _, limit := range s.usage.limits[service] {
		if isSaturated(s.usage.dependentCounts[limit], s.plan.GetDependentLimit(limit)) {
			return Rejection{Reason: ReasonDependentLimit, Service: limit.Service(), Limit: limit}
		}
	}
	return Rejection{}
}

// CheckSharedCapacity checks a start against the service-level start limits and the budgets.
func (s *State) CheckSharedCapacity(id region.InstanceID) Rejection {
	placement := s.GetPlacement(id)
	return s.checkCapacity(placement, s.plan.Services[placement.Service].StartWatts)
}

func (s *State) checkCapacity(placement plan.Instance, watts region.Milliwatts) Rejection {
	if rejection := s.CheckStartLimits(placement.Service); rejection.Reason != ReasonNone {
		return rejection
	}
	for _, domain := range s.plan.GetDomainPath(placement.Machine) {
		if s.usage.draw[domain]+watts > s.budgets[domain] {
			return Rejection{Reason: ReasonBudget, Domain: domain}
		}
	}
	return Rejection{}
}

func isSaturated(count int32, limit int) bool { return limit > 0 && int(count) >= limit }

// Trial charges starts provisionally, so that the state's checks judge a start together with
// those chosen before it. It must be rolled back to 0 before the state is used in any other way.
type Trial struct {
	state   *State
	charged []region.InstanceID
}

// NewTrial returns an empty, reusable trial.
func (s *State) NewTrial() *Trial { return &Trial{state: s} }

// Len returns the number of provisional charges.
func (t *Trial) Len() int { return len(t.charged) }

// Charge counts an instance or a preparation as starting, whether or not it fits.
func (t *Trial) Charge(id region.InstanceID) {
	t.account(id, +1)
	t.charged = append(t.charged, id)
}

// RollBack removes all but the first count charges.
func (t *Trial) RollBack(count int) {
	for _, id := range t.charged[count:] {
		t.account(id, -1)
	}
	t.charged = t.charged[:count]
}

func (t *Trial) account(id region.InstanceID, sign int32) {
	s := t.state
	if !id.IsPreparation() {
		s.usage.add(s.GetPlacement(id), region.PhaseStarting, StatusHeard, sign)
		return
	}
	placement := s.plan.Instances[id.Original()]
	s.usage.addStarts(placement, region.PhaseStarting, StatusHeard, sign)
	s.usage.charge(placement.Machine, s.plan.Services[placement.Service].Prepare.Watts*region.Milliwatts(sign))
}
