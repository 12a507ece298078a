package scheduler

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// maxComparedMachines bounds the machines on which a lookup without a sender is compared with those of other services.
const maxComparedMachines = 16

// suspicion collects the lookups of one service for one dependency, until they become an observed edge or prove harmless.
type suspicion struct {
	ledger.ServicePair
	firstTime              clock.Instant
	starts                 []region.Grant // that have asked, in that order
	firstOpenIndex         int            // no earlier one is still starting
	openCount, failedCount int
	isIdentified           bool
	isRepeated             bool
	isOutranked            bool // it has had a better suspect since its last start, whose lookups may be gone by now
	holdsService           bool
	isConfirmed            bool // it lasts until the ledger has its edge
	evidence               ledger.EdgeEvidence
}

// askingStart is the latest grant of an instance that has asked for a missing service.
type askingStart struct {
	generation region.Generation
	lookups    []askedService
	hasEnded   bool
}

type askedService struct {
	service    region.ServiceID
	firstTime  clock.Instant // when this node learned of it
	suspicion  *suspicion    // nil if the pair needed none
	isRepeated bool
}

// SetLookups takes the present set of a machine's lookups, from each of its heartbeats. It copies lookups, whose IDs must be within the plan.
func (s *Scheduler) SetLookups(now clock.Instant, machine region.MachineID, lookups []region.Lookup) {
	previous := s.observed.machineLookups[machine]
	if slices.Equal(previous, lookups) || !s.isObserving() {
		return
	}
	s.observed.machineLookups[machine] = slices.Clone(lookups)
	for _, lookup := range lookups {
		id := lookup.Instance
		if (!id.IsReplacement() || s.state.HasReplacement(id)) && s.state.GetPlacement(id).Machine == machine && !s.state.GetPlacement(id).IsRemoved &&
			s.isLatestGrant(lookup.Grant) && !slices.Contains(previous, lookup) {
			s.addLookup(now, lookup)
		}
	}
}

func (s *Scheduler) addLookup(now clock.Instant, lookup region.Lookup) {
	o, record := &s.observed, s.state.GetInstance(lookup.Instance)
	pair := ledger.ServicePair{Service: s.plan.GetServiceID(lookup.Instance), Dependency: lookup.Service}
	hasFailed := record.Phase == region.PhaseIdle && record.Failures > 0 // the report of an exit may precede its lookup
	if record.Phase != region.PhaseStarting && !hasFailed || !ledger.IsObservable(s.plan, pair) {
		return
	}
	start := o.askingStarts[lookup.Instance]
	if start == nil {
		start = &askingStart{generation: lookup.Generation, hasEnded: hasFailed}
		o.askingStarts[lookup.Instance] = start
	}
	index := start.findLookup(lookup.Service)
	if index < 0 {
		index, start.lookups = len(start.lookups), append(start.lookups, askedService{service: lookup.Service, firstTime: now, suspicion: s.suspectPair(now, pair)})
		if added := start.lookups[index].suspicion; added != nil {
			added.starts, added.isOutranked = append(added.starts, lookup.Grant), false
			added.openCount += int(countChange(false, !hasFailed))
			added.failedCount += int(countChange(false, hasFailed))
		}
		o.services[pair.Service].isResuming = true
	}
	start.lookups[index].isRepeated = lookup.IsRepeated
	if suspected := start.lookups[index].suspicion; suspected != nil {
		suspected.isIdentified, suspected.isRepeated = suspected.isIdentified || lookup.IsIdentified, suspected.isRepeated || lookup.IsRepeated
		s.holdAtOnce(now, suspected)
	}
	o.requestReview(now)
}

// holdAtOnce does not wait for a review, since the next pass could grant all other instances.
func (s *Scheduler) holdAtOnce(now clock.Instant, suspected *suspicion) {
	if suspected.isIdentified && !suspected.holdsService && s.mayHoldService(now, suspected) {
		suspected.holdsService, s.observed.isGraphOutdated = true, true
		s.refreshWait(suspected.Service)
	}
}

func (c *suspicion) hasMostlyFailed() bool { return 2*c.failedCount >= len(c.starts) }

func (a *askingStart) findLookup(service region.ServiceID) int {
	if a == nil {
		return -1
	}
	return slices.IndexFunc(a.lookups, func(asked askedService) bool { return asked.service == service })
}

// suspectPair returns nil if the present outage of the dependency has already decided the pair.
func (s *Scheduler) suspectPair(now clock.Instant, pair ledger.ServicePair) *suspicion {
	if edge, exists := s.state.FindObservedEdge(pair); exists && s.isOfPresentRecovery(edge) || s.observed.isRefuted[pair] {
		return nil
	}
	suspected := s.findSuspicion(pair)
	if service := &s.observed.services[pair.Service]; suspected == nil {
		suspected = &suspicion{ServicePair: pair, firstTime: now}
		service.suspicions = append(service.suspicions, suspected)
		s.observed.suspecting.Set(uint(pair.Service))
	}
	return suspected
}

