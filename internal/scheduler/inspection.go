package scheduler

import (
	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Reservations is an immutable summary of what the scheduler reserves.
type Reservations struct {
	// Demands has, by domain, the power above the idle draw at which every order of starts fits.
	Demands  []region.Milliwatts
	included *bitset.BitSet
	outlook  *outlook
	domains  []*tightDomain // only their late reserves are constant
}

// CaptureReservations takes constant time.
func (s *reservationState) CaptureReservations() Reservations {
	captured := Reservations{Demands: s.reservations.demands}
	if s.reservations.isBinding() {
		captured.included, captured.outlook, captured.domains = s.reservations.included, s.reservations.outlook, s.reservations.domains
	}
	return captured
}

// IsLeftOut is Scheduler.IsLeftOut at the time of the capture, without the instances that wait for a lost machine.
func (r Reservations) IsLeftOut(id region.InstanceID) bool {
	return r.included != nil && !r.included.Test(uint(id)) && (r.outlook == nil || !r.outlook.isExcused.Test(uint(id)))
}

// GetLateReserve returns the power that a domain keeps for the min_ready of services that wait for lost machines.
func (r Reservations) GetLateReserve(domain region.DomainID) region.Milliwatts {
	if r.domains == nil || r.domains[domain] == nil {
		return 0
	}
	return r.domains[domain].late.steady + r.domains[domain].late.getSurge(priorityCount-1)
}

// SplitStartWatts returns the part of start_watts that an instance gives back, and the part that it keeps.
func SplitStartWatts(service *plan.Service) (surge, steady region.Milliwatts) {
	return getSurgeWatts(service), service.GetSteadyWatts()
}

// ComputeDrainSeconds returns the time that work takes at full use of capacity, of which steady is
// used up by the end.
func ComputeDrainSeconds(work, steady, capacity float64) float64 {
	return (&demand{work: work, steady: steady}).computeDrainSeconds(capacity)
}
