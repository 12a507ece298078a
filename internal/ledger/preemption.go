package ledger

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// PreemptionAction is the Event.Action of an applied Preemption or AdvisoryPreemption.
const PreemptionAction = "preempt"

// Preemption stops blocked starts, because they hold power or a start limit that Beneficiary needs.
// The exit is no failed attempt.
type Preemption struct {
	Beneficiary region.InstanceID
	Victims     []region.Grant
	// AllowsRepeat permits victims that have already been preempted in this boot. Only the leader has a
	// clock, so it is taken on trust that their present start has had its time.
	AllowsRepeat bool
	// IsAnticipated means that Beneficiary may fit now, but that the victims fill its service's share, or leave no order of
	// the remaining starts once they run. Only the leader knows either, so the ledger requires only MayAnticipate.
	IsAnticipated bool
}

// IsPreempting reports whether the instance's agent has been told to end its open grant unless that has become ready.
func (i Instance) IsPreempting() bool { return i.Hold&HoldPreempting != 0 }

// WasPreempted reports whether the instance has been the victim of a Preemption in this boot.
func (i Instance) WasPreempted() bool { return i.Hold&HoldPreempted != 0 }

// IsSilentSinceOutage reports whether a machine has not been heard in the present recovery. Its records
// are then from before a power cut, whereas those of any other silent machine may still be true.
func (s *State) IsSilentSinceOutage(id region.MachineID) bool {
	return !s.machines[id].Status.IsConfirmed() && s.machines[id].SuspensionIndex <= s.RecoveryStart().Index
}

// CountLostInstances returns how far recorded exits and reboots leave a service below min_ready instances
// whose phase satisfies isCounted. A mere suspension loses none.
func (s *State) CountLostInstances(id region.ServiceID, isCounted func(region.Phase) bool) int {
	lostCount := s.GetMinReady(id)
	for _, instances := range [][]region.InstanceID{s.plan.Services[id].Instances, s.ListServiceReplacements(id)} {
		for _, instance := range instances {
			if lostCount > 0 && isCounted(s.GetInstance(instance).Phase) && !s.IsSilentSinceOutage(s.GetPlacement(instance).Machine) {
				lostCount--
			}
		}
	}
	return lostCount
}

// IsNotIdle selects, for CountLostInstances, the members that count toward a quorum.
func IsNotIdle(phase region.Phase) bool { return phase != region.PhaseIdle }

// HasLostQuorum reports whether recorded exits and reboots leave a start_together group below min_ready members.
func (s *State) HasLostQuorum(id region.ServiceID) bool {
	return s.plan.Services[id].StartTogether != manifest.TogetherNone && s.CountMissingMembers(id) > 0 && s.CountLostInstances(id, IsNotIdle) > 0
}

// BlockageCache finds blocked starts, and visits each service once. It is valid until the state changes.
type BlockageCache struct {
	state         *State
	isLost        map[region.ServiceID]bool
	hasLostQuorum map[region.ServiceID]bool
	lacksMember   map[region.ServiceID]bool
}

// NewBlockageCache returns an empty cache.
func (s *State) NewBlockageCache() *BlockageCache {
	return &BlockageCache{s, map[region.ServiceID]bool{}, map[region.ServiceID]bool{}, map[region.ServiceID]bool{}}
}

func getCached(cache map[region.ServiceID]bool, id region.ServiceID, compute func(region.ServiceID) bool) bool {
	if _, isCached := cache[id]; !isCached {
		cache[id] = compute(id)
	}
	return cache[id]
}

// IsBlocked reports whether an instance is starting, and has lost a hard dependency or its quorum.
func (c *BlockageCache) IsBlocked(id region.InstanceID) bool {
	s, placement := c.state, c.state.GetPlacement(id)
	if s.GetInstance(id).Phase != region.PhaseStarting || placement.IsRemoved {
		return false
	}
	return getCached(c.hasLostQuorum, placement.Service, s.HasLostQuorum) || c.lacksDependency(placement)
}

// MayAwaitMember reports whether an instance is starting in a group with start_together: all that has no ready member,
// while another member has yet to start on a confirmed machine.
func (c *BlockageCache) MayAwaitMember(id region.InstanceID) bool {
	s, service := c.state, c.state.plan.GetService(id.Original())
	if service.StartTogether != manifest.TogetherAll || s.GetInstance(id).Phase != region.PhaseStarting {
		return false
	}
	return getCached(c.lacksMember, s.plan.GetServiceID(id), func(group region.ServiceID) bool {
		return s.ready.CountReady(group) == 0 && slices.ContainsFunc(service.Instances, func(member region.InstanceID) bool {
			return s.ready.IsConfirmed(s.plan.Instances[member].Machine) && s.instances[member].Phase == region.PhaseIdle
		})
	})
}

func (c *BlockageCache) lacksDependency(placement plan.Instance) bool {
	compiled := c.state.plan
	return slices.ContainsFunc(compiled.Services[placement.Service].Dependencies, func(edge plan.EdgeID) bool {
		return c.IsEdgeLost(compiled.Edges[edge], placement.Machine)
	})
}

// IsEdgeLost reports whether an edge is hard, and the ready records that it needs on machine have been withdrawn.
func (c *BlockageCache) IsEdgeLost(edge plan.Edge, machine region.MachineID) bool {
	s := c.state
	switch {
	case edge.Soft || s.ready.IsEdgeSatisfied(edge, machine):
		return false
	case edge.MachineScope:
		return slices.ContainsFunc(s.plan.ListLocalInstances(machine, edge.To), func(id region.InstanceID) bool { return !s.ready.IsRecorded(id) })
	default:
		return getCached(c.isLost, edge.To, func(id region.ServiceID) bool { return s.CountLostInstances(id, region.Phase.IsReady) > 0 })
	}
}

