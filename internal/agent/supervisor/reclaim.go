package supervisor

import (
	"maps"
	"os"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// IsSameInstance compares what names a data directory. A plan may reuse the ID of a removed instance for another.
func (s Spec) IsSameInstance(other Spec) bool {
	return strings.EqualFold(s.ServiceName, other.ServiceName) && s.Port == other.Port
}

// forgetReclaimed drops what is known of each ended instance whose ID no longer means what it did in former.
// The caller holds the mutex.
func (s *Supervisor) forgetReclaimed(former map[region.InstanceID]Spec) {
	callerCount := len(s.observedCallers)
	for id, formerSpec := range former {
		if spec, exists := s.getSpecs()[id]; exists && spec.IsSameInstance(formerSpec) {
			continue
		}
		delete(s.observedCallers, id)
		s.forgetAttempt(id)
		if !id.IsReplacement() {
			s.forgetAttempt(id.PreparationID())
		}
	}
	if len(s.observedCallers) < callerCount {
		s.saveObservedCallers()
	}
}

func (s *Supervisor) forgetAttempt(id region.InstanceID) {
	if a := s.attempts[id]; a != nil && (!hasFired(a.finished) || a.record.Phase.IsOpen()) {
		return
	}
	delete(s.attempts, id)
	s.deleteSavedState(id)
	s.diagnosisMutex.Lock()
	defer s.diagnosisMutex.Unlock()
	delete(s.diagnoses, id)
}

func (s *Supervisor) deleteSavedState(id region.InstanceID) {
	deletion := savedState{record: record{Instance: id}, isDeleted: true}
	s.stateFiles.putLast(id, deletion)
	s.holder.states.putLast(id, deletion)
}

// deleteReclaimedStates removes from states the closed grants of former instances, which an earlier agent did not live
// to delete. A grant of a later plan than that of the specs stays, so that the agent fetches that plan.
func (s *Supervisor) deleteReclaimedStates(states map[region.InstanceID]savedState) {
	maps.DeleteFunc(states, func(id region.InstanceID, state savedState) bool {
		// Only a completion makes the ledger take a closed replacement back, and it still has one that is valid.
		isHarmless := id.IsReplacement() && state.record.Phase != region.PhaseCompleted
		if isHarmless || state.record.Phase.IsOpen() || state.record.Generation >= s.config.BaseGeneration {
			return false
		}
		if state.spec == nil {
			state.spec = s.readSettings(state.record)
		}
		spec, exists := s.getSpecs()[id.Original()]
		isReclaimed := id.IsReplacement() || !exists || state.spec != nil && !spec.IsSameInstance(*state.spec)
		if isReclaimed {
			s.deleteSavedState(id)
		}
		return isReclaimed
	})
}

// removeStateFiles removes the record last, because the next agent finds the others through it.
func (p instancePaths) removeStateFiles() {
	_, _, _, _ = os.Remove(p.success), os.Remove(p.getNotification()), os.Remove(p.getSettings()), os.Remove(p.record)
}
