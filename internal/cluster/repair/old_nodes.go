package repair

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/pki"
)

// checkOldNodes fails if a node leads within timeout, or has entries that were not read.
func (r *Recovery) checkOldNodes(ctx context.Context, timeout time.Duration) error {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		status, err := r.Operator.GetLedgerStatus(ctx)
		if err != nil {
			return err
		}
		r.noteMembership(status.Membership)
		nodes := slices.Concat(status.Nodes, r.callUnlistedNodes(ctx))
		if i := slices.IndexFunc(nodes, func(node client.NodeStatus) bool { return node.Role == client.RoleLeader }); i >= 0 {
			return fmt.Errorf("%w, led by %s; replace a failed node with lumen member remove and lumen member add", ErrQuorumWorks, nodes[i].Name)
		}
		if err := status.CheckCertificate(); err != nil {
			return fmt.Errorf("the cluster may still work: %w", err)
		}
		hasLog := func(node client.NodeStatus) bool { return node.CommitIndex > 0 }
		if slices.ContainsFunc(nodes, hasLog) && time.Since(start) < timeout {
			continue
		}
		return r.checkLogLengths(nodes)
	}
}

func (r *Recovery) checkLogLengths(nodes []client.NodeStatus) error {
	for _, node := range nodes {
		// The commit index falls behind in a crash. An earlier build reports nothing else.
		if lastIndex := max(node.LastIndex, node.CommitIndex); region.LedgerIndex(lastIndex) > r.lastIndex {
			return fmt.Errorf("node %q answers with a log up to index %d, but the --from directories end at index %d; pass a copy of its directory too",
				node.Name, lastIndex, r.lastIndex)
		}
	}
	return nil
}

// callUnlistedNodes asks the nodes of lostMembership that operator.yaml lacks, as it does after a recovery whose result
// was never started. The status of a silent one is the zero value.
func (r *Recovery) callUnlistedNodes(ctx context.Context) []client.NodeStatus {
	statuses := make([]client.NodeStatus, len(r.lostMembership.Members))
	var calls sync.WaitGroup
	for i, member := range r.lostMembership.Members {
		if _, isListed := r.Operator.GetMembership().FindMember(member.ID); isListed {
			continue
		}
		calls.Go(func() {
			var reply client.Status
			err := agentclient.Client{Credentials: r.credentials}.CallEndpoint(
				ctx, member.OperatorEndpoint, pki.ExpectNode(region.NodeID(member.ID)), http.MethodGet, "/v1/status?progress=false", nil, &reply)
			if err == nil && len(reply.Nodes) == 1 {
				statuses[i] = reply.Nodes[0]
			}
		})
	}
	calls.Wait()
	return statuses
}

func (r *Recovery) noteMembership(stored client.Membership) {
	if stored.IsNewerThan(r.lostMembership) {
		r.lostMembership = stored
	}
	if stored.IsNewerThan(r.formerMembership) && datadir.CheckMembership(stored) == nil {
		r.formerMembership = stored
	}
}
