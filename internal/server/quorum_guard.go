package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/planchange"
)

// quorumCheckTimeout is above the time in which a leader notices any failure.
const quorumCheckTimeout = time.Minute

// checkPlanQuorum refuses a plan after whose activation no wide quorum would be left to replace the witnesses that it removes.
func (p *process) checkPlanQuorum(exclusion consensus.Exclusion, isDryRun bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), quorumCheckTimeout)
	defer cancel()
	if isDryRun {
		return convertQuorumError(p.node.CheckQuorum(ctx, exclusion))
	}
	return convertQuorumError(p.node.ConfirmQuorum(ctx, exclusion))
}

// excludeUndeclaredWitnesses keeps only the machines of next in memory.
func excludeUndeclaredWitnesses(next *plan.Plan) consensus.Exclusion {
	machines := &plan.Plan{Machines: next.Machines}
	return consensus.Exclusion{IsWitnessLost: func(witness consensus.Witness) bool { return !datadir.IsWitnessDeclared(witness, machines) }}
}

// checkRevocationQuorum refuses to revoke the certificate that a needed witness uses.
func (p *process) checkRevocationQuorum(ctx context.Context, revocations []pki.Revocation) *client.Error {
	for _, revocation := range revocations {
		machine, isMachine := revocation.MachineID()
		if !isMachine {
			continue
		}
		err := p.node.ConfirmQuorum(ctx, consensus.Exclusion{IsWitnessLost: func(witness consensus.Witness) bool { return witness.Machine == machine }})
		if err == nil {
			continue
		}
		var certificate client.HostCertificate // of issue index 0 if the agent does not answer
		if revocation.IssuedBefore > 0 {
			_ = p.newAgentClient().Call(ctx, agentclient.Locate(p.getPlan(), machine), http.MethodGet, "/v1/host/certificate", nil, &certificate)
		}
		if revocation.IssuedBefore == 0 || certificate.IssueIndex < uint64(revocation.IssuedBefore) {
			return convertPlanError(convertQuorumError(err))
		}
	}
	return nil
}

func convertQuorumError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, consensus.ErrNotLeader) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", coordinator.ErrNotLeading, err)
	}
	return planchange.Refuse("%w; restore those hosts or use lumen member remove first, or remove fewer machines at a time", err)
}
