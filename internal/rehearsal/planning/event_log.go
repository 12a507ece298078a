package planning

import (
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
}

// eventLog records a run whose power returns at instant 0.
type eventLog struct {
	plan          *plan.Plan
	entries       []logEntry
	budgetChanges []history.Event
	phases        []region.Phase // by instance
	readyCounts   []int          // by service
}

func newEventLog(compiled *plan.Plan) *eventLog {
	return &eventLog{plan: compiled, phases: make([]region.Phase, len(compiled.Instances)), readyCounts: make([]int, len(compiled.Services))}
}

func (l *eventLog) recordEvent(event history.Event) {
	entry := logEntry{time: event.Time.Sub(0), kind: event.Kind, subject: uint32(event.Machine)}
	switch event.Kind {
	case history.ProcessStart, history.ProcessReady, history.ProcessWarm, history.ProcessExit:
		id := l.plan.Services[event.Service].Instances[event.Index]
		l.recordPhase(entry, id, l.getNextPhase(id, event.Kind))
	case history.MachinePowerOff:
		for _, id := range l.plan.Machines[event.Machine].Instances {
			l.recordPhase(logEntry{time: entry.time, kind: history.ProcessExit}, id, region.PhaseIdle)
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
	switch service := l.plan.GetService(id); {
	case kind == history.ProcessStart:
		return region.PhaseStarting
	case kind == history.ProcessExit && l.phases[id] != region.PhaseCompleted:
		return region.PhaseIdle
	case service.Type == manifest.TypeOneshot:
		return region.PhaseCompleted
	case kind == history.ProcessReady && service.Warmup > 0:
		return region.PhaseWarming
	default:
		return region.PhaseRunning
	}
}

func (l *eventLog) recordPhase(entry logEntry, id region.InstanceID, phase region.Phase) {
	if l.phases[id] == phase {
		return
	}
	service := l.plan.Instances[id].Service
	wasOpen := l.isGateOpen(service)
	if l.phases[id].IsReady() {
		l.readyCounts[service]--
	}
	if phase.IsReady() {
		l.readyCounts[service]++
	}
	entry.subject, entry.from, entry.to, entry.togglesGate = uint32(id), l.phases[id], phase, wasOpen != l.isGateOpen(service)
	l.entries, l.phases[id] = append(l.entries, entry), phase
}

func (l *eventLog) isGateOpen(service region.ServiceID) bool {
	return l.readyCounts[service] >= l.plan.Services[service].MinReady
}
