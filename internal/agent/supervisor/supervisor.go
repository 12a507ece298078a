package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"

	"lumen.example/lumen.git/internal/base/region"
)

// Supervisor is the Runner of real processes. Its methods are safe for concurrent use.
type Supervisor struct {
	config       Config
	identity     identityHash
	boot         bootHash
	specs        atomic.Pointer[specTable] // replaces config.Specs
	notifySocket *net.UnixConn

	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// launchMutex admits one launch at a time. Forks are serial in any case, and concurrent
	// file system calls would cost a thread each.
	launchMutex sync.Mutex

	mutex        sync.Mutex
	attempts     map[region.InstanceID]*attempt // the newest of each instance
	observations map[region.InstanceID]context.CancelFunc

	diagnosisMutex sync.Mutex
	diagnoses      map[region.InstanceID]Diagnosis

	logMutex     sync.Mutex       // excludes a read during a rotation
	rotatedBytes map[string]int64 // by path: the bytes that rotations have removed from a log
}

var _ OpenFunc = Open

// Open adopts what earlier agents of config.Identity launched in this boot. The Runner is a
// *Supervisor. The caller holds the lock of AcquireLock. From then on the process is a subreaper,
// and a child that other code starts during a launch may inherit that launch's marker.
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
	s := &Supervisor{
		config:       config,
		identity:     hashIdentity(config.Identity),
		boot:         hashBootID(config.BootID),
		attempts:     map[region.InstanceID]*attempt{},
		observations: map[region.InstanceID]context.CancelFunc{},
		diagnoses:    map[region.InstanceID]Diagnosis{},
		rotatedBytes: map[string]int64{},
	}
	s.storeSpecs(config.Specs)
	socketName := formatSocketName("notify", config.Identity)
	if s.notifySocket, err = bindSocket(socketName); err != nil {
		return nil, nil, fmt.Errorf("bind notify socket %s: %w", socketName, err)
	}
	attempts, err := s.recoverAttempts()
	if err != nil {
		s.notifySocket.Close()
		return nil, nil, fmt.Errorf("adopt running instances: %w", err)
	}

	s.ctx, s.cancel = context.WithCancel(context.Background())
	var inventory []region.InstanceState
	for _, a := range attempts {
		if a.record.Phase != region.PhaseIdle {
			inventory = append(inventory, a.record.getState())
		}
		s.runAttempt(a, a.record.Phase.IsOpen)
	}
	s.goroutines.Go(s.receiveNotifications)
	s.goroutines.Go(s.rotateLogs)
	return s, inventory, nil
}

// Launch implements Runner. It ignores a grant at or below the instance's newest generation. If an
// older attempt still runs, that is stopped and reported first.
func (s *Supervisor) Launch(grant region.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.canAccept(grant) {
		return
	}
	previous := s.attempts[grant.Instance]
	a := s.newAttempt(s.newRecord(grant, region.PhaseStarting))
	s.runAttempt(a, func() bool {
		if previous != nil {
			previous.stopRequested.set()
			<-previous.finished.done
		}
		s.launchMutex.Lock()
		defer s.launchMutex.Unlock()
		if s.ctx.Err() != nil {
			return false
		}
		err := a.launch()
		if errors.Is(err, errGateClosed) {
			a.setPhase(region.PhaseReturned)
		} else if err != nil {
			a.logger.Warn("cannot launch an instance", "error", err)
			a.noteExit("the launch failed: " + err.Error())
			a.setPhase(region.PhaseExited)
		}
		return err == nil
	})
}

// Stop implements Runner. An external instance without a stop_command keeps running, and its grant stays open.
func (s *Supervisor) Stop(grant region.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch a := s.attempts[grant.Instance]; {
	case a == nil || a.grant != grant:
	case a.canStop():
		a.stopRequested.set()
	default:
		a.logger.Error("cannot stop an external instance without a stop_command")
	}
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
	err := s.notifySocket.Close()
	s.goroutines.Wait()
	return err
}
