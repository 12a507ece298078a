package agent

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/agent/wait"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

const waitRetryInterval = time.Second

// callEvent is the arrival or the end of a call.
type callEvent struct {
	caller   *Caller
	request  wait.Request
	process  *supervisor.Caller
	hasEnded bool
}

// callDriver connects the calls of lumen wait to one core and its runner. Only the goroutine that drives the core uses it.
type callDriver struct {
	core      *Core
	runner    supervisor.GatedRunner
	events    chan callEvent // nil without a Config.WaitDirectory
	processes map[*Caller]*supervisor.Caller
}

// startCallDriver serves Config.WaitDirectory until ctx ends. The callers then connect again.
func (p *process) startCallDriver(ctx context.Context, core *Core, runner supervisor.Runner) *callDriver {
	gatedRunner, canGate := runner.(supervisor.GatedRunner)
	if !canGate || p.WaitDirectory == "" {
		return &callDriver{core: core}
	}
	driver := &callDriver{core, gatedRunner, make(chan callEvent), map[*Caller]*supervisor.Caller{}}
	for instance, id := range gatedRunner.ListCallerIDs() {
		core.AdoptCaller(instance, id)
	}
	go func() {
		for lastError := ""; ctx.Err() == nil; clock.Sleep(ctx, waitRetryInterval) {
			if err := p.serveCalls(ctx, driver.events); err != nil && ctx.Err() == nil && err.Error() != lastError {
				lastError = err.Error()
				p.Logger.Error("cannot serve lumen wait; retrying", "directory", p.WaitDirectory, "error", err)
			}
		}
	}()
	return driver
}

// serveCalls creates the directory only for a plan with a gated service, so that other agents may share a host.
func (p *process) serveCalls(ctx context.Context, events chan<- callEvent) error {
	if p.plans.active.Load().Plan.HasGatedService() {
		if err := os.MkdirAll(p.WaitDirectory, 0o755); err != nil {
			return err
		}
	}
	server, err := wait.Listen(p.WaitDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	serverCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(serverCtx, server.Close)
	go p.publishOpenGate(serverCtx)
	send := func(event callEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	for {
		call, err := server.Accept()
		if err != nil {
			return err
		}
		event := callEvent{caller: &Caller{Service: call.Service, ID: call.ID, Port: call.Port}, request: call.Request}
		event.process = &supervisor.Caller{CallerRecord: supervisor.CallerRecord{ID: call.ID, Address: call.Address, Port: call.Port}, Release: call.Release}
		if call.HasCommand && !p.gate.isOpen.Load() {
			if err := event.process.TrackProcess(call.PID); err != nil {
				p.Logger.Warn("cannot track the command of a caller; its exit will not close its grant", "service", call.Service, "id", call.ID, "error", err)
			}
		}
		send(event)
		go func() {
			call.AwaitEnd(ctx)
			send(callEvent{caller: event.caller, hasEnded: true})
		}()
	}
}

// publishOpenGate copies the agent's own marker to where the callers can read it.
func (p *process) publishOpenGate(ctx context.Context) {
	select {
	case <-p.gate.opened:
	case <-ctx.Done():
		return
	}
	for ctx.Err() == nil {
		err := wait.MarkGateOpen(p.WaitDirectory, p.BootID)
		if err == nil {
			return
		}
		p.Logger.Error("cannot open the gate for lumen wait", "error", err)
		clock.Sleep(ctx, waitRetryInterval)
	}
}

func (d *callDriver) handleEvent(event callEvent) {
	if !event.hasEnded && !event.request.HasExited {
		d.runner.ClaimAddress(event.process.CallerRecord)
	}
	switch grant, isOpen := d.core.FindCallerGrant(event.caller); {
	case event.hasEnded:
		d.core.RemoveCaller(event.caller)
		delete(d.processes, event.caller)
	case event.request.HasExited:
		if isOpen {
			d.runner.NoteCallerExit(grant)
		}
	case d.core.config.HasPassedGate: // the caller does not wait
		if isOpen {
			d.runner.NoteCallerExit(grant)
		}
		if id, isFound := d.core.AssignPassedCaller(event.caller); isFound {
			d.runner.SetObservedCaller(id, event.process.CallerRecord)
		}
	default:
		d.core.AddCaller(event.caller)
		d.processes[event.caller] = event.process
	}
}

func (d *callDriver) launchGrant(runner supervisor.Runner, grant region.Grant) {
	if caller := d.core.GetCaller(grant.Instance); caller != nil {
		d.runner.LaunchForCaller(grant, d.processes[caller])
	} else {
		runner.Launch(grant)
	}
}

func (d *callDriver) repeatCalls(repeats []RepeatedCall) {
	for _, repeat := range repeats {
		d.runner.RepeatCall(repeat.Grant, d.processes[repeat.Caller], repeat.MayJoin)
	}
}

func (d *callDriver) closeDepartedGrants(now clock.Instant) {
	for _, grant := range d.core.ListDepartedGrants(now) {
		d.runner.NoteCallerExit(grant)
	}
}
