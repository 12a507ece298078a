// Package scheduler chooses the next wave from the ledger's state. It only proposes: the ledger
// checks each grant again. It is deterministic and does no I/O.
//
// All of its state is derived from the ledger and the local clock. Followers keep it current, so
// a new leader grants without replanning.
package scheduler

import (
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
)

// Config holds the scheduler's settings.
type Config struct {
	// Speed scales the manifest's durations and the retry backoff.
	Speed  clock.Speed
	Policy Policy
	// IsUntimed marks a run whose durations are not realistic. They stay out of the ledger, and nothing is replaced.
	IsUntimed bool
	// DisabledInferences stay off whatever the ledger says. A rehearsal sets them to get a reference.
	DisabledInferences ledger.Inferences
}

// Scheduler combines its parts into passes. The embedded parts share one trackedState, and use neither
// each other nor the Scheduler. It is not safe for concurrent use.
type Scheduler struct {
	*trackedState
	rankedStarts
	admissionState
	durationSampler

	softEdges    *softEdges
	retries      retries
	preemption   preemption
	replacer     replacer
	callerRounds callerRounds
	preparer     *preparer
	observed     observation

	lateness lateness
	windows  windows

	parking       parking
	keptStarts    keptStarts
	backlogs      bitset.BitSet // by machine; see SetLaunchBacklog
	outdatedGates bitset.BitSet // by service; empty between entries

	wave      wave
	needsPass bool
	pacing    pacing
}

// New returns a scheduler for state. Every later change of state must be passed to Observe.
func New(now clock.Instant, state *ledger.State, config Config) *Scheduler {
	compiled, tracked := state.Plan(), newTrackedState(state, config)
	s := &Scheduler{
		trackedState:    tracked,
		rankedStarts:    rankedStarts{trackedState: tracked, machineOrder: machineOrder{trackedState: tracked, firstRank: unranked}},
		admissionState:  newAdmissionState(tracked),
		durationSampler: durationSampler{trackedState: tracked, samples: make([]durationSample, len(compiled.Services))},

		parking:    parking{hasParked: make([]bool, len(compiled.Machines)), machines: make([]parkedInstances, len(compiled.Machines))},
		wave:       wave{trial: state.NewTrial(), overdueWaiters: map[region.DomainID]overdueWaiter{}},
		retries:    retries{resets: newFailureResets()},
		replacer:   newReplacer(state),
		lateness:   newLateness(now, tracked),
		windows:    newWindows(compiled),
		needsPass:  true,
		observed:   newObservation(state),
		preemption: newPreemption(state),
		pacing:     newPacing(compiled, config.Speed),
	}
	// These three visit every instance, and only read the state.
	var builders sync.WaitGroup
	builders.Go(s.loadDemands)
	builders.Go(func() {
		s.planDemands = newPlanDemands(state)
		s.bottleneck = s.planDemands.findBottleneck(state)
	})
	s.candidates = newCandidates(compiled)
	builders.Wait()
	s.softEdges = newSoftEdges(state, config.Speed)
	s.silence.FollowPlan(now, state, config.Speed)
	s.preparer = newPreparer(s)
	s.ranker = s.newRanker(config.Policy)
	for _, service := range sortByPriority(compiled, sortByRemainingPath(compiled)) {
		s.refreshWait(service)
		s.updateGate(service)
		if compiled.Services[service].StartTogether != manifest.TogetherNone {
			s.groups = append(s.groups, service)
			s.services[service].exceedsMachineLimits = s.exceedsMachineLimits(service)
		}
	}
	for service := range compiled.Services {
		for _, id := range compiled.Services[service].Instances {
			s.observeInstance(now, id)
		}
	}
	s.observeAllReplacements(now)
	s.loadWindows(now)
	s.updateAdmittedSet(now)
	s.softEdges.updateTimers(now)
	return s
}

// Observe takes the changes of one applied entry.
func (s *Scheduler) Observe(now clock.Instant, changes *ledger.Changes) {
	s.observeWindows(now, changes)
	for id := range ledger.PrefetchInstances(s.state, changes.Instances, s.instances) {
		// A removed instance has no slot among the candidates, and counts toward no service.
		if !s.plan.Instances[id].IsRemoved {
			s.observeRecord(now, id)
		}
		s.unparkMachine(s.plan.Instances[id].Machine)
	}
	for _, rejected := range changes.Rejected {
		if !s.plan.Instances[rejected.Instance].IsRemoved {
			s.withdrawProposal(rejected.Instance)
		}
		s.unparkMachine(s.plan.Instances[rejected.Instance].Machine)
	}
	if changes.TermStarted {
		// This node's last wave has either been applied by now, or never will be.
		for _, id := range s.wave.instances {
			s.withdrawProposal(id)
			s.unparkMachine(s.plan.Instances[id].Machine)
		}
		s.wave.instances = nil
	}
	for _, machine := range slices.Concat(changes.Confirmations, changes.Unpowered) {
		for id := range ledger.PrefetchInstances(s.state, s.plan.Machines[machine].Instances, s.instances) {
			s.observeInstance(now, id)
		}
	}
	for _, machine := range changes.Grantable {
		s.unparkMachine(machine)
	}
	s.observePreparations(now, changes)
	s.observeSilence(now, changes)
	s.observeReplacements(now, changes)
	s.observeEarlyExits(now, changes.EarlyExits)
	s.observeEvidence(now, changes)
	s.observeGates(changes)
	s.observeLosses(changes)
	s.observeCapacity(now, changes)
	if changes.GenerationRaised {
		s.resumeAfterGeneration(now)
	}
	s.softEdges.observe(now, changes)
	s.expireTimers(now)
	if now.Add(-followerUpdateLag) >= s.updateTime {
		s.updateAdmittedSet(now)
	}
	s.needsPass = true
}

