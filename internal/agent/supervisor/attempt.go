package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	minStopRetryDelay = time.Second
	maxStopRetryDelay = time.Minute

	announcedStopPollInterval = time.Second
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
	supervisor       *Supervisor
	grant            region.Grant
	spec             Spec
	hasSpec          bool // false if spec is a placeholder
	awaitsSpec       bool // see resumeExternal
	isHeld           bool // as in savedState
	isRestoredClosed bool // its grant had closed before Open, so record is constant
	paths            instancePaths
	logger           *slog.Logger
	getAccount       func() (account, error)

	notified            latch // one of its processes sent READY=1
	stopRequested       latch // by a stop order, or a newer grant
	preemptionRequested latch
	preemptionAdvised   latch
	finished            latch        // its goroutine has returned
	stopAnnounced       latch        // one of its processes sent STOPPING=1
	succeeded           latch        // its wrapper has reported exit status 0
	withdrawn           latch        // it has reported that it is not ready, and never will be
	rechecks            chan recheck // see awaitRecheck
	launchCanceled      latch        // by a stop order or a preemption, also if canStop is false
	isLaunching         atomic.Bool
	passedAt            atomic.Int64 // the clock.Instant at which the latest successful probe began, or 0
	isShuttingDown      atomic.Bool
	notification        atomic.Pointer[notifyState]
	notificationChanged chan struct{}
	auxiliary           *auxiliarySlot

	gated    gatedState
	sequence probe.Sequence // only the goroutine that probes uses it

	barrierOnce   sync.Once // see holdListenerUnits
	listenerUnits []string  // only a shutdown sets and reads them

	// Only the attempt's goroutine uses these.
	record              record
	tree                processTree
	pendingRechecks     []latch
	probeSource         *attempt // see getProbeSource
	isDeadlineTentative bool     // see noteInterruptedProbe
	isStopAdopted       bool     // an earlier agent began the stop
	hasNotRun           bool     // its launch has ended without an execve
}

// newAttempt returns an attempt with the settings of the active plan.
func (s *Supervisor) newAttempt(r record) *attempt { return s.restoreAttempt(savedState{record: r}) }

// restoreAttempt prefers the saved settings to those of the active plan.
func (s *Supervisor) restoreAttempt(state savedState) *attempt {
	r := state.record
	spec, hasSpec := FindSpec(s.getSpecs(), r.Instance)
	if state.spec != nil {
		spec, hasSpec = *state.spec, true
	} else if !hasSpec { // an adopted process is still watched for its exit
		spec = Spec{Policy: manifest.NewPolicy(), Launch: manifest.Launch{Probe: manifest.NewProbe(manifest.ProbeNotify)}}
	}
	r.DirectoryName = cmp.Or(r.DirectoryName, s.getDirectoryName(r.Instance))
	spec.Probe = resolveProbe(r.Caller.selectProbe(spec.Probe), cmp.Or(r.Caller.Port, spec.Port))
	name := fmt.Sprintf("%s/%d", spec.ServiceName, spec.Index)
	if r.Instance.IsPreparation() {
		name += " (prepare)"
	}
	return &attempt{
		supervisor:          s,
		grant:               r.getGrant(),
		spec:                spec,
		paths:               s.buildRecordPaths(r),
		logger:              s.config.Logger.With("instance", name, "generation", r.Generation),
		getAccount:          sync.OnceValues(func() (account, error) { return lookUpAccount(spec.User) }),
		hasSpec:             hasSpec,
		isHeld:              state.isHeld,
		stopAnnounced:       newLatch(),
		succeeded:           newLatch(),
		withdrawn:           newLatch(),
		rechecks:            make(chan recheck),
		notificationChanged: make(chan struct{}, 1),
		auxiliary:           &auxiliarySlot{occupied: make(chan struct{}, 1)},
		notified:            newLatch(),
		stopRequested:       newLatch(),
		launchCanceled:      newLatch(),
		preemptionRequested: newLatch(),
		preemptionAdvised:   newLatch(),
		finished:            newLatch(),
		gated:               newGatedState(r, spec),
		sequence:            probe.Sequence{History: r.getProbeHistory()},
		record:              r,
		tree:                processTree{marker: s.buildMarker(r.getGrant())},
	}
}

func (s *Spec) isExternal() bool { return s.Type.HasOtherSupervisor() }

// isExternal is true for a gated instance too, unless its process is tracked.
func (a *attempt) isExternal() bool { return a.spec.isExternal() && !a.gated.isTracked }

// canStop is false if nothing could show that the instance has ended.
func (a *attempt) canStop() bool { return !a.isExternal() || len(a.getStopCommand()) > 0 }

