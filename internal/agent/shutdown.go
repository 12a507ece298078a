package agent

import (
	"context"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// StopInstances ends the processes that a machine's agent has launched, dependents first, and returns once
// they have exited. The agent must not be running. It needs no ledger, and leaves external and gated instances to their supervisor.
func StopInstances(ctx context.Context, config Config) error {
	p, err := openProcess(config, Rehearsal{})
	if err != nil {
		return err
	}
	lock, err := supervisor.AcquireLock(p.identity)
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := p.readFiles()
	if err != nil {
		return err
	}
	p.setActiveFiles(files)
	runnerConfig := p.buildRunnerConfig(files)
	runner, states, err := p.OpenRunner(runnerConfig)
	if err != nil {
		return err
	}
	defer runner.Close()
	for running := map[region.InstanceID]region.Grant{}; ; states = p.takeStates() {
		for _, state := range states {
			delete(running, state.Instance)
			if state.Phase.IsOpen() && !runnerConfig.Specs[state.Instance].Type.HasOtherSupervisor() {
				running[state.Instance] = state.Grant
			}
		}
		if len(running) == 0 {
			return nil
		}
		for _, id := range listUnneeded(files.Plan, runnerConfig.Specs, slices.Collect(maps.Keys(running))) {
			runner.Stop(running[id])
		}
		select {
		case <-p.hasStates:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// listUnneeded returns those of running on which none of the others depends. The edges of a plan form no cycle.
func listUnneeded(compiled *plan.Plan, specs map[region.InstanceID]supervisor.Spec, running []region.InstanceID) []region.InstanceID {
	isNeeded := map[region.ServiceID]bool{}
	for _, id := range running {
		if spec, isKnown := specs[id]; isKnown {
			for _, edge := range compiled.Services[spec.Service].Dependencies {
				isNeeded[compiled.Edges[edge].To] = true
			}
		}
	}
	return slices.DeleteFunc(running, func(id region.InstanceID) bool { return isNeeded[specs[id].Service] })
}
