package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"

	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Supervisor is the Runner of real processes. Its methods are safe for concurrent use.
type Supervisor struct {
	config      Config
	identity    identityHash
	boot        bootHash
	specs       atomic.Pointer[specTable] // replaces config.Specs
	directories *instancedir.Store
	holder      *holderClient
	stateFiles  *latestQueue[savedState]
	buildSlots  sync.Map // from buildKey to *buildSlot
	launchSlots chan struct{}
	findUnits   func(context.Context, []netip.AddrPort) []string // findEndpointUnits, except in tests

	hasCompleteRecords bool                           // at Open, the state holder had the record of completenessID
	firstReadyTimes    map[region.Grant]clock.Instant // constant after Open
	adoptedSpecs       map[region.Grant]Spec          // constant after Open

	ctx         context.Context // ends at Close
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	stopWriters func() // ends the writers of the saved states, which outlast ctx

	mutex        sync.Mutex
	attempts     map[region.InstanceID]*attempt // the newest of each instance
	observations map[region.InstanceID]*observation
	hasAdopted   bool            // AdoptExternal has been called
	hasBarrier   map[string]bool // by unit; see startStopBarriers

	observedCallers    map[region.InstanceID]CallerRecord // under mutex
	bindings           callerBindings                     // under mutex
	hasObservedCallers chan struct{}                      // they are to be saved

	diagnosisMutex sync.Mutex
	diagnoses      map[region.InstanceID]Diagnosis

	logMutex     sync.Mutex       // excludes a read during a rotation
	rotatedBytes map[string]int64 // by path: the bytes that rotations have removed from a log
}

var _ OpenFunc = Open

// Open adopts what earlier agents of config.Identity launched in this boot. The Runner is a
// *Supervisor. The caller holds the lock of AcquireAgentLock. From then on the process is a subreaper.
func Open(config Config) (Runner, []region.InstanceState, error) {
	if err := initializeChildren(); err != nil {
		return nil, nil, fmt.Errorf("open supervisor: %w", err)
	}
	var err error
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, nil, fmt.Errorf("open supervisor: %w", err)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if err := lockMemory(); err != nil {
		config.Logger.Warn("memory not locked; instances can evict the agent's pages", "error", err)
	}
	s := &Supervisor{
		config:       config,
		identity:     hashIdentity(config.Identity),
		boot:         hashBootID(config.BootID),
		attempts:     map[region.InstanceID]*attempt{},
		observations: map[region.InstanceID]*observation{},
		stateFiles:   newLatestQueue[savedState](),
		launchSlots:  make(chan struct{}, launchSlotCount),
		findUnits:    findEndpointUnits,
		diagnoses:    map[region.InstanceID]Diagnosis{},
		hasBarrier:   map[string]bool{},
		rotatedBytes: map[string]int64{},

		firstReadyTimes: map[region.Grant]clock.Instant{},
		adoptedSpecs:    map[region.Grant]Spec{},
	}
	config.DataDirectories.Path, config.DataDirectories.Logger = s.getInstancesDirectory(), config.Logger
	config.DataDirectories.MachineName = config.MachineName
	s.directories = instancedir.NewStore(config.DataDirectories)
	s.storeSpecs(config.Specs)() // a process without a record is found by its directory
	s.holder = newHolderClient(s)
	attempts, session, err := s.recoverAttempts()
	if err != nil {
		return nil, nil, fmt.Errorf("adopt running instances: %w", err)
	}

	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.loadObservedCallers()
	s.hasObservedCallers = make(chan struct{}, 1)
	go s.writeObservedCallers(s.encodeObservedCallers())
	var inventory []region.InstanceState
	s.mutex.Lock()
	for _, a := range attempts {
		if a.record.Phase != region.PhaseIdle {
			inventory = append(inventory, a.record.getState())
		}
		s.runAttempt(a, a.canSupervise)
	}
	s.startWatchingCallers()
	s.mutex.Unlock()
	s.startWriters(session)
	s.goroutines.Go(s.rotateLogs)
	return s, inventory, nil
}

// Launch implements Runner. It ignores a grant at or below the instance's newest generation. If an
// older attempt still runs, that is stopped and reported first.
func (s *Supervisor) Launch(grant region.Grant) {
	r := s.newRecord(grant, region.PhaseStarting)
	r.DirectoryName = s.findInheritedLegacyDirectory(grant.Instance)
	s.launchAttempt(s.newAttempt(r))
}

func (s *Supervisor) launchAttempt(a *attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.canAccept(a.grant) {
		return
	}
	previous, directoryUsers := s.attempts[a.grant.Instance], s.listDirectoryUsers(a.paths.directoryName)
	a.isLaunching.Store(true)
	s.runAttempt(a, func() bool {
		if previous != nil {
			previous.stopRequested.set()
			<-previous.finished.done
		}
		defer a.isLaunching.Store(false)
		return s.ctx.Err() == nil && a.tryLaunch(directoryUsers)
	})
}

// Stop implements Runner. A launched external instance without a stop_command keeps running, and its grant stays open.
func (s *Supervisor) Stop(grant region.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.attempts[grant.Instance]; a != nil && a.grant == grant && !a.requestEnd(a.stopRequested) {
		a.logger.Error("cannot stop an external instance without a stop_command")
	}
}

// requestEnd cancels a launch in progress, and sets request if the instance can be stopped. It returns false if neither applies.
func (a *attempt) requestEnd(request latch) bool {
	isLaunching := a.isLaunching.Load()
	a.launchCanceled.set()
	if a.canStop() {
		request.set()
	}
	return isLaunching || a.canStop()
}

func (s *Supervisor) canAccept(grant region.Grant) bool {
	newest := s.attempts[grant.Instance]
	return s.ctx.Err() == nil && (newest == nil || grant.Generation > newest.grant.Generation)
}

// runAttempt makes a the newest attempt of its instance. In a new goroutine it calls prepare and,
// if that returns true, supervises a.
func (s *Supervisor) runAttempt(a *attempt, prepare func() bool) {
	s.attempts[a.grant.Instance] = a
	s.goroutines.Go(func() {
		defer a.finished.set()
		defer a.withdrawn.set()
		if prepare() {
			a.supervise(s.ctx)
		}
	})
}

// Close implements Runner. Config.Report is not called after it returns.
func (s *Supervisor) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.directories.Close()
	s.stopWriters()
	return nil
}
