package repair

import (
	"context"
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/plan"
)

// lostMove says that a lost plan version has put an instance of the recovered plan on another host.
type lostMove struct {
	id          region.InstanceID
	machineName string
}

// findLostMoves reads the newest plan that a surveyed agent holds. An earlier release cannot send it, which must not prevent the recovery.
func (r *Recovery) findLostMoves(ctx context.Context) {
	if r.survey.PlanVersion <= r.plan.Revision.Version() {
		return
	}
	agents := agentclient.Client{Port: r.cluster.AnnouncementPort, Credentials: r.credentials}
	later, err := agents.FetchPlan(ctx, agentclient.Locate(r.plan, r.survey.PlanMachine))
	if err == nil {
		r.lostMoves, err = listLostMoves(r.plan, later)
	}
	r.lostMovesError = err
}

// listLostMoves returns the instances with data that a rollback from later to recovered would return to another host.
func listLostMoves(recovered, later *plan.Plan) (moves []lostMove, _ error) {
	successor := plan.NewSuccessor(later, 0)
	successor.Restore(recovered)
	restored, err := successor.Build()
	if err != nil {
		return nil, fmt.Errorf("compare plan version %d with version %d: %w", recovered.Revision.Version(), later.Revision.Version(), err)
	}
	for _, continuation := range plan.ListContinuations(later, restored) {
		from, to := restored.Instances[continuation.Origin], restored.Instances[continuation.Destination]
		if service, _ := recovered.FindService(restored.Services[to.Service].Name); !restored.IsSameHost(from.Machine, to.Machine) && recovered.Services[service].MayHaveData() {
			moves = append(moves, lostMove{recovered.GetInstanceID(service, to.Index), restored.Machines[from.Machine].Name})
		}
	}
	return moves, nil
}
