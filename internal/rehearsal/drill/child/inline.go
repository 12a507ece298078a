package child

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill/fake"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

// inlineRunner emulates instances without processes. An instance costs a goroutine until it is warm.
// Its state is in the drill's table, from which the next agent of the same boot resumes it.
type inlineRunner struct {
	supervisor.EmulationInspector
	*placer
	link       *link
	config     supervisor.Config
	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// running has the *inlineAttempt of each grant that has a goroutine.
	running sync.Map
	// socketOwners has the region.Grant of each open request, by the local address of its socket.
	socketOwners sync.Map
}

func (l *link) openInlineRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	r := &inlineRunner{placer: l.newPlacer(config), link: l, config: config}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	var inventory []region.InstanceState
	for _, instance := range l.listHosted(config) {
		_, hasSpec := supervisor.FindSpec(config.Specs, instance)
		switch state := l.table.GetHostedState(instance, config.Machine); {
		case state.Phase.IsOpen() && !hasSpec: // the agent fetches the spec of such a replacement, and opens another runner
			inventory = append(inventory, region.InstanceState{Grant: state.Grant, Phase: region.PhaseAdopted})
		case state.Phase != region.PhaseIdle:
			inventory = append(inventory, state)
			phaseTime := ipc.Nanoseconds(l.table.GetInstance(instance).PhaseTime.Load())
			r.startAttempt(state, phaseTime)
		}
	}
	return r, inventory, nil
}

func (r *inlineRunner) SetSpecs(specs map[region.InstanceID]supervisor.Spec) { r.specs.Store(&specs) }

