package supervisor

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	// minLaunchTimeout keeps a very short start_timeout from ending a launch that merely waits for a processor.
	minLaunchTimeout   = 5 * time.Second
	launchSlotCount    = 4
	launchSlotDuration = 100 * time.Millisecond
)

var (
	errStopOrdered   = errors.New("the instance was stopped before it ran")
	errLaunchTimeout = errors.New("start_timeout passed")
)

// takeLaunchSlot keeps a burst of launches from holding descriptors, which each fork must copy. A launch
// that blocks loses its slot after launchSlotDuration.
func (s *Supervisor) takeLaunchSlot() (release func()) {
	s.launchSlots <- struct{}{}
	timer := time.AfterFunc(launchSlotDuration, func() { <-s.launchSlots })
	return func() {
		if timer.Stop() {
			<-s.launchSlots
		}
	}
}

// tryLaunch starts the command once directoryUsers have ended, or reports why the grant has closed.
func (a *attempt) tryLaunch(directoryUsers []*attempt) (isLaunched bool) {
	defer a.supervisor.takeLaunchSlot()()
	ctx, cancel := context.WithCancelCause(a.supervisor.ctx)
	defer cancel(nil)
	go func() {
		var timeout <-chan time.Time
		if a.spec.StartTimeout > 0 {
			timeout = time.After(max(a.spec.StartTimeout, minLaunchTimeout))
		}
		select {
		case <-a.stopRequested.done:
			cancel(errStopOrdered)
		case <-a.launchCanceled.done:
			cancel(errStopOrdered)
		case <-timeout:
			cancel(errLaunchTimeout)
		case <-ctx.Done():
		}
	}()
	err := a.launch(ctx, directoryUsers)
	wait := a.supervisor.GetDiagnosis(a.grant.Instance).LaunchWait
	a.noteLaunchWait("")
	switch {
	case err == nil:
		return true
	case a.supervisor.ctx.Err() != nil:
		a.record.Phase = region.PhaseReturned
		a.saveRecord()
	case errors.Is(err, errLaunchBlocked) || errors.Is(err, errStopOrdered) || errors.Is(err, errCallerGone):
		a.setPhase(region.PhaseReturned)
	default:
		a.logger.Warn("cannot launch an instance", "error", err)
		if errors.Is(err, errLaunchTimeout) { // the path is for explain, not for the log
			err = fmt.Errorf("%w while it waited for %s", err, wait)
		}
		a.noteExit("the launch failed: " + err.Error())
		a.setPhase(region.PhaseExited)
	}
	return false
}

