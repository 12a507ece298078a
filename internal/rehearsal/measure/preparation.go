package measure

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// canPrepare reports whether the prepare command of an instance exits with success.
func canPrepare(service *manifest.Service, start scenario.Start) bool {
	return service.Prepare.IsDeclared && start.PrepareDuration != never && getPreparationDuration(service, start) == start.PrepareDuration
}

func getPreparationDuration(service *manifest.Service, start scenario.Start) time.Duration {
	if service.Prepare.Timeout > 0 {
		return min(start.PrepareDuration, service.Prepare.Timeout)
	}
	return start.PrepareDuration
}

// subtractPreparations leaves, of each start that can be prepared, only the part that follows its preparation.
func (s *idealSchedule) subtractPreparations() {
	s.unprepared = s.actual
	s.actual = new(*s.actual)
	s.actual.Starts = slices.Clone(s.actual.Starts)
	for id := range s.layout.Services {
		service := &s.layout.Services[id]
		if !service.Prepare.IsDeclared {
			continue
		}
		starts := slices.Clone(s.actual.Starts[id])
		for index, start := range starts {
			if canPrepare(service, start) {
				starts[index].Duration = start.GetPreparedDuration()
			}
		}
		s.actual.Starts[id] = starts
	}
}

// getPreparableDuration returns the part of a startable instance's start that subtractPreparations has removed.
// It ends before the release of the remaining part.
func (s *idealSchedule) getPreparableDuration(id region.InstanceID) time.Duration {
	if !s.layout.Services[s.layout.ServiceOf[id]].Prepare.IsDeclared {
		return 0
	}
	remaining := s.getDuration(id)
	return min(getStart(s.layout, s.unprepared, id).Duration, s.instanceReady[id]-s.actual.Boot[s.layout.MachineOf[id]]) - remaining
}

// These describe the preparable part as a start of its own, which has no steady draw.
func (d demand) getPreparation() demand { return demand{surge: d.preparationSurge} }
func (m member) getPreparation() member {
	return member{ready: m.boot + m.preparationDuration, duration: m.preparationDuration}
}

// getRelease returns the earliest beginning of any part of the attempt.
func (m member) getRelease() time.Duration {
	if m.preparationDuration > 0 {
		return m.boot
	}
	return m.ready - m.duration
}

// delayForPreparation returns when the part of a start that subtractPreparations has left can begin: after the
// preparation, or after the same work within a start at launch.
func (s *idealSchedule) delayForPreparation(id region.ServiceID, index int, launch time.Duration) time.Duration {
	service, whole := &s.layout.Services[id], s.unprepared.Starts[id][index]
	if !canPrepare(service, whole) || whole.Duration == never {
		return launch
	}
	machine := service.Instances[index].Machine
	release := s.actual.Boot[machine]
	for _, edge := range s.layout.Hard[id] {
		if edge.MachineScope {
			for _, local := range s.layout.ListLocalInstances(edge.Service, machine) {
				release = max(release, s.instanceReady[local])
			}
		}
	}
	saving := getAttemptDuration(service, whole) - getAttemptDuration(service, s.actual.Starts[id][index])
	return max(launch, min(addTimes(release, whole.PrepareDuration), addTimes(launch, saving)))
}

// computeLimitedPreparationTime returns the earliest time at which min_ready instances have passed a start limit with both their preparations and their starts.
func (s *idealSchedule) computeLimitedPreparationTime(id region.ServiceID, limit int) time.Duration {
	service, firstBoot := &s.layout.Services[id], never
	var durations []time.Duration
	for index, whole := range s.unprepared.Starts[id] {
		firstBoot = min(firstBoot, s.actual.Boot[service.Instances[index].Machine])
		durations = append(durations, min(whole.Duration, addTimes(whole.PrepareDuration, s.actual.Starts[id][index].Duration)))
	}
	return addTimes(firstBoot, sumShortest(durations, service.MinReady)/time.Duration(limit))
}

// observePreparation counts a preparation as progress, unless it never exits.
func (t *Tracker) observePreparation(event *history.Event) {
	id, service := t.layout.GetInstanceID(event.Service, event.Index), &t.layout.Services[event.Service]
	t.instances[id].isPreparing = event.Kind == history.PreparationStart
	if duration := getPreparationDuration(service, t.getStart(id)); t.instances[id].isPreparing && duration != never {
		t.expectProgress(max(duration, service.Prepare.Estimate))
	}
	t.expectProgress(0)
}