func (r *inlineRunner) Launch(grant region.Grant) {
	if r.config.IsLaunchBlocked(grant) {
		r.config.Report(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
		return
	}
	state := region.InstanceState{Grant: grant, Phase: region.PhaseStarting}
	r.placeInstance(grant.Instance)
	r.link.recordState(state)
	r.startAttempt(state, ipc.ReadClock())
}

// inlineAttempt lets Stop end the goroutine of an attempt.
type inlineAttempt struct {
	cancel     context.CancelFunc
	ended      chan struct{}
	finalPhase region.Phase
}

func (r *inlineRunner) startAttempt(state region.InstanceState, phaseTime ipc.Nanoseconds) {
	ctx, cancel := context.WithCancel(r.ctx)
	attempt := &inlineAttempt{cancel: cancel, ended: make(chan struct{})}
	r.running.Store(state.Grant, attempt)
	r.goroutines.Go(func() {
		attempt.finalPhase = r.resumeAttempt(ctx, state, phaseTime)
		r.running.Delete(state.Grant)
		cancel()
		close(attempt.ended)
	})
}

// Stop may follow the end of the attempt. The drill and the agent ignore a repeated exit.
func (r *inlineRunner) Stop(grant region.Grant) { r.endAttempt(grant, region.PhaseExited) }

// endAttempt reports the exit as reportedPhase.
func (r *inlineRunner) endAttempt(grant region.Grant, reportedPhase region.Phase) {
	r.goroutines.Go(func() {
		isComplete := r.getSpec(grant.Instance).Type == manifest.TypeOneshot
		if value, isRunning := r.running.Load(grant); isRunning {
			attempt := value.(*inlineAttempt)
			attempt.cancel()
			<-attempt.ended
			isComplete = !attempt.finalPhase.IsOpen()
		}
		if !isComplete {
			r.link.recordState(region.InstanceState{Grant: grant, Phase: region.PhaseExited})
			r.config.Report(region.InstanceState{Grant: grant, Phase: reportedPhase})
		}
	})
}

func (r *inlineRunner) Preempt(grant region.Grant) { r.endStart(grant, region.PhaseExited) }

func (r *inlineRunner) AdvisePreemption(grant region.Grant) { r.endStart(grant, region.PhaseReturned) }

func (r *inlineRunner) endStart(grant region.Grant, reportedPhase region.Phase) {
	// The table may lag behind the launch, and then shows the end of the previous grant.
	if state := r.link.table.GetState(grant.Instance); state.Phase <= region.PhaseStarting || state.Generation < grant.Generation {
		r.endAttempt(grant, reportedPhase)
	}
}

// Observe finds nothing, because only Lumen starts emulated instances.
func (r *inlineRunner) Observe(instances []region.InstanceID) {
	for _, id := range instances {
		r.config.Report(region.InstanceState{Grant: region.Grant{Instance: id}, Phase: region.PhaseUnobserved})
	}
}

// AdoptExternal returns every grant, because the drill's table omits no emulated instance.
func (r *inlineRunner) AdoptExternal(grants []region.Grant) {
	for _, grant := range grants {
		r.config.Report(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
	}
}

// resumeAttempt reports the phases that follow state, which the attempt entered at phaseTime, and
// returns the last.
func (r *inlineRunner) resumeAttempt(ctx context.Context, state region.InstanceState, phaseTime ipc.Nanoseconds) region.Phase {
	spec := r.getSpec(state.Instance)
	if state.Phase == region.PhaseStarting {
		timeoutTime := ipc.Never
		if spec.StartTimeout > 0 {
			timeoutTime = phaseTime + ipc.Nanoseconds(spec.StartTimeout)
		}
		attempt := fake.Attempt{
			Pipe: r.link.pipe, Table: r.link.table, Grant: state.Grant, Service: spec.Service,
			IsOneshot: spec.Type == manifest.TypeOneshot, SleepUntil: func(deadline ipc.Nanoseconds) bool { return sleepUntil(ctx, deadline) },
			IsModelled: r.link.settings.IsModelled, Lookups: r.link.settings.Lookups[spec.Service], SendRequest: func(request []byte) []byte { return r.sendRequest(ctx, state.Grant, request) },
		}
		state.Phase = attempt.FinishStart(phaseTime, timeoutTime)
		if state.Phase == region.PhaseStarting {
			return state.Phase
		}
		if spec.Warmup > 0 {
			r.link.pipe.Flush() // the checker's warmup must not begin after this one
		}
		phaseTime = ipc.ReadClock()
		if state.Phase == region.PhaseWarming && r.link.table.Services[spec.Service].FailsProbes.Load() {
			state.Phase = region.PhaseWarmingUnready
			if spec.Warmup == 0 {
				state.Phase = region.PhaseUnready
			}
		}
		if state.Phase != region.PhaseWarming || spec.Warmup > 0 {
			r.config.Report(state)
		}
	}
	if state.Phase.IsOpen() && r.link.mayFailProbes(state.Instance, spec.Service) {
		if state.Phase == region.PhaseWarming && spec.Warmup == 0 {
			state.Phase = region.PhaseRunning
			r.config.Report(state)
		}
		return r.watchFaults(ctx, state, phaseTime+ipc.Nanoseconds(spec.Warmup))
	}
	if state.Phase == region.PhaseWarming && sleepUntil(ctx, phaseTime+ipc.Nanoseconds(spec.Warmup)) {
		state.Phase = region.PhaseRunning
		r.config.Report(state)
	}
	return state.Phase
}

// sendRequest returns the response of the runner's own agent, or nil. Unlike that of a fake, it blocks no thread.
func (r *inlineRunner) sendRequest(ctx context.Context, grant region.Grant, request []byte) []byte {
	agent := netip.AddrPortFrom(r.link.settings.Machines[r.config.Machine].Address, discovery.DefaultHTTPPort)
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", agent.String())
	if err != nil {
		return nil
	}
	defer connection.Close()
	r.socketOwners.Store(connection.LocalAddr().String(), grant)
	defer r.socketOwners.Delete(connection.LocalAddr().String())
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := connection.Write(request); err != nil {
		return nil
	}
	response, err := io.ReadAll(connection)
	if err != nil {
		return nil
	}
	return response
}

// FindSocketOwner implements supervisor.SocketOwnerFinder.
func (r *inlineRunner) FindSocketOwner(client, _ net.Addr, _ []region.Grant) (owner region.Grant, candidates []region.Grant) {
	stored, _ := r.socketOwners.Load(client.String())
	owner, _ = stored.(region.Grant)
	return owner, nil
}

func sleepUntil(ctx context.Context, deadline ipc.Nanoseconds) bool {
	select {
	case <-time.After(time.Duration(deadline - ipc.ReadClock())):
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *inlineRunner) Close() error {
	r.cancel()
	r.goroutines.Wait()
	return nil
}
