// Package simulation runs the production coordinator, ledger and scheduler on a virtual clock.
// Consensus, the network and the agents are models. Equal inputs and seeds give equal runs.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/emulation"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// DefaultTimeLimit is far above any recovery. It bounds a run, whose idle time costs heartbeats.
const DefaultTimeLimit = 7 * 24 * time.Hour

// Config describes one run.
type Config struct {
	Manifest    *manifest.Manifest
	Plan        *plan.Plan
	Scenario    *scenario.Scenario
	Coordinator coordinator.Config
	Network     Network
	Seed        uint64
	TimeLimit   time.Duration
	// EmptyLedger starts from a new ledger instead of that of a running region whose power was cut.
	EmptyLedger bool
	// HidesLookupSenders keeps agents from identifying the instance behind a lookup, as a DNS forwarder does.
	HidesLookupSenders bool
	// RecordedDurations are in the ledger from the beginning.
	RecordedDurations []ledger.StartDuration

	// The outputs are optional. ReportProgress is called once per simulated second.
	Trace, History io.Writer
	Recorder       history.Recorder
	ReportProgress func(elapsed time.Duration, progress rehearsal.Progress)
	// ObserveEntry is called after each entry, with the coordinator that has applied it.
	ObserveEntry func(now clock.Instant, applier *coordinator.Coordinator, changes *ledger.Changes)
}

// NewConfig compiles the manifest and returns the defaults.
func NewConfig(declared *manifest.Manifest, played *scenario.Scenario) Config {
	return Config{
		Manifest:    declared,
		Plan:        plan.Compile(declared),
		Scenario:    played,
		Coordinator: coordinator.NewConfig(),
		Network:     NewNetwork(),
		TimeLimit:   DefaultTimeLimit,
	}
}

// Result is the outcome of a run.
type Result struct {
	rehearsal.Result
	Ledger LedgerStatistics `json:"ledger"`
	// RecordedDurations are in the ledger at the end.
	RecordedDurations []ledger.StartDuration `json:"-"`
}

// LedgerStatistics counts what the ledger did after power-on.
type LedgerStatistics struct {
	Entries        int `json:"entries"`
	Elections      int `json:"elections"`
	RejectedGrants int `json:"rejected_grants"` // proposed, and dropped by the state machine
	ReturnedGrants int `json:"returned_grants"` // committed, and returned by an agent
}

type simulator struct {
	config     Config
	plan       *plan.Plan
	random     *rand.Rand
	now        clock.Instant
	events     clock.Queue[func()]
	emulator   *emulation.Emulator
	statistics LedgerStatistics

	cluster  cluster
	faults   faultPlayer
	machines []machine
	// disturbanceTime is that of the last election, or change of an agent's process or connection.
	disturbanceTime clock.Instant
	// handledGenerations has the generation of each instance's last launched or returned grant.
	handledGenerations region.InstanceTable[region.Generation]
	exits              region.InstanceTable[ledger.ExitClassifier]

	handledPreparations bitset.BitSet // by instance, in its machine's present boot

	// The observer runs on a second core, within each simulated second.
	unobserved     pipeline[history.Event]
	observer       *rehearsal.Observer
	trippedDomains []region.DomainID
}

// Run simulates one cold start. After a cancellation or at the time limit it returns an error, and
// the trace and history hold the events up to then.
func Run(ctx context.Context, config Config) (Result, error) {
	for _, fault := range config.Scenario.Faults {
		if fault.Action == scenario.Apply {
			return Result{}, fmt.Errorf("%s: only lumen drill plays action %s", fault.Position, fault.Action)
		}
	}
	s := newSimulator(config)
	runErr := s.runUntilFinished(ctx)
	result, err := s.observer.Finish(s.now)
	return Result{Result: result, Ledger: s.statistics, RecordedDurations: s.cluster.primary.State().ListDurations()}, errors.Join(runErr, err)
}

