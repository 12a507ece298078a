package agent

import (
	"context"
	"maps"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/plan"
)

// StopInstances ends the instances of a machine, dependents first, as supervisor.Supervisor.StopAll describes.
// The agent must not be running. It needs no ledger, and neither an intact plan nor an intact certificate.
func StopInstances(ctx context.Context, config Config) error {
	runnerConfig := config.buildBaseRunnerConfig()
	var files *datadir.PlanFiles
	p, damage := openProcess(config, Rehearsal{})
	if damage == nil {
		runnerConfig.Identity = p.identity
		files, damage = p.readFiles()
	}
	switch {
	case damage == nil:
		p.setActiveFiles(files)
		runnerConfig = p.buildRunnerConfig(files)
		runnerConfig.GetStopStatus = nil // it needs a ledger
	case runnerConfig.RestoreMachine() != nil && p == nil:
		return damage
	default:
		config.Logger.Warn("file damaged; stopping the instances by the saved settings of their grants", "error", damage)
	}
	releaseLock, err := supervisor.AcquireAgentLock(runnerConfig.Identity, config.Directory)
	if err != nil {
		return err
	}
	defer releaseLock()
	runner, inventory, err := supervisor.Open(runnerConfig)
	if err != nil {
		return err
	}
	defer runner.Close()
	planSpecs := maps.Clone(runnerConfig.Specs)
	for _, state := range inventory {
		if damage == nil && files.Plan.CanRunOn(state.Instance, p.machine) {
			service := files.Plan.GetServiceID(state.Instance)
			planSpecs[state.Instance] = supervisor.Spec{ServiceName: files.Plan.Services[service].Name, DependencyNames: listDependencyNames(files.Plan, service)}
		}
	}
	return runner.(*supervisor.Supervisor).StopAll(ctx, planSpecs)
}

func listDependencyNames(compiled *plan.Plan, service region.ServiceID) (names []string) {
	for _, edge := range compiled.Services[service].Dependencies {
		names = append(names, compiled.Services[compiled.Edges[edge].To].Name)
	}
	return names
}
