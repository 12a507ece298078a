package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// NoteProcesses tells successor where the instances may run. It is valid until the next entry.
func (s *State) NoteProcesses(successor *plan.Successor) {
	successor.NoteProcesses(s.mayHaveProcess, func(declared, former region.InstanceID) bool {
		predecessor, exists := s.findAwaitedPredecessor(declared)
		return exists && predecessor == former
	})
}

// inheritDirectoryRecords keeps a prepare command and a oneshot from running again in this boot, in the data
// directory of an instance that next adds.
func (r *records) inheritDirectoryRecords(next *plan.Plan, id region.InstanceID) {
	for _, user := range next.ListDirectoryUsers(id) {
		if r.GetPreparation(id) == PreparationPending && r.GetPreparation(user) != PreparationPending {
			r.preparations.states[id] = PreparationSkipped
		}
		passCompletion(&r.instances[id], &r.instances[user])
	}
}

// inheritLateCompletion is inheritDirectoryRecords for a oneshot that was still running at the activation.
func (s *State) inheritLateCompletion(id region.InstanceID) {
	if !s.HasRules(Version3) || s.plan.Instances[id].IsRemoved {
		return
	}
	for _, user := range s.plan.ListDirectoryUsers(id) {
		if heir, former := s.instances[id], s.instances[user]; passCompletion(&heir, &former) {
			s.setInstance(user, former)
			s.setInstance(id, heir)
		}
	}
}

func passCompletion(heir, former *Instance) (isPassed bool) {
	isPassed = heir.Phase == region.PhaseIdle && former.Phase == region.PhaseCompleted
	if isPassed {
		heir.Phase, heir.Generation, former.Phase = region.PhaseCompleted, max(heir.Generation, former.Generation), region.PhaseIdle
	}
	return isPassed
}
