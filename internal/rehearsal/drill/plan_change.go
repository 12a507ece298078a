package drill

import (
	"fmt"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// addSpareRows leaves room in the table, which is a sparse file, for what plan changes add.
func addSpareRows(count int) int64 { return 4*int64(count) + 1<<16 }

// applyManifest does what lumen apply does. It waits for a leader.
func (d *Drill) applyManifest(fault *scenario.Fault) {
	d.reportAction("%s: %s", fault.Action, fault.ManifestPath)
	d.faults.applyCount++
	d.goroutines.Go(func() {
		bundle, err := datadir.NewPlanFiles(plan.Compile(fault.Manifest), datadir.CollectLaunches(fault.Manifest)).BuildBundle()
		if err == nil {
			_, err = d.cluster.operator.ChangePlan(d.ctx, client.PlanChange{
				Manifest: &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}, Reason: "a fault of the scenario",
			})
		}
		if err != nil {
			d.abortOnError(fmt.Errorf("%s: apply %s: %w", fault.Position, fault.ManifestPath, err))
		}
		d.execute(func() { d.faults.applyCount-- })
	})
}

// planParts joins the parts in which each ledger node sends an activated plan.
type planParts struct {
	byNode      map[region.NodeID][]byte
	activeIndex region.LedgerIndex
}

// receivePlanPart passes on the first complete record of each activation. It precedes every use of the
// plan, because a node records an entry before it publishes it.
func (m *monitor) receivePlanPart(event history.Event) {
	parts := &m.plans
	if event.LedgerIndex <= parts.activeIndex {
		return
	}
	if parts.byNode == nil {
		parts.byNode = map[region.NodeID][]byte{}
	}
	encoded := append(parts.byNode[event.Node][:event.Sequence], event.Detail...)
	parts.byNode[event.Node] = encoded
	if uint64(len(encoded)) < event.Digest {
		return
	}
	compiled, err := plan.Decode(encoded)
	if err == nil {
		m.instances.followPlan(compiled)
		if m.instances.starts != nil {
			m.instances.starts.FollowPlan(event.Time, compiled)
		}
		event.Detail, err = rehearsal.DescribePlan(compiled)
	}
	if err != nil {
		panic(fmt.Sprintf("decode the plan that ledger node %d has activated: %v", event.Node, err))
	}
	parts.activeIndex, event.Sequence, event.Digest = event.LedgerIndex, 0, 0
	m.observeEvent(event)
}
