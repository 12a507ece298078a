package ledger

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// This file covers the downtimes that an outage interrupts before the hold delay has passed (journal/downtime-holds.md).
//
// Invariant: a downtime is marked as outlived only if every confirmed machine, including the instance's own, was heard after it
// began. So no loss of power took the instance down, and the machines that were lost before it are already suspended.
// The mark is stored while the ledger still runs, and becomes a hold when standby ends.

// markOutlivedDowntimes follows the decisions of a review outside an outage.
func (s *State) markOutlivedDowntimes(heardTime time.Duration, dependencies dependencyDowntimes) {
	records := &s.downtime
	for index, recorded := range records.downtimes {
		switch id, start := region.InstanceID(index), recorded.getStart(); {
		case !recorded.isReported() || !s.mayLeadToHold(id):
		case s.Time() >= start+records.holdDelay: // the review has decided
			records.downtimes[id] = recorded.replaceKind(downtimeReported)
		case !s.isProbed(id):
		case dependencies.hasFailedBy(id, start+records.holdDelay/probeDelayDivisor):
			records.downtimes[id] = recorded.replaceKind(downtimeReported)
		case start <= heardTime:
			records.downtimes[id] = recorded.replaceKind(downtimeOutlived)
		case recorded.getKind() != downtimeOutlived:
			s.requestReview()
		}
	}
}

// listRetiredInstances returns, in order, the instances without a hold whose downtime is outlived and no part of a drain or a shutdown.
// In a shutdown, agents have reported the end of most instances that could be seen running, and of at least two.
func (s *State) listRetiredInstances() []region.InstanceID {
	var outlived, down []region.InstanceID
	var lastStart time.Duration
	downtimes := s.downtime.downtimes
	for index, recorded := range downtimes {
		if id := region.InstanceID(index); recorded.getKind() == downtimeOutlived && s.mayLeadToHold(id) && !s.instances[id].IsHeldAfterDowntime() && s.isDown(id) {
			outlived, lastStart = append(outlived, id), max(lastStart, recorded.getStart())
		}
	}
	if len(outlived) == 0 {
		return nil
	}
	reportedCount, seenCount := 0, 0
	for index, recorded := range downtimes {
		id := region.InstanceID(index)
		if recorded.isUnseen() || s.plan.Instances[id].IsRemoved || !s.CanProbe(id) {
			continue
		}
		if recorded.isReported() || recorded != 0 && recorded.getStart() < lastStart { // a later silence is the outage
			down = append(down, id)
		}
		if recorded != 0 && recorded.getStart() < lastStart-drainWindowFactor*s.downtime.holdDelay {
			continue
		}
		seenCount++
		if recorded.isReported() {
			reportedCount++
		}
	}
	if reportedCount >= 2 && 2*reportedCount > seenCount {
		return nil
	}
	isInDrain := s.findDrains(down)
	return slices.DeleteFunc(outlived, func(id region.InstanceID) bool { return isInDrain[downtimes[id].getStart()] })
}

// holdOutlivedDowntimes precedes the end of standby.
func (s *State) holdOutlivedDowntimes() {
	if !s.isStandby {
		return
	}
	s.provisionalHolds = s.listRetiredInstances()
	for _, id := range s.provisionalHolds {
		s.setDowntimeHold(id, true)
	}
	s.settleProvisionalHolds()
}

// settleProvisionalHolds keeps a hold provisional only while its machine has not returned, and so may have been shut down.
func (s *State) settleProvisionalHolds() {
	s.provisionalHolds = slices.DeleteFunc(slices.Clone(s.provisionalHolds), func(id region.InstanceID) bool {
		machine := &s.machines[s.plan.Instances[id].Machine]
		return machine.Status.IsConfirmed() || machine.Owner != OwnerScheduler
	})
}

// excuseShutdown takes a machine whose last boot has ended in order. That may have stopped its instances within the hold delay.
func (s *State) excuseShutdown(machine region.MachineID) {
	for _, id := range s.plan.Machines[machine].Instances {
		if downtimes := s.downtime.downtimes; downtimes != nil && downtimes[id].getKind() == downtimeOutlived {
			downtimes[id] = downtimes[id].replaceKind(downtimeReported)
		}
		if _, isProvisional := slices.BinarySearch(s.provisionalHolds, id); isProvisional {
			s.setDowntimeHold(id, false)
		}
	}
}