func (a *attempt) launch(ctx context.Context, directoryUsers []*attempt) error {
	a.tree.isChild = true
	for _, user := range directoryUsers {
		a.noteLaunchWait("the exit of another instance in data directory " + a.paths.dataDirectory)
		if err := awaitSignal(ctx, user.finished.done); err != nil {
			return err
		}
	}
	a.noteLaunchWait(holderName)
	if err := a.supervisor.holder.waitUntilConnected(ctx); err != nil {
		return err
	}
	if a.gated.caller != nil {
		return a.releaseCaller(ctx)
	}
	if a.isExternal() && len(a.spec.Command) == 0 {
		if err := errors.Join(a.saveIntent(ctx), a.awaitPreconditions(ctx)); err != nil {
			return err
		}
		a.recordStart()
		return nil
	}
	a.record.ForeignListeners = a.findForeignListeners(ctx)
	notePath := func(field, path string) {
		if ctx.Err() == nil {
			a.noteLaunchWait(field + " " + path)
		}
	}
	variables := a.buildLumenVariables()
	mainCommand, err := a.getBuildSlot(a.spec.Command).awaitCommand(ctx, launchHooks{notePath: notePath}, func(notePath func(field, path string)) (command, error) {
		return a.buildMainCommand(variables, notePath)
	})
	if err != nil {
		return err
	}
	defer mainCommand.extraFile.Close()
	output, err := newOutputPipe(mainCommand.credential)
	if err != nil {
		return err
	}
	defer output.close()
	senders := senderRule{Token: rand.Text()}
	if mainCommand.credential != nil {
		senders.UserID = mainCommand.credential.Uid
	}
	if a.spec.Probe.Kind == manifest.ProbeNotify {
		mainCommand.environment = append(mainCommand.environment, notifyTokenVariable+"="+senders.Token)
	}
	mainCommand.settingsDigest = a.spec.computeDigest(a.spec.Probe.Port)
	mainCommand.launchHooks = launchHooks{notePath: notePath, checkPreconditions: func() error { return a.awaitPreconditions(ctx) }, afterCheck: a.recordStart}
	mainCommand.beforeExec = func(ctx context.Context, pid int) error {
		stat, err := readStat(pid)
		if err != nil {
			return err
		}
		a.record.PID, a.record.StartTicks, a.record.OutputInode = pid, stat.Starttime, output.inode
		senders.MainPID, senders.StartTicks = pid, stat.Starttime
		a.record.Senders, a.record.IsLaunchPending = senders, true
		a.noteLaunchWait(holderName)
		isSaved := a.queueIntent() // the holder then wakes once for both
		return cmp.Or(a.supervisor.holder.sendOutput(ctx, output.reader, a.paths.log), awaitSignal(ctx, isSaved))
	}
	a.tree.main, err = children.start(ctx, mainCommand, a.tree.marker, output.writer)
	a.record.IsLaunchPending = err == nil && a.tree.main.isExecPending
	if err == nil && !a.record.IsLaunchPending {
		a.completeLaunch()
	}
	return err
}

// completeLaunch follows the return of the execve, whose duration does not count as running.
func (a *attempt) completeLaunch() {
	a.record.IsLaunchPending = false
	a.startTimers()
	a.saveRecord()
}

func (a *attempt) buildMainCommand(variables map[string]string, notePath func(field, path string)) (command, error) {
	notePath("data directory", a.paths.dataDirectory)
	if err := a.claimDataDirectory(); err != nil {
		return command{}, err
	}
	mainCommand, err := a.buildCommand(a.spec.Command, variables, notePath)
	if err == nil && a.spec.Type != manifest.TypeDaemon {
		notePath("state file", a.paths.success)
		mainCommand = a.wrapCommand(mainCommand)
	}
	return mainCommand, err
}

// queueIntent returns a channel that is closed once the state holder has the record. A launch awaits that,
// so the holder's record of an earlier generation proves that this grant was never launched.
func (a *attempt) queueIntent() <-chan struct{} {
	a.startTimers()
	return a.queueRecord()
}

func (a *attempt) saveIntent(ctx context.Context) error { return awaitSignal(ctx, a.queueIntent()) }

func (a *attempt) startTimers() {
	a.record.StartedAt = clock.Now()
	if a.spec.StartTimeout > 0 && a.canStop() {
		a.record.TimeoutAt = a.record.StartedAt.Add(a.spec.StartTimeout)
	}
}

func (a *attempt) noteLaunchWait(description string) {
	a.updateDiagnosis(func(diagnosis *Diagnosis) { diagnosis.LaunchWait = description })
}

// awaitSignal returns nil once signal is closed, or the cause of the end of ctx.
func awaitSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startLoggedProcess starts an auxiliary command whose output goes to the instance's log.
func (a *attempt) startLoggedProcess(ctx context.Context, c command, m marker) (*process, error) {
	output, err := newOutputPipe(c.credential)
	if err != nil {
		return nil, err
	}
	defer output.close()
	c.beforeExec = func(ctx context.Context, _ int) error {
		return a.supervisor.holder.sendOutput(ctx, output.reader, a.paths.log)
	}
	return children.start(ctx, c, m, output.writer)
}
