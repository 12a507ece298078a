package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	minStopRetryDelay = time.Second
	maxStopRetryDelay = time.Minute
)

// A latch is a condition that becomes true once. Any goroutine may set it.
type latch struct {
	done <-chan struct{}
	set  func()
}

func newLatch() latch {
	done := make(chan struct{})
	return latch{done: done, set: sync.OnceFunc(func() { close(done) })}
}

// An attempt is the life cycle of one grant.
type attempt struct {
	supervisor *Supervisor
	grant      region.Grant
	spec       Spec
	paths      instancePaths
	logger     *slog.Logger
	getAccount func() (account, error)

	notified            latch // one of its processes sent READY=1
	stopRequested       latch // by a stop order, or a newer grant
	preemptionRequested latch
	finished            latch // its goroutine has returned

	// Only the attempt's goroutine uses these.
	record        record
	tree          processTree
	gateCheckTime clock.Instant
}

func (s *Supervisor) newAttempt(r record) *attempt {
	spec, isDeclared := s.getSpecs()[r.Instance]
	if !isDeclared { // an adopted process is still watched for its exit
		spec = Spec{Policy: manifest.NewPolicy(), Launch: manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeNotify)}}
	}
	spec.Probe = resolveProbe(spec.Probe, spec.Port)
	return &attempt{
		supervisor:          s,
		grant:               r.getGrant(),
		spec:                spec,
		paths:               s.buildPaths(r.Instance),
		logger:              s.config.Logger.With("instance", fmt.Sprintf("%s/%d", spec.ServiceName, spec.Index), "generation", r.Generation),
		getAccount:          sync.OnceValues(func() (account, error) { return lookUpAccount(spec.User) }),
		notified:            newLatch(),
		stopRequested:       newLatch(),
		preemptionRequested: newLatch(),
		finished:            newLatch(),
		record:              r,
		tree:                processTree{marker: s.buildMarker(r.getGrant())},
	}
}

func (a *attempt) isExternal() bool { return a.spec.Type == manifest.TypeExternal }

// canStop is false if nothing could show that the instance has ended.
func (a *attempt) canStop() bool { return !a.isExternal() || len(a.spec.StopCommand) > 0 }

// launch records the intent and starts the command.
func (a *attempt) launch() error {
	a.tree.isChild = true
	a.startTimers()
	a.saveRecord()
	if a.isExternal() && len(a.spec.Command) == 0 {
		return a.passGate()
	}
	if err := a.prepareDataDirectory(); err != nil {
		return err
	}
	mainCommand, err := a.buildCommand(a.spec.Command)
	if err != nil {
		return err
	}
	if a.spec.Type != manifest.TypeDaemon {
		mainCommand = wrapCommand(mainCommand, a.paths.success, a.formatSuccessToken())
		defer mainCommand.extraFile.Close()
	}
	mainCommand.beforeFork = a.passGate
	if a.tree.main, err = a.startProcess(mainCommand, a.tree.marker); err != nil {
		return err
	}
	a.startTimers() // the wait behind other launches does not count
	if stat, err := readStat(a.tree.main.pid); err == nil {
		a.record.PID, a.record.StartTicks = stat.PID, stat.Starttime
	}
	if a.canStop() && a.hasForkedLate() {
		signalProcesses([]*process{a.tree.main}, unix.SIGKILL) // before the disk can delay it
		a.logger.Warn("killing an instance that started after a pause of the agent", "error", errGateClosed)
		a.record.KillAt = clock.Now()
	}
	a.saveRecord()
	return nil
}

func (a *attempt) startTimers() {
	a.record.StartedAt = clock.Now()
	if a.spec.StartTimeout > 0 && a.canStop() {
		a.record.TimeoutAt = a.record.StartedAt.Add(a.spec.StartTimeout)
	}
}

// supervise follows a launched or adopted attempt until its grant closes or ctx ends.
func (a *attempt) supervise(ctx context.Context) {
	defer a.tree.release()
	if a.record.KillAt == 0 && a.monitor(ctx) {
		a.record.KillAt = cmp.Or(a.record.KillAt, clock.Now().Add(a.spec.StopTimeout))
		a.saveRecord()
	}
	if ctx.Err() != nil || a.stop(ctx) != nil {
		return
	}
	hasSucceeded := a.collectSuccess()
	a.noteExit(a.describeExit(hasSucceeded))
	// A oneshot that exits with status 0 because it was told to stop has not done its work.
	if a.spec.Type == manifest.TypeOneshot && hasSucceeded && a.record.KillAt == 0 {
		a.setPhase(region.PhaseCompleted)
		return
	}
	a.logger.Warn("instance exited", "was_ready", a.record.WasReady, "log", a.paths.log)
	a.setPhase(region.PhaseExited)
}

// collectSuccess releases the exited main process and reports whether its status was 0.
func (a *attempt) collectSuccess() bool { return a.tree.release() || a.hasSavedSuccess() }

