package ledger

import (
	"iter"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// DefaultHoldDelay is the downtime in standby after which an instance is held.
const DefaultHoldDelay = time.Minute

// downtime says when an instance went down, in seconds of ledger time, rounded up and at least 1.
// It is 0 for one that is up, or that Lumen cannot probe.
type downtime uint32

// These bits are part of the snapshot format.
const (
	// downtimeExempt marks a downtime that leads to no hold.
	downtimeExempt downtime = 1 << 31
	// downtimeKindMask covers one of the following kinds, or 0 for a downtime that began without a report or before Version4.
	downtimeKindMask downtime = 3 << 29
	// downtimeReported marks an instance whose agent reported that it went down.
	downtimeReported downtime = 1 << 29
	// downtimeUnseen marks an instance that was already down at the handover, or when the plan added it.
	downtimeUnseen downtime = 2 << 29
	// downtimeOutlived is downtimeReported once the instance's machine has been heard afterwards (downtime_outlived.go).
	downtimeOutlived downtime = 3 << 29
)

func (d downtime) getKind() downtime { return d & downtimeKindMask }

func (d downtime) replaceKind(kind downtime) downtime { return d&^downtimeKindMask | kind }

func (d downtime) isUnseen() bool { return d.getKind() == downtimeUnseen }

func (d downtime) isReported() bool { return d&downtimeReported != 0 }

func (d downtime) isPending() bool { return d != 0 && d&downtimeExempt == 0 }

func (d downtime) getStart() time.Duration {
	return time.Duration(d&^(downtimeExempt|downtimeKindMask)) * time.Second
}

// downtimeRecords follows the instances from the first review in standby until the outage (journal/downtime-holds.md).
type downtimeRecords struct {
	downtimes []downtime // by instance; nil while nothing is followed
	holdDelay time.Duration
	// reviewTime is the ledger time of the next review. It is 0 if that must first examine every instance.
	reviewTime     time.Duration
	lastReviewTime time.Duration
}

// IsHeldAfterDowntime reports whether the instance was down in standby, and so may have been retired.
func (i Instance) IsHeldAfterDowntime() bool { return i.Hold&HoldDowntime != 0 }

// GetReviewTime returns the ledger time at which the leader should propose Batch.HoldDelay, if it should at all.
func (s *State) GetReviewTime() (reviewTime time.Duration, isNeeded bool) {
	return s.downtime.reviewTime, s.downtime.reviewTime != noReview && s.followsDowntimes()
}

func (s *State) followsDowntimes() bool {
	return s.isStandby && len(s.instances) > 0 || s.downtime.downtimes != nil
}

// CanProbe reports whether an agent can tell if an instance runs that Lumen has not started.
func (s *State) CanProbe(id region.InstanceID) bool {
	service := s.plan.GetService(id)
	return service.HasExecProbe || s.plan.Instances[id].Port != 0 && service.Type != manifest.TypeOneshot
}

// isDown is false for an instance that Lumen cannot probe, because the normal scheduler may be running it unseen.
func (s *State) isDown(id region.InstanceID) bool {
	placement, service, phase := s.plan.Instances[id], s.plan.GetService(id), s.instances[id].Phase
	isUp := phase.IsReady() || phase == region.PhaseStarting && !service.Type.HasOtherSupervisor() && !s.HasRules(Version3)
	return s.CanProbe(id) && !placement.IsRemoved && (!isUp || !s.machines[placement.Machine].Status.IsConfirmed())
}

// followDowntimes follows all of an entry's changes to machines and to the mode.
func (s *State) followDowntimes(batch *Batch) {
	if s.downtime.downtimes != nil || s.downtimeHoldCount > 0 {
		s.updateDowntimes(s.listChangedInstances)
		if len(s.changes.Confirmations) > 0 {
			s.requestReview() // an outage may have ended
		}
	}
	if len(batch.Registrations)+len(s.changes.Confirmations) > 0 {
		s.settleProvisionalHolds()
	}
	if batch.HoldDelay > 0 && s.followsDowntimes() {
		s.reviewDowntimes(batch.HoldDelay, s.Time()-batch.MaxSilence)
	}
}

// listChangedInstances yields at least the instances whose record or machine the entry has changed.
func (s *State) listChangedInstances(yield func(region.InstanceID) bool) {
	if len(s.changes.Confirmations) > len(s.machines)/2 { // the order of memory is several times as fast
		target.Target{Kind: target.Region}.ListInstances(s.plan)(yield)
		return
	}
	changed := slices.Clone(s.changes.Instances)
	for _, machine := range s.changes.Confirmations {
		changed = append(changed, s.plan.Machines[machine].Instances...)
	}
	slices.Values(changed)(yield)
}

// updateDowntimes begins and ends the downtimes of instances, and ends the holds of those that are seen running.
func (s *State) updateDowntimes(instances iter.Seq[region.InstanceID]) {
	records, dependencies := &s.downtime, s.newDependencyDowntimes()
	now := downtime(s.Time()/time.Second + 1)
	if records.reviewTime == 0 && s.HasRules(Version3) {
		now |= downtimeUnseen
	}
	var begun, exempt []region.InstanceID // written last, so that the order of instances decides no exemption
	for id := range instances {
		if s.instances[id].IsHeldAfterDowntime() && s.ready.IsReady(id) && (!s.instances[id].IsStopping() || !s.HasRules(Version4)) {
			s.setDowntimeHold(id, false)
		}
		switch {
		case records.downtimes == nil:
		case !s.isDown(id) || !s.isStandby && !s.isProbed(id):
			if records.downtimes[id] != 0 {
				records.downtimes[id] = 0
				s.requestReview() // what remains of a drain may now be too little to be one
			}
		case records.downtimes[id] != 0 || !s.isStandby:
		case !s.isProbed(id):
			records.downtimes[id] = now
			s.requestReview()
		case !s.instances[id].IsHeldAfterDowntime() && (dependencies.hasFailedBy(id, s.Time()+time.Second) || s.hasLocalDowntime(id)):
			exempt = append(exempt, id)
		default:
			begun = append(begun, id)
		}
	}
	if !now.isUnseen() && s.HasRules(Version4) {
		now |= downtimeReported
	}
	for _, id := range begun {
		records.downtimes[id] = now
	}
	for _, id := range exempt {
		records.downtimes[id] = now | downtimeExempt
	}
	if len(begun)+len(exempt) > 0 {
		s.requestReview()
	}
}

// isProbed reports whether the instance's agent is heard, and has the normal scheduler beside it.
func (s *State) isProbed(id region.InstanceID) bool {
	machine := &s.machines[s.plan.Instances[id].Machine]
	return machine.Status.IsConfirmed() && machine.Owner == OwnerScheduler
}

// hasLocalDowntime reports whether a hard dependency on the instance's own machine is already down.
func (s *State) hasLocalDowntime(id region.InstanceID) bool {
	placement := s.plan.Instances[id]
	return slices.ContainsFunc(s.localEdges[placement.Service], func(edgeID plan.EdgeID) bool {
		edge := s.plan.Edges[edgeID]
		return !edge.Soft && slices.ContainsFunc(s.plan.ListLocalInstances(placement.Machine, edge.To),
			func(local region.InstanceID) bool { return s.downtime.downtimes[local] != 0 })
	})
}

// dependencyDowntimes caches, by service, the start of the downtime that took it below min_ready.
type dependencyDowntimes struct {
	state        *State
	failureTimes map[region.ServiceID]time.Duration
}

func (s *State) newDependencyDowntimes() dependencyDowntimes {
	return dependencyDowntimes{s, map[region.ServiceID]time.Duration{}}
}

// hasFailedBy reports whether a hard dependency of an instance has been below min_ready since limit or earlier.
func (d dependencyDowntimes) hasFailedBy(id region.InstanceID, limit time.Duration) bool {
	return slices.ContainsFunc(d.state.plan.GetService(id).Dependencies, func(edgeID plan.EdgeID) bool {
		edge := d.state.plan.Edges[edgeID]
		return !edge.Soft && !edge.MachineScope && !d.state.ready.IsServiceReady(edge.To) && d.getFailureTime(edge.To) <= limit
	})
}

func (d dependencyDowntimes) getFailureTime(id region.ServiceID) time.Duration {
	failureTime, isKnown := d.failureTimes[id]
	if isKnown {
		return failureTime
	}
	service := &d.state.plan.Services[id]
	var starts []time.Duration
	for _, instance := range service.Instances {
		if recorded := d.state.downtime.downtimes[instance]; recorded != 0 {
			starts = append(starts, recorded.getStart())
		}
	}
	failureTime = noReview
	if spareCount := max(0, len(service.Instances)-service.MinReady); len(starts) > spareCount {
		slices.Sort(starts)
		failureTime = starts[spareCount]
	}
	d.failureTimes[id] = failureTime
	return failureTime
}

func (s *State) setDowntimeHold(id region.InstanceID, isHeld bool) {
	if instance := s.instances[id]; instance.IsHeldAfterDowntime() != isHeld {
		s.setHold(id, instance.Hold^HoldDowntime)
		s.changes.DowntimeHolds = append(s.changes.DowntimeHolds, id)
		if instance.Phase == region.PhaseStarting { // its agent may not have launched it yet
			s.changes.Assignments = append(s.changes.Assignments, s.plan.Instances[id].Machine)
		}
	}
}
