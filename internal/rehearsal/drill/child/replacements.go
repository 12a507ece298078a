package child

import (
	"maps"
	"slices"
	"sync/atomic"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

// placer holds the specs of a runner, and enters each replacement in the drill's table before its launch.
type placer struct {
	table   *ipc.Table
	machine region.MachineID
	specs   atomic.Pointer[map[region.InstanceID]supervisor.Spec]
}

func (l *link) newPlacer(config supervisor.Config) *placer {
	p := &placer{table: l.table, machine: config.Machine}
	p.specs.Store(&config.Specs)
	return p
}

func (p *placer) getSpec(id region.InstanceID) supervisor.Spec {
	spec, _ := supervisor.FindSpec(*p.specs.Load(), id)
	return spec
}

func (p *placer) placeInstance(id region.InstanceID) {
	p.table.PlaceReplacement(id, p.getSpec(id).Service, p.machine)
}

// placingRunner is the production supervisor with a placer.
type placingRunner struct {
	*supervisor.Supervisor
	*placer
}

func (r *placingRunner) SetSpecs(specs map[region.InstanceID]supervisor.Spec) {
	r.specs.Store(&specs)
	r.Supervisor.SetSpecs(specs)
}

func (r *placingRunner) Launch(grant region.Grant) {
	r.placeInstance(grant.Instance)
	r.Supervisor.Launch(grant)
}

// listHosted returns the declared instances of a runner, their preparations in this boot, and the replacements that were last launched on its machine.
func (l *link) listHosted(config supervisor.Config) []region.InstanceID {
	declared := slices.DeleteFunc(slices.Sorted(maps.Keys(config.Specs)), region.InstanceID.IsReplacement)
	var preparations []region.InstanceID
	for _, id := range declared {
		if l.table.GetState(id.PreparationID()).Phase != region.PhaseIdle {
			preparations = append(preparations, id.PreparationID())
		}
	}
	return slices.Concat(declared, preparations, l.table.ListReplacements(config.Machine))
}
