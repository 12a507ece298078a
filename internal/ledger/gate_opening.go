package ledger

import (
	"errors"
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// GateCommands open the gates of a plan with handover_after, within the budgets (journal/automatic-handover.md).
// When the starts of the normal scheduler have ended is the leader's judgment.
type GateCommands struct {
	Surges   []GateSurge
	Openings []region.MachineID // each needs CheckGateOpening
}

// GateSurge lowers Machine.GateSurge to Watts.
type GateSurge struct {
	Machine region.MachineID
	Watts   region.Milliwatts
}

// ForeignStart is a start that the normal scheduler may make as soon as a gate opens.
type ForeignStart struct {
	Service  region.ServiceID
	Instance region.InstanceID // set if IsDeclared
	// IsDeclared is false for a caller that the plan lacks, which nothing probes.
	IsDeclared bool
	// Surge is the part of start_watts that an open gate is not charged anyway.
	Surge region.Milliwatts
}

// OpenedGate is an opening that took effect, with the starts that it was charged for.
type OpenedGate struct {
	Machine region.MachineID
	Starts  []ForeignStart
}

// gateDemand is what the opening of one gate adds to the draw: steady permanently, and surge until its starts end.
type gateDemand struct {
	starts        []ForeignStart
	steady, surge region.Milliwatts
}

// HasAutomaticHandover reports whether the plan sets handover_after, so that only an operator opens a gate beyond a budget.
func (s *State) HasAutomaticHandover() bool { return s.plan.HandoverAfter > 0 }

// IsLeftToScheduler reports whether standby bars all grants of a service. A gated one is still granted behind a closed gate:
// its caller shows that the normal scheduler has not retired it.
func (s *State) IsLeftToScheduler(service *plan.Service) bool {
	return s.isStandby && (!s.HasAutomaticHandover() || service.Type != manifest.TypeGated)
}

// CountGateSurges returns the number of machines with a GateSurge.
func (s *State) CountGateSurges() int { return s.gateSurgeCount }

// computeGateDemand includes held instances, which the normal scheduler may start, and unready grants, which it may start again.
func (s *State) computeGateDemand(machine region.MachineID) (demand gateDemand) {
	addStart := func(start ForeignStart) {
		demand.starts, demand.surge = append(demand.starts, start), demand.surge+start.Surge
	}
	for _, id := range s.plan.Machines[machine].Instances {
		phase := s.instances[id].Phase
		if phase.IsReady() {
			continue
		}
		service := s.plan.GetService(id)
		addStart(ForeignStart{s.plan.GetServiceID(id), id, true, service.StartWatts - service.GetSteadyWatts()})
		if !phase.IsOpen() && s.IsOwnedByLumen(machine, id) {
			demand.steady += service.GetSteadyWatts()
		}
	}
	for _, id := range s.ListHostedReplacements(machine) {
		if s.IsGated(id) && !s.GetInstance(id).Phase.IsReady() {
			addStart(ForeignStart{Service: s.plan.GetServiceID(id), Surge: s.plan.GetService(id.Original()).StartWatts})
		}
	}
	for _, caller := range s.unplannedCallers[machine] {
		if id, isDeclared := s.plan.FindService(caller.Service); isDeclared {
			addStart(ForeignStart{Service: id, Surge: s.plan.Services[id].StartWatts})
		}
	}
	return demand
}

// FindDuplicateBehindGate returns an instance that gets no grant because its replacement or its predecessor may run, and
// that the normal scheduler could start once the gate of machine opens (P3). In standby it is that scheduler which
// moves an instance away from its predecessor, so only a machine that Lumen still owns waits for one, unless the instance is gated.
func (s *State) FindDuplicateBehindGate(machine region.MachineID) (region.InstanceID, bool) {
	if !s.HasRules(Version3) || len(s.replacements)+s.unaccountedCount+len(s.takeovers) == 0 {
		return 0, false
	}
	for _, id := range s.plan.Machines[machine].Instances {
		instance := s.instances[id]
		if !instance.Phase.IsReady() && (s.mayRunElsewhere(id) || instance.AwaitsPredecessor() && (!s.isStandby || s.machines[machine].Owner == OwnerLumen && !s.IsGated(id))) {
			return id, true
		}
	}
	return 0, false
}

func (s *State) hasDuplicateBehindGate(machine region.MachineID) bool {
	_, exists := s.FindDuplicateBehindGate(machine)
	return exists
}

// CheckGateOpening returns why the ledger would not open the gate of a machine now.
func (s *State) CheckGateOpening(machine region.MachineID) Rejection {
	switch {
	case !s.isStandby || !s.HasAutomaticHandover() || s.machines[machine].Owner == OwnerScheduler:
		return Rejection{Reason: ReasonHandedOver}
	case s.isOutagePossible || !s.isHeardSinceBoot(machine):
		return Rejection{Reason: ReasonMachine}
	case s.isPaused:
		return Rejection{Reason: ReasonPaused}
	case slices.ContainsFunc(s.plan.Machines[machine].Instances, s.IsPreparing): // the normal scheduler would not wait for its exit (P3)
		return Rejection{Reason: ReasonPreparing}
	case s.hasDuplicateBehindGate(machine):
		return Rejection{Reason: ReasonReplaced}
	case s.MayLackCallers(machine):
		return Rejection{Reason: ReasonUnlistedCallers}
	}
	demand := s.computeGateDemand(machine)
	for _, domain := range s.plan.GetDomainPath(machine) {
		if len(demand.starts) > 0 && s.usage.draw[domain]+demand.steady+demand.surge > s.budgets[domain] {
			return Rejection{Reason: ReasonBudget, Domain: domain}
		}
	}
	return Rejection{}
}

func (s *State) applyGateCommands(commands GateCommands) {
	for _, lowered := range commands.Surges {
		s.setGateSurge(lowered.Machine, min(lowered.Watts, s.machines[lowered.Machine].GateSurge))
	}
	for _, machine := range commands.Openings {
		if s.CheckGateOpening(machine).Reason != ReasonNone {
			continue
		}
		demand := s.computeGateDemand(machine)
		s.setOwner(machine, OwnerScheduler)
		s.setGateSurge(machine, demand.surge)
		s.changes.OpenedGates = append(s.changes.OpenedGates, OpenedGate{machine, demand.starts})
	}
}

func (s *State) setGateSurge(machine region.MachineID, watts region.Milliwatts) {
	s.changes.BudgetChanged = s.changes.BudgetChanged || watts < s.machines[machine].GateSurge
	s.accountGateSurge(machine, -1)
	s.machines[machine].GateSurge = watts
	s.accountGateSurge(machine, +1)
}

func (s *State) accountGateSurge(machine region.MachineID, sign int) {
	if watts := s.machines[machine].GateSurge; watts > 0 {
		s.gateSurgeCount += sign
		s.usage.charge(machine, watts*region.Milliwatts(sign))
	}
}

// CheckServing returns why handover_after does not run in an armed region. Without a closed gate there is nothing to hand
// over, so lumen arm stays in force until a machine has rebooted.
func (s *State) CheckServing() error {
	if s.HasPauseOrStop() {
		return errors.New("a pause or a stop order is in force")
	}
	for _, id := range s.plan.Order {
		if !s.services[id].settled.ready {
			return fmt.Errorf("service %s is below min_ready", s.plan.Services[id].Name)
		}
	}
	if err := s.checkExcludedServices(); err != nil {
		return err
	}
	if !slices.ContainsFunc(s.machines, Machine.awaitsGateOpening) {
		return errors.New("no machine has a closed gate")
	}
	return nil
}

func (m Machine) awaitsGateOpening() bool { return m.Status.IsConfirmed() && m.Owner != OwnerScheduler }

// CheckAutomaticHandover also requires that every gate can open, in any order. On a short supply Lumen therefore
// keeps supervising. It visits every instance.
func (s *State) CheckAutomaticHandover() error {
	if s.isStandby || !s.HasAutomaticHandover() {
		return errors.New("the region is in standby, or its plan has no handover_after")
	}
	if err := s.CheckServing(); err != nil {
		return err
	}
	demands := make([]gateDemand, len(s.plan.Domains)) // the sum of steady, and the highest surge
	for id := range region.MachineID(len(s.machines)) {
		if !s.machines[id].awaitsGateOpening() {
			continue
		}
		if s.MayLackCallers(id) {
			return fmt.Errorf("machine %s has %d or more callers that the plan lacks; apply their placement", s.plan.Machines[id].Name, MaxUnplannedCallers)
		}
		demand := s.computeGateDemand(id)
		for _, domain := range s.plan.GetDomainPath(id) {
			demands[domain] = gateDemand{steady: demands[domain].steady + demand.steady, surge: max(demands[domain].surge, demand.surge)}
		}
	}
	for domain, demand := range demands {
		if watts := demand.steady + demand.surge; watts > 0 && s.usage.draw[domain]+watts > s.budgets[domain] {
			return fmt.Errorf("domain %s lacks %v W for the instances that the normal scheduler would start",
				s.plan.Domains[domain].Name, s.usage.draw[domain]+watts-s.budgets[domain])
		}
	}
	return nil
}

func (c *GateCommands) count() int { return len(c.Surges) + len(c.Openings) }

func (c *GateCommands) encode() *lumenpb.GateCommands {
	if c.count() == 0 {
		return nil
	}
	return &lumenpb.GateCommands{
		SurgeMachines:   column.Map(c.Surges, func(surge GateSurge) uint32 { return uint32(surge.Machine) }),
		SurgeMilliwatts: column.Map(c.Surges, func(surge GateSurge) int64 { return int64(surge.Watts) }),
		Openings:        column.Convert[uint32](c.Openings),
	}
}

func decodeGateCommands(compiled *plan.Plan, message *lumenpb.GateCommands) (GateCommands, error) {
	commands := GateCommands{Openings: column.Convert[region.MachineID](message.GetOpenings())}
	if len(message.GetSurgeMachines()) != len(message.GetSurgeMilliwatts()) {
		return commands, errColumnLength
	}
	if !column.AreBelow(message.GetSurgeMachines(), len(compiled.Machines)) || !column.AreBelow(message.GetOpenings(), len(compiled.Machines)) {
		return commands, errOutsidePlan
	}
	for i, machine := range message.GetSurgeMachines() {
		commands.Surges = append(commands.Surges, GateSurge{region.MachineID(machine), region.Milliwatts(max(0, message.SurgeMilliwatts[i]))})
	}
	return commands, nil
}
