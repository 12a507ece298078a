package measure

import (
	"cmp"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// overdueMargin is the time beyond start_estimate after which a start is overdue.
const overdueMargin = 2 * time.Minute

// idealReplacements holds what the bounds allow replacements, for the services that need no operator for one. Each
// service is judged as if it had the spare slots to itself.
type idealReplacements struct {
	// silenceEnd is the earliest time at which a machine is lost by its silence.
	silenceEnd time.Duration
	hasFault   []bool // by machine
	// stuckTimes has, by machine, a time before which no start on it is overdue or has failed.
	stuckTimes []time.Duration
	starts     map[region.ServiceID]scenario.Start
	counts     []int // by service: its replacements that can become ready
}

func getReplaceAfter(layout *topology.Topology) time.Duration {
	return cmp.Or(layout.Orchestrator.ReplaceAfter, manifest.DefaultReplaceAfter)
}

func (s *idealSchedule) prepareReplacements() {
	majorityTime := selectSmallest(slices.Clone(s.actual.Boot), len(s.actual.Boot)/2+1)
	s.replacements = idealReplacements{
		silenceEnd: addTimes(majorityTime, getReplaceAfter(s.layout)), hasFault: make([]bool, len(s.actual.Boot)),
		starts: map[region.ServiceID]scenario.Start{},
	}
	for _, fault := range s.actual.Faults {
		for _, machine := range s.actual.ListMachines(&fault, s.layout.Manifest) {
			s.replacements.hasFault[machine] = true
		}
	}
	for _, id := range s.layout.Order {
		if service := &s.layout.Services[id]; service.GetLossPolicy() != manifest.ReplaceNever {
			s.replacements.starts[id] = s.actual.GetReplacementStart(id, service.StartEstimate)
		}
	}
	if len(s.replacements.starts) > 0 {
		s.replacements.stuckTimes = s.computeStuckTimes()
	}
}

func (s *idealSchedule) computeStuckTimes() []time.Duration {
	times := slices.Repeat([]time.Duration{never}, len(s.actual.Boot))
	for _, id := range s.layout.Order {
		service := &s.layout.Services[id]
		for index, instance := range service.Instances {
			if start := s.actual.Starts[id][index]; len(s.actual.Faults) > 0 || start.Duration >= service.StartEstimate+overdueMargin ||
				start.Failures >= failedAttemptCount || isLostByFailure(service, start) {
				times[instance.Machine] = min(times[instance.Machine], addTimes(s.actual.Boot[instance.Machine], getStuckDelay(service, start)))
			}
		}
	}
	return times
}

// getStuckDelay returns the least time from a launch until it is overdue or has failed.
func getStuckDelay(service *manifest.Service, start scenario.Start) time.Duration {
	if start.Failures > 0 || !canSucceed(service, start) {
		return min(service.StartEstimate+overdueMargin, getAttemptDuration(service, start))
	}
	return service.StartEstimate + overdueMargin
}

// mayWaitOnMachine reports whether an instance of a service can be blocked by another start on its machine.
func mayWaitOnMachine(layout *topology.Topology, id region.ServiceID, machine region.MachineID) bool {
	return layout.Machines[machine].MaxStarts > 0 || slices.ContainsFunc(layout.Hard[id], func(edge manifest.Dependency) bool { return edge.MachineScope })
}

// isReplaceable reports whether a replacement of a service needs no operator, and becomes ready.
func (r *idealReplacements) isReplaceable(layout *topology.Topology, id region.ServiceID) bool {
	return isReplacedUnattended(layout, id) && canSucceed(&layout.Services[id], r.starts[id])
}

func isReplacedUnattended(layout *topology.Topology, id region.ServiceID) bool {
	policy := layout.Services[id].Replace
	return policy == manifest.ReplaceAlways || policy == manifest.ReplaceAfterFence && len(layout.Fencing.Command) > 0
}

// canRestoreMinReady reports whether replacements can make up for the instances of a service that are not startable.
func (s *idealSchedule) canRestoreMinReady(id region.ServiceID, startableCount int) bool {
	if !s.replacements.isReplaceable(s.layout, id) {
		return false
	}
	service, usedSlots := &s.layout.Services[id], map[region.MachineID][]uint16{}
	var failing []region.InstanceID
	tryReplacement := func(original region.InstanceID) {
		if startableCount < service.MinReady && s.takeIdealSlot(original, usedSlots) {
			startableCount++
		}
	}
	for original, end := s.layout.GetInstanceRange(id); original < end; original++ {
		switch machine := s.layout.MachineOf[original]; {
		case s.Startable[original]:
		case service.GetLossPolicy() == manifest.ReplaceAfterFence && !canBeFenced(s.layout, machine, func(id region.MachineID) bool { return s.actual.Boot[id] == never }):
		case s.actual.Boot[machine] != never && !s.hasLocalDependencies(id, machine):
			if service.GetLossPolicy() == manifest.ReplaceAlways {
				tryReplacement(original)
			}
		case s.actual.Boot[machine] != never:
			if isLostByFailure(service, getStart(s.layout, s.actual, original)) {
				failing = append(failing, original)
			}
		case s.replacements.silenceEnd != never:
			tryReplacement(original)
		}
	}
	for _, original := range failing {
		if startableCount > 0 || len(service.Instances) == 1 {
			tryReplacement(original)
		}
	}
	return startableCount >= service.MinReady
}

// isLostByFailure reports whether a start hangs or fails until it is given up.
func isLostByFailure(service *manifest.Service, start scenario.Start) bool {
	return !canSucceed(service, start) || exceedsAttempts(service, int(start.Failures))
}

// takeIdealSlot looks for a host, and adds the port of original to its usedSlots.
func (s *idealSchedule) takeIdealSlot(original region.InstanceID, usedSlots map[region.MachineID][]uint16) bool {
	port := s.layout.GetPort(original)
	for offset := range s.layout.Machines {
		host := region.MachineID((offset + len(usedSlots)) % len(s.layout.Machines))
		used := usedSlots[host]
		if s.actual.Boot[host] != never && len(used) < s.layout.Machines[host].SpareSlots && (port == 0 || !slices.Contains(used, port)) &&
			s.layout.IsSuitableHost(host, original) && s.hasLocalDependencies(s.layout.ServiceOf[original], host) {
			usedSlots[host] = append(used, port)
			return true
		}
	}
	return false
}

// hasLocalDependencies reports whether all that a service needs on a machine is startable.
func (s *idealSchedule) hasLocalDependencies(id region.ServiceID, machine region.MachineID) bool {
	for _, edge := range s.layout.Hard[id] {
		if edge.MachineScope && slices.ContainsFunc(s.layout.ListLocalInstances(edge.Service, machine), func(local region.InstanceID) bool { return !s.Startable[local] }) {
			return false
		}
	}
	return true
}

// listReplacementTimes returns the earliest ready time of a replacement of each instance that can be lost before it is ready.
func (s *idealSchedule) listReplacementTimes(id region.ServiceID, gate time.Duration, launches, ready []time.Duration) (times []time.Duration) {
	if !s.replacements.isReplaceable(s.layout, id) {
		return nil
	}
	service := &s.layout.Services[id]
	for index, launch := range launches {
		machine, start := service.Instances[index].Machine, s.actual.Starts[id][index]
		lossTime := addTimes(launch, getStuckDelay(service, start))
		if s.replacements.stuckTimes != nil && mayWaitOnMachine(s.layout, id, machine) {
			lossTime = min(lossTime, s.replacements.stuckTimes[machine])
		}
		if service.GetLossPolicy() == manifest.ReplaceAfterFence {
			lossTime = never
		}
		if s.actual.Boot[machine] >= s.replacements.silenceEnd || s.replacements.hasFault[machine] {
			lossTime = min(lossTime, s.replacements.silenceEnd)
		}
		// A fault may delay the instance itself beyond its ideal time.
		if lossTime < ready[index] || lossTime != never && len(s.actual.Faults) > 0 {
			times = append(times, addTimes(max(gate, lossTime), s.replacements.starts[id].Duration))
		}
	}
	return times
}