func (s *Scheduler) findSuspicion(pair ledger.ServicePair) *suspicion {
	for _, suspected := range s.observed.services[pair.Service].suspicions {
		if suspected.Dependency == pair.Dependency {
			return suspected
		}
	}
	return nil
}

func (s *Scheduler) removeSuspicion(pair ledger.ServicePair) {
	service := &s.observed.services[pair.Service]
	if index := slices.Index(service.suspicions, s.findSuspicion(pair)); index >= 0 {
		s.observed.isGraphOutdated = s.observed.isGraphOutdated || service.suspicions[index].holdsService
		service.suspicions = slices.Delete(slices.Clone(service.suspicions), index, index+1) // a caller may be iterating
	}
}

// mayHoldService ends the wait for a needless lookup early, which would otherwise last a whole start.
func (s *trackedState) mayHoldService(now clock.Instant, suspected *suspicion) bool {
	return (suspected.isRepeated || suspected.hasMostlyFailed() || now.Sub(suspected.firstTime) <= s.getAskingTime(suspected.Service)) && !s.hasSoftEdge(suspected.ServicePair)
}

// hasSoftEdge includes a broken one. The manifest then says that the service asks for the dependency, and starts without it.
func (s *trackedState) hasSoftEdge(pair ledger.ServicePair) bool {
	isPair := func(edge plan.Edge) bool { return edge.From == pair.Service && edge.To == pair.Dependency }
	return slices.ContainsFunc(s.plan.Services[pair.Service].Dependencies, func(id plan.EdgeID) bool { return isPair(s.plan.Edges[id]) }) ||
		slices.ContainsFunc(s.plan.BrokenEdges, isPair)
}

// hasSucceeded reports whether the latest start has become ready, or has completed.
func hasSucceeded(record ledger.Instance) bool {
	return record.Phase.IsPastFirstReadiness() || record.Phase == region.PhaseCompleted
}

// observeOutcome takes a change of the record of an instance or a replacement.
func (s *Scheduler) observeOutcome(now clock.Instant, id region.InstanceID) {
	record, service, start := s.state.GetInstance(id), s.plan.GetServiceID(id), s.observed.askingStarts[id]
	if hasSucceeded(record) {
		s.observeSuccess(now, id, start)
	}
	if record.Phase != region.PhaseStarting {
		delete(s.observed.resumeTimes, id)
	}
	if start == nil || record.Phase == region.PhaseStarting && record.Generation == start.generation {
		return
	}
	hasFailed := record.Phase == region.PhaseIdle && record.Generation == start.generation && record.Failures > 0
	for _, asked := range start.lookups {
		if suspected := asked.suspicion; suspected != nil && !start.hasEnded {
			suspected.openCount--
			suspected.failedCount += int(countChange(false, hasFailed))
			if hasFailed {
				s.holdAtOnce(now, suspected)
			} else if hasSucceeded(record) && suspected == s.findSuspicion(suspected.ServicePair) {
				s.concludeSuspicion(now, id, suspected)
			}
		}
	}
	if start.hasEnded = true; record.Phase != region.PhaseIdle || record.Generation != start.generation {
		delete(s.observed.askingStarts, id)
	}
	s.refreshWait(service)
}

// concludeSuspicion takes an instance that has asked, and is now ready.
func (s *Scheduler) concludeSuspicion(now clock.Instant, id region.InstanceID, suspected *suspicion) {
	switch {
	case s.isMissing(suspected.Dependency):
		s.refutePair(suspected.ServicePair)
		s.resetOutranked(suspected.Dependency)
	case suspected.isRepeated && s.isLate(now, id, suspected) && s.isAttributable(suspected):
		suspected.isConfirmed = true
	case !suspected.isConfirmed:
		s.removeSuspicion(suspected.ServicePair)
	}
}

// resetOutranked has the next review compare the suspects of a dependency again, since the better one may be refuted.
func (s *Scheduler) resetOutranked(dependency region.ServiceID) {
	for id := range s.observed.suspecting.EachSet() {
		if other := s.findSuspicion(ledger.ServicePair{Service: region.ServiceID(id), Dependency: dependency}); other != nil {
			other.isOutranked = false
		}
	}
}

// getUsualDuration returns the clock time of a start of a service. A record may be far too short, so it only raises the start_estimate.
func (s *trackedState) getUsualDuration(id region.ServiceID) time.Duration {
	return s.speed.ToClock(max(s.plan.Services[id].StartEstimate, s.state.GetExpectedDuration(id)))
}

// getAskingTime returns the time within which a start that lacks a dependency is expected to ask, and then to ask again or fail.
func (s *trackedState) getAskingTime(id region.ServiceID) time.Duration {
	return s.getUsualDuration(id) / 4
}

// isLate needs less time for a process that keeps asking, than for one that may have gone on without an answer.
func (s *Scheduler) isLate(now clock.Instant, id region.InstanceID, suspected *suspicion) bool {
	delay := s.GetOverdueDelay(suspected.Service)
	if suspected.isRepeated {
		delay = min(delay, s.getUsualDuration(suspected.Service))
	}
	return now.Sub(s.getStartTime(id)) >= delay
}

