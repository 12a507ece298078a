package report

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

const (
	// adoptedDetail marks the start of a process that was granted before the record began. It has no duration.
	adoptedDetail = "adopted"
	// brokenFailureCount failed attempts without a success make an instance count as not startable.
	brokenFailureCount = 3
	// lossPeriod of silence at the end of a record makes the instances of a machine count as not startable, as in lumen status.
	lossPeriod = 2 * time.Minute
)

// Service compares the starts of one service with its start_estimate. A nil time means that it never happened.
type Service struct {
	Name              string   `json:"name"`
	Priority          int      `json:"priority"`
	InstanceCount     int      `json:"instance_count"`
	ReadyCount        int      `json:"ready_count"`
	FailedAttempts    int      `json:"failed_attempts"`
	FirstStartSeconds *float64 `json:"first_start_seconds"`
	ReadySeconds      *float64 `json:"ready_seconds"` // when it last reached min_ready
	EstimateSeconds   float64  `json:"estimate_seconds"`
	// These are over the latest successful start of each instance.
	MedianSeconds  *float64 `json:"median_seconds"`
	SlowestSeconds *float64 `json:"slowest_seconds"`
	// PreparedCount counts the instances whose prepare command has run, whatever its result.
	PreparedCount        int      `json:"prepared_count,omitzero"`
	MedianPrepareSeconds *float64 `json:"median_prepare_seconds,omitzero"`
}

type instanceRow struct {
	startTime, duration time.Duration // scenario.Never if unknown
	generation          region.Generation
	failureCount        uint16
	phase               region.Phase // idle, starting, warming or running
	isReady, wasReady   bool
}

type serviceRow struct {
	readyCount, minReady  int
	firstStart, readyTime time.Duration
}

// processTable follows what each process did, in scenario time.
type processTable struct {
	layout       *topology.Topology
	header       history.Header
	now          time.Duration
	instances    []instanceRow
	services     []serviceRow
	preparations map[region.InstanceID]preparationRow
	bootTimes    []time.Duration // the first of each machine
	silenceTimes []time.Duration // by machine, since when it is silent or dark; scenario.Never if it is not, or has not booted
}

func newProcessTable(layout *topology.Topology, header history.Header) *processTable {
	t := &processTable{
		layout: layout.Fork(), header: header, preparations: map[region.InstanceID]preparationRow{},
		instances:    slices.Repeat([]instanceRow{{duration: scenario.Never}}, len(layout.ServiceOf)),
		services:     slices.Repeat([]serviceRow{{firstStart: scenario.Never, readyTime: scenario.Never}}, len(layout.Services)),
		bootTimes:    slices.Repeat([]time.Duration{scenario.Never}, len(layout.Machines)),
		silenceTimes: slices.Repeat([]time.Duration{scenario.Never}, len(layout.Machines)),
	}
	for id := range t.services {
		t.services[id].minReady = layout.Services[id].MinReady
	}
	return t
}

// locateInstance adds the row of a new replacement.
func (t *processTable) locateInstance(event *history.Event) region.InstanceID {
	id := t.layout.LocateInstance(event.Service, event.Index, event.Machine)
	if int(id) == len(t.instances) {
		t.instances = append(t.instances, instanceRow{duration: scenario.Never})
	}
	return id
}

func (t *processTable) convertTime(event *history.Event) time.Duration {
	return max(t.now, t.header.Speed.ToScenario(event.Time.Sub(t.header.Origin)))
}

// observeEvent returns the phases of the event's process before and after it. They are equal for any other event.
func (t *processTable) observeEvent(event *history.Event) (from, to region.Phase) {
	t.now = t.convertTime(event)
	switch {
	case event.Kind <= history.ProcessExit:
		id := t.locateInstance(event)
		from = t.instances[id].phase
		// A process's last event can follow that of its power cut.
		if event.Kind == history.ProcessStart || from != region.PhaseIdle && t.instances[id].generation == event.Generation {
			t.observeProcess(id, event)
		}
		return from, t.instances[id].phase
	case event.Kind == history.MachineBoot:
		t.bootTimes[event.Machine] = min(t.bootTimes[event.Machine], t.now)
		t.silenceTimes[event.Machine] = scenario.Never
	case event.Kind == history.AgentFaultEnd:
		t.silenceTimes[event.Machine] = scenario.Never
	case event.Kind == history.AgentFaultBegin:
		t.silenceTimes[event.Machine] = min(t.silenceTimes[event.Machine], t.now)
	case event.Kind == history.MachinePowerOff:
		t.silenceTimes[event.Machine] = min(t.silenceTimes[event.Machine], t.now)
		for _, id := range t.layout.Hosted[event.Machine] {
			t.setReady(id, false)
		}
	}
	return from, from
}

