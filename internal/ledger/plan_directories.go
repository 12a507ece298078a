package ledger

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// BuildProcessFilter returns a function that reports whether an instance has an open grant or preparation.
// It is valid until the next entry.
func (s *State) BuildProcessFilter() func(region.InstanceID) bool { return s.mayHaveProcess }

// CheckDirectoriesKept fails if next gives another data directory to an instance that may have a process.
func (s *State) CheckDirectoriesKept(next *plan.Plan) error {
	for _, id := range plan.ListDirectoryChanges(s.plan, next) {
		if s.mayHaveProcess(id) {
			return fmt.Errorf("the change gives %s another data directory while it may run; repeat the command, or run lumen stop %[1]s first", s.plan.FormatInstance(id))
		}
	}
	return nil
}

// inheritDirectoryRecords keeps a prepare command and a oneshot from running again in this boot, in the data
// directory of an instance that next adds.
func (r *records) inheritDirectoryRecords(next *plan.Plan, id region.InstanceID) {
	for _, user := range next.ListDirectoryUsers(id) {
		if r.GetPreparation(id) == PreparationPending && r.GetPreparation(user) != PreparationPending {
			r.preparations.states[id] = PreparationSkipped
		}
		if heir, former := &r.instances[id], &r.instances[user]; heir.Phase == region.PhaseIdle && former.Phase == region.PhaseCompleted {
			heir.Phase, heir.Generation, former.Phase = region.PhaseCompleted, max(heir.Generation, former.Generation), region.PhaseIdle
		}
	}
}
