package ledger

import (
	"errors"
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan/target"
)

// FalseStayOffAlarm is the Event.Action for a machine that was attested to stay off, and whose return exceeds a budget.
const FalseStayOffAlarm = "false_stay_off"

// GetIdleDraw returns the idle_watts that are charged to a domain: those of all machines that may be on.
func (s *State) GetIdleDraw(domain region.DomainID) region.Milliwatts {
	return s.plan.Domains[domain].IdleWatts - s.usage.freedIdle[domain]
}

// MayBeOn reports whether nobody has attested that a machine stays off. Silence does not show it, also after a removal (P2).
func (s *State) MayBeOn(id region.MachineID) bool { return !s.machines[id].StaysOff }

// AwaitsStayOff reports whether a removed machine is silent, and is still charged its idle_watts.
func (s *State) AwaitsStayOff(id region.MachineID) bool {
	machine := &s.plan.Machines[id]
	return machine.IsRemoved && machine.IdleWatts > 0 && !s.machines[id].Status.IsConfirmed() && s.MayBeOn(id)
}

// freeIdleWatts subtracts (sign +1) or charges again (sign -1) the idle_watts of a machine.
func (u *usage) freeIdleWatts(machine region.MachineID, sign int) {
	watts := u.plan.Machines[machine].IdleWatts * region.Milliwatts(sign)
	for _, domain := range u.plan.GetDomainPath(machine) {
		u.freedIdle[domain], u.draw[domain] = u.freedIdle[domain]+watts, u.draw[domain]-watts
	}
}

func (s *State) setStaysOff(id region.MachineID, staysOff bool) {
	s.machines[id].IsPresumedOff = false
	if s.machines[id].StaysOff == staysOff {
		return
	}
	s.accountMachine(id, -1)
	s.machines[id].StaysOff = staysOff
	s.accountMachine(id, +1)
	s.changes.StayOffs, s.changes.BudgetChanged = append(s.changes.StayOffs, id), true
}

func (s *State) applyStayOff(control *Control) {
	s.applyFence(control)
	for id := range control.Target.ListMachines(s.plan) {
		s.setStaysOff(id, true)
	}
}

// presumeRemovedMachinesOff frees the idle_watts of the silent, removed machines without grants. Under an autoscaler they would add
// up until no cold start fits. It fences nothing, because a machine that is only cut off may be declared again (P3).
func (s *State) presumeRemovedMachinesOff() {
	for id := range region.MachineID(len(s.machines)) {
		if s.AwaitsStayOff(id) && s.IsMachineIdle(id) {
			s.setStaysOff(id, true)
			s.machines[id].IsPresumedOff = true
		}
	}
}

// endPresumedOff charges the idle_watts of a machine again that is heard or declared.
func (s *State) endPresumedOff(id region.MachineID) {
	if s.machines[id].IsPresumedOff {
		s.setStaysOff(id, false)
	}
}

// IsKeptOff reports whether an operator has attested that a machine stays off, and it could still register.
func (s *State) IsKeptOff(id region.MachineID) bool {
	return s.machines[id].StaysOff && !s.machines[id].IsPresumedOff && (!s.HasRules(Version4) || !s.plan.IsRevoked(id))
}

// SwitchOnNeed is the headroom that machines which stay off need before they are switched on.
type SwitchOnNeed struct {
	MachineCount int
	IdleWatts    region.Milliwatts
	// Shortfall is the most that any domain lacks for their idle_watts, or 0. Domain is that domain.
	Shortfall region.Milliwatts
	Domain    region.DomainID
}

// ComputeSwitchOnNeed returns the need of the machines in a target that stay off. It visits every machine.
func (s *State) ComputeSwitchOnNeed(machines target.Target) (need SwitchOnNeed) {
	added := make([]region.Milliwatts, len(s.plan.Domains))
	for id := range machines.ListMachines(s.plan) {
		if !s.IsKeptOff(id) {
			continue
		}
		watts := s.plan.Machines[id].IdleWatts
		need.MachineCount, need.IdleWatts = need.MachineCount+1, need.IdleWatts+watts
		for _, domain := range s.plan.GetDomainPath(id) {
			added[domain] += watts
			if shortfall := s.usage.draw[domain] + added[domain] - s.budgets[domain]; shortfall > need.Shortfall && watts > 0 {
				need.Shortfall, need.Domain = shortfall, domain
			}
		}
	}
	return need
}

func (s *State) checkAllowOn(control *Control) error {
	switch need := s.ComputeSwitchOnNeed(control.Target); {
	case need.MachineCount == 0:
		return errors.New("no machine of the target is attested to stay off")
	case need.Shortfall > 0 && !control.IsForced:
		return fmt.Errorf("switching on needs %s W of headroom, and domain %s lacks %s W; raise its budget, shed load with lumen stop, or name fewer machines",
			need.IdleWatts, s.plan.Domains[need.Domain].Name, need.Shortfall)
	default:
		return nil
	}
}

func (s *State) applyAllowOn(control *Control) {
	for id := range control.Target.ListMachines(s.plan) {
		s.setStaysOff(id, false)
	}
}

// refuteStayOff follows the registration of a machine.
func (s *State) refuteStayOff(id region.MachineID) {
	if !s.machines[id].StaysOff {
		return
	}
	machine := target.Target{Kind: target.Machine, ID: uint32(id)}
	if need := s.ComputeSwitchOnNeed(machine); need.Shortfall > 0 {
		s.recordEvent(Event{
			Action: FalseStayOffAlarm, Target: machine.Format(s.plan),
			Detail:      fmt.Sprintf("domain %s is %s W above its budget; shed load", s.plan.Domains[need.Domain].Name, need.Shortfall),
			Attribution: Attribution{Actor: SystemActor, Reason: "the machine was switched on without lumen allow-on"},
		})
	}
	s.setStaysOff(id, false)
}