func (t *processTable) observeProcess(id region.InstanceID, event *history.Event) {
	instance, service := &t.instances[id], &t.layout.Services[event.Service]
	switch event.Kind {
	case history.ProcessStart:
		instance.phase, instance.generation, instance.startTime = region.PhaseStarting, event.Generation, t.now
		if event.Detail == adoptedDetail {
			instance.startTime = scenario.Never
		}
		t.services[event.Service].firstStart = min(t.services[event.Service].firstStart, instance.startTime)
		t.setReady(id, false)
	case history.ProcessReady:
		if instance.phase == region.PhaseStarting {
			instance.phase = region.PhaseRunning
			if service.Warmup > 0 {
				instance.phase = region.PhaseWarming
			}
			if instance.startTime != scenario.Never {
				instance.duration = t.now - instance.startTime
			}
		}
		t.setReady(id, true)
	case history.ProcessUnready:
		t.setReady(id, false)
	case history.ProcessWarm:
		instance.phase = region.PhaseRunning
	case history.ProcessExit:
		if instance.phase == region.PhaseStarting {
			instance.failureCount = max(instance.failureCount, instance.failureCount+1) // saturates
		}
		instance.phase = region.PhaseIdle
		t.setReady(id, instance.isReady && service.Type == manifest.TypeOneshot)
	}
}

func (t *processTable) setReady(id region.InstanceID, isReady bool) {
	instance, serviceID := &t.instances[id], t.layout.ServiceOf[id]
	if instance.isReady == isReady {
		return
	}
	instance.isReady, instance.wasReady = isReady, true
	if service := &t.services[serviceID]; !isReady {
		service.readyCount--
	} else {
		service.readyCount++
		if service.readyCount == service.minReady {
			service.readyTime = t.now
		}
	}
}

// lowerMinReady reports whether count is below the present min_ready of a service.
func (t *processTable) lowerMinReady(id region.ServiceID, count int) bool {
	service := &t.services[id]
	if count >= service.minReady {
		return false
	}
	if service.readyCount >= count && service.readyCount < service.minReady {
		service.readyTime = t.now
	}
	service.minReady = count
	return true
}

// listLossTimes returns, by machine, the beginning of a silence that has lasted for lossPeriod at end, or scenario.Never.
func (t *processTable) listLossTimes(end time.Duration) []time.Duration {
	return column.Map(t.silenceTimes, func(silenceTime time.Duration) time.Duration {
		if silenceTime > end-lossPeriod {
			return scenario.Never
		}
		return silenceTime
	})
}

// deriveScenario returns the boots and starts that the events show. A start that they do not show takes its estimate.
func (t *processTable) deriveScenario() *scenario.Scenario {
	derived := scenario.NewDefault(t.layout.Manifest)
	derived.Boot = t.bootTimes
	for service, starts := range derived.Starts {
		first, end := t.layout.GetInstanceRange(region.ServiceID(service))
		for index, instance := range t.instances[first:end] {
			switch timeout := t.layout.Services[service].StartTimeout; {
			case instance.duration != scenario.Never && timeout > 0:
				starts[index].Duration = min(instance.duration, timeout) // the time from the grant includes latency
			case instance.duration != scenario.Never:
				starts[index].Duration = instance.duration
			case instance.wasReady:
				starts[index].Duration = 0
			case instance.failureCount >= brokenFailureCount:
				starts[index].Failures = scenario.Always
			}
			starts[index].PrepareDuration = t.preparations[first+region.InstanceID(index)].duration
			if instance.wasReady {
				starts[index].Duration += starts[index].PrepareDuration
			}
		}
		// A scenario has no rows for replacements, which take the durations of their service's rows.
		for _, id := range t.layout.ListReplacements(region.ServiceID(service)) {
			if original := t.layout.GetOriginal(id); t.instances[id].duration != scenario.Never && !t.instances[original].wasReady {
				starts[original-first].Duration = t.instances[id].duration
			}
		}
	}
	return derived
}

func (t *processTable) listServices() []Service {
	services := make([]Service, len(t.services))
	for id, row := range t.services {
		declared := &t.layout.Services[id]
		services[id] = Service{
			Name: declared.Name, Priority: declared.Priority, InstanceCount: len(declared.Instances), ReadyCount: row.readyCount,
			FirstStartSeconds: convertOptionalTime(row.firstStart), ReadySeconds: convertOptionalTime(row.readyTime),
			EstimateSeconds: measure.ToSeconds(declared.StartEstimate),
		}
		var durations, preparations []time.Duration
		first, end := t.layout.GetInstanceRange(region.ServiceID(id))
		for index, instance := range t.instances[first:end] {
			if row := t.preparations[first+region.InstanceID(index)]; row.hasEnded {
				preparations = append(preparations, row.duration)
			}
			services[id].FailedAttempts += int(instance.failureCount)
			if instance.duration != scenario.Never {
				durations = append(durations, instance.duration)
			}
		}
		slices.Sort(preparations)
		if len(preparations) > 0 {
			services[id].PreparedCount, services[id].MedianPrepareSeconds = len(preparations), convertOptionalTime(preparations[len(preparations)/2])
		}
		slices.Sort(durations)
		if len(durations) > 0 {
			services[id].MedianSeconds, services[id].SlowestSeconds = convertOptionalTime(durations[len(durations)/2]), convertOptionalTime(durations[len(durations)-1])
		}
	}
	return services
}

func convertOptionalTime(duration time.Duration) *float64 {
	if duration == scenario.Never {
		return nil
	}
	return new(measure.ToSeconds(duration))
}
