package ledger

import (
	"iter"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// Hold is what operators and preemptions have ordered for one instance. It ends with the machine's boot (P6), and HoldGrants as stopRecords says.
type Hold uint8

// The bits are part of the snapshot format.
const (
	// HoldGrants bars new grants until ActionStart.
	HoldGrants Hold = 1 << iota
	// HoldStopping tells the agent to end the open grant, and is cleared when that closes.
	HoldStopping
	// HoldPreempting tells the agent to end the open grant unless that has become ready. It is cleared when the start ends.
	HoldPreempting
	// HoldPreempted records a Preemption for the rest of the boot.
	HoldPreempted
)

// These bits outlast boots, and setInstance keeps them.
const (
	// HoldPredecessor bars new grants while State.FindPredecessor finds one.
	HoldPredecessor Hold = 1 << 6
	// HoldDowntime bars new grants until a probe sees the instance running, or ActionStart names it or its service.
	HoldDowntime Hold = 1 << 7

	lastingHolds = HoldPredecessor | HoldDowntime
)

// HoldRemovalStop stops each grant of a removed instance or of its replacements that a registration reveals. It stands in for
// HoldStopping while a machine is unaccounted, and ends when the instance is declared again. setInstance keeps it.
const HoldRemovalStop Hold = 1 << 4

// IsHeld reports whether a stop order bars new grants of the instance.
func (i Instance) IsHeld() bool { return i.Hold&HoldGrants != 0 }

// HasGrantHold reports whether any hold bars new grants of the instance.
func (i Instance) HasGrantHold() bool { return i.Hold&(HoldGrants|lastingHolds) != 0 }

// IsStopping reports whether the instance's agent has been told to end its open grant.
func (i Instance) IsStopping() bool { return i.Hold&HoldStopping != 0 }

// stopOrder ends held instances in reverse dependency order.
type stopOrder struct {
	// pendingCounts has, by service, the held open grants. An absent machine's do not count, or one
	// dead machine would keep all dependencies of its instances running.
	pendingCounts []int32
	pendingCount  int
	isOutdated    bool
}

func (o *stopOrder) add(service region.ServiceID, instance Instance, status MachineStatus, sign int32) {
	if instance.IsHeld() && instance.Phase.IsOpen() && status != StatusAbsent {
		o.pendingCounts[service] += sign
		o.pendingCount += int(sign)
		o.isOutdated = o.isOutdated || o.pendingCounts[service] == 0
	}
}

// CountPendingStops returns the number of held instances that still run or are being prepared, less those of absent machines.
func (s *State) CountPendingStops() int { return s.stops.pendingCount }

// listControlledInstances yields the instances that an ActionStop, ActionStart or ActionRetry applies to.
func (s *State) listControlledInstances(control *Control) iter.Seq[region.InstanceID] {
	targets := s.listControlledTargets(control)
	return func(yield func(region.InstanceID) bool) {
		for _, part := range targets {
			for id := range part.ListInstances(s.plan) {
				if s.isControllable(control, id) && !yield(id) {
					return
				}
			}
		}
	}
}

func (s *State) isControllable(control *Control, id region.InstanceID) bool {
	switch machine := s.plan.Instances[id].Machine; {
	case s.IsOwnedByLumen(machine, id), control.IncludesHandedOver && s.hasOpenGrant(id):
		return true
	case !s.HasRules(Version3):
		return false
	case control.Action == ActionStop: // after a handover, the recovery has yet to take a machine that is still booting
		return s.machines[machine].mayBeBooting()
	default:
		return control.Action == ActionStart && (s.instances[id].IsHeld() || s.stopRecords.getIndex(id) == revocableExpiry)
	}
}

func (s *State) listControlledTargets(control *Control) []target.Target {
	targets := []target.Target{control.Target}
	if control.Target.Kind == target.Service && control.Action != ActionRetry && !control.KeepsDependents {
		targets = s.appendHardDependents(targets)
	}
	return targets
}

// ListControlled is listControlledInstances, followed by the replacements that the control applies to.
func (s *State) ListControlled(control *Control) iter.Seq[region.InstanceID] {
	return func(yield func(region.InstanceID) bool) {
		for id := range s.listControlledInstances(control) {
			if !yield(id) {
				return
			}
		}
		for _, id := range s.ListControlledReplacements(control) {
			if !yield(id) {
				return
			}
		}
	}
}

func (s *State) appendHardDependents(services []target.Target) []target.Target {
	isListed, unadmitted := make([]bool, len(s.plan.Services)), map[region.ServiceID][]plan.Edge{}
	for _, edge := range s.listUnadmittedEdges() {
		unadmitted[edge.To] = append(unadmitted[edge.To], edge)
	}
	appendDependent := func(edge plan.Edge) {
		if !edge.Soft && !isListed[edge.From] {
			isListed[edge.From] = true
			services = append(services, target.Target{Kind: target.Service, ID: uint32(edge.From)})
		}
	}
	for i := 0; i < len(services); i++ {
		service := region.ServiceID(services[i].ID)
		isListed[service] = true
		for _, id := range s.plan.Services[service].Dependents {
			appendDependent(s.plan.Edges[id])
		}
		for _, edge := range unadmitted[service] {
			appendDependent(edge)
		}
	}
	return services
}

func (s *State) applyStop(control *Control) {
	if control.HoldsAsRetired && control.Target.Kind == target.Instance && !control.Target.IsReplacement() {
		// HoldGrants would pass to its next placement if it held a whole service or domain, and stop the process there.
		id := region.InstanceID(control.Target.ID)
		if s.setDowntimeHold(id, true); !s.isStandby && s.isControllable(control, id) {
			s.orderStop(id)
		}
		return
	}
	if s.isStandby {
		s.applyArm(control)
	}
	s.pruneReachedOrders()
	for id := range s.ListControlled(control) {
		s.holdInstance(id)
		s.releasePower(id, control.ReleasesPower)
		if control.IsForced {
			s.orderStop(id)
		}
	}
	if s.HasRules(Version3) {
		s.stopMachines(control.Target)
	}
	s.stops.isOutdated = true
}

// applyStart leaves HoldStopping set, because the agent may already have sent its signal.
func (s *State) applyStart(control *Control) {
	s.releaseDowntimeHolds(control)
	hadHeldInstance := s.hasHeldInstance()
	for id := range s.ListControlled(control) {
		if s.GetInstance(id).IsHeld() {
			s.machines[s.GetPlacement(id).Machine].stopIndex = 0
		}
		s.releaseInstance(id)
	}
	s.startMachines(control.Target)
	if hadHeldInstance && !s.hasHeldInstance() {
		s.stopRecords.regionIndex = 0
	}
}

func (s *State) hasHeldInstance() bool {
	return slices.ContainsFunc(s.services, func(service serviceState) bool { return service.Held > 0 })
}

func (s *State) applyRetry(control *Control) {
	for id := range s.ListControlled(control) {
		s.resetFailures(id)
		if control.IsForced && !s.GetInstance(id).Phase.IsReady() {
			s.orderStop(id)
		}
	}
}

// setHold avoids setInstance, because one entry may hold every instance of the region. The hold of an
// open grant matters to the scheduler only once that closes.
func (s *State) setHold(id region.InstanceID, hold Hold) {
	if id.IsReplacement() {
		record := s.GetInstance(id)
		record.Hold = hold
		s.setReplacement(id, record)
		return
	}
	instance, placement := &s.instances[id], s.plan.Instances[id]
	if instance.Hold == hold {
		return
	}
	s.accountHold(placement, *instance, -1)
	s.accountPreparation(id, -1)
	instance.Hold = hold
	s.accountPreparation(id, +1)
	s.accountHold(placement, *instance, +1)
	if instance.Phase == region.PhaseIdle {
		s.changes.Instances = append(s.changes.Instances, id)
	}
}

// orderStop tells the agent to end the open grant of an instance, if it has one.
func (s *State) orderStop(id region.InstanceID) {
	if instance := s.GetInstance(id); instance.Phase.IsOpen() && !instance.IsStopping() {
		s.setHold(id, instance.Hold|HoldStopping)
		s.changes.Assignments = append(s.changes.Assignments, s.GetPlacement(id).Machine)
	}
}

// advanceStops orders the stop of each held service that no held, running instance depends on,
// directly or through other services.
func (s *State) advanceStops() {
	if !s.stops.isOutdated {
		return
	}
	isNeeded := make([]bool, len(s.plan.Services))
	s.markNeededByPreparations(isNeeded)
	if s.stops.pendingCount > 0 {
		s.markNeededByDependents(isNeeded)
	}
	for id := range s.services {
		if isNeeded[id] || s.services[id].AwaitingStop == 0 {
			continue
		}
		for _, instance := range slices.Concat(s.plan.ListServiceInstances(region.ServiceID(id)), s.ListServiceReplacements(region.ServiceID(id))) {
			if s.GetInstance(instance).IsHeld() {
				s.orderStop(instance)
			}
		}
	}
	s.stops.isOutdated = false
}

// ListStops returns the open grants that the agent of a machine must end.
func (s *State) ListStops(machine region.MachineID) (stops []region.Grant) {
	for _, id := range s.ListHosted(machine) {
		if len(stops) == int(s.stoppingCounts[machine]) {
			break
		}
		if instance := s.GetInstance(id); instance.IsStopping() {
			stops = append(stops, region.Grant{Instance: id, Generation: instance.Generation})
		}
	}
	return stops
}

// accountStop is the part of accountHold that concerns the end of an open grant.
func (s *State) accountStop(placement plan.Instance, instance Instance, sign int32) {
	s.stops.add(placement.Service, instance, s.machines[placement.Machine].Status, sign)
	if instance.IsPreempting() {
		s.preemptingCount += int(sign)
	}
	if instance.IsStopping() {
		s.stoppingCounts[placement.Machine] += sign
		if s.machines[placement.Machine].Status != StatusAbsent && !placement.IsRemoved {
			s.services[placement.Service].Stopping += sign
		}
		// An agent that can stop the instance of another supervisor withdraws its readiness first.
		service := &s.plan.Services[placement.Service]
		isExiting := !service.Type.HasOtherSupervisor() || !instance.Phase.IsReady() && !service.IgnoresStops()
		if s.machines[placement.Machine].Status.IsConfirmed() && !placement.IsRemoved && isExiting {
			s.services[placement.Service].openStopping += sign
		}
	} else if instance.IsHeld() && instance.Phase.IsOpen() {
		s.services[placement.Service].AwaitingStop += sign
	}
}

// accountHold is the part of account that concerns the Hold.
func (s *State) accountHold(placement plan.Instance, instance Instance, sign int32) {
	s.accountStop(placement, instance, sign)
	if instance.IsHeld() && !placement.IsRemoved {
		s.services[placement.Service].Held += sign
	}
	if instance.IsHeldAfterDowntime() && !placement.IsRemoved {
		s.services[placement.Service].HeldAfterDowntime += sign
		s.downtimeHoldCount += int(sign)
	}
}

// CountStopping returns the number of open grants on a machine whose stop is ordered.
func (s *State) CountStopping(machine region.MachineID) int { return int(s.stoppingCounts[machine]) }
