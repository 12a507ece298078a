package ipc

import "lumen.example/lumen.git/internal/base/region"

// GetRemainingDuration returns the duration of a preparation, or what is left of a start after its preparation in this boot.
func (t *Table) GetRemainingDuration(id region.InstanceID) Nanoseconds {
	duration := t.GetInstance(id).StartDuration
	if id != id.Original() || duration == Never || t.GetState(id.PreparationID()).Phase != region.PhaseCompleted {
		return duration
	}
	return max(0, duration-t.preparations[id].StartDuration)
}