func newSimulator(config Config) *simulator {
	config.Coordinator.HasNoNormalScheduler = true
	// The ledger and the observer each take seconds to build at full size.
	initialLeader := make(chan *coordinator.Coordinator, 1)
	go func() { initialLeader <- coordinator.New(0, buildInitialLedger(&config), config.Coordinator) }()
	s := &simulator{
		config:   config,
		plan:     config.Plan,
		random:   rand.New(rand.NewPCG(config.Seed, 0)),
		machines: make([]machine, len(config.Plan.Machines)),
		observer: rehearsal.NewObserver(rehearsal.Config{
			Manifest: config.Manifest, Scenario: config.Scenario, Detail: history.DetailProcess,
			Trace: config.Trace, History: config.History, Recorder: config.Recorder,
		}),
	}
	s.exits.Extend(len(s.plan.Instances))
	s.handledGenerations.Extend(len(s.plan.Instances))
	s.unobserved = pipeline[history.Event]{chunkSize: observerChunkSize, consume: s.observeEvent}
	s.emulator = emulation.New(emulation.Config{
		Plan: s.plan, Scenario: config.Scenario, Speed: 1, Record: s.recordEvent, Report: s.reportState,
		LookUp: s.receiveLookup, NoteFailingProbes: func(grant region.Grant) { s.scheduleEvent(0, func() { s.watchFailingProbes(grant) }) },
	})
	s.startCluster(<-initialLeader)
	for id := range region.MachineID(len(s.machines)) {
		s.scheduleBoot(id)
	}
	s.scheduleHeartbeats()
	s.scheduleFaults()
	return s
}

func (s *simulator) runUntilFinished(ctx context.Context) error {
	var stallDeadline clock.Instant
	for {
		s.advanceClock(s.now.Add(time.Second))
		elapsed := s.now.Sub(0)
		if s.config.ReportProgress != nil {
			s.config.ReportProgress(elapsed, s.observer.GetProgress())
		}
		if s.observer.IsTrippingRepeatedly() {
			return nil
		}
		// A fault that still waits for a leader does not count: none may ever be elected.
		if s.faults.scheduledCount == 0 && !s.canPlayWaitingFaults() && !s.observer.IsTripDue() {
			s.observer.NoteProgress(s.emulator.GetProgressTime(s.now))
			if s.now >= stallDeadline {
				stallDeadline = s.observer.GetStallDeadline()
			}
			if s.now >= stallDeadline || s.observer.IsComplete() {
				return nil
			}
		}
		if ctx.Err() != nil {
			return fmt.Errorf("simulation stopped after %v of simulated time: %w", elapsed, context.Cause(ctx))
		}
		if elapsed >= s.config.TimeLimit {
			return fmt.Errorf("simulation reached the time limit of %v: %v", s.config.TimeLimit, s.observer.GetProgress())
		}
	}
}

// advanceClock runs all events up to limit.
func (s *simulator) advanceClock(limit clock.Instant) {
	for isDone := false; !isDone; isDone = s.now == limit {
		for end := min(limit, s.observer.GetTripDeadline()); s.runNextEvent(end); {
		}
		s.syncObserver()
	}
}

// runNextEvent reports whether an event was due by limit.
func (s *simulator) runNextEvent(limit clock.Instant) bool {
	next := min(s.events.GetDeadline(), s.emulator.GetDeadline(), s.cluster.proposalTime)
	s.now = min(next, limit)
	switch {
	case next > limit:
		return false
	case next == s.events.GetDeadline():
		s.events.Pop()()
	case next == s.emulator.GetDeadline():
		s.emulator.Advance(s.now)
	default:
		s.proposeBatch()
	}
	return true
}

func (s *simulator) scheduleEvent(delay time.Duration, action func()) {
	s.events.Push(s.now.Add(delay), action)
}

// recordEvent queues event, at the present time, for the observer.
func (s *simulator) recordEvent(event history.Event) {
	event.Time = s.now
	s.unobserved.push(event)
}

func (s *simulator) observeEvent(event *history.Event) {
	if tripped := s.observer.Observe(*event); len(tripped) > 0 {
		s.trippedDomains = append(s.trippedDomains, tripped...)
	}
}

// syncObserver must precede each use of the observer.
func (s *simulator) syncObserver() {
	s.unobserved.drain()
	for _, domain := range append(s.trippedDomains, s.observer.Advance(s.now)...) {
		s.scheduleFaultStep(0, func() { s.playFault(s.config.Scenario.NewTripCut(domain)) })
	}
	s.trippedDomains = nil
}
