package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/agentclient"
)

const witnessCheckInterval = 2 * time.Second

// witnessMaintainer keeps the witness candidates in step with the plan.
type witnessMaintainer struct{ *process }

// maintainWitnesses replaces, while this node leads, the candidates whose machines have left the plan.
// Otherwise years of hardware changes would leave a ledger that needs all its nodes.
func (m *witnessMaintainer) maintainWitnesses(ctx context.Context) error {
	for {
		m.node.SetWitnessDomains(m.findWitnessDomains()) // on followers too, so that a new leader keeps the choice
		if !clock.Sleep(ctx, witnessCheckInterval) {
			return ctx.Err()
		}
		if _, isProven := m.getNodeStatus(); !isProven {
			continue
		}
		candidates, err := m.describePresentCluster().RenewWitnesses(m.getPlan())
		if err == nil {
			m.node.SetWitnessCount(datadir.CountActiveWitnesses(candidates))
			err = m.node.SetWitnessCandidates(ctx, candidates)
		}
		if err == nil {
			m.appointWitnesses(ctx, candidates)
		} else if ctx.Err() == nil {
			m.Logger.Warn("witness candidates not updated", "error", err)
		}
	}
}

// appointWitnesses tells the silent candidates where to listen. It does so in every round, because a machine
// may get a new directory or address at any time. One that does not answer is never put in force.
func (m *witnessMaintainer) appointWitnesses(ctx context.Context, candidates []consensus.Witness) {
	var calls sync.WaitGroup
	answering := m.node.GetStatus().AnsweringCandidates
	for _, candidate := range candidates {
		if !slices.Contains(answering, candidate.Machine) {
			calls.Go(func() {
				_ = m.newAgentClient().Call(ctx, agentclient.Locate(m.getPlan(), candidate.Machine),
					http.MethodPut, "/v1/witness", fmt.Appendf(nil, `{"endpoint": %q}`, candidate.Endpoint), &struct{}{})
			})
		}
	}
	calls.Wait()
}

// describePresentCluster is getCluster with the present members, in the domains that the active plan declares for them.
func (p *process) describePresentCluster() *datadir.Cluster {
	var launches datadir.Launches
	if active, err := p.plans.Load().active.load(); err == nil {
		launches = active.Launches
	}
	membership, _ := p.getMembership()
	return p.getCluster().ReplaceNodes(membership.Members, launches)
}