// supervise follows a launched or adopted attempt until its grant closes or ctx ends.
func (a *attempt) supervise(ctx context.Context) {
	defer a.tree.release()
	if a.record.KillAt == 0 && a.monitor(ctx) {
		a.record.KillAt = cmp.Or(a.record.KillAt, clock.Now().Add(a.spec.StopTimeout))
		a.record.IsStopTemporary, a.record.PreemptedAt = !hasFired(a.stopRequested), 0
		a.saveRecord()
	} else if a.record.KillAt == 0 && a.record.isPreempted() && ctx.Err() == nil { // its other processes have had their signal, and may be saving data
		a.record.KillAt, a.record.SignaledAt = clock.Never, a.record.PreemptedAt
		a.saveRecord()
	}
	if ctx.Err() != nil || a.closeEndedGrant() || a.stop(ctx) != nil {
		return
	}
	if a.wasLaunchAbandoned() || a.record.isPreempted() {
		a.setPhase(region.PhaseReturned)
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

// monitor reports readiness and the warmup's end. It returns true if the attempt must be stopped,
// and false if its main process has exited, has announced that after an advisory preemption, or ctx has ended.
func (a *attempt) monitor(ctx context.Context) (mustStop bool) {
	var exited <-chan struct{}
	switch {
	case a.record.IsStopWithdrawn: // its command has ended
	case a.wasLaunchAbandoned():
		return false
	case a.tree.main != nil:
		if canProbe, mustStop := a.awaitExec(ctx); !canProbe {
			return mustStop
		}
		exited = a.tree.main.exited
	case !a.isExternal():
		return false
	case len(a.spec.Command) > 0 && a.hasExternalStartFailed():
		return true
	}

	probes := a.startProbing(ctx)
	defer func() { probes.stop() }()
	restartProbes := func() {
		probes.stop()
		probes = a.startProbing(ctx)
	}
	stopAnnounced, hasAnnouncedStop := a.stopAnnounced.done, hasFired(a.stopAnnounced)
	if a.isInAnnouncedStop() {
		probes.stop() // no verdict may precede stopAnnounced
	} else if hasAnnouncedStop {
		stopAnnounced = newLatch().done
	}
	var announcedStopEnded, exitCheckDue <-chan time.Time

	for {
		var warmupEnded <-chan time.Time
		if phase := a.record.Phase; phase == region.PhaseWarming || phase == region.PhaseWarmingUnready {
			warmupEnded = startTimer(a.record.WarmAt)
		}
		select {
		case <-ctx.Done():
			return false
		case <-a.stopRequested.done:
			a.logger.Info("stopping an instance on request")
			return true
		case <-a.getPreemptionRequest():
			a.acceptPreemption()
			return true
		case <-a.getPreemptionAdvice():
			a.acceptPreemptionAdvice(ctx)
			restartProbes()
		case <-exited:
			exited = nil
			if !a.isExternal() || a.wasLaunchAbandoned() {
				return false
			} else if a.hasExternalStartFailed() {
				return true
			}
		case <-a.gated.exited.done:
			a.gated.finalPhase = region.PhaseExited
			return false
		case call := <-a.gated.repeats:
			probes.stop()
			a.handleRepeatedCall(call)
			if a.gated.finalPhase != region.PhaseIdle {
				return false
			}
			probes = a.startProbing(ctx)
		case <-a.notificationChanged:
			if !a.awaitsReadyVerdict() {
				a.saveNotification()
			}
		case <-a.startReadinessTimer():
			a.applyVerdict(verdict{failure: errReadinessExpired})
		case <-warmupEnded:
			a.setReadiness(a.record.Phase.IsReady())
		case <-stopAnnounced:
			if a.record.isPreempted() {
				return false
			}
			probes.stop()
			probes, stopAnnounced = probing{stop: func() {}}, nil
			a.reportUnready() // the probes may resume, so withdrawn stays unset
			a.finishRechecks()
			if a.record.IsStopWithdrawn {
				exitCheckDue = time.After(announcedStopPollInterval)
			} else if a.canStop() {
				announcedStopEnded = startTimer(a.getNotification().StoppingAt.Add(a.spec.StopTimeout))
			}
		case <-exitCheckDue:
			if a.isInAnnouncedStop() {
				exitCheckDue = time.After(announcedStopPollInterval)
				continue
			}
			stopAnnounced = newLatch().done // nil would skip rechecks
			restartProbes()
		case <-announcedStopEnded:
			if deadline := a.extendDeadline(0); deadline > clock.Now() {
				announcedStopEnded = startTimer(deadline)
				continue
			}
			a.logger.Warn("killing an instance that still runs after STOPPING=1", "stop_timeout", a.spec.StopTimeout)
			a.record.KillAt = clock.Now()
			return true
		case request := <-a.rechecks:
			if !a.isExternal() && !a.tree.isMainAlive() {
				return false
			}
			if a.record.Phase == region.PhaseStarting || stopAnnounced == nil || !a.canProbe(a.record) {
				request.checked.set()
				continue
			}
			if request.isConfirmed && a.deferSlowRecheck() {
				request.checked.set()
			} else {
				a.pendingRechecks = append(a.pendingRechecks, request.checked)
			}
			restartProbes()
		case v := <-probes.verdicts:
			if !a.isExternal() && !a.tree.isMainAlive() { // an orphan may have answered the probe
				return false
			}
			if deadline := a.extendDeadline(a.record.TimeoutAt); v.hasTimedOut && deadline > a.record.TimeoutAt {
				a.record.TimeoutAt = deadline
				a.saveRecord()
				restartProbes()
				continue
			}
			if errors.Is(v.failure, errNotAnnounced) && a.getNotification().IsReady { // READY=1 has ended an extension
				restartProbes()
				continue
			}
			if v.hasTimedOut {
				a.logger.Warn("stopping an instance that is not ready", "start_timeout", a.spec.StartTimeout, "error", v.failure)
				return true
			}
			a.applyVerdict(v)
			a.saveNotification()
			a.finishRechecks()
			a.noteRemovedStaticPod(v.failure)
			if v.failure != nil && a.followPlanProbe() {
				restartProbes()
			}
		}
	}
}

// hasExternalStartFailed reports whether an external instance, whose command has ended, must be stopped.
func (a *attempt) hasExternalStartFailed() bool {
	// Without a record or a wrapper to wait for, the lack of a success file proves nothing.
	isStatusKnown := a.tree.main != nil || a.record.Phase == region.PhaseStarting
	if !isStatusKnown || a.collectSuccess() || a.record.WasReady {
		return false
	}
	a.noteExit(a.describeExit(false))
	a.logger.Warn("the command of an external instance failed", "has_stop_command", a.canStop(), "log", a.paths.log)
	return a.canStop()
}

func (a *attempt) applyVerdict(v verdict) {
	switch {
	case v.failure == nil && !a.hasSpec && a.probeSource != nil: // see discardLaterSettings
		a.updateDiagnosis(func(diagnosis *Diagnosis) { diagnosis.ProbeFailure = errSettingsLost })
	case v.failure == nil:
		if a.record.IsProbeUnverified || a.record.UnreadyAt != 0 {
			a.record.IsProbeUnverified, a.record.UnreadyAt = false, 0
			a.saveRecord()
		}
		if a.record.Phase == region.PhaseStarting {
			a.record.ReadyAt = clock.Now()
		}
		if !a.record.WasReady {
			a.record.WasReady, a.record.TimeoutAt = true, 0
			a.record.WarmAt = clock.Now().Add(a.spec.Warmup)
		}
		a.setReadiness(true)
	case v.inconclusiveAt != 0:
		a.noteFailedProbe(v.inconclusiveAt)
	case a.record.Phase == region.PhaseStarting:
		a.logger.Debug("instance is not ready yet", "error", v.failure)
	case a.record.IsProbeUnverified:
		a.logger.Error("cannot judge an adopted instance: its probe may have changed since its launch; stop and start it", "error", v.failure)
	default:
		a.logger.Warn("instance fails its probe", "error", v.failure)
		a.setReadiness(false)
	}
}

// stop returns nil once nothing of the attempt runs. It fails only when ctx ends or runStopCommand fails.
func (a *attempt) stop(ctx context.Context) error {
	terminate := func() error { return a.terminateTree(ctx) }
	if a.isExternal() && a.canStop() && !a.wasLaunchAbandoned() {
		a.withdrawReadiness()
		// A command that still runs could start the service after stop_command has stopped it.
		if a.tree.isMainAlive() && terminate() != nil {
			return ctx.Err()
		}
		if err := a.runStopCommand(ctx); err != nil {
			return err
		}
		a.requeueUnit(ctx)
	}
	return terminate()
}

// runStopCommand repeats stop_command until it succeeds or the caller has ended. It fails if the stop is withdrawn
// or ctx ends. A shutdown, which must end, runs it once.
func (a *attempt) runStopCommand(ctx context.Context) error {
	for delay := time.Duration(0); ; {
		if a.canWithdrawStop() && (delay > 0 || a.isStopAdopted) {
			if err := a.awaitValidStop(ctx, delay); err != nil {
				return err
			}
		} else if !a.awaitStopTurn(ctx, delay) {
			break
		}
		delay = min(max(2*delay, minStopRetryDelay), maxStopRetryDelay)
		commandContext, cancel := a.cancelAtRestart(ctx, max(a.spec.StopTimeout, delay))
		err := a.runLoggedCommand(commandContext, a.getStopCommand())
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
		if a.isShuttingDown.Load() {
			a.logger.Warn("stop_command failed; the instance is left to its supervisor", "error", err)
			return err
		}
		a.logger.Warn("stop_command failed; the grant stays open", "retry_delay", delay, "error", err)
	}
	return ctx.Err()
}

// withdrawReadiness takes an instance out of discovery for the time that it needs to stop.
func (a *attempt) withdrawReadiness() {
	a.reportUnready()
	a.withdrawn.set()
}

func (a *attempt) reportUnready() {
	if a.record.Phase != region.PhaseStarting && a.spec.Type != manifest.TypeOneshot {
		a.setReadiness(false)
	}
}

func (a *attempt) setReadiness(isReady bool) { a.setPhase(a.record.computePhase(isReady)) }

// setPhase saves before it reports, so that a later inventory is not behind the ledger.
func (a *attempt) setPhase(phase region.Phase) {
	if phase != a.record.Phase {
		a.record.Phase = phase
		a.saveRecord()
		a.supervisor.config.Report(a.record.getState())
	}
}
