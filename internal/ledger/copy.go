package ledger

import "lumen/internal/plan"

// Copy is a snapshot that can become an independent State.
type Copy struct {
	plan     *plan.Plan
	snapshot *Snapshot
}

// CaptureCopy copies the instance records into buffer, so that the caller can take the allocation
// and the page faults before it locks the state.
func (s *State) CaptureCopy(buffer []Instance) Copy {
	rest := *s
	rest.instances = nil
	snapshot := rest.CaptureSnapshot()
	snapshot.instances = append(buffer[:0], s.instances...)
	return Copy{s.plan, snapshot}
}

// DeriveState visits every instance. It may run on another goroutine, once.
func (c Copy) DeriveState() *State { return deriveState(c.plan, c.snapshot.records) }
