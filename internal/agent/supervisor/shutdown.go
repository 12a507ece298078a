package supervisor

import (
	"context"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// A shutdownStep is the stop of all local instances of one service.
type shutdownStep struct {
	attempts      []*attempt
	dependents    map[*shutdownStep]bool
	hasDependency bool
	finished      latch
}

// StopAll stops each instance after its direct local dependents, and returns once all have ended. The order is that of
// planSpecs, which may lack any instance, and of the grants' own settings. An external or gated instance
// is left to its supervisor unless it depends on a local instance. Only Close may follow.
func (s *Supervisor) StopAll(ctx context.Context, planSpecs map[region.InstanceID]Spec) error {
	return s.stopAttempts(ctx, s.listRunningAttempts(), planSpecs, runSystemctl)
}

func (s *Supervisor) stopAttempts(ctx context.Context, attempts []*attempt, planSpecs map[region.InstanceID]Spec, systemctl systemctlFunc) error {
	steps, barriers := orderShutdown(attempts, planSpecs), listStopBarriers(ctx, systemctl, s.config.Logger, attempts)
	for _, step := range steps {
		go step.stopInstances(ctx, barriers)
	}
	for _, step := range steps {
		if err := awaitSignal(ctx, step.finished.done); err != nil {
			return err
		}
	}
	return nil
}

// listRunningAttempts includes an attempt without a grant for each caller that started behind the open gate,
// and a finished one for each external unit that may have.
func (s *Supervisor) listRunningAttempts() (running []*attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.attempts)) {
		if a := s.attempts[id]; !a.isRestoredClosed {
			a.listenerUnits = a.findListenerUnits()
			running = append(running, a)
		}
	}
	hasOpenGrant := func(id region.InstanceID) bool { return s.attempts[id] != nil && !s.attempts[id].isRestoredClosed }
	for _, a := range s.listExternalAttempts() {
		if hasOpenGrant(a.grant.Instance) {
			continue
		}
		if a.listenerUnits = a.findListenerUnits(); len(a.listHeldUnits()) > 0 {
			a.finished.set()
			running = append(running, a)
		}
	}
	for id, caller := range s.observedCallers {
		if hasOpenGrant(id) {
			continue
		}
		a := s.newAttempt(record{Instance: id, Caller: caller})
		running = append(running, a)
		s.goroutines.Go(func() {
			defer a.finished.set()
			if awaitSignal(s.ctx, a.stopRequested.done) == nil {
				_ = a.runStopCommand(s.ctx) // it logs a failure
			}
		})
	}
	excludeNamedUnits(running)
	return running
}

func orderShutdown(attempts []*attempt, planSpecs map[region.InstanceID]Spec) map[string]*shutdownStep {
	steps, stepOf := map[string]*shutdownStep{}, map[*attempt]*shutdownStep{}
	for _, a := range attempts {
		name := strings.ToLower(a.spec.ServiceName)
		if name == "" {
			name = strings.ToLower(planSpecs[a.grant.Instance].ServiceName)
		}
		if steps[name] == nil {
			steps[name] = &shutdownStep{dependents: map[*shutdownStep]bool{}, finished: newLatch()}
		}
		steps[name].attempts, stepOf[a] = append(steps[name].attempts, a), steps[name]
	}
	addEdges := func(dependent *shutdownStep, names []string) {
		for _, name := range names {
			if dependency := steps[strings.ToLower(name)]; dependency != nil && !dependent.waitsFor(dependency, map[*shutdownStep]bool{}) {
				dependency.dependents[dependent], dependent.hasDependency = true, true
			}
		}
	}
	// The edges of different plans can form a cycle, so those of the active plan come first.
	for _, a := range attempts {
		addEdges(stepOf[a], planSpecs[a.grant.Instance].DependencyNames)
	}
	for _, a := range attempts {
		addEdges(stepOf[a], a.spec.DependencyNames)
	}
	return steps
}

// waitsFor reports whether other is s, or a direct or indirect dependent of s.
func (s *shutdownStep) waitsFor(other *shutdownStep, isVisited map[*shutdownStep]bool) bool {
	isVisited[s] = true
	for dependent := range s.dependents {
		if !isVisited[dependent] && dependent.waitsFor(other, isVisited) {
			return true
		}
	}
	return s == other
}

// stopInstances also returns after Close, which finishes every attempt.
func (s *shutdownStep) stopInstances(ctx context.Context, barriers *stopBarriers) {
	defer s.finished.set()
	for dependent := range s.dependents {
		<-dependent.finished.done
	}
	var stopping []*attempt
	var awaitedUnits []string
	barriers.activeStepCount.Add(1)
	for _, a := range s.attempts {
		a.isShuttingDown.Store(true)
		if a.spec.isExternal() {
			units := a.listUnits()
			barriers.releaseUnits(ctx, units, s.hasDependency && (a.canStop() || len(units) > 0))
			if !s.hasDependency {
				continue
			}
			awaitedUnits = append(awaitedUnits, units...)
		}
		if a.canStop() {
			a.stopRequested.set()
			stopping = append(stopping, a)
		}
	}
	for _, a := range stopping {
		<-a.finished.done
	}
	for _, a := range s.attempts {
		barriers.releaseUnits(ctx, a.listEngineUnits(), false)
	}
	barriers.activeStepCount.Add(-1)
	barriers.awaitStopJobs(ctx, awaitedUnits)
}

// getStopCommand replaces the stop_command of a gated unit during a shutdown. The command joins
// the stop job that systemd has queued, which keeps its order and continues after stop_timeout.
func (a *attempt) getStopCommand() []string {
	if a.isShuttingDown.Load() && a.isSystemdUnit() {
		return []string{"/bin/systemctl", "stop", "--", a.gated.callerID}
	}
	return a.spec.StopCommand
}
