package drill

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
	"lumen.example/lumen.git/internal/rehearsal/truth"
)

// modelTickInterval is the longest delay of an effect of the scenario's true dependencies, capacities and watts.
const modelTickInterval = 5 * time.Millisecond

// sendModelTicks advances the models through the pipe, so that no earlier message can still be on its way.
func (d *Drill) sendModelTicks() {
	for clock.Sleep(d.ctx, modelTickInterval) {
		d.monitor.pipe.Send(ipc.Header{Kind: ipc.KindTick}, nil)
	}
}

// getProgressTime returns the last time at which a start did work that the scenario's durations do not foresee, or 0.
func (m *monitor) getProgressTime() clock.Instant {
	m.instanceMutex.Lock()
	defer m.instanceMutex.Unlock()
	if m.instances.starts == nil {
		return 0
	}
	return m.instances.starts.GetProgressTime(clock.Now())
}

func (t *instanceTracker) launchModelled(now clock.Instant, grant region.Grant) {
	if !t.starts.Launch(now, grant.Instance, t.plan.GetServiceID(grant.Instance), time.Duration(t.table.GetRemainingDuration(grant.Instance))) {
		t.table.GetInstance(grant.Instance).SetOutcome(grant.Generation, false)
	}
}

// applyEffects passes what the model has decided by now to the attempts, which poll the table.
func (t *instanceTracker) applyEffects(now clock.Instant) {
	if t.starts == nil {
		return
	}
	for effect, exists := t.starts.PopEffect(now); exists; effect, exists = t.starts.PopEffect(now) {
		switch effect.Kind {
		case truth.FinishStart, truth.FailStart:
			t.table.GetInstance(effect.Instance).SetOutcome(t.table.GetState(effect.Instance).Generation, effect.Kind == truth.FailStart)
		case truth.SendLookup:
			index := slices.Index(t.lookups[t.plan.GetServiceID(effect.Instance)], effect.Service)
			t.table.GetInstance(effect.Instance).DueLookups.Or(1 << (index % 64))
		case truth.BeginCollapse, truth.EndCollapse:
			t.record(effect.ToCollapseEvent(now))
			if t.table.Services[effect.Service].MayFailProbes {
				t.setServiceProbes(now, effect.Service, effect.Kind == truth.BeginCollapse)
			}
		}
	}
}

// setServiceProbes makes the attempts of a service fail their probes, or pass them again.
func (t *instanceTracker) setServiceProbes(now clock.Instant, service region.ServiceID, fails bool) {
	t.table.Services[service].FailsProbes.Store(fails)
	instances := slices.Clone(t.plan.ListServiceInstances(service))
	for id := range t.hosts {
		instances = append(instances, id) // a replacement of another service records nothing
	}
	for _, id := range instances {
		for _, attempt := range *t.live.Get(id) {
			t.recordProbeResult(now, attempt)
		}
	}
}
