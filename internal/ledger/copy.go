package ledger

import (
	"maps"
	"slices"
	"weak"
)

// Clone returns an independent State. It copies the instance records into buffer, so that the caller can
// take the allocation and the page faults before it locks the state.
func (s *State) Clone(buffer []Instance) *State {
	clone := *s
	clone.instances = nil
	clone.records = clone.CaptureSnapshot().records
	clone.instances = append(buffer[:0], s.instances...)
	clone.usage, clone.ready, clone.services = s.usage.clone(), s.ready.Clone(), slices.Clone(s.services)
	clone.stops.pendingCounts, clone.stoppingCounts = slices.Clone(s.stops.pendingCounts), slices.Clone(s.stoppingCounts)
	clone.replacementIndex = replacementIndex{maps.Clone(s.replacementIndex.byMachine), maps.Clone(s.replacementIndex.byService)}
	clone.touchedServices, clone.changes, clone.getSuccessor = nil, Changes{}, nil
	return &clone
}

// GetSharedCopy is Clone for callers that only read, of which a plan change has three. They share one copy for each entry.
func (s *State) GetSharedCopy() *State {
	copied := s.sharedCopy.Value()
	if copied == nil || copied.index != s.index {
		copied = s.Clone(nil)
		s.sharedCopy = weak.Make(copied)
	}
	return copied
}

// GetSharedSnapshot is CaptureSnapshot with the records of GetSharedCopy.
func (s *State) GetSharedSnapshot() *Snapshot { return &Snapshot{s.GetSharedCopy().records} }

func (u *usage) clone() usage {
	return usage{
		u.plan, slices.Clone(u.draw), slices.Clone(u.freedIdle), slices.Clone(u.machineStarts), slices.Clone(u.machineWarmups),
		slices.Clone(u.serviceStarts), slices.Clone(u.dependentCounts),
		u.limits, u.maxReplacementWatts,
	}
}
