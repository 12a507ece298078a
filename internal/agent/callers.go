package agent

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/agent/wait"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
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
	rows      []region.InstanceState // as last passed to MatchCallers
	rowPlan   *plan.Plan
}

// startCallDriver serves Config.WaitDirectory until ctx ends. The callers then connect again.
func (p *process) startCallDriver(ctx context.Context, core *Core, runner supervisor.Runner) *callDriver {
	gatedRunner, canGate := runner.(supervisor.GatedRunner)
	if !canGate || p.WaitDirectory == "" {
		return &callDriver{core: core}
	}
	driver := &callDriver{core: core, runner: gatedRunner, events: make(chan callEvent), processes: map[*Caller]*supervisor.Caller{}}
	for instance, id := range gatedRunner.ListCallerIDs() {
		core.AdoptCaller(instance, id)
	}
	go func() {
		for lastError := ""; ctx.Err() == nil; clock.SleepUntilTick(ctx, waitRetryInterval) {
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
	go func() {
		defer cancel()
		p.maintainWaitDirectory(serverCtx, server)
	}()
	send := func(event callEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	for {
		call, err := server.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		record, isDeleted := p.identifyCaller(call.Request)
		// A stored notice may be of an earlier boot, or of a pod that has been deleted since.
		if call.HasPassed && (isDeleted || !p.gate.isOpen.Load() && !wait.IsGateOpen(p.WaitDirectory, p.BootID)) {
			go call.AwaitEnd(ctx)
			continue
		}
		event := callEvent{
			caller:  &Caller{Service: call.Service, ID: call.ID, Port: call.Port, HostPorts: record.HostPorts, OwnerKind: call.OwnerKind},
			request: call.Request, process: &supervisor.Caller{Release: call.Release, CallerRecord: record},
		}
		if call.HasCommand && !call.HasPassed && !p.gate.isOpen.Load() {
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

// identifyCaller finds what will show the end of a caller.
func (p *process) identifyCaller(request wait.Request) (record supervisor.CallerRecord, isDeleted bool) {
	record = supervisor.CallerRecord{
		Service: request.Service, ID: request.ID, Address: request.Address, Port: request.Port, HostPorts: manifest.HostPorts(request.HostPorts),
		UID: request.UID, OwnerKind: request.OwnerKind, Probes: request.Probes, Revision: request.Revision,
	}
	hasPodCgroups := false
	if request.UID != "" {
		record.Cgroup, hasPodCgroups = supervisor.FindPodCgroup(request.UID)
	}
	if record.Cgroup == "" && request.Namespace.IsSeparate(p.BootID) {
		record.Sandbox = supervisor.FindSandbox(request.Namespace.Inode)
	}
	switch process := (supervisor.Process{PID: request.Process.PID, StartTicks: request.Process.StartTicks}); {
	case !request.Process.IsLocal(p.BootID):
	case request.HasCommand:
		record.Process = process
	case process.PID != 1: // systemd holds the sockets of any unit
		record.Parent = process
	}
	return record, hasPodCgroups && record.Cgroup == ""
}

// maintainWaitDirectory keeps a marker of the open gate where the callers can read it. It returns once the socket must be created again.
func (p *process) maintainWaitDirectory(ctx context.Context, server *wait.Server) {
	for opened := p.gate.opened; server.IsReachable(); {
		if p.gate.isOpen.Load() {
			if err := wait.MarkGateOpen(p.WaitDirectory, p.BootID); err != nil {
				p.Logger.Error("cannot open the gate for lumen wait", "error", err)
			}
		}
		select {
		case <-opened:
			opened = nil
		case <-time.After(clock.ComputeTickDelay(clock.Now(), waitRetryInterval)):
		case <-ctx.Done():
			return
		}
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
		d.runner.ForgetCaller(event.process.CallerRecord)
	case event.request.HasPassed || d.core.config.HasPassedGate:
		d.runner.NotePassedCaller(event.process.CallerRecord)
		_ = event.process.Release() // only a caller that has seen no marker still waits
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
		d.runner.CloseDepartedGrant(grant)
	}
}

// matchPassedCallers must precede Runner.Observe, so that no observation begins without its caller.
func (d *callDriver) matchPassedCallers() {
	if d.runner == nil || !d.core.config.HasPassedGate {
		return
	}
	if rows := d.core.ListGatedRows(); d.rowPlan != d.core.config.Plan || !slices.Equal(rows, d.rows) {
		d.rows, d.rowPlan = rows, d.core.config.Plan
		d.runner.MatchCallers(rows)
	}
}
