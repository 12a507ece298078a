package server

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus"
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

// checkRevocationQuorum refuses to revoke the certificate that a needed node or witness uses.
func (p *process) checkRevocationQuorum(ctx context.Context, revocations []pki.Revocation) *client.Error {
	for _, revocation := range revocations {
		if revocation.Role == pki.RoleOperator || revocation.Role == pki.RoleReadOnly {
			continue
		}
		// The worst case comes first, because it waits for no host that is off.
		if p.node.ConfirmQuorum(ctx, excludeRevokedHosts(revocation, nil)) == nil {
			continue
		}
		if err := p.node.ConfirmQuorum(ctx, excludeRevokedHosts(revocation, p.fetchCertificates(ctx, excludeRevokedHosts(revocation, nil)))); err != nil {
			return convertPlanError(convertQuorumError(err))
		}
	}
	return nil
}

// excludeRevokedHosts selects each host that revocation may cover, unless its entry in certificates shows otherwise.
func excludeRevokedHosts(revocation pki.Revocation, certificates []pki.Peer) (exclusion consensus.Exclusion) {
	isCovered := func(peer *pki.Peer) bool {
		return peer != nil && strings.EqualFold(peer.FormatHolder(), revocation.FormatHolder()) && (revocation.IssuedBefore == 0 || peer.IssueIndex < revocation.IssuedBefore)
	}
	staysValid := func(role pki.Role, id uint64) bool {
		return slices.ContainsFunc(certificates, func(peer pki.Peer) bool {
			return peer.Role == role && peer.ID == id && !isCovered(&peer) && !isCovered(peer.Issuer)
		})
	}
	if node, isNode := revocation.NodeID(); isNode && !staysValid(pki.RoleLedger, revocation.ID) {
		exclusion.LostNode = node
	}
	machine, isMachine := revocation.MachineID()
	exclusion.IsWitnessLost = func(witness consensus.Witness) bool {
		return (revocation.Role == pki.RoleIssuer || isMachine && witness.Machine == machine) && !staysValid(pki.RoleAgent, uint64(witness.Machine))
	}
	return exclusion
}

// fetchCertificates returns the certificates of the hosts that exclusion loses, with the zero value for one that does not answer.
func (p *process) fetchCertificates(ctx context.Context, exclusion consensus.Exclusion) []pki.Peer {
	witnesses, hostClient := new(p.node.GetStatus().Configuration).ListActiveWitnesses(), p.newAgentClient()
	current, _ := p.getMembership()
	certificates := make([]pki.Peer, len(witnesses)+1)
	var group sync.WaitGroup
	startFetch := func(index int, endpoint netip.AddrPort, check pki.PeerCheck) {
		group.Go(func() { certificates[index], _ = hostClient.FetchPeer(ctx, endpoint, check) })
	}
	for index, witness := range witnesses {
		if exclusion.IsWitnessLost(witness) {
			startFetch(index, netip.AddrPortFrom(witness.Endpoint.Addr(), hostClient.Port), pki.ExpectMachine(witness.Machine))
		}
	}
	for _, member := range current.Members {
		if region.NodeID(member.ID) == exclusion.LostNode {
			startFetch(len(witnesses), member.OperatorEndpoint, pki.AllowRoles(pki.RoleLedger))
		}
	}
	group.Wait()
	return certificates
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
