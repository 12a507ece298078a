package child

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lumen/internal/drill/fake"
	"lumen/internal/drill/ipc"
	"lumen/internal/manifest"
	"lumen/internal/region"
	"lumen/internal/supervisor"
)

// inlineRunner emulates instances without processes. An instance costs a goroutine until it is warm.
// Its state is in the drill's table, from which the next agent of the same boot resumes it.
type inlineRunner struct {
	supervisor.EmulationInspector
	link       *link
	config     supervisor.Config
	specs      atomic.Pointer[map[region.InstanceID]supervisor.Spec]
	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func (l *link) openInlineRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	r := &inlineRunner{link: l, config: config}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.SetSpecs(config.Specs)
	var inventory []region.InstanceState
	for _, instance := range slices.Sorted(maps.Keys(config.Specs)) {
		if state := l.table.GetState(instance); state.Phase != region.PhaseIdle {
			inventory = append(inventory, state)
			phaseTime := ipc.Nanoseconds(l.table.Instances[instance].PhaseTime.Load())
			r.goroutines.Go(func() { r.resumeAttempt(state, phaseTime) })
		}
	}
	return r, inventory, nil
}

func (r *inlineRunner) SetSpecs(specs map[region.InstanceID]supervisor.Spec) { r.specs.Store(&specs) }

func (r *inlineRunner) Launch(grant region.Grant) {
	state := region.InstanceState{Grant: grant, Phase: region.PhaseStarting}
	r.link.recordState(state)
	startTime := ipc.ReadClock()
	r.goroutines.Go(func() { r.resumeAttempt(state, startTime) })
}

// AdoptExternal returns every grant, because the drill's table omits no emulated instance.
func (r *inlineRunner) AdoptExternal(grants []region.Grant) {
	for _, grant := range grants {
		r.config.Report(region.InstanceState{Grant: grant, Phase: region.PhaseReturned})
	}
}

// resumeAttempt reports the phases that follow state, which the attempt entered at phaseTime.
func (r *inlineRunner) resumeAttempt(state region.InstanceState, phaseTime ipc.Nanoseconds) {
	spec := (*r.specs.Load())[state.Instance]
	if state.Phase == region.PhaseStarting {
		timeoutTime := ipc.Never
		if spec.StartTimeout > 0 {
			timeoutTime = phaseTime + ipc.Nanoseconds(spec.StartTimeout)
		}
		attempt := fake.Attempt{
			Pipe: r.link.pipe, Table: r.link.table, Grant: state.Grant, Service: spec.Service,
			IsOneshot: spec.Type == manifest.TypeOneshot, SleepUntil: r.sleepUntil,
		}
		if state.Phase = attempt.FinishStart(phaseTime, timeoutTime); state.Phase == region.PhaseStarting {
			return
		}
		if spec.Warmup > 0 {
			r.link.pipe.Flush() // the checker's warmup must not begin after this one
		}
		phaseTime = ipc.ReadClock()
		if state.Phase != region.PhaseWarming || spec.Warmup > 0 {
			r.config.Report(state)
		}
	}
	if state.Phase == region.PhaseWarming && r.sleepUntil(phaseTime+ipc.Nanoseconds(spec.Warmup)) {
		state.Phase = region.PhaseRunning
		r.config.Report(state)
	}
}

func (r *inlineRunner) sleepUntil(deadline ipc.Nanoseconds) bool {
	select {
	case <-time.After(time.Duration(deadline - ipc.ReadClock())):
		return true
	case <-r.ctx.Done():
		return false
	}
}

func (r *inlineRunner) Close() error {
	r.cancel()
	r.goroutines.Wait()
	return nil
}
