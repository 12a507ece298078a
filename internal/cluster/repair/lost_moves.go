package repair

import (
	"context"

	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/plan"
)

// findLostMoves reads the newest plan that a surveyed agent holds. An earlier release cannot send it, which must not prevent the recovery.
func (r *Recovery) findLostMoves(ctx context.Context) {
	if r.survey.PlanVersion <= r.plan.Revision.Version() {
		return
	}
	agents := agentclient.Client{Port: r.cluster.AnnouncementPort, Credentials: r.credentials}
	later, err := agents.FetchPlan(ctx, agentclient.Locate(r.plan, r.survey.PlanMachine))
	if err == nil {
		r.lostMoves, err = plan.ListLostMoves(r.plan, later)
	}
	r.lostMovesError = err
}
