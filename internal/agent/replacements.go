package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// replacementLoader holds the specs of the machine's replacements. Their launch fields come straight from a
// ledger node, which Lumen does not start (P6), and are never stored: a replacement ends with the boot.
// Only the goroutine that drives the core uses it.
type replacementLoader struct {
	specs       map[region.InstanceID]supervisor.Spec
	requested   ReplacementSet
	cancelFetch context.CancelFunc
	fetched     chan map[region.InstanceID]supervisor.Spec // nil without a fetch
}

func (l *replacementLoader) close() {
	if l.cancelFetch != nil {
		l.cancelFetch()
	}
	l.fetched = nil // so that the next registration repeats the fetch
}

// addSpecs returns the specs of a plan together with those of the replacements.
func (l *replacementLoader) addSpecs(specs map[region.InstanceID]supervisor.Spec) map[region.InstanceID]supervisor.Spec {
	maps.Copy(specs, l.specs)
	return specs
}

// forgetReclaimed drops the specs of the replacements whose originals have lost their IDs.
func (l *replacementLoader) forgetReclaimed(former, next *plan.Plan) {
	maps.DeleteFunc(l.specs, func(id region.InstanceID, _ supervisor.Spec) bool { return !next.HasSameInstance(former, id) })
}

// followReplacements must be called between each input of the core and its Flush.
func (p *process) followReplacements(ctx context.Context, core *Core) {
	l := &p.replacements
	needed, isMissing := core.GetNeededReplacements()
	if !isMissing || l.fetched != nil && needed.equals(l.requested) {
		return
	}
	l.close()
	files, fetched := p.plans.active.Load(), make(chan map[region.InstanceID]supervisor.Spec, 1)
	ctx, l.cancelFetch = context.WithCancel(context.WithoutCancel(ctx)) // it survives a change of the upstreams
	l.requested, l.fetched = needed, fetched
	go func() {
		if specs, err := p.fetchReplacementSpecs(ctx, files, needed.IDs, true); err == nil {
			fetched <- specs
		}
	}()
}

func (p *process) acceptReplacementSpecs(core *Core, runner supervisor.Runner, specs map[region.InstanceID]supervisor.Spec) {
	l := &p.replacements
	// The spec of one that has ended still locates its log.
	l.specs, l.fetched = l.addSpecs(map[region.InstanceID]supervisor.Spec{}), nil
	maps.Copy(l.specs, specs)
	runner.SetSpecs(l.addSpecs(p.buildSpecs(p.plans.active.Load())))
	core.OfferReplacements(l.requested)
}

// fetchReplacementSpecs asks one ledger node after another. With needsAll it skips a node that has yet to apply a creation.
func (p *process) fetchReplacementSpecs(
	ctx context.Context, active *datadir.PlanFiles, ids []region.InstanceID, needsAll bool,
) (map[region.InstanceID]supervisor.Spec, error) {
	files, specs := *active, map[region.InstanceID]supervisor.Spec{}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id region.InstanceID) bool { return !files.Plan.CanRunOn(id, p.machine) })
	if len(ids) == 0 {
		return specs, nil
	}
	err := p.fetchFromAny(ctx, p.listNodesInRandomOrder, func(node link.Upstream) error {
		// Adoption takes the settings of any plan: the node may have passed the one that this agent holds.
		request := &lumenpb.FetchRequest{File: lumenpb.FetchRequest_REPLACEMENT_LAUNCHES, Revision: files.Plan.Revision.Encode(), IsForActivePlan: !needsAll}
		encoded, err := link.FetchFile(ctx, node, request)
		if err != nil {
			return err
		}
		if files.Launches, err = datadir.DecodeAnyLaunches(encoded); err != nil {
			return err
		}
		for _, id := range ids {
			if _, isKnown := files.Launches[files.Plan.GetServiceID(id)]; needsAll && !isKnown && !files.Plan.GetInstance(id.Original()).IsRemoved {
				return fmt.Errorf("the node has no replacement %s on this machine", files.Plan.FormatInstance(id))
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		specs[id] = p.buildSpec(&files, id)
	}
	return specs, nil
}

// listUnknownReplacements returns the running replacements whose saved state is lost, and with it their probe.
func (p *process) listUnknownReplacements(inventory []region.InstanceState) (ids []region.InstanceID) {
	for _, state := range inventory {
		if _, isKnown := p.replacements.specs[state.Instance]; state.Instance.IsReplacement() && state.Phase == region.PhaseAdopted && !isKnown {
			ids = append(ids, state.Instance)
		}
	}
	return ids
}
