package ledger

import (
	"maps"
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
)

const (
	noReview time.Duration = math.MaxInt64

	// A drain is over 1 in drainDivisor instances, and at least minDrainCount, that went down within
	// drainWindowFactor hold delays and are still down.
	drainDivisor, minDrainCount, drainWindowFactor = 20, 10, 10
	// A review reads a column of all instances, so a change waits for this part of the hold delay.
	reviewDelayDivisor = 12
	// The exit of a dependent can be reported before the probes of its dependency have failed. This
	// part of the hold delay covers the default failure_threshold and interval.
	probeDelayDivisor = 3
)

func (s *State) requestReview() {
	if records := &s.downtime; records.downtimes != nil {
		records.reviewTime = min(records.reviewTime, s.Time()+records.holdDelay/reviewDelayDivisor)
	}
}

// reviewDowntimes holds each instance that has been down for holdDelay, unless it is part of a drain.
// Holds are placed in standby, because the ledger cannot date an outage that stops it too. Every confirmed machine was heard after heardTime.
func (s *State) reviewDowntimes(holdDelay, heardTime time.Duration) {
	records := &s.downtime
	records.holdDelay = holdDelay
	if records.reviewTime == 0 {
		s.examineAllInstances()
	}
	due := s.scheduleReview()
	// Once an outage has begun, earlier decisions stand, and the silence of a machine is no retirement.
	isOutage, isInDrain, dependencies := !s.isStandby || s.isHalfSilent(), s.findDrains(due), s.newDependencyDowntimes()
	// What was never seen to go down says nothing about why others did, and ends no hold.
	isInSeenDrain := s.findDrains(slices.DeleteFunc(slices.Clone(due), func(id region.InstanceID) bool { return records.downtimes[id].isUnseen() }))
	for _, id := range due {
		switch recorded := records.downtimes[id]; {
		case !s.mayLeadToHold(id):
		case isOutage && (!s.isProbed(id) || recorded.getStart()+holdDelay <= records.lastReviewTime):
		case recorded.isUnseen() && isInDrain[recorded.getStart()]:
		case isInSeenDrain[recorded.getStart()]:
			s.setDowntimeHold(id, false)
		case !s.instances[id].IsHeldAfterDowntime() && s.isProbed(id) && dependencies.hasFailedBy(id, recorded.getStart()+holdDelay/probeDelayDivisor):
			records.downtimes[id] |= downtimeExempt
		default:
			s.setDowntimeHold(id, true)
		}
	}
	if !isOutage && s.HasRules(Version4) {
		s.markOutlivedDowntimes(heardTime, dependencies)
	}
	records.lastReviewTime = s.Time()
	if records.reviewTime == noReview && !s.isStandby {
		*records = downtimeRecords{}
	}
}

func (s *State) mayLeadToHold(id region.InstanceID) bool {
	return s.downtime.downtimes[id].isPending() && s.plan.GetService(id).Replace != manifest.ReplaceAlways && !s.IsGated(id)
}

// scheduleReview sets the time of the next review, and returns the instances that have been down for the hold delay.
func (s *State) scheduleReview() (due []region.InstanceID) {
	records := &s.downtime
	records.reviewTime = noReview
	for id, recorded := range records.downtimes {
		if recorded == 0 {
			continue
		}
		dueTime := recorded.getStart() + records.holdDelay
		if s.Time() < dueTime {
			records.reviewTime = min(records.reviewTime, dueTime)
			continue
		}
		due = append(due, region.InstanceID(id))
		// Ledger time passes only with entries, and a later downtime must not seem to be within this one's window.
		if windowEnd := recorded.getStart() + drainWindowFactor*records.holdDelay + time.Second; s.isStandby && s.Time() < windowEnd {
			records.reviewTime = min(records.reviewTime, windowEnd)
		}
	}
	return due
}

// examineAllInstances follows a handover or a plan change. An instance that is already held
// is exempt, so that no later drain ends its hold.
func (s *State) examineAllInstances() {
	records := &s.downtime
	if records.downtimes == nil {
		records.downtimes = make([]downtime, len(s.instances))
	}
	earlier := slices.Clone(records.downtimes)
	s.updateDowntimes(target.Target{Kind: target.Region}.ListInstances(s.plan))
	for id, recorded := range records.downtimes {
		if earlier[id] == 0 && recorded != 0 && s.instances[id].IsHeldAfterDowntime() {
			records.downtimes[id] |= downtimeExempt
		}
	}
}

// findDrains returns the starts of the downtimes of due that lie in the window of a drain.
func (s *State) findDrains(due []region.InstanceID) map[time.Duration]bool {
	counts := map[time.Duration]int{}
	for _, id := range due {
		counts[s.downtime.downtimes[id].getStart()]++
	}
	declaredCount := len(s.instances) - s.plan.CountRemovedInstances()
	starts, isInDrain := slices.Sorted(maps.Keys(counts)), map[time.Duration]bool{}
	first, firstUnmarked, windowCount := 0, 0, 0
	for last, start := range starts {
		for windowCount += counts[start]; start-starts[first] > drainWindowFactor*s.downtime.holdDelay; first++ {
			windowCount -= counts[starts[first]]
		}
		if windowCount >= minDrainCount && windowCount*drainDivisor > declaredCount {
			for firstUnmarked = max(firstUnmarked, first); firstUnmarked <= last; firstUnmarked++ {
				isInDrain[starts[firstUnmarked]] = true
			}
		}
	}
	return isInDrain
}

// applyArm begins no further downtime. One that has begun in standby can still lead to a hold.
func (s *State) applyArm(*Control) {
	s.holdOutlivedDowntimes()
	s.setStandby(false)
	s.requestReview()
}

// ListReleasedInstances returns the downtime holds that an ActionStart ends. A wider target than a
// service ends none, so that no retired instance is started in passing.
func (s *State) ListReleasedInstances(control *Control) (released []region.InstanceID) {
	if control.Action == ActionStart && (control.Target.Kind == target.Service || control.Target.Kind == target.Instance) {
		for id := range control.Target.ListInstances(s.plan) {
			if s.instances[id].IsHeldAfterDowntime() && !s.plan.Instances[id].IsRemoved {
				released = append(released, id)
			}
		}
	}
	return released
}

func (s *State) releaseDowntimeHolds(control *Control) {
	for _, id := range s.ListReleasedInstances(control) {
		s.setDowntimeHold(id, false)
		if s.downtime.downtimes != nil && s.downtime.downtimes[id] != 0 {
			s.downtime.downtimes[id] |= downtimeExempt
		}
	}
}

// ListDowntimeHolds returns the declared instances that are held after a downtime, by service and index.
func (s *State) ListDowntimeHolds() (held []region.InstanceID) {
	for id := range s.services {
		if s.services[id].HeldAfterDowntime == 0 {
			continue
		}
		for _, instance := range s.plan.Services[id].Instances {
			if s.instances[instance].IsHeldAfterDowntime() {
				held = append(held, instance)
			}
		}
	}
	return held
}
