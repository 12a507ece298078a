package scheduler

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// refreshSilence updates isSilent for one instance. The steady draw of a silent instance must not be lent to
// the surge of an earlier one: its machine may only be cut off, and the instance still running.
func (r *reservations) refreshSilence(id region.InstanceID) {
	if !r.isBinding() {
		return
	}
	compiled := r.state.Plan()
	placement := compiled.Instances[id]
	isSilent := r.state.GetInstance(id).Phase.IsOpen() && !r.state.ReadySet().IsConfirmed(placement.Machine) && !r.state.IsSilentSinceOutage(placement.Machine) &&
		!r.outlook.hasYielded(placement.Machine)
	change := countChange(r.isSilent.Test(uint(id)), isSilent)
	if change == 0 {
		return
	}
	r.isSilent.SetTo(uint(id), isSilent)
	steady := compiled.GetService(id).GetSteadyWatts() * region.Milliwatts(change)
	for _, domainID := range compiled.GetDomainPath(placement.Machine) {
		domain := r.domains[domainID]
		if domain == nil {
			continue
		}
		domain.lastRefused = steadyRequest{}
		if !r.included.Test(uint(id)) {
			domain.spare -= steady
			continue
		}
		index := domain.findUnit(r.getRank(id, placement.Service))
		domain.units[index].silentCount += change
		domain.blocks[index/blockSize].silent += steady
	}
}

// observeRecovery follows the first reboot after an outage, which shows that the silent machines have lost power.
func (s *reservationState) observeRecovery(now clock.Instant) {
	if r, index := s.reservations, s.state.RecoveryStart().Index; index != r.recoveryIndex {
		r.recoveryIndex = index
		if s.yield.hasOccurred || r.isBinding() && (r.outlook != nil || r.formerDraws != nil) { // what ran has lost its power
			s.yield.hasOccurred, s.rebuildTime = s.yield.machines.Any(), now
		}
		for id := range r.isSilent.Clone().EachSet() {
			r.refreshSilence(region.InstanceID(id))
		}
	}
}
