package drill

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

// applyPreparationPhase is applyPhase for a prepare command.
func (t *instanceTracker) applyPreparationPhase(now clock.Instant, state region.InstanceState, pid int) {
	switch attempt := t.findAttempt(state.Grant); {
	case state.Phase == region.PhaseStarting:
		t.preparations[state.Instance] = &liveAttempt{grant: state.Grant, pid: pid, startTime: now}
		t.recordPreparationEvent(now, history.PreparationStart, state.Grant)
	case attempt == nil || state.Phase.IsOpen():
		return
	default:
		delete(t.preparations, state.Instance)
		t.recordPreparationEvent(now, history.PreparationExit, state.Grant)
	}
	if t.table != nil {
		t.table.SetState(state, t.plan.Instances[state.Instance.Original()].Machine, ipc.Nanoseconds(now))
	}
}

// cutPreparation also undoes the effect of a preparation that has succeeded.
func (t *instanceTracker) cutPreparation(now clock.Instant, instance region.InstanceID) {
	if instance.IsReplacement() {
		return
	}
	id := instance.PreparationID()
	if attempt := t.preparations[id]; attempt != nil {
		t.applyPreparationPhase(now, region.InstanceState{Grant: attempt.grant, Phase: region.PhaseExited}, 0)
	}
	if t.table != nil && t.table.GetState(id).Phase != region.PhaseIdle {
		t.table.SetState(region.InstanceState{Grant: region.Grant{Instance: id}}, t.plan.Instances[id.Original()].Machine, ipc.Nanoseconds(now))
	}
}

func (t *instanceTracker) recordPreparationEvent(now clock.Instant, kind history.Kind, grant region.Grant) {
	grant.Instance = grant.Instance.Original()
	t.recordEvent(now, kind, &liveAttempt{grant: grant, machine: t.plan.Instances[grant.Instance].Machine})
}