// monitor reports readiness and the warmup's end. It returns true if the attempt must be stopped,
// and false if its main process has exited or ctx has ended.
func (a *attempt) monitor(ctx context.Context) (mustStop bool) {
	var exited <-chan struct{}
	switch {
	case a.tree.main != nil:
		exited = a.tree.main.exited
	case !a.isExternal():
		return false
	case len(a.spec.Command) > 0 && a.hasExternalStartFailed():
		return true
	}

	verdicts := make(chan verdict)
	ctx, cancel := context.WithCancel(ctx)
	var prober sync.WaitGroup
	defer prober.Wait()
	defer cancel()
	initial := a.record
	prober.Go(func() {
		a.runProbes(ctx, initial, func(v verdict) {
			select {
			case verdicts <- v:
			case <-ctx.Done():
			}
		})
	})

	for {
		var warmupEnded <-chan time.Time
		if phase := a.record.Phase; phase == region.PhaseWarming || phase == region.PhaseWarmingUnready {
			warmupEnded = startTimer(a.record.WarmAt)
		}
		select {
		case <-ctx.Done():
			return false
		case <-a.stopRequested.done:
			a.logger.Info("stopping an instance on the ledger's order")
			return true
		case <-a.getPreemptionRequest():
			a.acceptPreemption()
			return true
		case <-exited:
			exited = nil
			if !a.isExternal() || a.hasExternalStartFailed() {
				return a.isExternal()
			}
		case <-warmupEnded:
			a.setReadiness(a.record.Phase.IsReady())
		case v := <-verdicts:
			if !a.isExternal() && !a.tree.isMainAlive() { // an orphan may have answered the probe
				return false
			}
			if v.hasTimedOut {
				a.logger.Warn("stopping an instance that is not ready", "start_timeout", a.spec.StartTimeout, "error", v.failure)
				return true
			}
			a.applyVerdict(v)
		}
	}
}

// hasExternalStartFailed reports whether an external instance, whose command has ended, must be stopped.
func (a *attempt) hasExternalStartFailed() bool {
	// Without a record or a wrapper to wait for, the lack of a success file proves nothing.
	isStatusKnown := a.tree.main != nil || a.record.Phase == region.PhaseStarting
	if a.collectSuccess() || a.record.WasReady || !isStatusKnown {
		return false
	}
	a.noteExit(a.describeExit(false))
	a.logger.Warn("the command of an external instance failed", "has_stop_command", a.canStop(), "log", a.paths.log)
	return a.canStop()
}

func (a *attempt) applyVerdict(v verdict) {
	switch {
	case v.failure == nil:
		if !a.record.WasReady {
			a.record.WasReady, a.record.TimeoutAt = true, 0
			a.record.WarmAt = clock.Now().Add(a.spec.Warmup)
		}
		a.setReadiness(true)
	case a.record.Phase == region.PhaseStarting:
		a.logger.Debug("instance is not ready yet", "error", v.failure)
	default:
		a.logger.Warn("instance fails its probe", "error", v.failure)
		a.setReadiness(false)
	}
}

// stop returns nil once nothing of the attempt runs. It fails only when ctx ends.
func (a *attempt) stop(ctx context.Context) error {
	killAt := cmp.Or(a.record.KillAt, clock.Now().Add(a.spec.StopTimeout))
	terminate := func() error { return a.terminateTree(ctx, killAt) }
	if a.isExternal() && a.canStop() {
		a.withdrawReadiness()
		// A command that still runs could start the service after stop_command has stopped it.
		if a.tree.isMainAlive() && terminate() != nil {
			return ctx.Err()
		}
		a.runStopCommand(ctx)
	}
	return terminate()
}

// runStopCommand repeats stop_command until it succeeds or ctx ends.
func (a *attempt) runStopCommand(ctx context.Context) {
	for delay := minStopRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxStopRetryDelay) {
		commandContext, cancel := context.WithTimeout(ctx, max(a.spec.StopTimeout, delay))
		err := a.runAuxiliary(commandContext, a.spec.StopCommand, a.startProcess)
		cancel()
		if err == nil || ctx.Err() != nil {
			return
		}
		a.logger.Warn("stop_command failed; the grant stays open", "retry_delay", delay, "error", err)
		clock.Sleep(ctx, delay)
	}
}

// withdrawReadiness takes an instance out of discovery for the time that it needs to stop.
func (a *attempt) withdrawReadiness() {
	if a.record.Phase != region.PhaseStarting && a.spec.Type != manifest.TypeOneshot {
		a.setReadiness(false)
	}
}

func (a *attempt) setReadiness(isReady bool) { a.setPhase(a.record.computePhase(isReady)) }

// setPhase saves before it reports, so that a later inventory is never behind the ledger.
func (a *attempt) setPhase(phase region.Phase) {
	if phase != a.record.Phase {
		a.record.Phase = phase
		a.saveRecord()
		a.supervisor.config.Report(a.record.getState())
	}
}

// saveRecord carries on after a failure, because the marker alone suffices for adoption.
func (a *attempt) saveRecord() {
	if err := writeRecord(a.paths.record, a.record); err != nil {
		a.logger.Warn("cannot save the state of an instance", "error", err)
		_ = os.Remove(a.paths.record) // an outdated record could apply start_timeout to a ready process
	}
}
