// Package protocolsim runs the production consensus, ledger, agent and discovery logic of a small
// random region under faults, on virtual clocks, disks and networks. One seed determines a run.
// docs/testing.md describes the faults and the checks.
package protocolsim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/emulation"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// FirstOperatorSeed is the lowest seed with an operator's controls. Lower seeds must recover unattended.
const FirstOperatorSeed = 1_000_000

// FirstPlanChangeSeed is the lowest seed in which the operator changes the plan, in place of handovers.
const FirstPlanChangeSeed = 2_000_000

// Result is the outcome of one seed.
type Result struct {
	// Failure is the first broken promise or invariant, or the missed recovery. It is nil for a pass.
	Failure error
	// Digest covers every recorded event and its time.
	Digest uint64
	// Counts says how often each fault and each notable protocol step occurred.
	Counts map[string]int
	// Duration is the simulated time of the run, and RecoveryDuration its part after the last fault.
	Duration, RecoveryDuration time.Duration
}

type simulation struct {
	random   randomSource
	settings settings
	manifest *manifest.Manifest
	scenario *scenario.Scenario
	plan     *plan.Plan
	plans    planState

	now      clock.Instant // true time, which no simulated process can read
	actions  clock.Queue[func()]
	emulator *emulation.Emulator
	hosts    []*host // nodes, then machines
	nodes    []*node
	machines []*machine
	faults   faultState
	feed     feedState

	observer   *rehearsal.Observer
	invariants invariantState
	digest     *xxhash.Digest
	trace      io.Writer
	result     Result
}

// Run simulates one seed. If trace is not nil, it receives the region and each fault and event.
func Run(seed uint64, trace io.Writer) Result { return newSimulation(seed, trace).runPhases() }

func (s *simulation) runPhases() (result Result) {
	defer func() {
		if value := recover(); value != nil {
			s.reportFailure("panic: %v\n%s", value, debug.Stack())
		}
		s.result.Digest, s.result.Duration = s.digest.Sum64(), s.now.Sub(0)
		result = s.result
	}()
	s.buildRegion()
	s.traceInputs()
	s.runFaults()
	if s.settings.hasAutomaticHandover {
		s.awaitAutomaticHandover()
	} else {
		s.awaitRecovery()
	}
	if verdict, err := s.observer.Finish(s.now); err != nil {
		s.reportFailure("invalid history: %v", err)
	} else if verdict.Violations > 0 {
		s.result.Failure = errors.New(verdict.FormatViolations())
	}
	return s.result
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	s := &simulation{
		random: randomSource{rand.New(rand.NewPCG(seed, 0))},
		digest: xxhash.New(), trace: trace, result: Result{Counts: map[string]int{}},
	}
	s.settings = drawSettings(s.random)
	s.settings.hasWrongManifest, seed = seed >= WrongManifestSeedOffset, seed%WrongManifestSeedOffset
	s.settings.hasOperator, s.settings.hasPlanChanges = seed >= FirstOperatorSeed, seed >= FirstPlanChangeSeed
	s.settings.hasTwoBuilds = seed%5 == 0
	s.settings.hasReplacements = seed >= FirstReplacementSeed
	if s.settings.hasReplacements {
		s.settings.hasOperator, s.settings.hasPlanChanges = seed%3 > 0, seed%3 == 2
	}
	s.settings.reclaimsRows = seed%PreparationSeedOffset >= ReclaimSeedOffset
	s.settings.changesIdentities = seed%ReclaimSeedOffset >= IdentitySeedOffset
	s.settings.beginsWithoutUIDs = s.settings.changesIdentities && seed%4 == 0
	s.manifest = drawManifest(s.random, s.settings.nodeCount)
	s.scenario = drawScenario(s.random, s.manifest, !s.settings.hasDeadMinority)
	if s.settings.hasReplacements {
		s.declareReplacements()
	}
	s.settings.hasAutomaticHandover = isAutomaticHandoverSeed(seed)
	s.settings.hasPowerEvidence = seed >= FirstPowerEvidenceSeed && seed < FirstAutomaticHandoverSeed
	if s.settings.hasPowerEvidence {
		s.declarePowerEvidence()
	}
	s.settings.hasGatedServices = seed >= FirstGatedSeed
	if s.settings.hasGatedServices {
		s.declareGatedServices()
	}
	if s.settings.hasAutomaticHandover {
		s.declareAutomaticHandover()
	}
	if seed%FirstOperatorSeed >= PreparationSeedOffset || s.settings.hasAutomaticHandover && seed%2 == 1 {
		addPreparations(s.random, s.manifest, s.scenario)
	}
	if s.settings.hasWrongManifest {
		s.declareErrors()
	}
	return s
}

func (s *simulation) buildRegion() {
	if s.plan = plan.Compile(s.manifest); s.settings.beginsWithoutUIDs {
		s.plan = s.plan.WithoutUIDs()
	}
	s.plans = planState{versions: []*plan.Plan{s.plan}, encoded: map[plan.Revision][]byte{}, isFinal: map[plan.Revision]bool{{}: true}}
	s.observer = rehearsal.NewObserver(rehearsal.Config{Manifest: s.manifest, Scenario: withoutErrors(s.scenario), Detail: history.DetailProtocol})
	s.emulator = emulation.New(emulation.Config{
		Plan: s.plan, Scenario: s.scenario, Speed: 1, Record: s.recordEvent, Report: s.reportState,
		LookUp: s.sendLookup, NoteFailingProbes: func(region.Grant) { s.result.Counts["probe failed by a collapse"]++ },
	})
	s.invariants = newInvariantState()
	s.addNodes()
	s.addMachines()
}

// runUntil performs all that is due up to limit. It stops at the first failure.
func (s *simulation) runUntil(limit clock.Instant) {
	for s.result.Failure == nil {
		next := min(s.actions.GetDeadline(), s.emulator.GetDeadline())
		s.now = min(next, limit)
		switch {
		case next > limit:
			return
		case next == s.emulator.GetDeadline():
			s.emulator.Advance(s.now)
		default:
			s.actions.Pop()()
		}
	}
}

func (s *simulation) scheduleAction(delay time.Duration, action func()) {
	s.actions.Push(s.now.Add(delay), action)
}

func (s *simulation) reportFailure(format string, arguments ...any) {
	s.result.Failure = cmp.Or(s.result.Failure, fmt.Errorf("at %.3f s: %s", s.now.Sub(0).Seconds(), fmt.Sprintf(format, arguments...)))
}

// requireSuccess is for calls that no injected fault can fail. Run turns its panic into a Failure.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[Value any](value Value, err error) Value {
	requireSuccess(err)
	return value
}
