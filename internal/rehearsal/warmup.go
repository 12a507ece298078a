package rehearsal

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// warmupQueue dates each ProcessWarm no later than its definition does: warmup after the ready event.
// On a loaded host a process may record it after its agent's timer has rightly released the power.
type warmupQueue struct {
	layout *topology.Topology
	speed  clock.Speed
	due    clock.Queue[history.Event]
	// surging holds the generation of each live process whose warmup has not ended.
	surging map[instanceName]region.Generation
}

// instanceName is stable across plan versions, which a topology's instance ID is not.
type instanceName struct {
	service region.ServiceID
	ordinal region.InstanceIndex
}

// observeEvent reports whether to keep the event: false for the end of a warmup that has ended already.
func (q *warmupQueue) observeEvent(event *history.Event) bool {
	if event.Kind > history.ProcessExit || int(event.Service) >= len(q.layout.Services) {
		return true
	}
	warmup := q.layout.FindProcessVersion(event).Services[event.Service].Warmup
	if warmup == 0 {
		return true
	}
	id := instanceName{event.Service, event.Index}
	switch {
	case event.Kind == history.ProcessStart:
		q.surging[id] = event.Generation
	case q.surging[id] != event.Generation:
		return event.Kind != history.ProcessWarm
	case event.Kind == history.ProcessReady:
		warm := *event
		warm.Kind, warm.Time = history.ProcessWarm, event.Time.Add(q.speed.ToClock(warmup))
		q.due.Push(warm.Time, warm)
	case event.Kind == history.ProcessWarm, event.Kind == history.ProcessExit:
		delete(q.surging, id)
	}
	return true
}