// awaitsOnlyCapacity reports whether an instance lacks power or a start limit, and nothing else. A group
// member may lack them only beside the other members.
func (s *State) awaitsOnlyCapacity(id region.InstanceID) bool {
	service := s.plan.GetServiceID(id)
	if id.IsReplacement() && !s.HasReplacement(id) || s.CheckGate(service).Reason != ReasonNone {
		return false
	}
	reason := s.CheckStart(id).Reason
	return reason.IsCapacity() || reason == ReasonNone && s.CountMissingMembers(service) > 0
}

// MayAnticipate reports whether an instance may be the Beneficiary of a Preemption with IsAnticipated.
func (s *State) MayAnticipate(id region.InstanceID) bool {
	if id.IsReplacement() || s.instances[id].Phase != region.PhaseIdle {
		return false
	}
	return !s.HasRules(Version3) || !s.instances[id].HasGrantHold() && s.checkMode(s.plan.GetService(id)).Reason == ReasonNone
}

// IsCapacity reports whether the reason is a budget or a start limit.
func (r Reason) IsCapacity() bool {
	return r == ReasonMachineLimit || r == ReasonServiceLimit || r == ReasonDependentLimit || r == ReasonBudget
}

func (s *State) applyPreemptions(preemptions []Preemption) {
	if len(preemptions) == 0 {
		return
	}
	blockages := s.NewBlockageCache()
	for _, preemption := range preemptions {
		if !s.awaitsOnlyCapacity(preemption.Beneficiary) && (!preemption.IsAnticipated || !s.MayAnticipate(preemption.Beneficiary)) {
			continue
		}
		firstIndex := len(s.changes.Preempted)
		for _, victim := range preemption.Victims {
			instance, machine := s.GetInstance(victim.Instance), s.GetPlacement(victim.Instance).Machine
			if instance.Generation == victim.Generation && !instance.IsStopping() && !instance.IsPreempting() &&
				(preemption.AllowsRepeat || !instance.WasPreempted()) && s.IsInstanceGrantable(victim.Instance) &&
				(blockages.IsBlocked(victim.Instance) || blockages.MayAwaitMember(victim.Instance)) {
				s.setHold(victim.Instance, instance.Hold|HoldPreempting|HoldPreempted)
				s.changes.Assignments = append(s.changes.Assignments, machine)
				s.changes.Preempted = append(s.changes.Preempted, victim)
			}
		}
		if preempted := s.changes.Preempted[firstIndex:]; len(preempted) > 0 {
			s.recordPreemption(preemption.Beneficiary, preempted)
		}
	}
}

func (s *State) recordPreemption(beneficiary region.InstanceID, victims []region.Grant) {
	s.recordEvent(Event{
		Action: PreemptionAction, Target: s.plan.FormatInstance(victims[0].Instance),
		Detail:      fmt.Sprintf("blocked starts that are stopped and granted again later: %d", len(victims)),
		Attribution: Attribution{Actor: SystemActor, Reason: s.plan.FormatInstance(beneficiary) + " needs their power or start limit"},
	})
}

// ListPreemptions returns the open grants that the agent of a machine must end unless they have become ready.
func (s *State) ListPreemptions(machine region.MachineID) []region.Grant {
	return s.selectGrants(machine, s.preemptingCount, Instance.IsPreempting)
}

// selectGrants returns the latest grants on a machine that satisfy isSelected, of which the region has totalCount.
func (s *State) selectGrants(machine region.MachineID, totalCount int, isSelected func(Instance) bool) (grants []region.Grant) {
	if totalCount == 0 {
		return nil
	}
	for _, id := range s.ListHosted(machine) {
		if instance := s.GetInstance(id); isSelected(instance) {
			grants = append(grants, region.Grant{Instance: id, Generation: instance.Generation})
		}
	}
	return grants
}

func encodePreemption(preemption Preemption) *lumenpb.Preemption {
	return &lumenpb.Preemption{
		Beneficiary:       uint32(preemption.Beneficiary),
		VictimInstances:   column.Map(preemption.Victims, func(victim region.Grant) uint32 { return uint32(victim.Instance) }),
		VictimGenerations: column.Map(preemption.Victims, func(victim region.Grant) uint32 { return uint32(victim.Generation) }),
		AllowsRepeat:      preemption.AllowsRepeat,
		IsAnticipated:     preemption.IsAnticipated,
	}
}

func decodePreemptions(compiled *plan.Plan, messages []*lumenpb.Preemption) (preemptions []Preemption, err error) {
	for _, message := range messages {
		if len(message.VictimInstances) != len(message.VictimGenerations) {
			return nil, errColumnLength
		}
		isOutside := func(id uint32) bool { return int(region.InstanceID(id).Original()) >= len(compiled.Instances) }
		if isOutside(message.Beneficiary) || slices.ContainsFunc(message.VictimInstances, isOutside) {
			return nil, errOutsidePlan
		}
		preemption := Preemption{Beneficiary: region.InstanceID(message.Beneficiary), AllowsRepeat: message.AllowsRepeat, IsAnticipated: message.IsAnticipated}
		for i, instance := range message.VictimInstances {
			preemption.Victims = append(preemption.Victims, region.Grant{Instance: region.InstanceID(instance), Generation: region.Generation(message.VictimGenerations[i])})
		}
		preemptions = append(preemptions, preemption)
	}
	return preemptions, nil
}
