package server

import (
	"context"
	"math/rand/v2"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// Every machine that was up has a lost plan version, so a small sample finds it.
const lostPlanInterval, lostPlanSampleSize = time.Second, 32

// watchLostPlans asks, while this node leads, the machines that have not registered since lumen recover for their plans.
// It stops each instance whose UID such a plan places on one of them.
func (p *process) watchLostPlans(ctx context.Context) error {
	handled := map[plan.Revision]plan.Revision{} // by lost version: the active one that it has been compared with
	for clock.Sleep(ctx, lostPlanInterval) {
		targets := p.sampleUnaccountedAgents()
		for i, report := range p.newAgentClient().SurveyAgents(ctx, targets) {
			revision, isLost := plan.ParseRevision(report.PlanRevision)
			var active plan.Revision
			p.withReplica(func(_ clock.Instant, replica *Replica) {
				state := replica.Coordinator().State()
				active, isLost = state.Plan().Revision, isLost && state.IsLostRevision(revision)
			})
			if compared, isHandled := handled[revision]; !isLost || isHandled && compared == active {
				continue
			}
			if err := p.stopLostMoves(ctx, targets[i], revision); err == nil {
				handled[revision] = active
			} else {
				p.Logger.Warn("cannot check a plan version that lumen recover has lost", "machine", report.Name, "plan_version", revision.Version(), "error", err)
			}
		}
	}
	return ctx.Err()
}

func (p *process) sampleUnaccountedAgents() (targets []agentclient.Target) {
	if _, isLeader := p.getMembership(); !isLeader {
		return nil
	}
	var machines []region.MachineID
	var active *plan.Plan
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		machines, active = replica.Coordinator().State().ListUnaccountedMachines(), replica.Coordinator().State().Plan()
	})
	rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return column.Map(machines[:min(len(machines), lostPlanSampleSize)], func(id region.MachineID) agentclient.Target { return agentclient.Locate(active, id) })
}

// stopLostMoves returns nil once the stops are committed, or the warning that the plans cannot be compared: a repeat would fail too.
func (p *process) stopLostMoves(ctx context.Context, holder agentclient.Target, revision plan.Revision) error {
	lost, err := p.newAgentClient().FetchPlan(ctx, holder)
	if err != nil {
		return err
	} else if lost.Revision != revision {
		return errPlanChanged
	}
	state, _, _ := p.copyLedger()
	controls, comparisonError := state.BuildLostMoveControls(lost)
	if comparisonError != nil {
		p.Logger.Error("the moves that lumen recover has lost are unknown; stop their instances, or they can run twice", "error", comparisonError)
	}
	if len(controls) == 0 {
		return nil
	}
	_, failure := p.commitCommand(ctx, func(leader *coordinator.Coordinator) {
		if leader.State().Plan() != state.Plan() {
			err = errPlanChanged
			return
		}
		for _, control := range controls {
			leader.QueueControl(control)
		}
	})
	if failure != nil {
		return failure
	}
	return err
}
