package server

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/plan"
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
		candidates, err := m.getCluster().RenewWitnesses(m.getPlan())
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

// appointWitnesses tells the candidates that cluster.json does not name to listen. It does so in every round,
// because a machine may get a new directory at any time. One that does not answer is never put in force.
func (m *witnessMaintainer) appointWitnesses(ctx context.Context, candidates []consensus.Witness) {
	var calls sync.WaitGroup
	for _, candidate := range candidates {
		if initial, _ := m.directory.Config.FindWitness(candidate.Machine); initial.Endpoint != candidate.Endpoint {
			calls.Go(func() {
				_ = m.newAgentClient().Call(ctx, agentclient.Locate(m.getPlan(), candidate.Machine),
					http.MethodPut, "/v1/witness", fmt.Appendf(nil, `{"endpoint": %q}`, candidate.Endpoint), &struct{}{})
			})
		}
	}
	calls.Wait()
}

// checkWitnessLoss refuses a plan after whose activation no wide quorum would be left to replace the witnesses that it removes.
func checkWitnessLoss(status consensus.Status, next *plan.Plan) error {
	var lost []string
	for _, witness := range status.Configuration.Witnesses {
		if !datadir.IsWitnessDeclared(witness, next) {
			lost = append(lost, witness.Name)
		}
	}
	if len(status.UnreachableVoters) > 0 && 2*len(lost) > len(status.Configuration.Witnesses) {
		return fmt.Errorf("the plan removes the witnesses %q, which the ledger needs while the nodes %q do not answer; remove fewer at a time, or restore or remove those nodes first",
			lost, status.UnreachableVoters)
	}
	return nil
}
