package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// reviewInterval is the scenario time between two reviews. Each instance that one visits adds blockageStepDelay.
const reviewInterval = time.Second

// observation finds the dependencies that the manifest lacks, and acts on them (journal/observed-edges.md).
//
// A lookup raises a suspicion, which only the leader knows. A late or failed start turns that into an observed edge of the
// ledger. An instance that becomes ready without the dependency refutes either.
type observation struct {
	machineLookups [][]region.Lookup
	askingStarts   map[region.InstanceID]*askingStart
	services       []observedService
	// isRefuted has the pairs that restrict nothing until their dependency is ready. dueDrops also leave the ledger.
	isRefuted, dueDrops map[ledger.ServicePair]bool
	suspecting          bitset.BitSet                       // by service: it may have suspicions
	resumeTimes         map[region.InstanceID]clock.Instant // see renewOverdueTimer
	// gainCount rises when a service becomes ready, which may be what a start without evidence lacked. One in a crash loop does not count.
	gainCount int

	isGraphOutdated bool
	cyclicEdges     *bitset.BitSet                   // by edge; nil until isOnObservedCycle needs it
	priorities      []int                            // the result of computeAdmissionPriorities; nil until isUrgentRestart needs it
	waiters         map[resourceID]region.InstanceID // the last instance that a pass could not fit

	reviewTime, nextReviewTime clock.Instant // when one is due; the earliest that a change can cause
	stepCount                  int           // of the present review
	hasWaiter                  *bool         // the result of hasCapacityWaiter in it, or nil
}

type observedService struct {
	suspicions []*suspicion
	isWaiting  bool // its gate is closed, whatever the ledger says
	// isResuming means that it may have premature starts or failures, whose dependency has become ready.
	isResuming bool
	hasResumed bool // a premature start of it has become ready since then
	serviceTimers
}

// serviceTimers is the part of observedService that outlasts a plan change.
type serviceTimers struct {
	isReady bool
	// The service last ceased to be ready at lossTime, and last became so at readyTime. Each is 0 if this node has not seen that.
	lossTime, readyTime clock.Instant
	trials
	yields
	blindRetries
}

func newObservation(state *ledger.State) observation {
	compiled := state.Plan()
	o := observation{
		machineLookups: make([][]region.Lookup, len(compiled.Machines)), askingStarts: map[region.InstanceID]*askingStart{},
		services: make([]observedService, len(compiled.Services)), isRefuted: map[ledger.ServicePair]bool{}, dueDrops: map[ledger.ServicePair]bool{},
		isGraphOutdated: true, waiters: map[resourceID]region.InstanceID{}, resumeTimes: map[region.InstanceID]clock.Instant{},
	}
	for id := range region.ServiceID(len(o.services)) {
		o.services[id].isReady = state.ReadySet().IsServiceReady(id)
	}
	return o
}

func (o *observation) requestReview(now clock.Instant) {
	o.reviewTime = min(o.reviewTime, max(now, o.nextReviewTime))
}

func (s *trackedState) isObserving() bool { return s.IsInferenceEnabled(ledger.InferenceObservedEdges) }

func (s *trackedState) isMissing(id region.ServiceID) bool {
	return !s.state.ReadySet().IsServiceReady(id)
}

func (s *trackedState) isOfPresentRecovery(edge ledger.ObservedEdge) bool {
	return edge.Index >= s.state.RecoveryStart().Index
}

// observeEvidence precedes observeGates.
func (s *Scheduler) observeEvidence(now clock.Instant, changes *ledger.Changes) {
	o := &s.observed
	o.requestReview(now)
	for _, id := range changes.Services {
		s.observeAvailability(now, id)
	}
	for _, edge := range changes.ObservedEdges {
		s.removeSuspicion(edge.ServicePair)
		delete(o.isRefuted, edge.ServicePair)
		delete(o.dueDrops, edge.ServicePair)
		o.services[edge.Service].isResuming = true
		s.discardUnfinishedSamples(edge.Service)
		s.refreshWait(edge.Service)
	}
	for _, pair := range changes.DroppedEdges {
		delete(o.dueDrops, pair)
		s.refreshWait(pair.Service)
	}
	for _, ids := range [][]region.InstanceID{changes.Instances, changes.Replacements} {
		for _, id := range ids {
			if !s.plan.Instances[id.Original()].IsRemoved {
				s.observeGrant(id)
				s.observeOutcome(now, id)
			}
		}
	}
	if changes.InferencesChanged {
		s.resetEvidence()
	}
	if len(changes.ObservedEdges)+len(changes.DroppedEdges) > 0 || changes.InferencesChanged {
		s.outdateGraphs(now)
	}
}

// outdateGraphs follows a change of the observed edges that are in force.
func (s *Scheduler) outdateGraphs(now clock.Instant) {
	s.observed.isGraphOutdated, s.observed.cyclicEdges, s.observed.priorities = true, nil, nil
	s.softEdges.markWaitingUnchecked()
	s.outdatePriorities(now)
}

// resetEvidence forgets all that the ledger does not store. Heartbeats repeat the lookups.
func (s *Scheduler) resetEvidence() {
	o := &s.observed
	clear(o.machineLookups)
	clear(o.askingStarts)
	for _, id := range s.plan.Order {
		o.services[id].suspicions, o.services[id].yields = nil, yields{}
		s.refreshWait(id)
	}
}