// judgeSuspicions proposes the edges of a service whose asking starts are late, or have mostly failed.
func (s *Scheduler) judgeSuspicions(now clock.Instant, batch *ledger.Batch, id region.ServiceID) {
	suspicions := s.observed.services[id].suspicions
	// A process that keeps asking for one service explains its delay, and does not wait for what it has asked for once.
	isExplained := slices.ContainsFunc(suspicions, func(other *suspicion) bool { return other.isRepeated && other.isIdentified }) ||
		slices.ContainsFunc(s.state.ListObservedDependencies(id), func(edge ledger.ObservedEdge) bool {
			return edge.Evidence == ledger.EvidenceLateStart && s.isMissing(edge.Dependency)
		})
	for _, suspected := range suspicions {
		suspected.isOutranked = suspected.isOutranked || !suspected.isIdentified && s.hasBetterSuspect(suspected)
		isAttributable, hasFailed := s.isAttributable(suspected), suspected.hasMostlyFailed()
		isConclusive := hasFailed || s.hasLateStart(now, suspected)
		switch {
		case suspected.isConfirmed:
		case isConclusive && isAttributable && (suspected.isRepeated || !isExplained):
			if suspected.isConfirmed = true; hasFailed {
				suspected.evidence = ledger.EvidenceFailedStart
			}
		case suspected.openCount == 0 || isConclusive && (isAttributable || suspected.isOutranked):
			s.removeSuspicion(suspected.ServicePair)
		}
		if holdsService := suspected.isConfirmed || isAttributable && s.mayHoldService(now, suspected); holdsService != suspected.holdsService {
			suspected.holdsService, s.observed.isGraphOutdated = holdsService, true
		}
		if suspected.isConfirmed {
			s.proposeEdge(batch, suspected)
		}
	}
}

func (s *Scheduler) proposeEdge(batch *ledger.Batch, suspected *suspicion) {
	if _, exists := s.state.FindObservedEdge(suspected.ServicePair); !exists && len(s.state.ListObservedDependencies(suspected.Service)) >= ledger.MaxObservedDependencies {
		s.removeSuspicion(suspected.ServicePair)
		return
	}
	batch.ObservedEdges = append(batch.ObservedEdges, ledger.ObservedEdge{
		ServicePair: suspected.ServicePair, Evidence: suspected.evidence, IsIdentified: suspected.isIdentified,
		Ordinal: s.plan.GetOrdinal(suspected.starts[0].Instance), InstanceCount: uint32(len(suspected.starts)),
	})
}

// hasLateStart ignores the starts of silent machines, which may have ended long ago.
func (s *Scheduler) hasLateStart(now clock.Instant, suspected *suspicion) bool {
	isOpen := func(grant region.Grant) bool {
		return s.isLatestGrant(grant) && s.state.GetInstance(grant.Instance).Phase == region.PhaseStarting
	}
	for suspected.firstOpenIndex < len(suspected.starts) && !isOpen(suspected.starts[suspected.firstOpenIndex]) {
		suspected.firstOpenIndex++
	}
	for _, grant := range suspected.starts[suspected.firstOpenIndex:] {
		if s.observed.stepCount++; isOpen(grant) && s.getCondition(now, grant.Instance).isConfirmed {
			return s.isLate(now, grant.Instance, suspected)
		}
	}
	return false
}

// isAttributable intersects lookups without a sender across machines. They are the service's own if they accompany most of its starts.
func (s *Scheduler) isAttributable(suspected *suspicion) bool {
	return suspected.isIdentified || 4*suspected.openCount >= 3*int(s.services[suspected.Service].startingCount) && !suspected.isOutranked && !s.hasBetterSuspect(suspected)
}

// hasBetterSuspect reports whether each machine with the lookup also starts a service that the lookup accompanies on more machines.
func (s *Scheduler) hasBetterSuspect(suspected *suspicion) bool {
	isBetterSuspect := func(lookup region.Lookup) bool {
		if lookup.Service != suspected.Dependency {
			return false
		}
		pair := ledger.ServicePair{Service: s.plan.GetServiceID(lookup.Instance), Dependency: lookup.Service}
		edge, exists := s.state.FindObservedEdge(pair)
		other := s.findSuspicion(pair)
		return pair != suspected.ServicePair && exists && int(edge.InstanceCount) >= len(suspected.starts) || other != nil && len(other.starts) > len(suspected.starts)
	}
	return !slices.ContainsFunc(suspected.starts[max(0, len(suspected.starts)-maxComparedMachines):], func(grant region.Grant) bool {
		isGone := grant.Instance.IsReplacement() && !s.state.HasReplacement(grant.Instance)
		return isGone || !slices.ContainsFunc(s.observed.machineLookups[s.state.GetPlacement(grant.Instance).Machine], isBetterSuspect)
	})
}
