package planning

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// logEntry is the part of a history.Event that the critical path needs. A full region has 5M of them.
type logEntry struct {
	time    time.Duration
	subject uint32 // an instance ID, a machine ID or an index into budgetChanges, by kind
	kind    history.Kind
	// A process event takes its instance from one phase to another.
	from, to region.Phase
	// togglesGate is set if the event takes the instance's service across min_ready.
	togglesGate bool
	// isLowering marks a ProcessReady that stands for the lower min_ready with which its ready instance opens the gate.
	isLowering bool
}

// eventLog records a run whose power returns at instant 0.
type eventLog struct {
	plan                    *plan.Plan
	entries                 []logEntry
	budgetChanges           []history.Event
	phases                  region.InstanceTable[region.Phase]
	hosts                   map[region.InstanceID]region.MachineID   // the latest of each replacement
	hosted                  map[region.MachineID][]region.InstanceID // the replacements
	readyCounts, minReadies []int                                    // by service
}

func newEventLog(compiled *plan.Plan) *eventLog {
	l := &eventLog{
		plan: compiled, readyCounts: make([]int, len(compiled.Services)),
		hosts: map[region.InstanceID]region.MachineID{}, hosted: map[region.MachineID][]region.InstanceID{},
	}
	l.phases.Extend(len(compiled.Instances))
	for id := range compiled.Services {
		l.minReadies = append(l.minReadies, compiled.Services[id].MinReady)
	}
	return l
}

func (l *eventLog) getPlacement(id region.InstanceID) plan.Instance {
	if id.IsReplacement() {
		return l.plan.LocateInstance(id, l.hosts[id])
	}
	return l.plan.Instances[id]
}

func (l *eventLog) locateInstance(event *history.Event) region.InstanceID {
	original, number := region.SplitOrdinal(event.Index)
	id := region.NewReplacementID(l.plan.Services[event.Service].Instances[original], number)
	if number > 0 && event.Kind == history.ProcessStart {
		l.hosts[id], l.hosted[event.Machine] = event.Machine, append(l.hosted[event.Machine], id)
	}
	return id
}

func (l *eventLog) recordEvent(event history.Event) {
	entry := logEntry{time: event.Time.Sub(0), kind: event.Kind, subject: uint32(event.Machine)}
	switch event.Kind {
	case history.ProcessStart, history.ProcessReady, history.ProcessUnready, history.ProcessWarm, history.ProcessExit:
		id := l.locateInstance(&event)
		l.recordPhase(entry, id, l.getNextPhase(id, event.Kind))
	case history.PreparationStart, history.PreparationExit:
		entry.subject = uint32(l.locateInstance(&event))
		l.entries = append(l.entries, entry)
	case history.MachinePowerOff:
		for _, id := range slices.Concat(l.plan.Machines[event.Machine].Instances, l.hosted[event.Machine]) {
			if l.getPlacement(id).Machine == event.Machine {
				l.recordPhase(logEntry{time: entry.time, kind: history.ProcessExit}, id, region.PhaseIdle)
			}
		}
		l.entries = append(l.entries, entry)
	case history.MachineBoot:
		l.entries = append(l.entries, entry)
	case history.BudgetCommitted:
		entry.subject = uint32(len(l.budgetChanges))
		l.entries, l.budgetChanges = append(l.entries, entry), append(l.budgetChanges, event)
	}
}

func (l *eventLog) getNextPhase(id region.InstanceID, kind history.Kind) region.Phase {
	switch service, phase := l.plan.GetService(id.Original()), *l.phases.Get(id); {
	case kind == history.ProcessStart:
		return region.PhaseStarting
	case kind == history.ProcessExit && phase != region.PhaseCompleted:
		return region.PhaseIdle
	case kind == history.ProcessUnready && phase == region.PhaseWarming:
		return region.PhaseWarmingUnready
	case kind == history.ProcessUnready && phase == region.PhaseRunning, kind == history.ProcessWarm && phase.IsUnready():
		return region.PhaseUnready
	case kind == history.ProcessUnready:
		return phase
	case service.Type == manifest.TypeOneshot:
		return region.PhaseCompleted
	case kind == history.ProcessReady && service.Warmup > 0 && phase != region.PhaseUnready:
		return region.PhaseWarming
	default:
		return region.PhaseRunning
	}
}

func (l *eventLog) recordPhase(entry logEntry, id region.InstanceID, phase region.Phase) {
	if *l.phases.Get(id) == phase {
		return
	}
	service := l.plan.GetServiceID(id)
	wasOpen := l.isGateOpen(service)
	if l.phases.Get(id).IsReady() {
		l.readyCounts[service]--
	}
	if phase.IsReady() {
		l.readyCounts[service]++
	}
	entry.subject, entry.from, entry.to, entry.togglesGate = uint32(id), *l.phases.Get(id), phase, wasOpen != l.isGateOpen(service)
	l.entries, *l.phases.Get(id) = append(l.entries, entry), phase
}

func (l *eventLog) isGateOpen(service region.ServiceID) bool {
	return l.readyCounts[service] >= l.minReadies[service]
}

func (l *eventLog) lowerMinReady(now time.Duration, service region.ServiceID, count int) {
	wasOpen := l.isGateOpen(service)
	l.minReadies[service] = count
	if wasOpen || !l.isGateOpen(service) {
		return
	}
	for _, entry := range slices.Backward(l.entries) {
		if id := region.InstanceID(entry.subject); entry.kind == history.ProcessReady && l.plan.GetServiceID(id) == service && l.phases.Get(id).IsReady() {
			phase := *l.phases.Get(id)
			l.entries = append(l.entries, logEntry{time: now, subject: entry.subject, kind: history.ProcessReady, from: phase, to: phase, togglesGate: true, isLowering: true})
			return
		}
	}
}