// observeAvailability takes a service that may have become ready, or have ceased to be.
func (s *Scheduler) observeAvailability(now clock.Instant, id region.ServiceID) {
	o, target := &s.observed, &s.observed.services[id]
	if target.isReady != s.isMissing(id) {
		return
	}
	if target.isReady = !target.isReady; target.isReady {
		s.countGain(id)
		target.readyTime = now
		maps.DeleteFunc(o.isRefuted, func(pair ledger.ServicePair, _ bool) bool { return pair.Dependency == id && !o.dueDrops[pair] })
	} else {
		target.lossTime = now
	}
	for _, edge := range s.state.ListObservedEdges() {
		if edge.Dependency != id {
			continue
		}
		if target.isReady && s.isObserving() {
			s.resumeService(now, edge)
		}
		s.refreshWait(edge.Service)
	}
	for dependent := range o.suspecting.EachSet() {
		if s.findSuspicion(ledger.ServicePair{Service: region.ServiceID(dependent), Dependency: id}) != nil {
			s.refreshWait(region.ServiceID(dependent))
		}
	}
}

// observeSuccess refutes the observed edges whose dependency has been missing during the whole start of a ready instance. start may be nil.
func (s *Scheduler) observeSuccess(now clock.Instant, id region.InstanceID, start *askingStart) {
	o, serviceID := &s.observed, s.plan.GetServiceID(id)
	service := &o.services[serviceID]
	s.observeRecovery(id)
	if service.roundCount > 0 && now.Sub(s.getStartTime(id)) < s.GetOverdueDelay(serviceID) {
		service.roundCount = 0 // it is not merely slow
	}
	if service.isYielding && s.state.ReadySet().CountReady(serviceID) > 0 {
		service.isYielding = false
		s.refreshWait(serviceID)
	}
	for _, edge := range s.state.ListObservedDependencies(serviceID) {
		index := start.findLookup(edge.Dependency)
		switch {
		case edge.Evidence == ledger.EvidenceLateStart && s.isOfPresentRecovery(edge) && s.hasStoppedAsking(now, id, edge.Dependency):
			o.dueDrops[edge.ServicePair] = true // it went on without an answer
			s.refutePair(edge.ServicePair)
		case !s.isMissing(edge.Dependency):
			service.hasResumed = service.hasResumed || s.hasPreceded(id, edge.Dependency)
		case index >= 0 || s.getStartTime(id) > o.services[edge.Dependency].lossTime:
			// A process that kept asking may have found the first instances of a dependency that is still below min_ready.
			if index < 0 || !start.lookups[index].isRepeated || s.state.ReadySet().CountReady(edge.Dependency) == 0 {
				o.dueDrops[edge.ServicePair] = true
			}
			s.refutePair(edge.ServicePair)
		}
	}
}

func (s *Scheduler) refutePair(pair ledger.ServicePair) {
	s.observed.isRefuted[pair] = true
	s.removeSuspicion(pair)
	s.refreshWait(pair.Service)
}

// reviewEvidence adds the edges, preemptions and excuses that are due to batch, and begins the trials.
func (s *Scheduler) reviewEvidence(now clock.Instant, batch *ledger.Batch) {
	o := &s.observed
	if now < o.reviewTime {
		return
	}
	o.reviewTime, o.stepCount, o.hasWaiter = clock.Never, 0, nil
	if !s.isObserving() {
		return
	}
	batch.DroppedEdges = slices.SortedFunc(maps.Keys(o.dueDrops), ledger.ServicePair.Compare)
	maps.DeleteFunc(o.waiters, func(resource resourceID, id region.InstanceID) bool { return !s.awaitsResource(id, resource) })
	progress, needsReview := &progressSearch{scheduler: s, now: now}, false
	for _, id := range s.plan.Order {
		service := &o.services[id]
		if len(service.suspicions) > 0 {
			s.judgeSuspicions(now, batch, id)
			s.refreshWait(id)
			o.suspecting.SetTo(uint(id), len(service.suspicions) > 0)
		}
		s.updateTrials(now, id, progress)
		if service.isResuming {
			s.restartPrematureStarts(now, batch, id)
		}
		s.yieldStarts(now, batch, id)
		mayRetry := s.retryFailedService(now, batch, id)
		needsReview = needsReview || mayRetry || len(service.suspicions) > 0 || service.waitStart != 0 || service.isWaiting && s.services[id].startingCount > 0 ||
			service.isResuming || s.services[id].overdueCount > 0
	}
	o.nextReviewTime = now.Add(max(minPassInterval, s.speed.ToClock(reviewInterval)) + blockageStepDelay*time.Duration(o.stepCount+len(s.plan.Order)))
	if needsReview {
		o.reviewTime = o.nextReviewTime
	}
}

// listAllInstances returns the declared instances of a service and its replacements, and counts them as steps of the review.
func (s *Scheduler) listAllInstances(id region.ServiceID) []region.InstanceID {
	instances := append(slices.Clip(s.plan.Services[id].Instances), s.state.ListServiceReplacements(id)...)
	s.observed.stepCount += len(instances)
	return instances
}