func (s *Scheduler) observeGates(changes *ledger.Changes) {
	if changes.ModeChanged {
		for _, service := range s.plan.Order {
			s.updateGate(service)
			s.softEdges.markOutdated(service)
		}
	}
	for _, target := range changes.Services {
		for _, edge := range s.plan.Services[target].Dependents {
			s.outdatedGates.Set(uint(s.plan.Edges[edge].From))
		}
	}
	for _, id := range changes.Waivers {
		edge := s.plan.Edges[id]
		s.outdatedGates.Set(uint(edge.From))
		if edge.MachineScope && s.state.GetWaiver(id) != ledger.NotWaived {
			for _, instance := range s.plan.Services[edge.From].Instances {
				s.unparkMachine(s.plan.Instances[instance].Machine)
			}
		}
	}
	// A gate is checked once, however many of its edges the entry changed.
	for service := range s.outdatedGates.EachSet() {
		s.updateGate(region.ServiceID(service))
	}
	s.outdatedGates.ClearAll()
}

func (s *Scheduler) updateGate(service region.ServiceID) {
	isOpen := !s.observed.services[service].isWaiting && s.state.CheckGate(service).Reason == ledger.ReasonNone
	if isOpen && !s.services[service].isGateOpen {
		s.ranker.observeOpenGate(service)
		s.pacing.noteOpenGate()
	}
	s.replacer.observeGate(service)
	s.services[service].isGateOpen = isOpen
	s.refreshEligibility(service)
}

func (s *Scheduler) expireTimers(now clock.Instant) {
	s.expireSilence(now)
	s.expireYield(now)
	s.expireOverdueTimers(now)
	s.expirePreparationTimers(now)
	s.expireBackoffs(now)
	s.expireResetTimers(now)
	s.softEdges.updateTimers(now)
}

// FillBatch adds a wave, replacements, preemptions, waivers and a new generation to batch, as far as each is due. It must not
// be called again before batch, or the first batch of a later term, has been observed.
func (s *Scheduler) FillBatch(now clock.Instant, batch *ledger.Batch) {
	s.expireTimers(now)
	if now >= s.updateTime {
		s.updateAdmittedSet(now)
	}
	s.reviewWindows(now, batch)
	s.decideReplacements(now)
	defer func() { batch.Replacements = s.replacer.commands }()
	postponesWave := s.endYieldPlacement(now)
	if postponesWave {
		return
	}
	s.softEdges.updateTimers(now)
	batch.FailureResets = s.retries.resets.listDue()
	batch.Waivers, batch.LocalWaivers = s.softEdges.listDueWaivers(now, &progressSearch{scheduler: s, now: now})
	if now >= s.retries.getGenerationDeadline() {
		// The wave follows in the next batch, when the reissued instances can compete for it.
		batch.Generation = s.state.Generation() + 1
		return
	}
	s.updateStartOrder(now)
	// A preemption is judged by the state before any further grant.
	batch.Preemptions = s.listDuePreemptions(now)
	if len(batch.Preemptions) == 0 && now >= s.getPassDeadline() {
		s.needsPass, batch.Durations = false, s.listNewDurations()
		batch.Wave = ledger.Wave{Generation: s.state.Generation(), Instances: s.chooseWave(now)}
		batch.Preparations = s.preparer.listProposed()
	}
	s.reviewEvidence(now, batch)
}

// GetDeadline returns when FillBatch may have something to add without a change of the ledger.
func (s *Scheduler) GetDeadline() clock.Instant {
	return min(s.getPassDeadline(), s.getReviewDeadline(), s.overdueTimes.GetDeadline(), s.retries.backoffs.GetDeadline(), s.retries.resets.getDeadline(),
		s.retries.getGenerationDeadline(), s.softEdges.getDeadline(), s.updateTime, s.getPreemptionDeadline(),
		s.silence.getDeadline(), s.yield.time, s.replacer.getDeadline(), s.callerRounds.nextTime, s.preparer.getOverdueDeadline(),
		s.observed.reviewTime)
}

func (s *Scheduler) getPassDeadline() clock.Instant {
	if s.needsPass {
		return max(s.pacing.getNextPassTime(), s.resumeTime)
	}
	return max(s.pacing.getNextPassTime(), s.resumeTime,
		min(s.wave.deferrals.getDeadline(), s.wave.shareExceptions.getDeadline(), s.wave.soleUsers.getDeadline(),
			s.retries.throttle.getDeadline(), s.ranker.getDeadline(), s.preparer.getPassDeadline()))
}
